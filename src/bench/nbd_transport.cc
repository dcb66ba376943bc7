#include "bench/nbd_transport.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <libnbd.h>

#include <cerrno>
#include <optional>
#include <utility>

namespace keel::bench {
namespace {

StatusCode get_status_code(int error_number) {
  switch (error_number) {
    case 0:
      return StatusCode::kOk;
    case ENOSPC:
      return StatusCode::kNoSpace;
    case EINVAL:
      return StatusCode::kInvalidArgument;
    default:
      return StatusCode::kUnavailable;
  }
}

int complete_request(void* request, int* error_number) {
  static_cast<Request*>(request)->on_completion({.code = get_status_code(*error_number)});
  return 1;  // Retires the command.
}

}  // namespace

class NbdTransport::Connection {
 public:
  Connection(reactor::Epoll& epoll, const NbdExport& nbd_export) {
    // BlockLedger detects a buffer that a read did not fill, so libnbd need not clear it.
    if (!handle_ || nbd_set_pread_initialize(handle_.get(), false) < 0 ||
        nbd_connect_uri(handle_.get(), nbd_export.uri.c_str()) < 0) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("cannot connect to {}: {}", nbd_export.uri, nbd_get_error()));
    }
    const std::int64_t size_bytes = nbd_get_size(handle_.get());
    if (std::cmp_less(size_bytes, nbd_export.size_bytes_min)) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("{} has {} bytes, but the working_set is {} bytes", nbd_export.uri,
                              size_bytes, nbd_export.size_bytes_min));
    }
    write_flags_ = nbd_can_fua(handle_.get()) == 1 ? LIBNBD_CMD_FLAG_FUA : 0;
    // libnbd closes its descriptor when the connection fails, but a watched one must stay open.
    descriptor_ = reactor::FileDescriptor{fcntl(nbd_aio_get_fd(handle_.get()), F_DUPFD_CLOEXEC, 0)};
    watch_.emplace(epoll, descriptor_.get(), [this](std::uint32_t events) { notify(events); });
    if (!update_events()) reactor::throw_system_error("watch", nbd_export.uri);
  }

  Status submit(Request& request) {
    const nbd_completion_callback callback{.callback = complete_request, .user_data = &request};
    const std::int64_t cookie =
        request.operation == Operation::kRead
            ? nbd_aio_pread(handle_.get(), request.data, request.length_bytes, request.offset_bytes,
                            callback, 0)
            : nbd_aio_pwrite(handle_.get(), request.data, request.length_bytes,
                             request.offset_bytes, callback, write_flags_);
    update_events();
    if (cookie >= 0) return {};
    return {.code = nbd_aio_is_ready(handle_.get()) == 1 ? StatusCode::kInvalidArgument
                                                         : StatusCode::kUnavailable};
  }

 private:
  // A failure completes all commands with an error, so the results need no handling here.
  void notify(std::uint32_t events) {
    if ((events & ~EPOLLOUT) != 0 &&
        (nbd_aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_READ) != 0) {
      nbd_aio_notify_read(handle_.get());
    }
    if ((events & ~EPOLLIN) != 0 &&
        (nbd_aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_WRITE) != 0) {
      nbd_aio_notify_write(handle_.get());
    }
    update_events();
  }

  bool update_events() {
    const unsigned direction = nbd_aio_get_direction(handle_.get());
    std::uint32_t events = 0;
    if ((direction & LIBNBD_AIO_DIRECTION_READ) != 0) events |= EPOLLIN;
    if ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0) events |= EPOLLOUT;
    return watch_->set_events(events);
  }

  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_{nbd_create(), nbd_close};
  std::uint32_t write_flags_ = 0;
  reactor::FileDescriptor descriptor_;
  std::optional<reactor::Watch> watch_;
};

NbdTransport::NbdTransport(std::span<const NbdExport> exports, bool is_spinning)
    : is_spinning_(is_spinning) {
  for (const NbdExport& nbd_export : exports) {
    connections_.push_back(std::make_unique<Connection>(epoll_, nbd_export));
  }
}

NbdTransport::~NbdTransport() = default;

Status NbdTransport::submit(std::size_t volume_index, Request& request) {
  return connections_[volume_index]->submit(request);
}

void NbdTransport::poll(Duration timeout) {
  epoll_.wait(is_spinning_ ? 0ns : timeout);
  epoll_.dispatch();
}

}  // namespace keel::bench
