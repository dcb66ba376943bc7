#include "controller/connection_workers.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

namespace keel::controller {
namespace {

bool echo_byte(int socket) {
  char byte = 0;
  return read(socket, &byte, 1) == 1 && write(socket, &byte, 1) == 1;
}

TEST(ConnectionWorkersTest, OneThreadServesManyOpenConnectionsUntilTheyClose) {
  ConnectionWorkers workers{1};
  std::vector<reactor::FileDescriptor> clients;
  while (clients.size() < 100) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
    clients.emplace_back(sockets[0]);
    workers.add_connection(reactor::FileDescriptor{sockets[1]},
                           std::bind_front(echo_byte, sockets[1]));
  }
  for (const char request : {'a', 'b'}) {
    for (const reactor::FileDescriptor& client : clients) {
      char reply = 0;
      ASSERT_EQ(write(client.get(), &request, 1), 1);
      ASSERT_EQ(read(client.get(), &reply, 1), 1);
      EXPECT_EQ(reply, request);
    }
  }
  EXPECT_EQ(workers.get_connection_count(), 100);

  clients.resize(1);
  const TimePoint deadline = BootClock::now() + 60s;
  while (workers.get_connection_count() > 1) {
    ASSERT_LT(BootClock::now(), deadline) << "closed connections are still counted";
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace
}  // namespace keel::controller
