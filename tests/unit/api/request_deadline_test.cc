#include <poll.h>
#include <sys/socket.h>

#include <future>

#include "control_plane/api/control_client.h"
#include "support/error_matchers.h"
#include "support/known_issue.h"
#include "support/loopback_server.h"

namespace keel::api {
namespace {

using testing::HasSubstr;

constexpr std::string_view kHeadEnd = "\r\n\r\n";
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
constexpr std::string_view kRefusal =
    "HTTP/1.1 409 Conflict\r\nContent-Length: 42\r\n\r\n"
    R"({"code": "conflict", "message": "refused"})";

// The controller's side of one connection.
class RawConnection {
 public:
  explicit RawConnection(const reactor::FileDescriptor& listener) {
    pollfd event{listener.get(), POLLIN};
    TEMP_FAILURE_RETRY(poll(&event, 1, /*timeout=*/60'000));
    socket_ = reactor::FileDescriptor{accept(listener.get(), nullptr, nullptr)};
  }

  void send_text(std::string_view text) {
    send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL);
  }

  // Returns the input up to `suffix`, or up to the end of the connection.
  std::string receive_text(std::string_view suffix) {
    std::string text;
    char byte = 0;
    while (!text.ends_with(suffix) && TEMP_FAILURE_RETRY(recv(socket_.get(), &byte, 1, 0)) == 1)
      text += byte;
    return text;
  }

 private:
  reactor::FileDescriptor socket_;
};

class RequestDeadlineTest : public testing::Test {
 protected:
  static constexpr Duration kAttemptTimeout = 20s;

  const reactor::FileDescriptor listener = test::open_loopback_listener();
  ControlClient client{
      {{test::get_loopback_url(reactor::get_local_port(listener))}, "token", kAttemptTimeout, 60s}};
};

TEST_F(RequestDeadlineTest, PausedControllerNeverGetsAWholeRequest) {
  auto call = std::async(std::launch::async, [&] { client.discard_orphans(); });
  RawConnection connection{listener};
  const std::string head = connection.receive_text(kHeadEnd);
  client.cancel_calls();
  EXPECT_ERROR(call.get(), kUnavailable, "no controller is available");

  EXPECT_THAT(head, HasSubstr("Keel-Timeout-Ms: 20000\r\n"));
  EXPECT_THAT(head, HasSubstr("Content-Length: 2\r\n"));
  EXPECT_EQ(connection.receive_text("}"), "");
}

TEST_F(RequestDeadlineTest, RefusalOfTheHeadIsTheResult) {
  auto call = std::async(std::launch::async, [&] { client.release_host("host"); });
  RawConnection connection{listener};
  connection.receive_text(kHeadEnd);
  connection.send_text(kRefusal);
  EXPECT_ERROR(call.get(), kConflict, "refused");
  client.cancel_calls();
}

TEST_F(RequestDeadlineTest, AttemptWhoseConnectionIsClosedHasExpiredBeforeTheResult) {
  const TimePoint start_time = BootClock::now();
  auto call = std::async(std::launch::async, [&] { client.release_host("host"); });
  // A proxy closes the first connection, and its controller still has the request.
  for (const std::string_view response : {std::string_view{}, kRefusal}) {
    RawConnection connection{listener};
    connection.receive_text(kHeadEnd);
    connection.send_text(kContinue);
    connection.receive_text("}");
    connection.send_text(response);
  }
  EXPECT_ERROR(call.get(), kConflict, "refused");
  test::allow_known_issue([&] { EXPECT_GE(BootClock::now() - start_time, kAttemptTimeout); });
}

}  // namespace
}  // namespace keel::api
