#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>

#include "common/logging/log.h"
#include "common/reactor/reactor.h"
#include "common/reactor/socket_setup.h"
#include "keel/status.h"
#include "support/resource_limit.h"
#include "support/run_until.h"
#include "support/temporary_directory.h"

namespace keel::reactor {
namespace {

using test::run_until;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct CountingObserver : io::SocketObserver {
  void on_readable() override { ++readable_count; }
  void on_writable() override { ++writable_count; }

  int readable_count = 0;
  int writable_count = 0;
};

constexpr std::array kMessage{std::byte{1}, std::byte{2}, std::byte{3}};

class SocketTest : public testing::Test {
 protected:
  SocketTest() { tcp.listener->set_observer(listener_observer); }

  void connect_client(const Endpoint& endpoint) {
    client = reactor.connect(endpoint);
    client->set_observer(client_observer);
  }

  void accept_server() {
    run_until(reactor, [&] { return listener_observer.readable_count > 0; });
    server = tcp.listener->accept();
    ASSERT_NE(server, nullptr);
    server->set_observer(server_observer);
  }

  void connect_pair() {
    connect_client(tcp.endpoint);
    accept_server();
  }

  void expect_client_closed() {
    run_until(reactor, [&] { return client_observer.readable_count > 0; });
    client_observer.readable_count = 0;
    EXPECT_TRUE(client->receive(buffer).is_closed);
  }

  Reactor reactor;
  CountingObserver listener_observer, client_observer, server_observer;
  TcpListener tcp = reactor.listen_tcp(parse_endpoint("127.0.0.1:0"));
  std::unique_ptr<io::Socket> client, server;
  std::vector<std::byte> buffer = std::vector<std::byte>(1 << 20);
};

TEST_F(SocketTest, ASocketThatWaitsForItsTurnCostsAnIterationNothing) {
  connect_pair();
  EXPECT_EQ(tcp.listener->accept(), nullptr);
  ASSERT_EQ(client->send(kMessage).byte_count, kMessage.size());
  run_until(reactor, [&] { return server_observer.readable_count > 0; });
  EXPECT_FALSE(reactor.run_once(0s));

  const io::TransferResult result = server->receive(buffer);
  EXPECT_THAT(std::span{buffer}.first(result.byte_count), testing::ElementsAreArray(kMessage));
  EXPECT_FALSE(reactor.run_once(0s));
  EXPECT_EQ(server_observer.readable_count, 1);
  EXPECT_FALSE(server->receive(buffer).is_closed);
}

TEST_F(SocketTest, IsReadableAgainForTheRemainingBytesAndForTheEndOfTheStream) {
  connect_pair();
  client->send(kMessage);
  client.reset();
  const auto receive_two_bytes = [&] {
    run_until(reactor, [&] { return std::exchange(server_observer.readable_count, 0) > 0; });
    return server->receive(std::span{buffer}.first(2));
  };
  EXPECT_EQ(receive_two_bytes().byte_count, 2);
  EXPECT_EQ(receive_two_bytes().byte_count, 1);
  EXPECT_TRUE(receive_two_bytes().is_closed);
}

TEST_F(SocketTest, IsWritableOnceAfterAShortSend) {
  connect_pair();
  while (client->send(buffer).byte_count == buffer.size()) continue;
  run_until(reactor, [&] {
    server->receive(buffer);
    return client_observer.writable_count > 0;
  });
  reactor.run_once(0s);
  EXPECT_EQ(client_observer.writable_count, 1);
}

TEST_F(SocketTest, ResetIsNotReportedWhileReadInterestIsOff) {
  connect_pair();
  client->set_read_interest(false);
  client->send(kMessage);
  run_until(reactor, [&] { return server_observer.readable_count > 0; });
  server.reset();  // Closing with unread bytes resets the connection.
  EXPECT_FALSE(reactor.run_once(0s));

  client->set_read_interest(true);
  expect_client_closed();
  EXPECT_TRUE(client->send(kMessage).is_closed) << "expected EPIPE, without SIGPIPE";
}

TEST_F(SocketTest, ReservedPortRefusesConnectionsUntilItHasAListener) {
  Endpoint endpoint = parse_endpoint("127.0.0.1:0");
  const FileDescriptor reservation = reserve_tcp_port(endpoint);
  endpoint.port = get_local_port(reservation);
  connect_client(endpoint);
  expect_client_closed();

  tcp = reactor.listen_tcp(endpoint);
  tcp.listener->set_observer(listener_observer);
  connect_pair();
}

TEST_F(SocketTest, ConnectWithoutDescriptorsGivesAClosedSocket) {
  // UBSan needs a pipe for its first check of each dynamic type.
  reactor.connect(tcp.endpoint);
  {
    const test::ScopedResourceLimit limit(RLIMIT_NOFILE, 0);
    client = reactor.connect(tcp.endpoint);
  }
  client->set_observer(client_observer);
  expect_client_closed();
}

TEST_F(SocketTest, ListenerWithoutDescriptorsLogsOncePausesAndResumes) {
  connect_client(tcp.endpoint);
  run_until(reactor, [&] { return listener_observer.readable_count > 0; });
  tcp.listener->accept();  // Sanitizers need descriptors the first time that they see a call.
  connect_client(tcp.endpoint);
  listener_observer.readable_count = 0;
  run_until(reactor, [&] { return listener_observer.readable_count > 0; });
  logging::log_error("the first line",
                     {{"error", std::generic_category().message(0)}, {"number", 0}});
  testing::internal::CaptureStderr();
  {
    const test::ScopedResourceLimit limit(RLIMIT_NOFILE, 0);
    EXPECT_EQ(tcp.listener->accept(), nullptr);
    EXPECT_EQ(tcp.listener->accept(), nullptr);
  }
  EXPECT_FALSE(reactor.run_once(0s));
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::MatchesRegex("[^\n]*Too many open files. descriptor_limit=0\n"));
  listener_observer.readable_count = 0;
  accept_server();
}

TEST_F(SocketTest, MovesToAnotherReactorWithItsPendingBytes) {
  connect_pair();
  client->send(kMessage);
  Reactor other_reactor;
  const auto adopted = other_reactor.adopt_socket(Reactor::release_socket(std::move(server)));
  adopted->set_observer(server_observer);

  run_until(other_reactor, [&] { return server_observer.readable_count > 0; });
  EXPECT_FALSE(reactor.run_once(0s));
  EXPECT_EQ(adopted->receive(buffer).byte_count, kMessage.size());
}

TEST_F(SocketTest, PortInUseIsAnErrorThatNamesIt) {
  EXPECT_THAT([&] { reactor.listen_tcp(tcp.endpoint); },
              ThrowsMessage<Error>(HasSubstr(to_string(tcp.endpoint))));
}

class UnixListenerTest : public testing::Test {
 protected:
  test::TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "socket";
};

TEST_F(UnixListenerTest, ReplacesAStaleSocketFile) {
  open_unix_listener(path);
  ASSERT_TRUE(is_socket(path));
  const FileDescriptor listener = open_unix_listener(path);
  EXPECT_TRUE(start_unix_connection(path).is_valid());
}

TEST_F(UnixListenerTest, KeepsALiveSocketFile) {
  const auto listener = open_unix_listener(path);
  EXPECT_THROW(open_unix_listener(path), Error);
  EXPECT_TRUE(is_socket(path));
}

TEST_F(UnixListenerTest, KeepsARegularFile) {
  std::ofstream{path} << "data";
  EXPECT_THROW(open_unix_listener(path), Error);
  EXPECT_EQ(file_size(path), 4);
}

TEST_F(UnixListenerTest, RejectsAPathThatIsTooLong) {
  EXPECT_THAT([&] { open_unix_listener(directory.get_path() / std::string(108, 'x')); },
              ThrowsMessage<Error>(HasSubstr("107 bytes")));
}

}  // namespace
}  // namespace keel::reactor
