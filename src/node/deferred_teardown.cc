#include "node/deferred_teardown.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstddef>

#include "common/reactor/file_descriptor.h"

// glibc's other name for clone. ThreadSanitizer intercepts that one, and treats it as a fork.
// NOLINTNEXTLINE(clang-diagnostic-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace keel::node {
namespace {

constexpr std::size_t kStackBytes = 64 << 10;

// The child process shares the thread-local storage of its parent's thread, so it makes only raw
// system calls.
__attribute__((no_sanitize("address", "thread"))) int wait_for_parent_exit(void* argument) {
  auto* const parent = static_cast<pollfd*>(argument);
  syscall(SYS_prctl, PR_SET_NAME, "keel-teardown");
  const unsigned pidfd = parent->fd;
  if ((pidfd > 0 && syscall(SYS_close_range, 0U, pidfd - 1, 0) != 0) ||
      syscall(SYS_close_range, pidfd + 1, ~0U, 0) != 0) {
    return 1;
  }
  syscall(SYS_ppoll, parent, 1, nullptr, nullptr, 0);
  return 0;
}

}  // namespace

void defer_address_space_teardown() {
  alignas(std::max_align_t) static std::array<std::byte, kStackBytes> stack;
  static pollfd parent;
  const reactor::FileDescriptor pidfd(syscall(SYS_pidfd_open, getpid(), 0));
  parent = {.fd = pidfd.get(), .events = POLLIN};
  if (!pidfd.is_valid() ||
      __clone(wait_for_parent_exit, stack.data() + stack.size(), CLONE_VM | SIGCHLD, &parent) < 0) {
    reactor::throw_system_error("start", "the process keel-teardown");
  }
}

}  // namespace keel::node
