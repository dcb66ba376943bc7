// How conforming requests avoid a replica that is late, long before it counts as failed.

#include <gtest/gtest.h>

#include "data_plane/replication/hedge_budget.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

class LateReplicaTest : public testing::Test {
 protected:
  LateReplicaTest() {
    cluster_.network.set_options({.latency = {.outlier_probability = 0}});
    for (std::uint32_t index = 0; index < 3; ++index) set_device_latency(index, 80us);
    run_requests(Operation::kWrite, 1);
    run_requests(Operation::kRead, 100);
  }

  void set_device_latency(std::uint32_t node_index, Duration latency) {
    cluster_.get_node(node_index).device.set_options({.latency = {latency, latency, 0}});
  }
  void set_paused(std::uint32_t node_index, bool is_paused) {
    cluster_.get_node(node_index).process.set_paused(is_paused);
  }
  // Unlike TestCluster::kill_node, it loses the packets that tell the clients.
  void crash_node(std::uint32_t node_index) {
    cluster_.network.set_packet_filter([](const simulation::Packet&) { return false; });
    cluster_.kill_node(node_index);
    cluster_.network.set_packet_filter(nullptr);
  }
  client::HolderStatistics get_statistics() { return client_.get_volume().get_statistics(); }
  ShardStatistics get_shard_statistics(std::uint32_t node_index) {
    return cluster_.get_node(node_index).shard->get_statistics();
  }

  // Runs `count` requests of block 0 within the reservation. Returns the longest latency.
  Duration run_requests(Operation operation, int count) {
    Duration latency_max{};
    for (int index = 0; index < count; ++index) {
      const TimePoint start_time = cluster_.loop.get_time();
      const int fill = operation == Operation::kWrite ? ++fill_ : 0;
      const TestRequest& request = client_.run(operation, 0, kBlockBytes, fill);
      EXPECT_TRUE(is_filled(request.bytes, fill_));
      latency_max = std::max(latency_max, request.completion_time - start_time);
      client_.requests.clear();
      cluster_.loop.run_for(200us);
    }
    return latency_max;
  }

  // Expects that node 0 has the last write of block 0, without the other replica and the witness.
  void expect_last_write_on_first_replica() {
    client_.wait_until_clean();
    set_paused(1, true);
    EXPECT_LT(run_requests(Operation::kRead, 2), 2ms);
  }

  TestCluster cluster_;
  // Block 0 has its replicas on nodes 0 and 1. Node 0 also has a replica of the idle stripe 2.
  TestClient client_{cluster_, TestCluster::make_lease(3, {.reservation_iops = 8000})};
  int fill_ = 0;
};

TEST_F(LateReplicaTest, ReadsAvoidAPausedReplicaAfterOneHedge) {
  run_requests(Operation::kRead, 1);  // The next read, not its epoch check, goes to node 0.
  set_paused(0, true);
  EXPECT_LT(run_requests(Operation::kRead, 50), 1ms);
  EXPECT_EQ(get_statistics().hedged_read_count, 1);

  set_paused(0, false);
  const std::uint64_t read_count = get_shard_statistics(0).read_count;
  run_requests(Operation::kRead, 100);
  EXPECT_GT(get_shard_statistics(0).read_count, read_count + 40);
  EXPECT_EQ(get_statistics().failover_count, 0);
}

TEST_F(LateReplicaTest, RepeatedStallsDoNotDelayTheHedge) {
  for (int round = 0; round < 30; ++round) {
    set_paused(0, true);
    ASSERT_LT(run_requests(Operation::kRead, 12), 1ms) << round;
    set_paused(0, false);
    cluster_.loop.run_for(95ms);
  }
}

TEST_F(LateReplicaTest, SecondReplyToAHedgedReadCompletesNoOtherRead) {
  ASSERT_EQ(client_.run(Operation::kWrite, kBlockBytes, kBlockBytes, 99).code, StatusCode::kOk);
  cluster_.network.set_options({.latency = {.outlier_probability = 0.01, .outlier_maximum = 5ms}});
  for (int index = 0; index < 5000; ++index) {
    if (index % 100 == 0) {
      const std::uint32_t node_index = index / 100 % 2;
      set_paused(node_index, true);
      cluster_.loop.schedule(5ms, [=, this] { set_paused(node_index, false); });
    }
    const bool is_first_block = index % 3 == 0;
    const TestRequest& read =
        client_.run(Operation::kRead, is_first_block ? 0 : kBlockBytes, kBlockBytes);
    ASSERT_TRUE(is_filled(read.bytes, is_first_block ? fill_ : 99)) << index;
  }
  EXPECT_GT(get_statistics().hedged_read_count, 20);
  EXPECT_EQ(get_statistics().failover_count, 0);
}

TEST_F(LateReplicaTest, PausedClientHedgesNothing) {
  for (Duration delay = 0us; delay < 300us; delay += 10us) {
    ASSERT_TRUE(client_.submit(Operation::kRead, 0, kBlockBytes).is_ok());
    cluster_.loop.run_for(delay);
    client_.get_process().set_paused(true);
    cluster_.loop.run_for(500us + 30 * delay);
    client_.get_process().set_paused(false);
    client_.wait_for_requests();
  }
  EXPECT_EQ(get_statistics().hedged_read_count, 0);
}

TEST_F(LateReplicaTest, SlowNetworkCausesFewExtraPackets) {
  constexpr int kReadCount = 5000;
  cluster_.loop.run_for(2s);  // The search for the MTU ends.
  cluster_.network.set_options({.latency = {1ms, 2ms, 0}, .split_probability = 0});
  const std::uint64_t packet_count = cluster_.network.get_packet_count();
  run_requests(Operation::kRead, kReadCount);
  EXPECT_LT(get_statistics().hedged_read_count, kReadCount / 50);
  EXPECT_LT(cluster_.network.get_packet_count() - packet_count, 2 * kReadCount * (2 + 0.03));
}

TEST_F(LateReplicaTest, DeviceThatIsTenTimesSlowerLosesItsReadsUntilItRecovers) {
  set_device_latency(0, 800us);
  std::uint64_t read_count = get_shard_statistics(0).read_count;
  run_requests(Operation::kRead, 5000);
  EXPECT_LT(get_shard_statistics(0).read_count - read_count, 25);

  set_device_latency(0, 80us);
  cluster_.loop.run_for(1s);
  read_count = get_shard_statistics(0).read_count;
  run_requests(Operation::kRead, 100);
  EXPECT_GT(get_shard_statistics(0).read_count - read_count, 40);
}

TEST_F(LateReplicaTest, ReadsAndEpochChecksAvoidAShardWhosePacketsWait) {
  constexpr simulation::HostId kHost{0};
  cluster_.network.set_options({.latency = {20us, 20us, 0}});
  // The round trip grows by too little for a timeout.
  cluster_.network.set_host_link(kHost, {.delay = 100us});
  run_requests(Operation::kWrite, 3);
  std::uint64_t packet_count = 0;
  cluster_.network.set_packet_filter([&](const simulation::Packet& packet) {
    packet_count += packet.destination == TestCluster::get_endpoint(0) ? 1 : 0;
    return true;
  });
  run_requests(Operation::kRead, 200);
  cluster_.network.set_packet_filter(nullptr);
  EXPECT_LT(packet_count, 10);

  cluster_.network.set_host_link(kHost, {});
  run_requests(Operation::kWrite, 3);
  const std::uint64_t read_count = get_shard_statistics(0).read_count;
  run_requests(Operation::kRead, 100);
  EXPECT_GT(get_shard_statistics(0).read_count - read_count, 40);
}

TEST_F(LateReplicaTest, WritesBypassAStallWithoutASyncOrAReport) {
  const std::uint64_t report_number = client_.get_volume().get_report().report_number;
  for (int round = 1; round <= 30; ++round) {
    set_paused(0, true);
    ASSERT_LT(run_requests(Operation::kWrite, 1), 4ms) << round;
    ASSERT_LT(run_requests(Operation::kWrite, 10), 1ms) << round;
    set_paused(0, false);
    ASSERT_LT(run_requests(Operation::kRead, 200), 2ms) << round;
    ASSERT_EQ(get_statistics().bypass_count, round);
  }
  EXPECT_EQ(get_statistics().failover_count, 0);
  EXPECT_EQ(get_shard_statistics(0).sync_listing_count, 0);
  EXPECT_EQ(client_.get_volume().get_report().report_number, report_number);
  expect_last_write_on_first_replica();
}

TEST_F(LateReplicaTest, ReplicaThatStallsAgainWhileItReturnsIsBypassedAgain) {
  for (Duration running_time = 10us; running_time < 500us; running_time += 20us) {
    set_paused(0, true);
    ASSERT_LT(run_requests(Operation::kWrite, 3), 8ms);
    set_paused(0, false);
    cluster_.loop.run_for(running_time);
    set_paused(0, true);
    ASSERT_LT(run_requests(Operation::kWrite, 3), 8ms) << running_time / 1us;
    set_paused(0, false);
    run_requests(Operation::kRead, 200);
  }
  EXPECT_EQ(get_statistics().failover_count, 0);
  expect_last_write_on_first_replica();
}

TEST_F(LateReplicaTest, ReplicasThatAreSilentInTurnNeedNoSync) {
  for (std::uint32_t round = 0; round < 6; ++round) {
    set_paused(round % 2, true);
    set_paused(1 - round % 2, false);
    EXPECT_LT(run_requests(Operation::kWrite, 3), 100ms);
    cluster_.loop.run_for(300ms);
  }
  set_paused(1, false);
  cluster_.loop.run_for(2s);
  EXPECT_EQ(get_statistics().failover_count, 0);
  for (const std::uint32_t index : {0, 1})
    EXPECT_EQ(get_shard_statistics(index).sync_listing_count, 0);
  expect_last_write_on_first_replica();
}

TEST_F(LateReplicaTest, ReplicaBehindASlowLinkStaysInThePair) {
  // The shard runs, but its replies leave in bursts.
  for (int round = 0; round < 200; ++round) {
    cluster_.network.block_link(simulation::HostId{0}, kClientHost);
    cluster_.loop.schedule(
        35ms, [this] { cluster_.network.unblock_link(simulation::HostId{0}, kClientHost); });
    run_requests(Operation::kWrite, 1);
    cluster_.loop.run_for(40ms);
  }
  EXPECT_EQ(get_statistics().failover_count, 0);
}

TEST_F(LateReplicaTest, BypassLeavesAStalledWitnessOnceTheReplicaAnswers) {
  set_paused(0, true);
  const TimePoint start_time = cluster_.loop.get_time();
  ASSERT_TRUE(client_.submit(Operation::kWrite, 0, kBlockBytes, ++fill_).is_ok());
  ASSERT_TRUE(cluster_.loop.run_until([&] { return get_statistics().bypass_count > 0; }, 4ms));
  set_paused(2, true);
  cluster_.loop.run_for(start_time + 4ms - cluster_.loop.get_time());
  set_paused(0, false);
  client_.wait_for_requests();
  EXPECT_LT(cluster_.loop.get_time() - start_time, 10ms);
  EXPECT_LT(run_requests(Operation::kWrite, 4), 10ms);
  EXPECT_EQ(get_statistics().bypass_count, 1);
  set_paused(2, false);
  expect_last_write_on_first_replica();
}

TEST_F(LateReplicaTest, WriteWithAStalledWitnessCompletesOnceTheReplicaAnswers) {
  set_paused(0, true);
  set_paused(2, true);
  cluster_.loop.schedule(4ms, [this] { set_paused(0, false); });
  EXPECT_LT(run_requests(Operation::kWrite, 5), 10ms);
  EXPECT_EQ(get_statistics().bypass_count, 0) << "no quorum has answered the probes";
  set_paused(2, false);
  expect_last_write_on_first_replica();
}

TEST_F(LateReplicaTest, ReadsAvoidAReplicaWhileItResumes) {
  set_paused(0, true);
  run_requests(Operation::kRead, 300);
  set_paused(0, false);
  cluster_.loop.run_for(1ms);
  const std::uint64_t read_count = get_shard_statistics(0).read_count;
  run_requests(Operation::kRead, 20);
  EXPECT_EQ(get_shard_statistics(0).read_count, read_count);
  run_requests(Operation::kRead, 200);
  EXPECT_GT(get_shard_statistics(0).read_count, read_count + 40);
}

TEST_F(LateReplicaTest, ReadsDoNotWaitForAViewChange) {
  set_device_latency(2, 20ms);
  cluster_.kill_node(0);
  EXPECT_LT(run_requests(Operation::kRead, 20), 1ms);
  EXPECT_FALSE(client_.get_volume().get_report().stripes[0].is_available);
}

TEST_F(LateReplicaTest, ReadsDoNotWaitForAReplay) {
  set_paused(0, true);
  run_requests(Operation::kWrite, 10);
  set_device_latency(0, 20ms);
  set_paused(0, false);
  EXPECT_LT(run_requests(Operation::kRead, 50), 1ms);
}

TEST_F(LateReplicaTest, BypassOfASilentReplicaBecomesAFailoverThatNoWriteWaitsFor) {
  cluster_.network.block_link(simulation::HostId{0}, kClientHost);
  EXPECT_LT(run_requests(Operation::kWrite, 1500), 4ms);
  EXPECT_EQ(get_statistics().failover_count, 1);
  cluster_.loop.run_for(3s);
  EXPECT_EQ(get_statistics().failover_count, 2);
  EXPECT_FALSE(client_.get_volume().get_report().stripes[0].is_clean);
  cluster_.network.unblock_link(simulation::HostId{0}, kClientHost);
  expect_last_write_on_first_replica();
}

TEST_F(LateReplicaTest, SilenceOfSeveralPingTimeoutsCausesNoSyncAndLeavesIdleStripesAlone) {
  const std::uint64_t report_number = client_.get_volume().get_report().report_number;
  set_paused(0, true);
  EXPECT_LT(run_requests(Operation::kWrite, 10), 4ms);
  cluster_.loop.run_for(400ms);
  set_paused(0, false);
  cluster_.loop.run_for(1s);
  EXPECT_EQ(get_statistics().bypass_count, 1);
  EXPECT_EQ(get_statistics().failover_count, 0);
  EXPECT_EQ(get_shard_statistics(0).sync_listing_count, 0);
  EXPECT_EQ(client_.get_volume().get_report().report_number, report_number);
  expect_last_write_on_first_replica();
}

TEST_F(LateReplicaTest, LongReplayAfterASilenceIsASyncThatNoRequestWaitsFor) {
  set_paused(0, true);
  EXPECT_LT(run_requests(Operation::kWrite, 200), 4ms);
  EXPECT_EQ(get_statistics().failover_count, 1);
  set_paused(0, false);
  EXPECT_LT(run_requests(Operation::kWrite, 1000), 2ms);
  expect_last_write_on_first_replica();
}

TEST_F(LateReplicaTest, WritesWaitLessThan1MsForAReplicaThatStallsEvery100Ms) {
  for (int round = 0; round < 30; ++round) {
    set_paused(0, true);
    cluster_.loop.schedule(5ms, [this] { set_paused(0, false); });
    ASSERT_LT(run_requests(Operation::kWrite, 250), round < 3 ? 4ms : 1ms) << round;
  }
  EXPECT_EQ(get_statistics().failover_count, 0);
}

TEST_F(LateReplicaTest, LossOfOnePercentOfTheDatagramsCausesNoViewChange) {
  cluster_.network.set_options(
      {.latency = {.outlier_probability = 0}, .datagram_loss_probability = 0.01});
  run_requests(Operation::kWrite, 10'000);
  EXPECT_EQ(get_statistics().bypass_count + get_statistics().failover_count, 0);
}

TEST_F(LateReplicaTest, LossesDoNotLengthenTheWaitForTheNextRepeat) {
  cluster_.network.set_options(
      {.latency = {.outlier_probability = 0}, .datagram_loss_probability = 0.01});
  run_requests(Operation::kWrite, 5000);
  int slow_write_count = 0;
  for (int index = 0; index < 1000; ++index)
    slow_write_count += run_requests(Operation::kWrite, 1) > 2ms;
  EXPECT_LT(slow_write_count, 5);
}

// A round trip that included the wait for a repeat would lengthen the next such wait.
TEST_F(LateReplicaTest, HeavyDatagramLossDoesNotRaiseTheRoundTripEstimate) {
  cluster_.network.set_options(
      {.latency = {200us, 600us, 0.1, 10ms}, .datagram_loss_probability = 0.3});
  Duration latency_max{};
  for (int index = 0; index < 1000; ++index) {
    latency_max = std::max(latency_max, run_requests(Operation::kWrite, 4));
    cluster_.loop.run_for(100ms);
  }
  EXPECT_LT(latency_max / 1ms, 400);
}

TEST_F(LateReplicaTest, JitterOfMillisecondsCausesFewBypassesAndNoSync) {
  constexpr int kWriteCount = 3000;
  cluster_.network.set_options({.latency = {.outlier_probability = 0.3, .outlier_maximum = 20ms}});
  for (int index = 0; index < kWriteCount; ++index)
    client_.run(Operation::kWrite, index % 3 * kChunkBytes, kBlockBytes);
  EXPECT_LT(get_statistics().bypass_count, kWriteCount / 25);
  EXPECT_EQ(get_statistics().failover_count, 0);
  for (std::uint32_t index = 0; index < 3; ++index)
    EXPECT_EQ(get_shard_statistics(index).sync_listing_count, 0);
}

TEST_F(LateReplicaTest, OnlyAStripeWithARequestLeavesAKilledNodeAtOnce) {
  cluster_.kill_node(0);
  EXPECT_LT(run_requests(Operation::kWrite, 1), 1ms);
  EXPECT_EQ(get_statistics().failover_count, 1);
  EXPECT_TRUE(client_.get_volume().get_report().stripes[2].is_available);
  cluster_.loop.run_for(200ms);
  EXPECT_EQ(get_statistics().failover_count, 2);
}

TEST_F(LateReplicaTest, LargeWriteAboveTheReservationWaitsBrieflyForAKilledNode) {
  TestClient client{cluster_, TestCluster::make_lease(1, {}, LeaseEpoch{1}, VolumeId{2})};
  client.run(Operation::kWrite, 0, kChunkBytes, 1);
  crash_node(0);
  const TimePoint start_time = cluster_.loop.get_time();
  const TestRequest& write = client.run(Operation::kWrite, 0, kChunkBytes, 2);
  EXPECT_EQ(write.code, StatusCode::kOk);
  EXPECT_LT((write.completion_time - start_time) / 1us, 5000);
}

// Without a restart, the bypass would last until the node has been silent for 3 s.
TEST_F(LateReplicaTest, BypassBecomesAFailoverSoonAfterItsNodeHasRestarted) {
  crash_node(0);
  run_requests(Operation::kWrite, 1);
  cluster_.loop.run_for(500ms);
  ASSERT_EQ(get_statistics().bypass_count, 1);
  ASSERT_EQ(get_statistics().failover_count, 0);
  cluster_.start_node(0);
  EXPECT_TRUE(cluster_.loop.run_until([&] { return get_statistics().failover_count > 0; }, 600ms));
  cluster_.loop.run_for(100ms);
  expect_last_write_on_first_replica();
}

TEST_F(LateReplicaTest, TooManyMissedBlocksAreSyncedInstead) {
  set_paused(0, true);
  for (int index = 0; index < 20; ++index) client_.run(Operation::kWrite, 0, kChunkBytes, ++fill_);
  EXPECT_EQ(get_statistics().failover_count, 1);
  set_paused(0, false);
  expect_last_write_on_first_replica();
  EXPECT_GT(get_shard_statistics(0).sync_listing_count, 0);
}

TEST_F(LateReplicaTest, BulkWritesWaitForABypassedReplicaAndCauseNoSync) {
  set_paused(0, true);
  run_requests(Operation::kWrite, 1);
  // These reads of stripe 1 use up the volume's conforming burst.
  for (int index = 0; index < 100; ++index)
    ASSERT_TRUE(client_.submit(Operation::kRead, kChunkBytes, kChunkBytes).is_ok());
  for (std::uint64_t index = 1; index <= 40; ++index)
    ASSERT_TRUE(client_.submit(Operation::kWrite, 3 * index * kChunkBytes, kChunkBytes).is_ok());
  cluster_.loop.run_for(30ms);
  set_paused(0, false);
  client_.wait_for_requests();
  EXPECT_EQ(get_statistics().failover_count, 0);
}

TEST_F(LateReplicaTest, DetachDuringABypassReportsADegradedStripe) {
  set_paused(0, true);
  run_requests(Operation::kWrite, 1);
  client_.get_volume().start_detach(1ms);
  cluster_.loop.run_for(2ms);
  ASSERT_EQ(client_.get_volume().get_state(), client::VolumeState::kDetached);
  EXPECT_FALSE(client_.get_volume().get_report().stripes[0].is_clean);
}

TEST_F(LateReplicaTest, NothingIsBypassedOrHedgedWhileBothReplicasStall) {
  for (const std::uint32_t index : {0, 1}) set_paused(index, true);
  ASSERT_TRUE(client_.submit(Operation::kWrite, 0, kBlockBytes).is_ok());
  cluster_.loop.run_for(1ms);
  ASSERT_TRUE(client_.submit(Operation::kRead, kBlockBytes, kBlockBytes).is_ok());
  cluster_.loop.run_for(20ms);
  EXPECT_EQ(get_statistics().bypass_count + get_statistics().hedged_read_count, 0);

  set_paused(1, false);
  cluster_.loop.run_for(2ms);
  for (const TestRequest& request : client_.requests) EXPECT_EQ(request.code, StatusCode::kOk);
}

TEST(HedgeBudgetTest, AllowsABurstForEachStripeAndThenOneMessageInEightRequests) {
  replication::HedgeBudget budget;
  for (int index = 0; index < 4; ++index) budget.add_stripe();
  budget.remove_stripe();
  ASSERT_TRUE(budget.take_messages(4 * replication::HedgeBudget::kStripeBurstMessageCount));
  int hedge_count = 0;
  for (int index = 0; index < 1000; ++index) {
    budget.record_conforming_request();
    hedge_count += budget.take_messages(1) ? 1 : 0;
  }
  EXPECT_EQ(hedge_count, 125);
}

}  // namespace
}  // namespace keel::data_plane_test
