// Refusal by time, with a real engine and real shards on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

struct Outcome {
  std::size_t completed_count = 0;  // While the load lasted.
  std::uint64_t busy_count = 0;
  Duration longest_latency{};
};

// Offers 12,500 writes of 16 KiB in one second, which is several times what the devices complete.
// With `is_skewed`, only node 0 is slow, and gets one write in four at four times the rate.
Outcome offer_writes(const qos::Settings& settings, bool bounds_latency, bool is_skewed = false) {
  TestCluster cluster;
  TestClient client{cluster,
                    TestCluster::make_lease(is_skewed ? 2 : 1, settings),
                    {.request_count_max = 20'000, .bounds_latency = bounds_latency}};
  for (std::uint32_t index = 0; index < (is_skewed ? 1 : 3); ++index)
    cluster.get_node(index).device.set_options({.latency = {.minimum = 1900us, .maximum = 1900us}});
  std::vector<TimePoint> submission_times;
  for (std::uint64_t index = 0; index < 12'500; ++index) {
    const std::uint64_t chunk = is_skewed ? 2 * index + (index % 4 != 0 ? 1 : 0) : index;
    if (client.submit(Operation::kWrite, chunk * kChunkBytes, 4UL * kBlockBytes).is_ok())
      submission_times.push_back(cluster.loop.get_time());
    cluster.loop.run_for(is_skewed ? 20us : 80us);
  }
  const TimePoint end_time = cluster.loop.get_time();
  client.wait_for_requests();
  Outcome outcome;
  for (std::size_t index = 0; index < submission_times.size(); ++index) {
    const TimePoint completion_time = client.requests[index].completion_time;
    outcome.completed_count += completion_time <= end_time ? 1 : 0;
    outcome.longest_latency =
        std::max(outcome.longest_latency, completion_time - submission_times[index]);
  }
  outcome.busy_count = client.get_volume().get_statistics().busy_count;
  return outcome;
}

TEST(BusyTest, OverloadIsRefusedWithoutLossOfGoodput) {
  const Outcome unbounded = offer_writes({.reservation_iops = 250}, /*bounds_latency=*/false);
  const Outcome bounded = offer_writes({.reservation_iops = 250}, /*bounds_latency=*/true);
  EXPECT_GT(unbounded.longest_latency / 1ms, 500);
  EXPECT_LT(bounded.longest_latency / 1ms, 50);
  EXPECT_GE(bounded.completed_count, unbounded.completed_count * 95 / 100);
}

TEST(BusyTest, BacklogAtOneShardIsRefusedWhileMostRequestsAreFast) {
  const Outcome outcome =
      offer_writes({.reservation_iops = 250}, /*bounds_latency=*/true, /*is_skewed=*/true);
  EXPECT_GT(outcome.busy_count, 0);
  EXPECT_LT(outcome.longest_latency / 1ms, 20);  // Twice the target of the limit.
}

TEST(BusyTest, VolumeWithinItsReservationIsSpared) {
  const Outcome outcome = offer_writes({.reservation_iops = 60'000}, /*bounds_latency=*/true);
  EXPECT_GT(outcome.longest_latency / 1ms, 100);
  EXPECT_EQ(outcome.busy_count, 0);
}

}  // namespace
}  // namespace keel::data_plane_test
