// Refusal by time, with a real engine and real shards on simulated time.

#include <gtest/gtest.h>

#include "data_plane/client/backlog_limit.h"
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
Outcome offer_writes(const qos::Settings& settings, bool bounds_latency, bool is_skewed = false,
                     std::uint64_t seed = 0) {
  TestCluster cluster;
  TestClient client{cluster,
                    TestCluster::make_lease(is_skewed ? 2 : 1, settings),
                    {.request_count_max = 20'000, .bounds_latency = bounds_latency}};
  for (std::uint32_t index = 0; index < (is_skewed ? 1 : 3); ++index)
    cluster.get_node(index).device.set_options({.latency = {.minimum = 1900us, .maximum = 1900us}});
  // Each of these requests shifts all later random latencies.
  for (; seed > 0; --seed) client.run(Operation::kWrite, 0, kBlockBytes);
  client.requests.clear();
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
  for (const int index : {0, 25, 35}) {
    const Outcome outcome = offer_writes({.reservation_iops = 250}, /*bounds_latency=*/true,
                                         /*is_skewed=*/true, index);
    EXPECT_GT(outcome.busy_count, 0) << index;
    EXPECT_LT(outcome.longest_latency / 1ms, 20) << index;  // Twice the target of the limit.
  }
}

TEST(BusyTest, ReservationThatTheShardsCannotServeIsRefusedWithoutLossOfGoodput) {
  const Outcome unbounded = offer_writes({.reservation_iops = 60'000}, /*bounds_latency=*/false);
  const Outcome bounded = offer_writes({.reservation_iops = 60'000}, /*bounds_latency=*/true);
  EXPECT_LT(bounded.longest_latency / 1ms, 50);
  EXPECT_GE(bounded.completed_count, unbounded.completed_count * 95 / 100);
}

// The shards serve the reservation, but all nodes stop for 150 ms, or one for good.
TEST(BusyTest, VolumeWithinItsReservationIsSparedDuringAndAfterAStall) {
  for (const bool has_node_failure : {false, true}) {
    TestCluster cluster;
    TestClient client{
        cluster, TestCluster::make_lease(3, {.reservation_iops = 5000}), {.bounds_latency = true}};
    for (std::uint64_t index = 0; index < 4000; ++index) {
      if (index == 1000 || (index == 1600 && !has_node_failure)) {
        for (std::uint32_t node_index = 0; node_index < (has_node_failure ? 1 : 3); ++node_index)
          cluster.get_node(node_index).process.set_paused(index == 1000);
      }
      ASSERT_TRUE(client.submit(Operation::kWrite, index * kChunkBytes, kBlockBytes).is_ok())
          << index;
      cluster.loop.run_for(250us);
    }
    client.wait_for_requests();
  }
}

TEST(BusyTest, VolumeWithinItsReservationIsSparedOnMediaWithAHighLatency) {
  TestCluster cluster;
  TestClient client{
      cluster, TestCluster::make_lease(3, {.reservation_iops = 500}), {.bounds_latency = true}};
  for (std::uint32_t index = 0; index < 3; ++index)
    cluster.get_node(index).device.set_options({.latency = {.minimum = 15ms, .maximum = 15ms}});
  for (std::uint64_t index = 0; index < 40; ++index) {
    // Bursts of 64 requests at half of the reservation, with single requests between them.
    for (std::uint64_t count = 0; count < (index % 8 == 7 ? 64 : 1); ++count)
      ASSERT_TRUE(client.submit(Operation::kWrite, count * kChunkBytes, kBlockBytes).is_ok());
    cluster.loop.run_for(35ms);
  }
  client.wait_for_requests();
}

// A burst takes over 20 ms on these devices, and single requests arrive behind it.
TEST(BusyTest, BurstsWithinTheReservationAreSparedOnSlowShards) {
  TestCluster cluster(std::uint64_t{256} << 20, 16 << 20,
                      media::DeviceProfile{2ms, 2ms, 2, 80 << 20});
  TestClient client{
      cluster, TestCluster::make_lease(3, {.reservation_iops = 700}), {.bounds_latency = true}};
  client.run(Operation::kWrite, 0, 3 * kChunkBytes, 1);
  cluster.loop.run_for(1s);
  for (std::uint64_t index = 0; index < 400; ++index) {
    for (std::uint64_t count = 0; count < (index % 32 == 0 ? 64 : 1); ++count) {
      ASSERT_TRUE(client.submit(Operation::kRead, count % 48 * kBlockBytes, kBlockBytes).is_ok())
          << index;
    }
    cluster.loop.run_for(5ms);
  }
  client.wait_for_requests();
}

// The replicas of stripe 0 are on nodes 0 and 1, so only its read waits.
TEST(BusyTest, RequestThatWaitsForItsDataDoesNotCauseRefusalsOfOthers) {
  TestCluster cluster;
  TestClient client{
      cluster, TestCluster::make_lease(3, {.reservation_iops = 250}), {.bounds_latency = true}};
  client.run(Operation::kWrite, 0, kChunkBytes, 1);
  for (const std::uint32_t index : {0, 1}) cluster.get_node(index).device.set_hung(true);
  ASSERT_TRUE(client.submit(Operation::kRead, 0, kChunkBytes).is_ok());
  const TestRequest& waiting_read = client.requests.back();
  for (int second = 0; second < 3; ++second) {
    const std::uint64_t previous_count = client.get_volume().get_statistics().request_count;
    for (int index = 0; index < 1000; ++index) {
      std::ignore = client.submit(Operation::kRead, 2 * kChunkBytes, kBlockBytes);
      cluster.loop.run_for(1ms);
    }
    EXPECT_GE(client.get_volume().get_statistics().request_count - previous_count,
              second == 0 ? 250 : 1000)
        << second;
  }
  EXPECT_FALSE(waiting_read.code.has_value());
}

// Each write needs over 300 ms of the link.
TEST(BusyTest, SlowRequestsThatMakeProgressCountAsABacklog) {
  TestCluster cluster;
  TestClient client{
      cluster, TestCluster::make_lease(8, {.reservation_iops = 250}), {.bounds_latency = true}};
  cluster.network.set_options({.link_bytes_per_second = 6'000'000});
  std::vector<TimePoint> submission_times;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    if (client.submit(Operation::kWrite, index % 32 << 20, 1 << 20).is_ok())
      submission_times.push_back(cluster.loop.get_time());
    cluster.loop.run_for(20ms);
  }
  client.wait_for_requests();
  EXPECT_GE(submission_times.size(), 40);
  for (std::size_t index = submission_times.size() / 2; index < submission_times.size(); ++index) {
    ASSERT_EQ(client.requests[index].code, StatusCode::kOk);
    ASSERT_LT((client.requests[index].completion_time - submission_times[index]) / 1ms, 1000);
  }
}

// With this latency in the media, the volume always has more than 32 incomplete requests.
TEST(BusyTest, RefusalsWithinTheReservationEndWithTheOverload) {
  TestCluster cluster(std::uint64_t{256} << 20, 16 << 20,
                      media::DeviceProfile{15ms, 15ms, 256, 1000 << 20});
  TestClient client{
      cluster, TestCluster::make_lease(3, {.reservation_iops = 5000}), {.bounds_latency = true}};
  client.run(Operation::kWrite, 0, 3 * kChunkBytes, 1);
  const auto count_refusals = [&](std::uint64_t link_bytes_per_second) {
    cluster.network.set_options({.link_bytes_per_second = link_bytes_per_second});
    int count = 0;
    for (std::uint64_t index = 0; index < 4000; ++index) {
      count +=
          client.submit(Operation::kRead, index % 48 * kBlockBytes, kBlockBytes).is_ok() ? 0 : 1;
      cluster.loop.run_for(250us);
    }
    return count;
  };
  EXPECT_GT(count_refusals(/*link_bytes_per_second=*/5'000'000), 0);
  count_refusals(/*link_bytes_per_second=*/0);
  EXPECT_EQ(count_refusals(/*link_bytes_per_second=*/0), 0);
  client.wait_for_requests();
}

// The replies wait in the sockets until the next poll, which follows the next burst.
TEST(BusyTest, VolumeWithinItsReservationIsSparedIfItsProgramPollsRarely) {
  TestCluster cluster;
  TestClient client{
      cluster, TestCluster::make_lease(3, {.reservation_iops = 8000}), {.bounds_latency = true}};
  for (std::uint64_t index = 0; index < 60 * 64; ++index) {
    ASSERT_TRUE(client.submit(Operation::kWrite, index % 1000 * kChunkBytes, kBlockBytes).is_ok())
        << index;
    if (index % 64 != 63) continue;
    client.get_process().set_paused(false);
    cluster.loop.run_for(20us);
    client.get_process().set_paused(true);
    cluster.loop.run_for(16ms);
  }
  client.get_process().set_paused(false);
  client.wait_for_requests();
}

// The eight records of a block take two ticks each, in which the program polls for 14 ms in all.
TEST(BusyTest, AppendsWithinTheReservationAreSparedIfTheProgramPollsOnATimer) {
  TestCluster cluster;
  cluster.network.set_options({.latency = {500us, 500us, 0}});
  TestClient client{
      cluster, TestCluster::make_lease(3, {.reservation_iops = 8000}), {.bounds_latency = true}};
  client.run(Operation::kWrite, 0, 3 * kChunkBytes, 1);
  for (std::uint64_t index = 0; index < 100 * 32; ++index) {
    ASSERT_TRUE(client.submit(Operation::kWrite, index * 512, 512).is_ok()) << index;
    client.get_process().set_paused(false);
    cluster.loop.run_for(28us);
    if (index % 32 != 31) continue;
    client.get_process().set_paused(true);
    cluster.loop.run_for(10ms);
  }
  client.get_process().set_paused(false);
  client.wait_for_requests();
}

// The link carries less than a third of the load, and the shards have no queue.
TEST(BusyTest, QueueInTheNetworkIsRefusedIfTheProgramPollsRarely) {
  TestCluster cluster;
  TestClient client{
      cluster, TestCluster::make_lease(3, {.reservation_iops = 2500}), {.bounds_latency = true}};
  cluster.network.set_options({.link_bytes_per_second = 5'000'000});
  std::vector<TimePoint> submission_times;
  for (std::uint64_t index = 0; index < 1000 * 6; ++index) {
    if (client.submit(Operation::kWrite, index % 1000 * kChunkBytes, kBlockBytes).is_ok())
      submission_times.push_back(cluster.loop.get_time());
    if (index % 6 != 5) continue;
    client.get_process().set_paused(false);
    cluster.loop.run_for(20us);
    client.get_process().set_paused(true);
    cluster.loop.run_for(3ms);
  }
  client.get_process().set_paused(false);
  client.wait_for_requests();
  Duration longest_latency{};
  for (std::size_t index = submission_times.size() / 2; index < submission_times.size(); ++index) {
    longest_latency =
        std::max(longest_latency, client.requests[index].completion_time - submission_times[index]);
  }
  EXPECT_LT(longest_latency / 1ms, 100);
}

// Appends bursts of 64 records of 64 bytes for 2 s. Each waits for the previous one of its block.
Outcome append_records(Duration burst_interval) {
  TestCluster cluster;
  cluster.network.set_options({.latency = {25us, 25us, 0}});
  for (std::uint32_t index = 0; index < 3; ++index)
    cluster.get_node(index).device.set_options({.latency = {60us, 60us, 0}});
  TestClient client{
      cluster, TestCluster::make_lease(3, {.reservation_iops = 8000}), {.bounds_latency = true}};
  std::vector<TimePoint> submission_times;
  for (std::int64_t index = 0; index < 2s / burst_interval; ++index) {
    for (std::uint64_t count = 0; count < 64; ++count) {
      if (client.submit(Operation::kWrite, submission_times.size() % 64 * 64, 64).is_ok())
        submission_times.push_back(cluster.loop.get_time());
    }
    cluster.loop.run_for(burst_interval);
  }
  client.wait_for_requests();
  Outcome outcome{.busy_count = client.get_volume().get_statistics().busy_count};
  for (std::size_t index = 0; index < submission_times.size(); ++index) {
    outcome.longest_latency = std::max(
        outcome.longest_latency, client.requests[index].completion_time - submission_times[index]);
  }
  return outcome;
}

// A burst takes 16 ms.
TEST(BusyTest, WritesToOneBlockAreRefusedOnlyIfTheyArriveFasterThanTheyComplete) {
  EXPECT_EQ(append_records(/*burst_interval=*/18ms).busy_count, 0);
  EXPECT_LT(append_records(/*burst_interval=*/10ms).longest_latency / 1ms, 50);
}

TEST(BusyTest, VolumeAboveItsReservationStillGetsItAtAHighLatency) {
  TestCluster cluster;
  TestClient client{
      cluster, TestCluster::make_lease(1, {.reservation_iops = 250}), {.bounds_latency = true}};
  for (std::uint32_t index = 0; index < 3; ++index)
    cluster.get_node(index).device.set_options({.latency = {.minimum = 15ms, .maximum = 15ms}});
  std::uint64_t block_index = 0;
  for (int second = 0; second < 4; ++second) {
    const std::uint64_t previous_count = client.get_volume().get_statistics().request_count;
    for (int index = 0; index < 1000; ++index) {
      std::ignore = client.submit(Operation::kWrite, block_index++ * kBlockBytes, kBlockBytes);
      cluster.loop.run_for(1ms);
    }
    EXPECT_GE(client.get_volume().get_statistics().request_count - previous_count, 250) << second;
  }
  client.wait_for_requests();
  EXPECT_GT(client.get_volume().get_statistics().busy_count, 0);
}

// A write that a view change completes has spent no time in the network.
TEST(BusyTest, ViewChangeDoesNotTurnALongPathIntoAQueue) {
  constexpr std::uint32_t kBacklog = 40;
  constexpr Duration kRoundTrip = 20ms;
  const client::StallAllowance core_stalls;
  client::BacklogLimit limit{core_stalls};
  TimePoint now{1h};
  for (std::uint64_t index = 1; index < 4000; ++index, now += kRoundTrip / kBacklog) {
    RequestTimes times;
    (index == 1000 ? times.failover : times.network) = kRoundTrip;
    limit.record_completion({kBacklog, index, now - kRoundTrip, times}, kBacklog, now);
    ASSERT_FALSE(limit.is_exceeded({kBacklog, kBacklog}, /*is_conforming=*/true, now)) << index;
  }
}

TEST(BusyTest, LimitReturnsGraduallyAfterABacklogHasDrained) {
  const client::StallAllowance core_stalls;
  client::BacklogLimit limit{core_stalls};
  TimePoint now;
  std::uint64_t block_count = 0;
  const auto complete_requests = [&](std::uint32_t backlog, Duration latency, Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 100us) {
      limit.record_completion({.found_block_count = backlog,
                               .end_block_number = ++block_count,
                               .arrival_time = now - latency},
                              backlog, now);
    }
  };
  const auto is_exceeded = [&](std::uint32_t backlog) {
    return limit.is_exceeded({backlog, backlog}, /*is_conforming=*/false, now);
  };
  complete_requests(20, 10ms, 100ms);
  complete_requests(1, 100us, 10ms);
  EXPECT_FALSE(is_exceeded(20));
  EXPECT_TRUE(is_exceeded(40));
  complete_requests(1, 100us, 300ms);
  EXPECT_FALSE(is_exceeded(4096));
}

}  // namespace
}  // namespace keel::data_plane_test
