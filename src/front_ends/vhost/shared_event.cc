#include "front_ends/vhost/shared_event.h"

#include <fmt/core.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "front_ends/vhost/input_check.h"

namespace keel::vhost {
namespace {

// The kernel signals an eventfd at the completion of an asynchronous operation, and never waits
// for it. A poll of a descriptor that is ready completes within io_submit.
class EventSignaler {
 public:
  // The context lasts until the process exits, because io_destroy waits for milliseconds.
  EventSignaler() { syscall(SYS_io_setup, kCompletionCountMax, &context_); }

  // Returns false if the kernel has no asynchronous I/O for this process.
  bool try_signal(int event) {
    iocb operation{};
    operation.aio_lio_opcode = IOCB_CMD_POLL;
    operation.aio_fildes = writable_event_.get();
    operation.aio_buf = POLLOUT;
    operation.aio_flags = IOCB_FLAG_RESFD;
    operation.aio_resfd = event;
    iocb* pointer = &operation;
    if (context_ == 0 || syscall(SYS_io_submit, context_, 1L, &pointer) != 1) return false;
    if (++completion_count_ == kCompletionCountMax) {
      std::array<io_event, kCompletionCountMax> completions;
      syscall(SYS_io_getevents, context_, 0L, kCompletionCountMax, completions.data(), nullptr);
      completion_count_ = 0;
    }
    return true;
  }

 private:
  static constexpr long kCompletionCountMax = 64;

  aio_context_t context_ = 0;
  reactor::FileDescriptor writable_event_{eventfd(0, EFD_CLOEXEC)};
  long completion_count_ = 0;
};

}  // namespace

void check_event(const reactor::FileDescriptor& event) {
  std::error_code error;
  const std::string type =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", event.get()), error);
  check_input(type == "anon_inode:[eventfd]", "a queue's event is \"{}\"; expected an eventfd",
              type);
}

void signal_event(const reactor::FileDescriptor& event) {
  thread_local EventSignaler signaler;
  if (!signaler.try_signal(event.get())) eventfd_write(event.get(), 1);
}

}  // namespace keel::vhost
