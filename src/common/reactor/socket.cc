#include "common/reactor/socket.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <system_error>

#include "common/base/assert.h"
#include "common/logging/log.h"
#include "common/reactor/socket_setup.h"
#include "common/reactor/udp_port.h"

namespace keel::reactor {
namespace {

// How long a listener ignores its pending connections after running out of descriptors or memory.
constexpr Duration kAcceptRetryDelay = 20ms;
constexpr Duration kAcceptErrorLogInterval = 1min;

bool is_retryable(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

io::TransferResult send_to_descriptor(int descriptor, std::span<const io::Segment> segments) {
  std::array<iovec, io::Socket::kSegmentCountMax> vectors;
  KEEL_ASSERT(segments.size() <= vectors.size());
  msghdr message{.msg_iov = vectors.data()};
  for (const io::Segment& segment : segments)
    vectors[message.msg_iovlen++] = {const_cast<std::byte*>(segment.bytes.data()),
                                     segment.bytes.size()};
  // The kernel need not copy a header and a vector for send().
  const ssize_t result =
      segments.size() == 1 ? send(descriptor, vectors[0].iov_base, vectors[0].iov_len, MSG_NOSIGNAL)
                           : sendmsg(descriptor, &message, MSG_NOSIGNAL);
  if (result < 0) return {.is_closed = !is_retryable(errno)};
  return {.byte_count = static_cast<std::size_t>(result)};
}

}  // namespace

StreamSocket::StreamSocket(Epoll& epoll, FileDescriptor descriptor)
    : epoll_(epoll),
      descriptor_(std::move(descriptor)),
      watch_(epoll, descriptor_.get(), [this](std::uint32_t events) { handle_events(events); }),
      has_failed_(!descriptor_.is_valid()),
      repeat_timer_([this] { handle_events(has_failed_ ? EPOLLERR : EPOLLIN); }) {}

void StreamSocket::set_observer(io::SocketObserver& observer) {
  observer_ = &observer;
  update_events();
}

void StreamSocket::set_read_interest(bool is_enabled) {
  has_read_interest_ = is_enabled;
  update_events();
}

io::TransferResult StreamSocket::receive(MutableBytes destination) {
  if (has_failed_) return {.is_closed = true};
  KEEL_ASSERT(!destination.empty());
  const ssize_t result = recv(descriptor_.get(), destination.data(), destination.size(), 0);
  if (result <= 0) return {.is_closed = result == 0 || !is_retryable(errno)};
  // No further event announces the remaining bytes, or an end of the stream that came with them.
  if (result == std::ssize(destination) || has_peer_closed_) {
    epoll_.get_timers().schedule(repeat_timer_, kImmediately);
  }
  return {.byte_count = static_cast<std::size_t>(result)};
}

io::TransferResult StreamSocket::send(Bytes source) {
  const io::Segment segment{source};
  return send_segments({&segment, 1});
}

io::TransferResult StreamSocket::send_segments(std::span<const io::Segment> segments) {
  if (has_failed_) return {.is_closed = true};
  const std::size_t size_bytes = io::count_bytes(segments);
  if (size_bytes == 0) return {};
  const io::TransferResult result = send_to_descriptor(descriptor_.get(), segments);
  if (!result.is_closed && result.byte_count < size_bytes) {
    has_write_interest_ = true;
    update_events();
  }
  return result;
}

bool StreamSocket::has_hung_up() const {
  pollfd event{.fd = descriptor_.get()};
  return poll(&event, 1, 0) > 0;
}

FileDescriptor StreamSocket::release_descriptor() {
  watch_.set_events(0);
  return std::move(descriptor_);
}

// Level-triggered events would cost every iteration 0.3 µs for each socket that waits for its turn,
// and hide a new request behind them. See journal/reconnect-storm.md.
void StreamSocket::update_events() {
  if (observer_ == nullptr) return;
  const std::uint32_t events = (has_read_interest_ ? EPOLLIN | EPOLLRDHUP | EPOLLET : 0U) |
                               (has_write_interest_ ? EPOLLOUT | EPOLLET : 0U);
  has_failed_ = has_failed_ || !watch_.set_events(events);
  if (has_failed_ && events != 0) epoll_.get_timers().schedule(repeat_timer_, kImmediately);
}

void StreamSocket::handle_events(std::uint32_t events) {
  // After a hang-up or an error, the next transfer in either direction reports it.
  const bool is_closed = (events & (EPOLLHUP | EPOLLERR)) != 0;
  has_peer_closed_ |= is_closed || (events & EPOLLRDHUP) != 0;
  if (has_write_interest_ && (is_closed || (events & EPOLLOUT) != 0)) {
    has_write_interest_ = false;
    update_events();
    observer_->on_writable();
  }
  if (has_read_interest_ && (is_closed || (events & EPOLLIN) != 0)) observer_->on_readable();
}

StreamListener::StreamListener(Epoll& epoll, FileDescriptor descriptor)
    : epoll_(epoll),
      descriptor_(std::move(descriptor)),
      watch_(epoll, descriptor_.get(), [this](std::uint32_t) { observer_->on_readable(); }),
      resume_timer_([this] { start_watching(); }) {}

void StreamListener::set_observer(io::SocketObserver& observer) {
  observer_ = &observer;
  start_watching();
}

std::unique_ptr<io::Socket> StreamListener::accept() {
  // The new socket inherits TCP_NODELAY from the listener.
  FileDescriptor descriptor{
      accept4(descriptor_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
  if (descriptor.is_valid()) return std::make_unique<StreamSocket>(epoll_, std::move(descriptor));
  // These errors leave the connection pending, so the listener would be readable forever.
  if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
    log_accept_error(errno);
    pause_watching();
  }
  return nullptr;
}

void StreamListener::log_accept_error(int error_number) {
  const TimePoint now = BootClock::now();
  if (now < next_log_time_) return;
  next_log_time_ = now + kAcceptErrorLogInterval;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  logging::log_error(
      "cannot accept a connection, so new clients wait; raise the process's limit "
      "of descriptors (LimitNOFILE) or free memory",
      {{"error", std::generic_category().message(error_number)},
       {"descriptor_limit", limit.rlim_cur}});
}

std::unique_ptr<io::PacketPort> StreamListener::open_packet_port() {
  return open_udp_port(epoll_, get_local_endpoint(descriptor_), /*is_server=*/true);
}

void StreamListener::start_watching() {
  if (observer_ != nullptr && !watch_.set_events(EPOLLIN)) pause_watching();
}

void StreamListener::pause_watching() {
  watch_.set_events(0);
  epoll_.get_timers().schedule(resume_timer_, BootClock::now() + kAcceptRetryDelay);
}

}  // namespace keel::reactor
