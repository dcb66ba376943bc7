#include "front_ends/agent/tls/relay.h"

#include <poll.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

namespace keel::agent::tls {
namespace {

constexpr std::size_t kBufferBytes = 128 << 10;
// How long a client has to receive the last replies after the export has closed the connection.
constexpr Duration kLingerTimeout = 5s;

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

// One direction of a relay. It reads only when it has written everything, which passes backpressure
// on. Each transfer returns its byte count, or nothing if the stream has ended.
class Pipe {
 public:
  Pipe(Port source, Port target) : source_(source), target_(target) {}

  // A TLS read returns one record, and the export serves several requests faster than single ones.
  std::optional<std::size_t> read_bytes() {
    if (begin_ < end_) return 0;
    begin_ = end_ = 0;
    while (end_ < buffer_.size()) {
      const int byte_count = BIO_read(source_.stream, &buffer_[end_], buffer_.size() - end_);
      if (byte_count <= 0 && end_ == 0 && !source_.await_retry()) return std::nullopt;
      if (byte_count <= 0) break;
      end_ += byte_count;
    }
    return end_;
  }

  std::optional<std::size_t> write_bytes() {
    if (begin_ == end_) return 0;
    const int byte_count = BIO_write(target_.stream, &buffer_[begin_], end_ - begin_);
    if (byte_count <= 0) return target_.await_retry() ? std::optional{0UL} : std::nullopt;
    begin_ += byte_count;
    return byte_count;
  }

 private:
  Port source_;
  Port target_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kBufferBytes);
  std::size_t begin_ = 0;  // The bytes from begin_ to end_ are pending.
  std::size_t end_ = 0;
};

int get_timeout_ms(TimePoint deadline) {
  if (deadline == kNever) return -1;
  const Duration timeout = std::max(deadline - BootClock::now(), Duration{});
  return std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
}

}  // namespace

void run_relay(Channel& client, Channel& server) {
  std::array<pollfd, 2> events{};
  auto& [client_event, server_event] = events;
  Pipe requests{{client.get_stream(), client_event}, {server.get_stream(), server_event}};
  Pipe replies{{server.get_stream(), server_event}, {client.get_stream(), client_event}};
  for (TimePoint deadline = kNever; deadline == kNever || BootClock::now() < deadline;) {
    events = {{{client.get_socket(), POLLRDHUP}, {server.get_socket()}}};
    const std::array byte_counts{requests.read_bytes(), requests.write_bytes(),
                                 replies.read_bytes(), replies.write_bytes()};
    if (!std::ranges::min(byte_counts)) return;
    // poll() would report the hangup again, and so never block.
    if (deadline != kNever) server_event.fd = -1;
    poll(events.data(), events.size(),
         std::ranges::max(byte_counts) > 0U ? 0 : get_timeout_ms(deadline));
    if ((client_event.revents & (POLLRDHUP | POLLHUP | POLLERR)) != 0) return;
    if ((server_event.revents & (POLLHUP | POLLERR)) != 0)
      deadline = BootClock::now() + kLingerTimeout;
  }
}

}  // namespace keel::agent::tls
