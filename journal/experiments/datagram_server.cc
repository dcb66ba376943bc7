// Compares ways for one core to answer lone datagrams from many peers. See ../datagrams.md.
// Build: g++ -O2 -std=c++20 datagram_server.cc -luring -pthread
// Usage: a.out sendmsg|sendmmsg|io_uring SERVER_CPU CLIENT_CPU...
// 70% of the requests have 128 bytes and a reply of 4,224. The others have the reverse.
#include <arpa/inet.h>
#include <liburing.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <thread>
#include <vector>

constexpr int kSmallBytes = 128;
constexpr int kLargeBytes = 4224;
constexpr int kBatchSize = 16;
constexpr int kPeerCount = 300;
constexpr int kClientDepth = 16;
std::atomic<long> reply_count;

struct Slot {
  char bytes[kLargeBytes];
  sockaddr_in address;
  iovec vector;
  msghdr message;

  void prepare_receive() {
    vector = {bytes, kLargeBytes};
    message = {&address, sizeof(address), &vector, 1};
  }
  void prepare_reply(int request_bytes) {
    vector.iov_len = kSmallBytes + kLargeBytes - request_bytes;
  }
};

void set_cpu(const char* text) {
  cpu_set_t set{};
  CPU_SET(std::atoi(text), &set);
  sched_setaffinity(0, sizeof(set), &set);
}

void serve_with_epoll(int descriptor, bool batches_replies) {
  const int epoll = epoll_create1(0);
  epoll_event event{EPOLLIN};
  epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event);
  std::vector<Slot> slots(kBatchSize);
  mmsghdr messages[kBatchSize];
  while (true) {
    if (epoll_wait(epoll, &event, 1, 0) < 1) continue;
    for (int index = 0; index < kBatchSize; ++index) {
      slots[index].prepare_receive();
      messages[index] = {slots[index].message};
    }
    const int count = recvmmsg(descriptor, messages, kBatchSize, MSG_DONTWAIT, nullptr);
    for (int index = 0; index < count; ++index) {
      slots[index].prepare_reply(messages[index].msg_len);
      if (!batches_replies) sendmsg(descriptor, &slots[index].message, 0);
    }
    if (batches_replies && count > 0) sendmmsg(descriptor, messages, count, 0);
  }
}

void serve_with_io_uring(int descriptor) {
  constexpr int kBufferCount = 256;
  constexpr int kBufferBytes = 4352;
  constexpr unsigned long kReceiveTag = ~0UL;
  io_uring ring;
  if (io_uring_queue_init(512, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) < 0)
    std::abort();
  auto* buffer_ring = static_cast<io_uring_buf_ring*>(std::aligned_alloc(4096, 4096));
  io_uring_buf_ring_init(buffer_ring);
  io_uring_buf_reg registration{reinterpret_cast<unsigned long>(buffer_ring), kBufferCount};
  if (io_uring_register_buf_ring(&ring, &registration, 0) < 0) std::abort();
  std::vector<char> storage(kBufferCount * kBufferBytes);
  std::vector<Slot> slots(kBufferCount);
  const auto provide_buffer = [&](int index) {
    // liburing 2.3 misplaces the flexible array of entries in C++.
    io_uring_buf& entry =
        reinterpret_cast<io_uring_buf*>(buffer_ring)[buffer_ring->tail % kBufferCount];
    entry.addr = reinterpret_cast<unsigned long>(&storage[index * kBufferBytes]);
    entry.len = kBufferBytes;
    entry.bid = index;
    io_uring_buf_ring_advance(buffer_ring, 1);
  };
  for (int index = 0; index < kBufferCount; ++index) provide_buffer(index);
  msghdr layout{.msg_namelen = sizeof(sockaddr_in)};
  for (bool is_receiving = false;;) {
    if (!is_receiving) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_recvmsg_multishot(entry, descriptor, &layout, 0);
      entry->flags |= IOSQE_BUFFER_SELECT;
      entry->buf_group = 0;
      entry->user_data = kReceiveTag;
      is_receiving = true;
    }
    io_uring_submit_and_get_events(&ring);
    for (io_uring_cqe* result; io_uring_peek_cqe(&ring, &result) == 0;
         io_uring_cqe_seen(&ring, result)) {
      if (result->user_data != kReceiveTag) continue;
      is_receiving = result->flags & IORING_CQE_F_MORE;
      if (result->res < 0) continue;
      const int index = result->flags >> IORING_CQE_BUFFER_SHIFT;
      auto* received = reinterpret_cast<io_uring_recvmsg_out*>(&storage[index * kBufferBytes]);
      Slot& slot = slots[index];
      slot.prepare_receive();
      slot.address = *static_cast<sockaddr_in*>(io_uring_recvmsg_name(received));
      slot.vector.iov_base = slots[index % kBatchSize].bytes;
      slot.prepare_reply(received->payloadlen);
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_sendmsg(entry, descriptor, &slot.message, 0);
      entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
      entry->user_data = 0;
      provide_buffer(index);
    }
  }
}

void run_client(const sockaddr_in& server, int socket_count) {
  const int epoll = epoll_create1(0);
  std::vector<int> descriptors;
  for (int index = 0; index < socket_count; ++index) {
    const int descriptor = descriptors.emplace_back(socket(AF_INET, SOCK_DGRAM, 0));
    connect(descriptor, reinterpret_cast<const sockaddr*>(&server), sizeof(server));
    epoll_event event{EPOLLIN, {.fd = descriptor}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event);
  }
  char bytes[kLargeBytes]{};
  epoll_event events[kClientDepth];
  for (long sent_count = 0, received_count = 0;;) {
    for (; sent_count < received_count + kClientDepth; ++sent_count)
      send(descriptors[sent_count % socket_count], bytes,
           sent_count % 10 < 7 ? kSmallBytes : kLargeBytes, 0);
    const int count = epoll_wait(epoll, events, kClientDepth, 0);
    for (int index = 0; index < count; ++index) recv(events[index].data.fd, bytes, kLargeBytes, 0);
    received_count += count;
    if (count > 0) reply_count += count;
  }
}

int main(int argument_count, char** arguments) {
  const std::string_view mode = arguments[1];
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  const int buffer_bytes = 4 << 20;
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(buffer_bytes));
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t address_bytes = sizeof(address);
  bind(descriptor, reinterpret_cast<sockaddr*>(&address), address_bytes);
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &address_bytes);
  std::thread([&] {
    set_cpu(arguments[2]);
    mode == "io_uring" ? serve_with_io_uring(descriptor)
                       : serve_with_epoll(descriptor, mode == "sendmmsg");
  }).detach();
  for (int index = 3; index < argument_count; ++index) {
    std::thread([&, index] {
      set_cpu(arguments[index]);
      run_client(address, kPeerCount / (argument_count - 3));
    }).detach();
  }
  sleep(1);
  reply_count = 0;
  sleep(2);
  std::printf("%s: %ld replies a second\n", arguments[1], reply_count / 2);
  std::fflush(stdout);
  _exit(0);
}
