#include "control_plane/controller/logic/monitoring/promise_monitor.h"

#include <gmock/gmock.h>

namespace keel::controller {
namespace {

using enum api::Promise;
using testing::ElementsAre;
using testing::IsEmpty;

// Returns a second of 4 KiB requests that each took `latency_us`.
VolumeActivity make_second(std::uint64_t iops, std::uint64_t latency_us,
                           std::uint64_t slow_request_count = 0) {
  return {.duration_us = 1'000'000,
          .request_count = iops,
          .transferred_bytes = iops * 4096,
          .times = {.shard_queue_us = iops * latency_us},
          .budgeted_request_count = iops,
          .slow_request_count = slow_request_count};
}

class PromiseMonitorTest : public testing::Test {
 protected:
  // The volume has a reservation of 2,000 IOPS, a cap of 16,000, and a budget of 2 ms.
  std::vector<api::Promise> repeat_interval(const VolumeActivity& activity,
                                            unsigned interval_count = 60) {
    while (interval_count-- > 0)
      monitor_.record_interval(activity, {2'000, 16'000, 500 << 20}, 2'000, now_ += 1s);
    return monitor_.list_missed_promises();
  }

 private:
  PromiseMonitor monitor_;
  TimePoint now_{1h};
};

TEST_F(PromiseMonitorTest, CapIsMissedAboveFivePercentAndNotByOneInterval) {
  EXPECT_THAT(repeat_interval(make_second(16'700, 100)), IsEmpty());
  EXPECT_THAT(repeat_interval(make_second(17'000, 100), 1), IsEmpty());
  EXPECT_THAT(repeat_interval(make_second(17'000, 100), 2), ElementsAre(kCap));
  EXPECT_THAT(repeat_interval(make_second(16'000, 100)), IsEmpty());
  VolumeActivity large_requests = make_second(600, 100);
  large_requests.transferred_bytes = 600 << 20;
  EXPECT_THAT(repeat_interval(large_requests), ElementsAre(kCap));
}

TEST_F(PromiseMonitorTest, ReservationIsMissedOnlyWithEnoughRequestsOutstanding) {
  EXPECT_THAT(repeat_interval(make_second(1'000, 1'000)), IsEmpty());
  EXPECT_THAT(repeat_interval(make_second(2'000, 16'000)), IsEmpty());
  EXPECT_THAT(repeat_interval(make_second(1'000, 32'000)), ElementsAre(kReservation));
}

TEST_F(PromiseMonitorTest, LatencyIsMissedAboveOnePercentOfAWellBehavedLoad) {
  EXPECT_THAT(repeat_interval(make_second(9'000, 5'000, 9'000)), IsEmpty());
  EXPECT_THAT(repeat_interval(make_second(1'000, 300, 9)), IsEmpty());
  EXPECT_THAT(repeat_interval(make_second(1'000, 300, 12)), ElementsAre(kLatency));
}

TEST_F(PromiseMonitorTest, LatencyIsJudgedOnTheSmallRequestsOfAMixedLoad) {
  VolumeActivity activity = make_second(200, 300, 1);
  activity.transferred_bytes = 160 * (8 << 10) + 40 * (128 << 10);
  activity.budgeted_request_count = 160;
  EXPECT_THAT(repeat_interval(activity), IsEmpty());
  activity.slow_request_count = 2;
  EXPECT_THAT(repeat_interval(activity), ElementsAre(kLatency));
}

TEST_F(PromiseMonitorTest, AvailabilityIsMissedFromTheThirdStalledSecondUntilACompletion) {
  const VolumeActivity stalled{.duration_us = 1'000'000, .pending_request_count = 1};
  EXPECT_THAT(repeat_interval(stalled, 2), IsEmpty());
  EXPECT_THAT(repeat_interval(stalled, 1), ElementsAre(kAvailability));
  EXPECT_THAT(repeat_interval(make_second(1, 300), 1), IsEmpty());
}

}  // namespace
}  // namespace keel::controller
