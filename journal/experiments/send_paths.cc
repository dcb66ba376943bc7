// Times the ways to move 4 KiB blocks into a loopback TCP socket: see journal/socket-copies.md.
//   g++ -O2 -std=c++20 send_paths.cc && ./a.out SENDER_CPU RECEIVER_CPU
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <string_view>
#include <thread>
#include <vector>

constexpr size_t kHeaderBytes = 112;
constexpr size_t kFrameBytes = kHeaderBytes + 4096;
constexpr int kRoundCount = 4000;

double get_time_us() { return std::chrono::steady_clock::now().time_since_epoch().count() / 1e3; }

void pin_thread(int cpu) {
  cpu_set_t set{};
  CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}

// Spins until `size` bytes have arrived, and returns the time spent in recv.
double receive_all(int epoll, int socket, char* buffer, size_t size) {
  double total_us = 0;
  for (epoll_event event; size > 0;) {
    if (epoll_wait(epoll, &event, 1, 0) < 1) continue;
    const double start = get_time_us();
    size -= std::max<ssize_t>(0, recv(socket, buffer, size, MSG_DONTWAIT));
    total_us += get_time_us() - start;
  }
  return total_us;
}

void measure(std::string_view method, size_t batch, int receiver_cpu) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  int sockets[2] = {socket(AF_INET, SOCK_STREAM, 0)}, epolls[2], pipes[2];
  for (int descriptor : {listener, sockets[0]}) {
    const int one = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, "reno", 5);
    setsockopt(descriptor, SOL_SOCKET, SO_ZEROCOPY, &one, sizeof one);
  }
  bind(listener, reinterpret_cast<sockaddr*>(&address), length);
  listen(listener, 1);
  getsockname(listener, reinterpret_cast<sockaddr*>(&address), &length);
  connect(sockets[0], reinterpret_cast<sockaddr*>(&address), length);
  sockets[1] = accept(listener, nullptr, nullptr);
  for (int side : {0, 1}) {
    epoll_event event{.events = EPOLLIN};
    epoll_ctl(epolls[side] = epoll_create1(0), EPOLL_CTL_ADD, sockets[side], &event);
  }
  if (pipe(pipes) != 0) return;
  fcntl(pipes[0], F_SETPIPE_SZ, 1 << 20);
  char* const blocks = static_cast<char*>(aligned_alloc(2 << 20, 2 << 20));
  madvise(blocks, 2 << 20, MADV_HUGEPAGE);
  memset(blocks, 1, 2 << 20);
  char* const output = blocks + (1 << 20);

  const size_t size = batch * kFrameBytes;
  double receive_us = 0, send_us = 0;
  std::thread receiver([&] {
    pin_thread(receiver_cpu);
    std::vector<char> input(size);
    for (int round = 0; round < kRoundCount; ++round) {
      receive_us += receive_all(epolls[1], sockets[1], input.data(), size);
      send(sockets[1], input.data(), 1, 0);
    }
  });
  std::vector<iovec> segments;
  for (size_t index = 0; index < batch; ++index) {
    segments.push_back({output + index * kHeaderBytes, kHeaderBytes});
    segments.push_back({blocks + index * 4096, 4096});
  }
  for (int round = 0; round < kRoundCount; ++round) {
    memset(blocks, round, batch * 4096);
    const double start = get_time_us();
    if (method == "gather") {
      msghdr message{.msg_iov = segments.data(), .msg_iovlen = segments.size()};
      sendmsg(sockets[0], &message, 0);
    } else {
      char* end = output;
      for (iovec part : segments) end = (char*)mempcpy(end, part.iov_base, part.iov_len);
      if (method == "splice") {
        iovec whole{output, size};
        vmsplice(pipes[1], &whole, 1, 0);
        for (size_t rest = size; rest > 0;) rest -= splice(pipes[0], 0, sockets[0], 0, rest, 0);
      } else {
        send(sockets[0], output, size, method == "zerocopy" ? MSG_ZEROCOPY : 0);
      }
    }
    send_us += get_time_us() - start;
    char reply[256];
    receive_all(epolls[0], sockets[0], reply, 1);
    msghdr notification{.msg_control = reply, .msg_controllen = sizeof reply};
    if (method == "zerocopy") recvmsg(sockets[0], &notification, MSG_ERRQUEUE);
  }
  receiver.join();
  printf("%-9s batch=%-3zu send_us=%.2f receive_us=%.2f for each block\n", method.data(), batch,
         send_us / kRoundCount / batch, receive_us / kRoundCount / batch);
}

int main(int, char** arguments) {
  pin_thread(atoi(arguments[1]));
  for (size_t batch : {1, 4, 8, 15, 30, 60}) {
    for (const char* method : {"copy", "gather", "splice", "zerocopy"}) {
      measure(method, batch, atoi(arguments[2]));
    }
  }
}
