// A preloaded library that appends the time and size of each send and recv on a Unix socket
// to the file TRANSFER_LOG. See run.py.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>

static int log_descriptor;

__attribute__((constructor)) static void open_log(void) {
  log_descriptor = open(getenv("TRANSFER_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
}

static ssize_t log_transfer(const char* call, int descriptor, size_t size, ssize_t byte_count) {
  int domain = 0;
  socklen_t domain_size = sizeof(domain);
  getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &domain_size);
  if (domain != AF_UNIX) return byte_count;
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  dprintf(log_descriptor, "%s %ld.%09ld %zd %zu\n", call, now.tv_sec, now.tv_nsec, byte_count,
          size);
  return byte_count;
}

ssize_t send(int descriptor, const void* data, size_t size, int flags) {
  return log_transfer("send", descriptor, size, sendto(descriptor, data, size, flags, NULL, 0));
}

ssize_t recv(int descriptor, void* data, size_t size, int flags) {
  return log_transfer("recv", descriptor, size,
                      recvfrom(descriptor, data, size, flags, NULL, NULL));
}
