#include "tools/bench/nbd_transport.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <cerrno>
#include <optional>
#include <utility>

#include "tools/bench/nbd_library.h"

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

int ignore_extents(void* /*user_data*/, const char* /*context*/, std::uint64_t /*offset_bytes*/,
                   std::uint32_t* /*entries*/, std::size_t /*entry_count*/, int* /*error_number*/) {
  return 0;
}

int complete_flush(void* has_failed, int* error_number) {
  *static_cast<bool*>(has_failed) |= *error_number != 0;
  return 1;
}

}  // namespace

class NbdTransport::Connection {
 public:
  Connection(reactor::Epoll& epoll, const VolumePlan& volume)
      : sends_flushes_(volume.group->sends_flushes) {
    // BlockVerifier detects a buffer that a read did not fill, so libnbd need not clear it.
    if (!handle_ || nbd_.set_pread_initialize(handle_.get(), false) < 0 ||
        nbd_.add_meta_context(handle_.get(), LIBNBD_CONTEXT_BASE_ALLOCATION) < 0 ||
        nbd_.connect_uri(handle_.get(), volume.uri.c_str()) < 0) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("cannot connect to {}: {}", volume.uri, nbd_.get_error()));
    }
    check_export_size(volume, std::max<std::int64_t>(nbd_.get_size(handle_.get()), 0));
    if (volume.group->action == PeriodicAction::kTrim && volume.group->size_bytes > UINT32_MAX) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("group {}: one NBD command trims less than 4 GiB; lower the size",
                              volume.group->name));
    }
    write_flags_ = nbd_.can_fua(handle_.get()) == 1 ? LIBNBD_CMD_FLAG_FUA : 0;
    // libnbd closes its descriptor when the connection fails, but a watched one must stay open.
    descriptor_ =
        reactor::FileDescriptor{fcntl(nbd_.aio_get_fd(handle_.get()), F_DUPFD_CLOEXEC, 0)};
    watch_.emplace(epoll, descriptor_.get(), [this](std::uint32_t events) { notify(events); });
    if (!update_events()) reactor::throw_system_error("watch", volume.uri);
  }

  Status submit(Request& request) {
    if (has_failed_flush_) return {.code = StatusCode::kUnavailable};
    const std::int64_t cookie = start_command(request);
    if (sends_flushes_ && request.operation == Operation::kWrite) {
      has_failed_flush_ |=
          nbd_.aio_flush(handle_.get(),
                         {.callback = complete_flush, .user_data = &has_failed_flush_}, 0) < 0;
    }
    update_events();
    if (cookie >= 0) return {};
    return {.code = nbd_.aio_is_ready(handle_.get()) == 1 ? StatusCode::kInvalidArgument
                                                          : StatusCode::kUnavailable};
  }

  void set_receiving(bool is_receiving) {
    is_receiving_ = is_receiving;
    update_events();
  }

 private:
  std::int64_t start_command(Request& request) {
    const nbd_completion_callback callback{.callback = complete_request, .user_data = &request};
    const std::uint64_t length = request.length_bytes;
    const std::uint64_t offset = request.offset_bytes;
    switch (request.operation) {
      case Operation::kRead:
        return nbd_.aio_pread(handle_.get(), request.data, length, offset, callback, 0);
      case Operation::kWrite:
        return nbd_.aio_pwrite(handle_.get(), request.data, length, offset, callback, write_flags_);
      case Operation::kBlockStatus:
        return nbd_.aio_block_status(handle_.get(), length, offset, {.callback = ignore_extents},
                                     callback, 0);
      default:  // Unlike NBD_CMD_TRIM, this guarantees zeros on any server.
        return nbd_.aio_zero(handle_.get(), length, offset, callback, write_flags_);
    }
  }

  // A failure completes all commands with an error, so the results need no handling here.
  void notify(std::uint32_t events) {
    if ((events & ~EPOLLOUT) != 0 &&
        (nbd_.aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_READ) != 0) {
      nbd_.aio_notify_read(handle_.get());
    }
    if ((events & ~EPOLLIN) != 0 &&
        (nbd_.aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_WRITE) != 0) {
      nbd_.aio_notify_write(handle_.get());
    }
    update_events();
  }

  bool update_events() {
    const unsigned direction = nbd_.aio_get_direction(handle_.get());
    std::uint32_t events = 0;
    if (is_receiving_ && (direction & LIBNBD_AIO_DIRECTION_READ) != 0) events |= EPOLLIN;
    if ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0) events |= EPOLLOUT;
    return watch_->set_events(events);
  }

  const bool sends_flushes_;
  bool has_failed_flush_ = false;
  bool is_receiving_ = true;
  const NbdLibrary& nbd_ = load_nbd_library();
  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_{nbd_.create(), nbd_.close};
  std::uint32_t write_flags_ = 0;
  reactor::FileDescriptor descriptor_;
  std::optional<reactor::Watch> watch_;
};

NbdTransport::NbdTransport(std::span<const VolumePlan* const> volumes, bool is_spinning)
    : is_spinning_(is_spinning) {
  for (const VolumePlan* volume : volumes) {
    exports_.push_back({.volume = volume});
    reconnect(exports_.size() - 1);
  }
}

NbdTransport::~NbdTransport() = default;

Status NbdTransport::submit(std::size_t volume_index, Request& request) {
  auto& [volume, connections, request_count] = exports_[volume_index];
  return connections[request_count++ % connections.size()]->submit(request);
}

void NbdTransport::reconnect(std::size_t volume_index) {
  auto& [volume, connections, request_count] = exports_[volume_index];
  connections.clear();
  while (connections.size() < volume->group->connection_count) {
    connections.push_back(std::make_unique<Connection>(epoll_, *volume));
  }
}

void NbdTransport::set_receiving(std::size_t volume_index, bool is_receiving) {
  for (const auto& connection : exports_[volume_index].connections) {
    connection->set_receiving(is_receiving);
  }
}

void NbdTransport::poll(Duration timeout) {
  epoll_.wait(is_spinning_ ? 0ns : timeout);
  epoll_.dispatch();
}

}  // namespace keel::bench
