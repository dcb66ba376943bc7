#include "control/control_client.h"

#include <httplib.h>

#include <array>
#include <atomic>
#include <functional>
#include <future>

#include "control/json.h"
#include "support/error_matchers.h"

namespace keel::control {
namespace {

// Answers every POST as `write_response` decides, and records the request bodies.
class MockController {
 public:
  MockController(int status, const std::string& body)
      : MockController([=](httplib::Response& response) {
          response.status = status;
          response.body = body;
        }) {}
  explicit MockController(const std::function<void(httplib::Response&)>& write_response) {
    server_.set_keep_alive_max_count(1);
    server_.Post(".*", [=, this](const httplib::Request& request, httplib::Response& response) {
      const std::lock_guard lock(mutex_);
      requests_.push_back(request.body);
      write_response(response);
    });
    url_ = "http://127.0.0.1:" + std::to_string(server_.bind_to_any_port("127.0.0.1"));
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  ~MockController() { server_.stop(); }

  const std::string& get_url() const { return url_; }
  std::vector<std::string> get_requests() {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

 private:
  std::mutex mutex_;
  std::vector<std::string> requests_;
  httplib::Server server_;
  std::string url_;
  std::jthread thread_;
};

constexpr char kUnavailableBody[] = R"({"code": "unavailable", "message": "etcd is down"})";

TEST(ControlClientTest, FailoverRepeatsTheRequestIdAndStaysWithTheLiveController) {
  // The client starts with whichever controller answers its probe in time, and that one fails.
  std::atomic<int> failing_index = -1;
  const auto make_controller = [&](int index) {
    return MockController([&failing_index, index](httplib::Response& response) {
      if (failing_index < 0) failing_index = index;
      response.status = failing_index == index ? 503 : 200;
      response.body = failing_index == index ? kUnavailableBody : "{}";
    });
  };
  std::array controllers{make_controller(0), make_controller(1)};
  ControlClient client({{controllers[0].get_url(), controllers[1].get_url()}, "token"});
  client.attach_volume({"a", "host"});
  MockController& failing = controllers.at(failing_index);
  MockController& live = controllers.at(1 - failing_index);
  EXPECT_EQ(failing.get_requests(), live.get_requests());

  client.attach_volume({"a", "host"});
  EXPECT_EQ(failing.get_requests().size(), 1);
  EXPECT_NE(decode_json<AttachRequest>(live.get_requests().at(0)).request_id,
            decode_json<AttachRequest>(live.get_requests().at(1)).request_id);
}

TEST(ControlClientTest, SilentControllerIsSkippedWithoutTheAttemptTimeout) {
  httplib::Server silent;  // It never accepts a connection.
  const int port = silent.bind_to_any_port("127.0.0.1");
  MockController live(200, "{}");
  ControlClient client({{"http://127.0.0.1:" + std::to_string(port), live.get_url()}, "token", 1h});
  client.attach_volume({"a", "host"});
  EXPECT_EQ(live.get_requests().size(), 1);
}

TEST(ControlClientTest, RefusalIsNotRetried) {
  MockController controller(409, R"({"code": "conflict", "message": "it is attached"})");
  ControlClient client({{controller.get_url()}, "token"});
  EXPECT_ERROR(client.attach_volume({"a", "host"}), kConflict, "it is attached");
  EXPECT_EQ(controller.get_requests().size(), 1);
}

TEST(ControlClientTest, TimeoutNamesEachControllersFailure) {
  MockController controller(503, kUnavailableBody);
  ControlClient client({.controller_urls = {controller.get_url()}, .retry_timeout = 0s});
  EXPECT_ERROR(client.attach_volume({"a", "host"}), kUnavailable,
               controller.get_url() + ": etcd is down");
}

TEST(ControlClientTest, CancellationEndsTheRetries) {
  MockController controller(503, kUnavailableBody);
  ControlClient client({.controller_urls = {controller.get_url()}, .retry_timeout = 24h});
  auto call = std::async(std::launch::async, [&] { client.attach_volume({"a", "host"}); });
  while (controller.get_requests().empty()) std::this_thread::yield();
  client.cancel_calls();
  EXPECT_ERROR(call.get(), kUnavailable, "no controller is available");
}

TEST(ControlClientTest, OtherServicesAndMalformedUrlsAreNamed) {
  MockController other_service(404, "<html>");
  ControlClient client({{other_service.get_url()}, "token"});
  EXPECT_ERROR(client.drain_node("a"), kInternal, "not as a Keel controller");
  EXPECT_ERROR(ControlClient({{"ftp://host"}, "token"}), kInvalidArgument, "https://host:port");
  EXPECT_ERROR(ControlClient({{"http://host.invalid"}, "token"}), kInvalidArgument, "plaintext");
  EXPECT_ERROR(ControlClient({{"http://127.0.0.1.invalid"}, "token"}), kInvalidArgument,
               "plaintext");
}

}  // namespace
}  // namespace keel::control
