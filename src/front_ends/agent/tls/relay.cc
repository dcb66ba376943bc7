#include "front_ends/agent/tls/relay.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "common/reactor/file_descriptor.h"
#include "keel/status.h"

namespace keel::agent::tls {
namespace {

constexpr std::size_t kBufferBytes = 128 << 10;
// A client that sends this much more is alive: it is four times Linux's largest default send
// buffer.
constexpr std::size_t kReadAheadBytes = 16 << 20;
constexpr std::size_t kPendingBytesMax = kReadAheadBytes + 2 * kBufferBytes;
// A client has no backlog if it sends none for this long, which covers one TCP retransmission.
constexpr Duration kBacklogTimeout = 500ms;

// One side of a relay.
struct Port {
  BIO* stream;
  pollfd& event;

  // Call it after a transfer that moved no byte. Returns false if the stream has ended.
  bool await_retry() const {
    event.events |= security::get_poll_events(stream);
    return BIO_should_retry(stream);
  }
};

// One direction of a relay. Each transfer returns its byte count, or nothing if the stream has
// ended.
class Pipe {
 public:
  Pipe(Port source, Port target) : source_(source), target_(target) {}

  bool is_empty() const { return begin_ == end_; }

  // A TLS read returns one record, and the export serves several requests faster than single ones.
  std::optional<std::size_t> read_bytes(std::size_t pending_bytes_max) {
    if (end_ - begin_ + kBufferBytes > pending_bytes_max) return 0;
    reserve_buffer();
    const std::size_t start = end_;
    while (end_ < buffer_.size()) {
      const int byte_count = BIO_read(source_.stream, &buffer_[end_], buffer_.size() - end_);
      if (byte_count <= 0 && end_ == start && !source_.await_retry()) return std::nullopt;
      if (byte_count <= 0) break;
      end_ += byte_count;
    }
    return end_ - start;
  }

  std::optional<std::size_t> write_bytes() {
    if (is_empty()) return 0;
    const int byte_count = BIO_write(target_.stream, &buffer_[begin_], end_ - begin_);
    if (byte_count <= 0) return target_.await_retry() ? std::optional{0UL} : std::nullopt;
    begin_ += byte_count;
    return byte_count;
  }

 private:
  // Makes room for kBufferBytes after end_, and frees the memory of a read-ahead that has drained.
  void reserve_buffer() {
    if (2 * begin_ >= end_) {
      std::shift_left(buffer_.begin(), buffer_.begin() + end_, begin_);
      end_ -= std::exchange(begin_, 0);
    }
    buffer_.resize(end_ + kBufferBytes);
    if (is_empty()) buffer_.shrink_to_fit();
  }

  Port source_;
  Port target_;
  std::vector<std::byte> buffer_;
  std::size_t begin_ = 0;  // The bytes from begin_ to end_ are pending.
  std::size_t end_ = 0;
};

}  // namespace

// A relay normally reads only when it has written everything, which passes the export's
// backpressure on to the client. It reads ahead while it verifies its client.
class RelaySet::Relay {
 public:
  Relay(RelaySet& set, const std::filesystem::path& socket_path, Channel& client, Channel& server)
      : set_(set), client_(client), server_(server) {
    if (!wake_descriptor_.is_valid()) reactor::throw_system_error("create", "an eventfd");
    entry_.socket_path = socket_path;
    entry_.wake_descriptor = wake_descriptor_.get();
    const std::lock_guard lock(set_.mutex_);
    entry_.verified_request_count = set_.request_count_;
    set_.entries_.push_back(entry_);
  }

  ~Relay() {
    shutdown(server_.get_socket(), SHUT_RDWR);
    const std::lock_guard lock(set_.mutex_);
    entry_.unlink();
    set_.change_.notify_all();
  }

  // Returns false if a side has ended.
  bool copy_bytes() {
    events_ = {{{client_.get_socket(), POLLRDHUP}, {}, {wake_descriptor_.get(), POLLIN}}};
    const std::array byte_counts{
        requests_.read_bytes(verification_ ? kPendingBytesMax : kBufferBytes),
        requests_.write_bytes(), replies_.read_bytes(kBufferBytes), replies_.write_bytes()};
    if (!std::ranges::min(byte_counts)) return false;
    // poll() would report the hangup of a socket that nothing waits for, and so never block.
    server_event_.fd = server_event_.events == 0 ? -1 : server_.get_socket();
    poll(events_.data(), events_.size(), std::ranges::max(byte_counts) > 0U ? 0 : get_timeout_ms());
    if ((client_event_.revents & (POLLRDHUP | POLLHUP | POLLERR)) != 0) return false;
    update_verification(*byte_counts.front());
    return true;
  }

 private:
  struct Verification {
    std::uint64_t request_count = 0;
    std::size_t read_bytes = 0;
  };

  int get_timeout_ms() const {
    if (!verification_) return -1;
    const Duration timeout = std::max(backlog_end_ - BootClock::now(), Duration{});
    return std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  }

  void update_verification(std::size_t read_bytes) {
    const TimePoint now = BootClock::now();
    if (!requests_.is_empty() && (!verification_ || read_bytes > 0 || !is_waiting_for_client())) {
      backlog_end_ = now + kBacklogTimeout;
    }
    if (verification_) verification_->read_bytes += read_bytes;
    if (verification_ && (verification_->read_bytes >= kReadAheadBytes || now >= backlog_end_)) {
      const std::lock_guard lock(set_.mutex_);
      entry_.verified_request_count = std::exchange(verification_, std::nullopt)->request_count;
      set_.change_.notify_all();
    }
    if (eventfd_t count = 0;
        wake_event_.revents != 0 && eventfd_read(wake_event_.fd, &count) == 0) {
      const std::lock_guard lock(set_.mutex_);
      verification_ = {.request_count = set_.request_count_};
    }
  }

  bool is_waiting_for_client() const { return (client_event_.events & POLLIN) != 0; }

  RelaySet& set_;
  Channel& client_;
  Channel& server_;
  const reactor::FileDescriptor wake_descriptor_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  Entry entry_;

  std::array<pollfd, 3> events_{};
  pollfd& client_event_ = events_[0];
  pollfd& server_event_ = events_[1];
  pollfd& wake_event_ = events_[2];
  Pipe requests_{{client_.get_stream(), client_event_}, {server_.get_stream(), server_event_}};
  Pipe replies_{{server_.get_stream(), server_event_}, {client_.get_stream(), client_event_}};

  std::optional<Verification> verification_;
  TimePoint backlog_end_;  // Until then, the end of the client's stream may wait behind its data.
};

void RelaySet::run_relay(const std::filesystem::path& socket_path, Channel& client,
                         Channel& server) {
  Relay relay{*this, socket_path, client, server};
  while (relay.copy_bytes()) {
  }
}

void RelaySet::verify_clients(const std::filesystem::path& socket_path, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const std::uint64_t request_count = ++request_count_;
  const auto is_unverified = [&](const Entry& entry) {
    return entry.socket_path == socket_path && entry.verified_request_count < request_count;
  };
  for (const Entry& entry : entries_) {
    if (is_unverified(entry)) eventfd_write(entry.wake_descriptor, 1);
  }
  if (!change_.wait_for(lock, deadline - BootClock::now(), [&] {
        return std::none_of(entries_.begin(), entries_.end(), is_unverified);
      })) {
    throw Error(StatusCode::kUnavailable,
                "an earlier connection to the export has a backlog that does not drain");
  }
}

}  // namespace keel::agent::tls
