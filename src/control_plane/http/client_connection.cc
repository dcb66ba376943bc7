#include "control_plane/http/client_connection.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/span_body.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <mutex>

#include "common/base/assert.h"
#include "common/reactor/socket_setup.h"
#include "keel/status.h"

namespace keel::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using ErrorCode = boost::system::error_code;
using SystemError = boost::system::system_error;

// Asio's resolver and TLS stream need a context, which their synchronous operations never run. One
// for each connection would cost three descriptors.
asio::io_context& get_idle_context() {
  static auto* const context = new asio::io_context;
  return *context;
}

ErrorCode make_system_error(int error_number) {
  return {error_number, boost::system::system_category()};
}

std::string format_authority(const std::string& host, std::uint16_t port) {
  return host.find(':') == host.npos ? fmt::format("{}:{}", host, port)
                                     : fmt::format("[{}]:{}", host, port);
}

// A synchronous stream with a timeout and with cancellation, which Asio's sockets have only for
// asynchronous operations. It never raises SIGPIPE.
class TimedSocket {
 public:
  using executor_type = asio::io_context::executor_type;
  using lowest_layer_type = TimedSocket;

  executor_type get_executor() { return get_idle_context().get_executor(); }
  TimedSocket& lowest_layer() { return *this; }

  void set_timeout(Duration timeout) { timeout_ = timeout; }

  // `descriptor` is a connecting socket, or invalid with the cause in errno.
  ErrorCode finish_connection(reactor::FileDescriptor descriptor) {
    if (!descriptor.is_valid()) return make_system_error(errno);
    {
      const std::scoped_lock lock(mutex_);
      if (is_cancelled_) return make_system_error(ECANCELED);
      descriptor_ = std::move(descriptor);
    }
    int error_number = ETIMEDOUT;
    socklen_t size = sizeof error_number;
    if (wait_for_events(POLLOUT, timeout_))
      getsockopt(descriptor_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    return make_system_error(error_number);
  }

  // Between requests, any input means that the server has closed the connection.
  bool is_reusable() const { return descriptor_.is_valid() && !wait_for_events(POLLIN, 0s); }

  // Ends the output, and returns whether the peer reacts within the timeout.
  bool wait_for_close() const {
    return shutdown(descriptor_.get(), SHUT_WR) == 0 && wait_for_events(POLLIN, timeout_);
  }

  void close_socket() {
    const std::scoped_lock lock(mutex_);
    descriptor_ = {};
  }

  // Makes the close drop the unsent output, which the kernel would retransmit for minutes.
  void discard_output() const {
    const linger option{.l_onoff = 1, .l_linger = 0};
    setsockopt(descriptor_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
  }

  void cancel_operations() {
    const std::scoped_lock lock(mutex_);
    is_cancelled_ = true;
    if (descriptor_.is_valid()) shutdown(descriptor_.get(), SHUT_RDWR);
  }

  std::size_t read_some(const auto& buffers, ErrorCode& error) {
    const std::size_t byte_count = transfer_bytes(recvmsg, POLLIN, buffers, error);
    if (!error && byte_count == 0 && asio::buffer_size(buffers) > 0) error = asio::error::eof;
    return byte_count;
  }
  std::size_t write_some(const auto& buffers, ErrorCode& error) {
    return transfer_bytes(sendmsg, POLLOUT, buffers, error);
  }
  // Beast's stream concept requires these declarations, but Beast never calls them.
  std::size_t read_some(const auto& buffers);
  std::size_t write_some(const auto& buffers);

 private:
  bool wait_for_events(short events, Duration timeout) const {
    const TimePoint deadline = BootClock::now() + timeout;
    const auto get_remaining_ms = [&] {
      return std::chrono::ceil<std::chrono::milliseconds>(
                 std::max<Duration>(deadline - BootClock::now(), 0s))
          .count();
    };
    pollfd event{descriptor_.get(), events};
    return TEMP_FAILURE_RETRY(poll(&event, 1, get_remaining_ms())) == 1;
  }

  std::size_t transfer_bytes(auto system_call, short events, const auto& buffers,
                             ErrorCode& error) {
    std::array<iovec, 16> vectors{};
    msghdr message{.msg_iov = vectors.data()};
    for (const asio::const_buffer buffer : beast::buffers_range_ref(buffers)) {
      vectors[message.msg_iovlen] = {const_cast<void*>(buffer.data()), buffer.size()};
      if (++message.msg_iovlen == vectors.size()) break;
    }
    do {
      const ssize_t byte_count = system_call(descriptor_.get(), &message, MSG_NOSIGNAL);
      error = make_system_error(byte_count < 0 ? errno : 0);
      if (error != asio::error::would_block) return std::max<ssize_t>(byte_count, 0);
    } while (wait_for_events(events, timeout_));
    error = asio::error::timed_out;
    return 0;
  }

  Duration timeout_{};
  std::mutex mutex_;  // Orders cancel_operations with the changes of descriptor_.
  reactor::FileDescriptor descriptor_;
  bool is_cancelled_ = false;
};

asio::ssl::context load_client_context(const ClientOptions& options) try {
  // Asio's own call would not notice this failure, for which OpenSSL records no error.
  SSL_CTX* const handle = SSL_CTX_new(TLS_client_method());
  if (handle == nullptr)
    throw Error(StatusCode::kUnavailable, "OpenSSL has been shut down, or has no memory");
  asio::ssl::context context{handle};
  context.set_options(asio::ssl::context::no_compression);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.set_verify_mode(asio::ssl::verify_peer);
  options.ca_file.empty() ? context.set_default_verify_paths()
                          : context.load_verify_file(options.ca_file);
  if (!options.certificate_file.empty()) {
    context.use_certificate_chain_file(options.certificate_file);
    context.use_private_key_file(options.key_file, asio::ssl::context::pem);
  }
  return context;
} catch (const SystemError& error) {
  throw Error(StatusCode::kUnavailable,
              fmt::format("cannot load ca_file, certificate_file or key_file ({})", error.what()));
}

}  // namespace

class ClientConnection::Transport {
 public:
  explicit Transport(ClientOptions options) : options_(std::move(options)) {}

  Response send_request(const Request& request, Duration hold_time, const BodyReceiver& on_data) {
    bool stays_open = false;
    const absl::Cleanup close_socket = [&] {
      if (!stays_open) socket_.close_socket();
    };
    was_request_sent_ = false;
    socket_.set_timeout(options_.timeout);
    if (!socket_.is_reusable()) open_connection();
    const Message message = build_message(request);
    Serializer serializer{message};
    beast::flat_buffer input{kHeadBytesMax};
    input.reserve(kHeadBytesMax);  // Beast reads as much as the capacity allows.
    Parser parser;
    try {
      if (message.count(beast::http::field::expect) > 0) {
        if (auto refusal = wait_for_continue(serializer, input)) return *std::move(refusal);
      }
      was_request_sent_ = true;
      tls_ ? beast::http::write(*tls_, serializer) : beast::http::write(socket_, serializer);
      socket_.set_timeout(options_.timeout + hold_time);
      read_response(parser, input, on_data);
    } catch (const SystemError& error) {
      socket_.discard_output();
      throw Error(StatusCode::kUnavailable, "no complete response: " + error.code().message());
    }
    stays_open = parser.keep_alive();
    return {static_cast<int>(parser.get().result_int()), std::move(parser.get().body())};
  }

  bool was_request_sent() const { return was_request_sent_; }

  bool probe_server() {
    const absl::Cleanup close_socket = [this] { socket_.close_socket(); };
    socket_.set_timeout(options_.timeout);
    return !connect_socket() && socket_.wait_for_close();
  }

  void cancel_requests() { socket_.cancel_operations(); }

 private:
  using Message = beast::http::request<beast::http::span_body<const char>>;
  using Serializer = beast::http::request_serializer<Message::body_type>;
  using Parser = beast::http::response_parser<beast::http::string_body>;

  void open_connection() {
    if (const ErrorCode error = connect_socket())
      throw Error(StatusCode::kUnavailable, "cannot connect: " + error.message());
    if (options_.uses_tls) start_tls();
  }

  ErrorCode connect_socket() {
    if (!options_.socket_path.empty())
      return socket_.finish_connection(reactor::start_unix_connection(options_.socket_path));
    ErrorCode error;
    asio::ip::tcp::resolver resolver{get_idle_context()};
    for (const auto& entry :
         resolver.resolve(options_.host, "0", resolver.numeric_service, error)) {
      const std::string address = entry.endpoint().address().to_string();
      error = socket_.finish_connection(
          reactor::start_tcp_connection(parse_endpoint(format_authority(address, options_.port))));
      if (!error) break;
    }
    return error;
  }

  void start_tls() {
    asio::ssl::context context = load_client_context(options_);
    SSL* session = tls_.emplace(socket_, context).native_handle();
    // SSL_set1_host also accepts a numeric address, which must not be sent as a server name.
    KEEL_ASSERT(SSL_set1_host(session, options_.host.c_str()) == 1);
    ErrorCode error;
    asio::ip::make_address(options_.host, error);
    if (error) SSL_set_tlsext_host_name(session, options_.host.c_str());

    tls_->handshake(asio::ssl::stream_base::client, error);
    if (const auto result = SSL_get_verify_result(session); result != X509_V_OK) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("its certificate is refused ({}); check ca_file and the clock",
                              X509_verify_cert_error_string(result)));
    }
    if (error)
      throw Error(StatusCode::kUnavailable, "the TLS handshake failed: " + error.message());
  }

  Message build_message(const Request& request) const {
    Message message;
    message.method_string(request.method);
    message.target(format_target(request));
    message.set(beast::http::field::host, format_authority(options_.host, options_.port));
    message.set(beast::http::field::content_type, kJsonContentType);
    for (const auto& [name, value] : request.headers) {
      if (value.size() > kHeadBytesMax || value.find_first_of("\r\n") != value.npos) {
        throw Error(
            StatusCode::kUnavailable,
            fmt::format("the header {} must be one line of at most {} bytes", name, kHeadBytesMax));
      }
      message.insert(name, value);
    }
    message.body() = {request.body.data(), request.body.size()};
    message.prepare_payload();
    return message;
  }

  // Writes the head. Returns the server's final response, if it sends that instead of status 100.
  std::optional<Response> wait_for_continue(Serializer& serializer, beast::flat_buffer& input) {
    tls_ ? beast::http::write_header(*tls_, serializer)
         : beast::http::write_header(socket_, serializer);
    Parser parser;
    read_response(parser, input, {});
    if (parser.get().result() == beast::http::status::continue_) return std::nullopt;
    return Response{static_cast<int>(parser.get().result_int()), std::move(parser.get().body())};
  }

  void read_response(Parser& parser, beast::flat_buffer& input, const BodyReceiver& on_data) {
    parser.header_limit(kHeadBytesMax);
    parser.body_limit(on_data ? UINT64_MAX : kResponseBytesMax);
    while (!parser.is_done()) {
      tls_ ? beast::http::read_some(*tls_, input, parser)
           : beast::http::read_some(socket_, input, parser);
      std::string& body = parser.get().body();
      if (on_data && !body.empty() && !on_data(std::exchange(body, {})))
        throw SystemError{asio::error::operation_aborted};
    }
  }

  const ClientOptions options_;
  TimedSocket socket_;
  bool was_request_sent_ = false;
  std::optional<beast::ssl_stream<TimedSocket&>> tls_;
};

ClientConnection::ClientConnection(ClientOptions options)
    : transport_(std::make_unique<Transport>(std::move(options))) {}

ClientConnection::~ClientConnection() = default;

Response ClientConnection::send_request(const Request& request, Duration hold_time,
                                        const BodyReceiver& on_data) {
  return transport_->send_request(request, hold_time, on_data);
}

bool ClientConnection::was_request_sent() const { return transport_->was_request_sent(); }

bool ClientConnection::probe_server() { return transport_->probe_server(); }

void ClientConnection::cancel_requests() { transport_->cancel_requests(); }

}  // namespace keel::http
