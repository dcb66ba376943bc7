// The kernel's CPU time for 64 KiB between two cores on loopback, for each way to send it.
// g++ -O2 -std=c++20 bulk_send_paths.cc -o bulk_send_paths && ./bulk_send_paths SENDER_CPU
// RECEIVER_CPU
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <vector>

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

struct Variant {
  const char* name;
  bool is_tcp;
  std::size_t packet_bytes;   // Including 64 bytes of header and tag.
  std::size_t packet_count;   // In one datagram.
  std::size_t message_count;  // In one call.
  bool gathers;               // Otherwise the data is copied into one buffer.
  bool is_connected;
  std::size_t ring_bytes = 0;  // If set, the data is copied into a ring, whose pages are spliced.
};

void pin_thread(int cpu) {
  cpu_set_t set{};
  CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}

void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof value);
}

void run_variant(const Variant& variant, int sender_cpu, int receiver_cpu) {
  const int type = variant.is_tcp ? SOCK_STREAM : SOCK_DGRAM;
  int receiver = socket(AF_INET, type, 0);
  const int sender = socket(AF_INET, type, 0);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  bind(receiver, reinterpret_cast<sockaddr*>(&address), size);
  getsockname(receiver, reinterpret_cast<sockaddr*>(&address), &size);
  if (variant.is_tcp) listen(receiver, 1);
  if (variant.is_connected) connect(sender, reinterpret_cast<sockaddr*>(&address), size);
  if (variant.is_tcp) {
    const int listener = receiver;
    receiver = accept(listener, nullptr, nullptr);
    close(listener);
    set_option(sender, IPPROTO_TCP, TCP_NODELAY, 1);
  } else {
    set_option(receiver, SOL_SOCKET, SO_RCVBUF, 4 << 20);
    set_option(sender, SOL_SOCKET, SO_SNDBUF, 4 << 20);
    set_option(receiver, SOL_UDP, UDP_GRO, 1);
    if (variant.packet_count > 1) set_option(sender, SOL_UDP, UDP_SEGMENT, variant.packet_bytes);
  }

  alignas(64) std::atomic<std::size_t> received_bytes = 0;
  alignas(64) std::atomic<bool> is_stopped = false;
  Clock::duration receive_time{}, send_time{};
  std::jthread thread{[&] {
    pin_thread(receiver_cpu);
    constexpr std::size_t kCount = 2, kBytes = 65'792;
    std::vector<char> buffer(kCount * kBytes);
    iovec vectors[kCount];
    mmsghdr headers[kCount]{};
    for (std::size_t index = 0; index < kCount; ++index) {
      vectors[index] = {&buffer[index * kBytes], kBytes};
      headers[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
    }
    while (!is_stopped) {
      const auto start = Clock::now();
      const int count = recvmmsg(receiver, headers, kCount, MSG_DONTWAIT, nullptr);
      if (count > 0) receive_time += Clock::now() - start;
      for (int index = 0; index < count; ++index) received_bytes += headers[index].msg_len;
      if (count <= 0)
        while (Clock::now() < start + 10us) {
        }  // As if it had other work.
    }
  }};

  pin_thread(sender_cpu);
  const std::size_t data_bytes = variant.packet_bytes - 64;
  const std::size_t message_bytes = variant.packet_count * variant.packet_bytes;
  std::vector<char> data(variant.message_count * message_bytes, 1), buffer(data.size());
  std::vector<std::vector<iovec>> vectors(variant.message_count);
  std::vector<mmsghdr> headers(variant.message_count);
  for (std::size_t index = 0; index < headers.size(); ++index) {
    if (!variant.gathers) vectors[index].push_back({&buffer[index * message_bytes], message_bytes});
    for (std::size_t packet = 0; variant.gathers && packet < variant.packet_count; ++packet) {
      const std::size_t number = index * variant.packet_count + packet;
      vectors[index].push_back({&buffer[number * 64], 64});
      vectors[index].push_back({&data[number * data_bytes], data_bytes});
    }
    headers[index].msg_hdr = {variant.is_connected ? nullptr : &address,
                              variant.is_connected ? 0 : size, vectors[index].data(),
                              vectors[index].size()};
  }
  int pipe_ends[2];
  pipe(pipe_ends);
  fcntl(pipe_ends[0], F_SETPIPE_SZ, 128 << 10);
  char* const ring = static_cast<char*>(std::aligned_alloc(2 << 20, 8 << 20));
  madvise(ring, 8 << 20, MADV_HUGEPAGE);
  std::size_t ring_offset = 0;
  std::size_t sent_bytes = 0;
  for (const auto end = Clock::now() + 500ms; Clock::now() < end;) {
    if (sent_bytes - received_bytes > 512 << 10) continue;
    const auto start = Clock::now();
    if (variant.ring_bytes > 0) {
      ring_offset = (ring_offset + 65'536) % variant.ring_bytes;
      std::memcpy(ring + ring_offset, data.data(), message_bytes);
      iovec vector{ring + ring_offset, message_bytes};
      vmsplice(pipe_ends[1], &vector, 1, 0);
      sent_bytes += splice(pipe_ends[0], nullptr, sender, nullptr, message_bytes, 0);
      send_time += Clock::now() - start;
      continue;
    }
    for (std::size_t number = 0; !variant.gathers && number < headers.size() * variant.packet_count;
         ++number)
      std::memcpy(&buffer[number * variant.packet_bytes + 48], &data[number * data_bytes],
                  data_bytes);
    const int count = sendmmsg(sender, headers.data(), headers.size(), 0);
    send_time += Clock::now() - start;
    for (int index = 0; index < count; ++index) sent_bytes += headers[index].msg_len;
  }
  is_stopped = true;
  thread.join();
  std::free(ring);
  close(sender);
  close(receiver);
  const double count = sent_bytes / 65'536.0;
  std::printf("%-44s %6.2f GB/s  send %5.2f  receive %5.2f us\n", variant.name, sent_bytes / 0.5e9,
              send_time / 1ns / 1e3 / count, receive_time / 1ns / 1e3 / count);
}

int main(int, char** arguments) {
  const Variant variants[] = {
      {"TCP, 64 KiB a call", true, 65'400, 1, 1, true, true},
      {"TCP, 256 KiB a call", true, 65'400, 4, 1, true, true},
      {"TCP, 4 KiB parts, 64 KiB a call", true, 4'160, 15, 1, true, true},
      {"UDP 9000, copied", false, 8'952, 7, 1, false, false},
      {"UDP 9000, gathered", false, 8'952, 7, 1, true, false},
      {"UDP 9000, gathered, connected", false, 8'952, 7, 1, true, true},
      {"UDP 9000, gathered, 4 datagrams a call", false, 8'952, 7, 4, true, false},
      {"UDP 9000, spliced from 1 MiB", false, 8'952, 7, 1, false, true, 1 << 20},
      {"UDP 9000, spliced from 8 MiB", false, 8'952, 7, 1, false, true, 8 << 20},
      {"UDP 1500, copied", false, 1'472, 44, 1, false, false},
      {"UDP 1500, gathered", false, 1'472, 44, 1, true, false},
      {"UDP 65536, gathered", false, 65'400, 1, 1, true, false},
      {"UDP 9000, gathered, 2 packets", false, 8'952, 2, 1, true, false}};
  for (int repeat = 0; repeat < 3; ++repeat)
    for (const Variant& variant : variants)
      run_variant(variant, std::atoi(arguments[1]), std::atoi(arguments[2]));
}
