#include "control_plane/http/server_connection.h"

#include <fmt/format.h>

#include <boost/asio/bind_executor.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>

#include "common/reactor/socket_setup.h"

namespace keel::http {
namespace {

namespace beast = boost::beast;
using ParseError = beast::http::error;

// The server discards this much of a refused body. A client that sends more loses its connection
// before it reads the reason.
constexpr std::size_t kDiscardedBytesMax = std::size_t{64} << 20;

// A handshake waits for a thread to read, to write, and to read again.
constexpr int kHandshakeStepCount = 3;

// Keeps `token` until it has passed the queue of `threads` step_count times.
void post_token(asio::thread_pool& threads, std::shared_ptr<void> token, int step_count) {
  if (step_count == 0) return;
  asio::post(threads, [&threads, token = std::move(token), step_count]() mutable {
    post_token(threads, std::move(token), step_count - 1);
  });
}

// A socket with or without TLS. As one type, it instantiates each of Beast's operations once.
struct Stream {
  using executor_type = Socket::executor_type;

  executor_type get_executor() { return socket.get_executor(); }
  template <typename Handler>
  void async_read_some(const auto& buffers, Handler&& handler) {
    if (tls) return tls->async_read_some(buffers, std::forward<Handler>(handler));
    socket.async_read_some(buffers, std::forward<Handler>(handler));
  }
  template <typename Handler>
  void async_write_some(const auto& buffers, Handler&& handler) {
    if (tls) return tls->async_write_some(buffers, std::forward<Handler>(handler));
    socket.async_write_some(buffers, std::forward<Handler>(handler));
  }

  Socket socket;
  std::optional<beast::ssl_stream<Socket&>> tls;
};

// Serves one request at a time: the head, the handler, the body, the handler, the response.
class Connection final : public ConnectionSet::Entry,
                         public std::enable_shared_from_this<Connection> {
 public:
  Connection(ServerState& server, Socket socket)
      : server_(server),
        stream_{std::move(socket)},
        client_address_(reactor::get_remote_address(stream_.socket.native_handle())) {}

  // A client that sends nothing costs no buffers, and one that only probes gets its answer at once.
  void wait_for_first_byte() {
    set_timeout(server_.options.transfer_timeout);
    stream_.socket.async_receive(input_.prepare(1), Socket::message_peek, make_completion([this] {
                                   server_.options.get_tls_context ? start_tls() : start_request();
                                 }));
  }

 private:
  class ConnectionExchange;

  // Returns a completion handler that closes the connection after an error.
  std::function<void(ErrorCode, std::size_t)> make_completion(auto on_success) {
    return [self = shared_from_this(), on_success](ErrorCode error, std::size_t) {
      error || !self->is_open() ? self->close_connection() : on_success();
    };
  }

  void close_socket() override {
    // During a handshake, another thread uses the Socket object.
    if (is_handshaking_) return void(shutdown(stream_.socket.native_handle(), SHUT_RDWR));
    ErrorCode ignored;
    stream_.socket.close(ignored);
  }

  void start_tls();
  void start_request();
  void parse_head();
  void dispatch_head();
  void accept_request(std::size_t body_bytes_max, std::function<void(std::string)> on_body);
  void read_body();
  void reject_request(ErrorCode error);
  void send_response(Response response);
  void end_output();
  void discard_input(std::size_t byte_count_max);

  ServerState& server_;
  Stream stream_;
  const std::string client_address_;
  bool is_handshaking_ = false;
  beast::flat_buffer input_{kHeadBytesMax};

  struct RequestState {
    beast::http::request_parser<beast::http::string_body> parser;
    std::size_t head_bytes;
    std::size_t body_bytes_max;
    std::function<void(std::string)> on_body;
    bool is_body_read;
    beast::http::response<beast::http::string_body> response;
  };
  std::optional<RequestState> request_;
};

class Connection::ConnectionExchange final
    : public Exchange,
      public std::enable_shared_from_this<ConnectionExchange> {
 public:
  explicit ConnectionExchange(Connection& connection)
      : mailbox_(connection.server_.mailbox), connection_(connection.weak_from_this()) {}

  void read_body(std::size_t body_bytes_max, std::function<void()> on_body) override {
    auto store_body = [self = shared_from_this(), on_body = std::move(on_body)](std::string body) {
      self->request.body = std::move(body);
      on_body();
    };
    post_call([body_bytes_max, store_body = std::move(store_body)](Connection& connection) mutable {
      connection.accept_request(body_bytes_max, std::move(store_body));
    });
  }

  void send_response(Response response) override {
    post_call([response = std::move(response)](Connection& connection) mutable {
      connection.send_response(std::move(response));
    });
  }

  bool is_open() const override { return !connection_.expired(); }

 private:
  // Runs `call` on the I/O thread, if the connection is still open.
  void post_call(std::function<void(Connection&)> call) {
    const std::scoped_lock lock(mailbox_->mutex);
    if (mailbox_->io_context == nullptr) return;
    asio::post(*mailbox_->io_context, [weak_connection = connection_, call = std::move(call)] {
      const auto connection = weak_connection.lock();
      if (connection && connection->is_open()) call(*connection);
    });
  }

  const std::shared_ptr<Mailbox> mailbox_;
  const std::weak_ptr<Connection> connection_;
};

// Asio runs each step of an operation on the executor of its completion handler.
void Connection::start_tls() {
  const auto shared_context = server_.options.get_tls_context();
  SSL_CTX_up_ref(shared_context->get());
  asio::ssl::context context{shared_context->get()};
  is_handshaking_ = true;
  post_token(server_.handshake_threads, server_.options.track_handshake_delay(),
             kHandshakeStepCount);
  auto on_handshake = [self = shared_from_this(),
                       work = asio::make_work_guard(server_.io_context)](ErrorCode error) mutable {
    asio::post(work.get_executor(), [self = std::move(self), error] {
      self->is_handshaking_ = false;
      error || !self->is_open() ? self->close_connection() : self->start_request();
    });
  };
  stream_.tls.emplace(stream_.socket, context)
      .async_handshake(asio::ssl::stream_base::server,
                       asio::bind_executor(server_.handshake_threads, std::move(on_handshake)));
}

void Connection::start_request() {
  request_.emplace();
  request_->parser.header_limit(kHeadBytesMax);
  request_->parser.body_limit(UINT64_MAX);  // accept_request sets the limit.
  parse_head();
}

// Beast's header_limit bounds only the unparsed input, so this loop counts the parsed bytes too.
void Connection::parse_head() {
  ErrorCode error;
  const std::size_t parsed_bytes = request_->parser.put(input_.data(), error);
  input_.consume(parsed_bytes);
  request_->head_bytes += parsed_bytes;
  if (!error) return dispatch_head();
  if (error != ParseError::need_more) return reject_request(error);
  const std::size_t received_bytes = request_->head_bytes + input_.size();
  if (received_bytes >= kHeadBytesMax) return reject_request(ParseError::header_limit);
  stream_.async_read_some(
      input_.prepare(kHeadBytesMax - received_bytes),
      [this, self = shared_from_this(), received_bytes](ErrorCode error, std::size_t byte_count) {
        if (error || !is_open()) return close_connection();
        if (received_bytes == 0) set_timeout(server_.options.transfer_timeout);
        input_.commit(byte_count);
        parse_head();
      });
}

void Connection::dispatch_head() {
  const auto& head = request_->parser.get();
  const auto exchange = std::make_shared<ConnectionExchange>(*this);
  exchange->client_address = client_address_;
  if (!request_->parser.chunked())
    exchange->content_length = request_->parser.content_length().value_or(0);
  Request& request = exchange->request;
  request.method =
      head.method() == beast::http::verb::head ? "GET" : std::string{head.method_string()};
  parse_target({head.target().data(), head.target().size()}, request);
  for (const auto& field : head) request.headers.emplace(field.name_string(), field.value());
  set_timeout(server_.options.handler_timeout);
  server_.handle_head(exchange);
}

void Connection::accept_request(std::size_t body_bytes_max,
                                std::function<void(std::string)> on_body) {
  server_.established_connections.insert_entry(shared_from_this());
  request_->body_bytes_max = body_bytes_max;
  request_->on_body = std::move(on_body);
  if (request_->parser.content_length().value_or(0) > body_bytes_max)
    return reject_request(ParseError::body_limit);
  request_->parser.body_limit(body_bytes_max);
  set_timeout(server_.options.transfer_timeout);
  if (!beast::iequals(request_->parser.get()[beast::http::field::expect], "100-continue"))
    return read_body();
  request_->response.result(beast::http::status::continue_);
  beast::http::async_write(stream_, request_->response, make_completion([this] { read_body(); }));
}

void Connection::read_body() {
  auto on_read = [this, self = shared_from_this()](ErrorCode error, std::size_t) {
    if (!is_open()) return;
    if (error) return reject_request(error);
    request_->is_body_read = true;
    set_timeout(server_.options.handler_timeout);
    std::exchange(request_->on_body, nullptr)(std::move(request_->parser.get().body()));
  };
  if (request_->parser.is_done()) return on_read({}, 0);
  beast::http::async_read(stream_, input_, request_->parser, std::move(on_read));
}

void Connection::reject_request(ErrorCode error) {
  std::string message = "the request is malformed: " + error.message();
  if (error == ParseError::header_limit) {
    message =
        fmt::format("the request line and headers exceed the limit of {} bytes", kHeadBytesMax);
  } else if (error == ParseError::body_limit) {
    message =
        fmt::format("the request body exceeds the limit of {} bytes", request_->body_bytes_max);
  }
  send_response(server_.options.make_error_response(message));
}

void Connection::send_response(Response response) {
  auto& message = request_->response;
  const bool stays_open = request_->is_body_read && request_->parser.keep_alive();
  if (request_->parser.is_header_done()) message.version(request_->parser.get().version());
  message.result(response.status);
  message.keep_alive(stays_open);
  message.set(beast::http::field::content_type, response.content_type);
  for (const auto& [name, value] : response.headers) message.insert(name, value);
  message.content_length(response.body.size());
  if (request_->parser.get().method() != beast::http::verb::head)
    message.body() = std::move(response.body);

  set_timeout(server_.options.transfer_timeout);
  beast::http::async_write(stream_, message, make_completion([this, stays_open] {
                             if (!stays_open) return end_output();
                             set_timeout(server_.options.idle_timeout);
                             start_request();
                           }));
}

// Closing a socket with unread input resets the connection, and the client would lose the response.
void Connection::end_output() {
  shutdown(stream_.socket.native_handle(), SHUT_WR);
  input_.clear();
  discard_input(request_->parser.is_header_done() ? kDiscardedBytesMax : kHeadBytesMax);
  request_.reset();
}

void Connection::discard_input(std::size_t byte_count_max) {
  stream_.socket.async_receive(
      input_.prepare(kHeadBytesMax),
      [this, self = shared_from_this(), byte_count_max](ErrorCode error, std::size_t byte_count) {
        if (error || byte_count >= byte_count_max) return close_connection();
        discard_input(byte_count_max - byte_count);
      });
}

}  // namespace

void start_connection(ServerState& server, Socket socket) {
  const auto connection = std::make_shared<Connection>(server, std::move(socket));
  server.new_connections.insert_entry(connection);
  connection->wait_for_first_byte();
}

}  // namespace keel::http
