// What the controller concludes from the activity of a volume that waits at its own cap.

#include <gmock/gmock.h>

#include "control_plane/controller/logic/monitoring/promise_monitor.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr qos::Settings kSettings{.limit_bytes_per_second = 1 << 20};

class CapWaitReportTest : public testing::Test {
 protected:
  // Writes 6 MiB, one request at a time, which takes about 6 s at the cap.
  void write_volume(std::uint64_t request_bytes) {
    for (std::uint64_t offset = 0; offset < 6 << 20; offset += request_bytes)
      ASSERT_EQ(client_.run(Operation::kWrite, offset, request_bytes, 1).code, StatusCode::kOk);
    ASSERT_GE(client_.activities.size(), 4);
  }

  void expect_no_stall() const {
    controller::PromiseMonitor monitor;
    TimePoint now{1h};
    for (const VolumeActivity& activity : client_.activities) {
      monitor.record_interval(activity, kSettings, 2000, now += 1s);
      EXPECT_THAT(monitor.list_missed_promises(),
                  testing::Not(testing::Contains(api::Promise::kAvailability)));
      EXPECT_NE(api::summarize_interval(activity, kSettings).bottleneck, api::Bottleneck::kStalled);
    }
  }

  TestCluster cluster_;
  TestClient client_{cluster_, TestCluster::make_lease(1, kSettings)};
};

TEST_F(CapWaitReportTest, SmallRequestsAtTheCapAreNoStall) {
  ASSERT_NO_FATAL_FAILURE(write_volume(64 << 10));
  expect_no_stall();
}

TEST_F(CapWaitReportTest, OneLargeRequestAtTheCapIsNoStall) {
  ASSERT_NO_FATAL_FAILURE(write_volume(6 << 20));
  expect_no_stall();
}

TEST_F(CapWaitReportTest, LargeRequestWithoutItsShardsIsAStall) {
  for (const std::uint32_t node_index : {0, 1}) cluster_.kill_node(node_index);
  ASSERT_TRUE(client_.submit(Operation::kWrite, 0, 6 << 20).is_ok());
  cluster_.loop.run_for(4s);
  EXPECT_EQ(api::summarize_interval(client_.activities.back(), kSettings).bottleneck,
            api::Bottleneck::kStalled);
}

}  // namespace
}  // namespace keel::data_plane_test
