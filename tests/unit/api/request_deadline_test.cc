#include <poll.h>
#include <sys/socket.h>

#include <future>

#include "control_plane/api/control_client.h"
#include "support/error_matchers.h"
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

  // Reads a whole request, sends `response` and closes the connection. Returns kAttemptHeader.
  std::string receive_attempt(std::string_view response) {
    RawConnection connection{listener};
    connection.receive_text("Keel-Attempt: ");
    const std::string value = connection.receive_text("\r");
    connection.receive_text(kHeadEnd);
    connection.send_text(kContinue);
    connection.receive_text("}");
    connection.send_text(response);
    return value.substr(0, value.size() - 1);
  }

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

// LateCommitTest shows that the second attempt then ends the first.
TEST_F(RequestDeadlineTest, AttemptWhoseConnectionIsClosedIsRepeatedUnderTheNextNumber) {
  auto call = std::async(std::launch::async, [&] { client.release_host("host"); });
  // A proxy closes the first connection, and its controller still has the request.
  const std::string first = receive_attempt("");
  const std::string second = receive_attempt(kRefusal);
  EXPECT_ERROR(call.get(), kConflict, "refused");
  ASSERT_THAT(first, testing::MatchesRegex("[0-9a-f]{32}/1"));
  EXPECT_EQ(second, first.substr(0, 33) + "2");
}

TEST_F(RequestDeadlineTest, AttemptThatSentNoBodyNeedsNoTombstone) {
  auto call = std::async(std::launch::async, [&] { client.release_host("host"); });
  RawConnection{listener}.receive_text(kHeadEnd);
  EXPECT_THAT(receive_attempt(kRefusal), testing::EndsWith("/1"));
  EXPECT_ERROR(call.get(), kConflict, "refused");
}

TEST_F(RequestDeadlineTest, CommandWithoutAnAnswerHasAnUnknownOutcome) {
  auto call = std::async(std::launch::async, [&] { client.release_host("host"); });
  receive_attempt("");
  client.cancel_calls();
  EXPECT_ERROR(call.get(), kUnavailable, "the outcome is unknown");
}

}  // namespace
}  // namespace keel::api
