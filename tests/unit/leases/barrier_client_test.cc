#include "control_plane/leases/barrier_client.h"

#include <absl/synchronization/notification.h>
#include <gtest/gtest.h>

#include "control_plane/api/json.h"
#include "support/loopback_server.h"

namespace keel::leases {
namespace {

using wire::BarrierStage;

constexpr SnapshotGroupId kGroupId{7};

struct Listener final : BarrierListener {
  void on_barrier_passage(const wire::BarrierPassage& passage) override {
    passed_stage = passage.stage;
  }

  std::atomic<BarrierStage> passed_stage = BarrierStage::kDraining;
};

void wait_until(const std::function<bool()>& is_true) {
  for (const TimePoint deadline = BootClock::now() + 60s; !is_true();
       std::this_thread::sleep_for(1ms))
    ASSERT_LT(BootClock::now(), deadline) << "the condition is still false after 60 s";
}

// The first controller never answers. The second says that all holders have reached passed_stage_.
class BarrierClientTest : public testing::Test {
 protected:
  ~BarrierClientTest() override { test_end_.Notify(); }

  void arrive(std::size_t index, BarrierStage stage, std::uint32_t member_count) {
    client_.set_arrival(listeners_.at(index), {kGroupId, VolumeId{index + 1}, LeaseEpoch{1}, stage},
                        member_count);
  }
  bool has_passed(std::size_t index, BarrierStage stage) const {
    return listeners_.at(index)->passed_stage == stage;
  }

  http::Response answer_request(const http::Request& request) {
    const std::vector<api::BarrierArrival> arrivals =
        api::decode_json<api::BarrierRequest>(request.body).arrivals;
    marked_count_ =
        std::ranges::count(arrivals, BarrierStage::kMarked, &api::BarrierArrival::stage);
    std::vector<wire::BarrierPassage> passages;
    if (passed_stage_ >= std::ranges::min(arrivals, {}, &api::BarrierArrival::stage).stage)
      passages.push_back({kGroupId, passed_stage_});
    return {200, api::encode_json(passages)};
  }

  std::atomic<BarrierStage> passed_stage_ = BarrierStage::kDraining;
  std::atomic<std::size_t> marked_count_ = 0;  // In the last request.
  absl::Notification test_end_;
  test::LoopbackServer hung_controller_{[this](const http::Request&) {
    test_end_.WaitForNotification();
    return http::Response{503};
  }};
  test::LoopbackServer controller_{std::bind_front(&BarrierClientTest::answer_request, this)};
  const std::array<std::shared_ptr<Listener>, 2> listeners_{std::make_shared<Listener>(),
                                                            std::make_shared<Listener>()};
  BarrierClient client_{
      api::ControlClient{{.controller_urls = {hung_controller_.get_url(), controller_.get_url()},
                          .attempt_timeout = 10min}}};
};

TEST_F(BarrierClientTest, ProcessWithAllVolumesPassesEachStageWithItsLastArrival) {
  for (const BarrierStage stage : {BarrierStage::kDrained, BarrierStage::kMarked}) {
    arrive(0, stage, 2);
    EXPECT_FALSE(has_passed(0, stage));
    arrive(1, stage, 2);
    EXPECT_TRUE(has_passed(0, stage) && has_passed(1, stage));
  }
}

TEST_F(BarrierClientTest, FirstControllerThatHasSeenAllHoldersPassesTheBarrier) {
  passed_stage_ = BarrierStage::kDrained;
  arrive(0, BarrierStage::kDrained, 3);
  wait_until([&] { return has_passed(0, BarrierStage::kDrained); });
  arrive(1, BarrierStage::kDrained, 3);
  arrive(0, BarrierStage::kMarked, 3);
  wait_until([&] { return has_passed(1, BarrierStage::kDrained); });
  arrive(1, BarrierStage::kMarked, 3);
  wait_until([&] { return marked_count_ == 2; });
  EXPECT_FALSE(has_passed(0, BarrierStage::kMarked));
  passed_stage_ = BarrierStage::kMarked;
  wait_until(
      [&] { return has_passed(0, BarrierStage::kMarked) && has_passed(1, BarrierStage::kMarked); });
}

TEST_F(BarrierClientTest, RemainingHolderAsksTheControllersWhenAnotherLeaves) {
  for (const std::size_t index : {0, 1}) arrive(index, BarrierStage::kDrained, 2);
  arrive(0, BarrierStage::kMarked, 2);
  client_.remove_arrival(listeners_[1], kGroupId);
  passed_stage_ = BarrierStage::kMarked;
  wait_until([&] { return has_passed(0, BarrierStage::kMarked); });
}

}  // namespace
}  // namespace keel::leases
