#include <fcntl.h>
#include <sys/socket.h>

#include <deque>
#include <future>
#include <latch>

#include "control_plane/http/client_connection.h"
#include "support/error_matchers.h"
#include "support/loopback_server.h"
#include "support/temporary_directory.h"
#include "tools/setup/credentials.h"

namespace keel::http {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr char kRequest[] = "POST / HTTP/1.1\r\nContent-Length: 4\r\n\r\nping";

// A client that sends arbitrary bytes. Its reads time out after 60 s.
class RawClient {
 public:
  explicit RawClient(std::uint16_t port)
      : socket_(
            reactor::start_tcp_connection(parse_endpoint("127.0.0.1:" + std::to_string(port)))) {
    const timeval timeout{.tv_sec = 60};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    fcntl(socket_.get(), F_SETFL, /*blocking*/ 0);
  }

  RawClient& send_text(std::string_view text) {
    send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL);
    return *this;
  }

  // Returns the input up to `suffix`, or up to the end of the connection.
  std::string receive_text(std::string_view suffix = "") {
    std::string text;
    while (suffix.empty() || !text.ends_with(suffix)) {
      char byte = 0;
      const ssize_t byte_count = TEMP_FAILURE_RETRY(recv(socket_.get(), &byte, 1, 0));
      EXPECT_FALSE(byte_count < 0 && errno == EAGAIN) << "timeout after receiving: " << text;
      if (byte_count != 1) break;
      text += byte;
    }
    return text;
  }

  bool is_served() { return send_text(kRequest).receive_text("ping").ends_with("ping"); }

 private:
  reactor::FileDescriptor socket_;
};

class ServerTest : public testing::Test {
 protected:
  std::uint16_t start_server() {
    client_options.port = server.emplace(handle_request, options).get_port();
    return client_options.port;
  }

  void enable_tls(const std::string& certificate_host) {
    const std::filesystem::path& path = directory.get_path();
    setup::Credentials{path}.issue_certificate(certificate_host, path);
    options.server.get_tls_context = [path] {
      return std::make_shared<security::TlsContext>(
          load_tls_context(path / setup::kCertificateFileName, path / setup::kPrivateKeyFileName));
    };
    client_options.uses_tls = true;
    client_options.ca_file = path / setup::kAuthorityFileName;
  }

  const test::TemporaryDirectory directory;
  PooledServer::Handler handle_request = [](const Request& request) {
    return Response{200, request.body};
  };
  PooledServerOptions options{
      .body_bytes_max = 8,
      .server = {.transfer_timeout = 1h, .idle_timeout = 1h, .handler_timeout = 1h}};
  ClientOptions client_options{.host = "127.0.0.1", .timeout = 1h};
  std::optional<test::LoopbackServer> server;
};

TEST_F(ServerTest, PipelinedAndChunkedRequestsAreAnsweredInOrder) {
  RawClient client{start_server()};
  client.send_text(std::string{kRequest} +
                   "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
                   "2\r\npo\r\n2\r\nng\r\n0\r\n\r\n");
  EXPECT_THAT(client.receive_text(), AllOf(HasSubstr("pingHTTP/1.1 200"), EndsWith("pong")));
}

TEST(ClientConnectionTest, RequestThatHasTimedOutIsNotDeliveredLater) {
  const reactor::FileDescriptor listener =
      reactor::open_tcp_listener(parse_endpoint("127.0.0.1:0"));
  const int buffer_bytes = 4 << 10;
  setsockopt(listener.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
  ClientConnection connection{
      {.host = "127.0.0.1", .port = reactor::get_local_endpoint(listener).port, .timeout = 200ms}};
  // The server's window keeps most of the body at the client, as a partition does.
  const std::string body(64 << 10, 'x');
  EXPECT_ERROR(connection.send_request({.method = "POST", .path = "/", .body = body}), kUnavailable,
               "no complete response");

  const reactor::FileDescriptor socket{accept(listener.get(), nullptr, nullptr)};
  std::string input(body.size(), '\0');
  EXPECT_LT(recv(socket.get(), input.data(), input.size(), MSG_WAITALL), std::ssize(body));
}

TEST_F(ServerTest, ClientThatExpectsContinueGetsIt) {
  RawClient client{start_server()};
  client.send_text("POST / HTTP/1.1\r\nContent-Length: 4\r\nExpect: 100-continue\r\n\r\n");
  EXPECT_EQ(client.receive_text("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_THAT(client.send_text("ping").receive_text("ping"), HasSubstr("200 OK"));
}

TEST_F(ServerTest, HeadRequestGetsNoBody) {
  handle_request = [](const Request& request) { return Response{200, request.method}; };
  EXPECT_THAT(RawClient{start_server()}.send_text("HEAD / HTTP/1.0\r\n\r\n").receive_text(),
              EndsWith("Content-Length: 3\r\n\r\n"));
}

TEST_F(ServerTest, MalformedAndOversizedRequestsGetTheReason) {
  const std::string chunked_head = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string long_text(8 << 20, 'a');
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\x16\x03\x01", "malformed"},
      {"GET /" + long_text, "limit of 32768 bytes"},
      {"GET / HTTP/1.1\r\nName: " + long_text, "limit of 32768 bytes"},
      {"POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n", "malformed"},
      {"POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n", "limit of 8 bytes"},
      {"POST / HTTP/1.1\r\nContent-Length: 1000000000000\r\n\r\n" + long_text, "limit of 8 bytes"},
      {chunked_head + "5\r\n12345\r\n4\r\n6789\r\n", "limit of 8 bytes"},
      {chunked_head + "1;" + long_text, "malformed"},
      {chunked_head + "0\r\nTrailer: " + long_text, "malformed"}};
  const std::uint16_t port = start_server();
  for (const auto& [request, reason] : cases) {
    EXPECT_THAT(RawClient{port}.send_text(request).receive_text(),
                AllOf(HasSubstr(" 400 "), HasSubstr(reason)))
        << request.substr(0, 80);
  }
}

// Beast consumes each complete field, and then no longer counts it.
TEST_F(ServerTest, HeadLimitCountsFieldsThatArriveOneByOne) {
  RawClient client{start_server()};
  client.send_text("GET / HTTP/1.0\r\nA");
  for (unsigned index = 0; index < 10; ++index) {
    client.send_text(": " + std::string(4096, 'a') + "\r\nA");
    std::this_thread::sleep_for(5ms);
  }
  EXPECT_THAT(client.send_text(": a\r\n\r\n").receive_text(), HasSubstr("limit of 32768 bytes"));
}

TEST_F(ServerTest, IncompleteRequestsTimeOut) {
  options.server.transfer_timeout = 50ms;
  const std::uint16_t port = start_server();
  for (const char* text : {"", "GET / HT", "POST / HTTP/1.1\r\nContent-Length: 4\r\n\r\npi"})
    EXPECT_EQ(RawClient{port}.send_text(text).receive_text(), "");
}

TEST_F(ServerTest, IncompleteHandshakeTimesOut) {
  options.server.transfer_timeout = 50ms;
  enable_tls("127.0.0.1");
  EXPECT_THAT(RawClient{start_server()}.send_text("\x16\x03").receive_text(),
              Not(HasSubstr("HTTP")));
}

TEST_F(ServerTest, IdleConnectionTimesOut) {
  options.server.transfer_timeout = 1s;
  options.server.idle_timeout = 1ms;
  RawClient{start_server()}.send_text(kRequest).receive_text();  // It fails on its own timeout.
}

TEST_F(ServerTest, NewConnectionsEvictOnlyTheOldestNewOne) {
  options.server.new_connection_count_max = 4;
  const std::uint16_t port = start_server();
  RawClient established_client{port};
  ASSERT_TRUE(established_client.is_served());
  std::deque<RawClient> idle_clients;
  while (idle_clients.size() < 50) idle_clients.emplace_back(port).send_text("GET /");
  EXPECT_TRUE(RawClient{port}.is_served());
  EXPECT_TRUE(established_client.is_served());
  EXPECT_EQ(idle_clients.front().receive_text(), "");
}

TEST_F(ServerTest, EstablishedConnectionsEvictTheLeastRecentlyUsed) {
  options.server.established_connection_count_max = 100;
  const std::uint16_t port = start_server();
  std::deque<RawClient> clients;
  while (clients.size() < 100) ASSERT_TRUE(clients.emplace_back(port).is_served());
  EXPECT_TRUE(clients[0].is_served());
  EXPECT_TRUE(clients.emplace_back(port).is_served());
  for (std::size_t index = 0; index < clients.size(); ++index)
    EXPECT_EQ(clients[index].is_served(), index != 1) << "index=" << index;
}

TEST_F(ServerTest, QueryKeepsEveryByte) {
  handle_request = [](const Request& request) {
    return Response{200, request.path + request.query.find("a b")->second};
  };
  std::string value;
  while (value.size() < 256) value += static_cast<char>(value.size());
  start_server();
  EXPECT_EQ(ClientConnection{client_options}.send_request({"GET", "/path", {{"a b", value}}}).body,
            "/path" + value);

  Request request;
  parse_target("/?a=b+c%2&&d", request);
  EXPECT_EQ(request.query, (Query{{"a", "b c%2"}, {"d", ""}}));
}

TEST_F(ServerTest, ClientReconnectsAfterTheServerClosesItsConnection) {
  enable_tls("127.0.0.1");
  start_server();
  ClientConnection client{client_options};
  EXPECT_EQ(client.send_request({"POST", "/", {}, {}, std::string(8 << 20, 'a')}).status, 400);
  EXPECT_EQ(client.send_request({"POST", "/", {}, {}, "ping"}).body, "ping");
}

TEST_F(ServerTest, ClientRefusesACertificateOfAnotherHostOrAuthority) {
  enable_tls("::1");
  start_server();
  EXPECT_ERROR(ClientConnection{client_options}.send_request({"GET", "/"}), kUnavailable,
               "IP address mismatch");
  client_options.host = "localhost";
  EXPECT_ERROR(ClientConnection{client_options}.send_request({"GET", "/"}), kUnavailable,
               "hostname mismatch");
  client_options.ca_file.clear();
  EXPECT_ERROR(ClientConnection{client_options}.send_request({"GET", "/"}), kUnavailable, "issuer");
}

TEST_F(ServerTest, RequestToASilentServerEndsByTimeoutOrCancellation) {
  const reactor::FileDescriptor listener = test::open_loopback_listener();
  client_options.port = reactor::get_local_port(listener);
  ClientConnection client{client_options};
  auto call = std::async(std::launch::async, [&] { client.send_request({"GET", "/"}); });
  EXPECT_EQ(call.wait_for(20ms), std::future_status::timeout);
  client.cancel_requests();
  EXPECT_THROW(call.get(), Error);
  EXPECT_ERROR(client.send_request({"GET", "/"}), kUnavailable, "canceled");

  client_options.timeout = 10ms;
  EXPECT_ERROR(ClientConnection{client_options}.send_request({"GET", "/"}), kUnavailable,
               "timed out");
  EXPECT_FALSE(ClientConnection{client_options}.probe_server());
}

TEST_F(ServerTest, TlsServerAnswersAProbe) {
  enable_tls("127.0.0.1");
  start_server();
  EXPECT_TRUE(ClientConnection{client_options}.probe_server());
}

TEST_F(ServerTest, HandshakeDelayIsTrackedWhileThreadsAreBusyButNotWhileAClientIsSlow) {
  enable_tls("127.0.0.1");
  // Every handshake occupies its thread until `release`.
  struct Blocker {
    std::atomic<int> blocked_count = 0;
    std::latch release{1};
  } blocker;
  options.server.get_tls_context = [&, get_context = options.server.get_tls_context] {
    auto context = get_context();
    SSL_CTX_set_cert_cb(
        context->get(),
        [](SSL*, void* argument) {
          auto& blocker = *static_cast<Blocker*>(argument);
          ++blocker.blocked_count;
          blocker.release.wait();
          return 1;
        },
        &blocker);
    return context;
  };
  std::atomic<int> started_count = 0;
  std::atomic<int> waiting_count = 0;
  options.server.track_handshake_delay = [&] {
    ++waiting_count;
    ++started_count;
    return std::shared_ptr<void>{nullptr, [&](void*) { --waiting_count; }};
  };
  const auto wait_until = [](const auto& condition) {
    const TimePoint deadline = BootClock::now() + 60s;
    while (!condition() && BootClock::now() < deadline) std::this_thread::sleep_for(1ms);
    return condition();
  };
  RawClient slow_client{start_server()};
  slow_client.send_text("\x16");
  EXPECT_TRUE(wait_until([&] { return started_count == 1 && waiting_count == 0; }));
  {
    constexpr int kThreadCount = 4;
    std::vector<std::jthread> clients;
    for (int count = 1; count <= kThreadCount; ++count) {
      clients.emplace_back([&] { ClientConnection{client_options}.send_request({"GET", "/"}); });
      EXPECT_TRUE(wait_until([&] { return blocker.blocked_count == count; }));
    }
    RawClient delayed_client{client_options.port};
    delayed_client.send_text("\x16");
    EXPECT_TRUE(wait_until([&] { return started_count == kThreadCount + 2; }));
    std::this_thread::sleep_for(50ms);
    EXPECT_GT(waiting_count, 0);
    blocker.release.count_down();
  }
  EXPECT_TRUE(wait_until([&] { return waiting_count == 0; }));
  server.reset();
}

TEST_F(ServerTest, ExchangeOutlivesItsServer) {
  reactor::FileDescriptor listener = test::open_loopback_listener();
  RawClient client{reactor::get_local_port(listener)};
  std::promise<std::shared_ptr<Exchange>> received_exchange;
  std::optional<Server> bare_server;
  bare_server.emplace(std::move(listener), options.server,
                      [&](const auto& exchange) { received_exchange.set_value(exchange); });
  client.send_text(kRequest);
  const std::shared_ptr<Exchange> exchange = received_exchange.get_future().get();
  bare_server.reset();
  EXPECT_FALSE(exchange->is_open());
  exchange->send_response({});
  EXPECT_EQ(client.receive_text(), "");
}

}  // namespace
}  // namespace keel::http
