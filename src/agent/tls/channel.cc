#include "agent/tls/channel.h"

#include <openssl/err.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <vector>

#include "keel/status.h"

namespace keel::agent::tls {
namespace {

constexpr std::size_t kRelayBufferBytes = 128 << 10;

int check_transfer(int result) {
  if (result > 0) return result;
  throw Error(StatusCode::kUnavailable, ERR_peek_error() == 0 ? "the connection closed or timed out"
                                                              : security::take_openssl_error());
}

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

// One direction of a relay. It reads only when it has written everything, which passes the
// export's backpressure on to the client.
class Pipe {
 public:
  enum class State : std::uint8_t { kEnded, kWaiting, kReady };

  Pipe(Port source, Port target) : source_(source), target_(target) {}

  State copy_bytes() {
    if (pending_.empty() && !fill_buffer()) return State::kEnded;
    if (pending_.empty()) return State::kWaiting;
    const int byte_count = BIO_write(target_.stream, pending_.data(), pending_.size());
    if (byte_count <= 0) return target_.await_retry() ? State::kWaiting : State::kEnded;
    pending_ = pending_.subspan(byte_count);
    return State::kReady;
  }

 private:
  // A TLS read returns one record, and the export serves several requests faster than single ones.
  bool fill_buffer() {
    while (pending_.size() < buffer_.size()) {
      const std::size_t offset = pending_.size();
      const int byte_count = BIO_read(source_.stream, &buffer_[offset], buffer_.size() - offset);
      if (byte_count <= 0) return offset > 0 || source_.await_retry();
      pending_ = Bytes{buffer_}.first(offset + byte_count);
    }
    return true;
  }

  Port source_;
  Port target_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kRelayBufferBytes);
  Bytes pending_;
};

}  // namespace

Channel::Channel(int socket, TimePoint deadline)
    : socket_(socket), deadline_(deadline), stream_(BIO_new_socket(socket, BIO_NOCLOSE)) {}

void Channel::read_bytes(std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(check_transfer(security::complete_operation(
        stream_.get(), deadline_, BIO_read, bytes.data(), bytes.size())));
  }
}

void Channel::write_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(check_transfer(security::complete_operation(
        stream_.get(), deadline_, BIO_write, bytes.data(), bytes.size())));
  }
}

void Channel::start_tls(SSL_CTX* context, void* callback_data) {
  stream_.reset(BIO_push(BIO_new_ssl(context, /*client=*/0), stream_.release()));
  SSL* session = nullptr;
  BIO_get_ssl(stream_.get(), &session);
  SSL_set_app_data(session, callback_data);
  check_transfer(security::complete_operation(
      stream_.get(), deadline_, [](BIO* stream) { return BIO_do_handshake(stream); }));
}

void relay_bytes(Channel& first, Channel& second) {
  using enum Pipe::State;
  std::array<pollfd, 2> events{{{.fd = first.socket_}, {.fd = second.socket_}}};
  const Port first_port{first.stream_.get(), events[0]};
  const Port second_port{second.stream_.get(), events[1]};
  Pipe forward{first_port, second_port};
  Pipe backward{second_port, first_port};
  while (true) {
    for (pollfd& event : events) event.events = 0;
    const auto [lowest, highest] = std::minmax({forward.copy_bytes(), backward.copy_bytes()});
    if (lowest == kEnded) return;
    if (highest == kReady) continue;
    // poll() would report the hangup of a socket that nothing waits for, and so never block.
    const auto awaited = std::span{events}.subspan(events[0].events == 0 ? 1 : 0);
    poll(awaited.data(), events[1].events == 0 ? 1 : awaited.size(), -1);
  }
}

}  // namespace keel::agent::tls
