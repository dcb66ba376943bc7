#include "control_plane/api/control_client.h"

#include <array>
#include <atomic>
#include <functional>
#include <future>

#include "control_plane/api/json.h"
#include "support/error_matchers.h"
#include "support/loopback_server.h"

namespace keel::api {
namespace {

// Answers every request with the result of `make_response`, and records the request bodies.
class MockController {
 public:
  MockController(int status, const std::string& body)
      : MockController([=] {
          return http::Response{status, body};
        }) {}
  explicit MockController(const std::function<http::Response()>& make_response)
      : server_([=, this](const http::Request& request) {
          const std::lock_guard lock(mutex_);
          requests_.push_back(request.body);
          return make_response();
        }) {}

  std::string get_url() const { return server_.get_url(); }
  std::vector<std::string> get_requests() {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

 private:
  std::mutex mutex_;
  std::vector<std::string> requests_;
  test::LoopbackServer server_;
};

constexpr char kUnavailableBody[] = R"({"code": "unavailable", "message": "etcd is down"})";

TEST(ControlClientTest, FailoverRepeatsTheRequestIdAndStaysWithTheLiveController) {
  // The client starts with whichever controller answers its probe in time, and that one fails.
  std::atomic<int> failing_index = -1;
  const auto make_controller = [&](int index) {
    return MockController([&failing_index, index] {
      if (failing_index < 0) failing_index = index;
      return failing_index == index ? http::Response{503, kUnavailableBody}
                                    : http::Response{200, "{}"};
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

TEST(ForcedAttachTest, ConflictIsRepeatedWithTheSameIdOnlyWhileTheEpochChanges) {
  const http::Response conflict{409, R"({"code": "conflict", "message": "refused"})"};
  const auto describe_volume = [](std::uint32_t epoch) {
    VolumeInfo volume;
    volume.lease_epoch = LeaseEpoch{epoch};
    return http::Response{200, encode_json(volume)};
  };
  const std::array responses{describe_volume(3), conflict, describe_volume(4), conflict,
                             describe_volume(4)};
  std::size_t response_count = 0;
  MockController controller([&] { return responses.at(response_count++); });
  ControlClient client({{controller.get_url()}, "token"});
  EXPECT_ERROR(client.attach_volume({.volume_name = "a", .holder = "host", .is_forced = true}),
               kConflict, "refused");

  const std::vector<std::string> requests = controller.get_requests();
  ASSERT_EQ(requests.size(), responses.size());
  const auto first = decode_json<AttachRequest>(requests[1]);
  const auto second = decode_json<AttachRequest>(requests[3]);
  EXPECT_EQ(first.attach_epoch_max, LeaseEpoch{3});
  EXPECT_EQ(second.attach_epoch_max, LeaseEpoch{4});
  EXPECT_EQ(first.request_id, second.request_id);
}

TEST(ForcedAttachTest, OnlyARecordThatWasReadIsForced) {
  VolumeInfo volume;
  volume.volume_id = VolumeId{7};
  const std::array responses{http::Response{404, R"({"code": "not_found", "message": "none"})"},
                             http::Response{409, R"({"code": "conflict", "message": "refused"})"},
                             http::Response{200, encode_json(volume)}, http::Response{200, "{}"}};
  std::size_t response_count = 0;
  MockController controller([&] { return responses.at(response_count++); });
  ControlClient client({{controller.get_url()}, "token"});
  client.attach_volume({.volume_name = "a@first", .holder = "host", .is_forced = true});

  const std::vector<std::string> requests = controller.get_requests();
  EXPECT_FALSE(decode_json<AttachRequest>(requests.at(1)).is_forced);
  const auto second = decode_json<AttachRequest>(requests.at(3));
  EXPECT_TRUE(second.is_forced);
  EXPECT_EQ(second.expected_volume_id, volume.volume_id);
}

TEST(ControlClientTest, SilentControllerIsSkippedWithoutTheAttemptTimeout) {
  const auto silent = test::open_loopback_listener();  // It never accepts a connection.
  const std::string silent_url = test::get_loopback_url(reactor::get_local_port(silent));
  MockController live(200, "{}");
  ControlClient client({{silent_url, live.get_url()}, "token", 1h});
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
}  // namespace keel::api
