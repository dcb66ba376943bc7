// Failure detection and rejoins must not add to an overload of the network.

#include <gtest/gtest.h>

#include <deque>

#include "data_plane/rpc/client_connection.h"
#include "data_plane/shard/pull_admission.h"
#include "support/known_issue.h"
#include "unit/data_plane/rpc_host.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

void write_for(TestCluster& cluster, TestClient& client, Duration duration) {
  for (const TimePoint end = cluster.loop.get_time() + duration; cluster.loop.get_time() < end;)
    client.run(Operation::kWrite, client.requests.size() % 3 * kChunkBytes, kBlockBytes, 1);
}

TEST(CongestionTest, FailoversAreRareWhileAllShardsAnswerLateAndAreFastAgainAfterwards) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(3)};
  cluster.network.set_options({.latency = {.outlier_probability = 0.3, .outlier_maximum = 150ms}});
  write_for(cluster, client, 60s);
  EXPECT_LE(client.get_volume().get_statistics().failover_count, 30);

  cluster.network.set_options({});
  cluster.loop.run_for(20s);
  cluster.get_node(0).process.set_paused(true);
  const TimePoint start_time = cluster.loop.get_time();
  EXPECT_LT(client.run(Operation::kWrite, 0, kBlockBytes, 2).completion_time - start_time, 100ms);
}

TEST(CongestionTest, ViewChangesStopAtTwiceTheLinksRateAndTheGoodputStays) {
  constexpr std::uint64_t kPeakIops = 2000;
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(6, {.reservation_iops = 8000})};
  // Each write has two copies. Their headers and replies add about 7%.
  cluster.network.set_options({.link_bytes_per_second = kPeakIops * 2 * 4400});
  simulation::Random random{1};
  const auto count_completions = [&] {
    return std::ranges::count(client.requests, StatusCode::kOk, &TestRequest::code);
  };
  // Returns how many writes complete during the second of load.
  const auto offer_writes = [&](std::uint64_t iops) {
    const auto initial_count = count_completions();
    for (std::uint64_t index = 0; index < iops; ++index) {
      const Status status =
          client.submit(Operation::kWrite, random.draw_below(4096) * kBlockBytes, kBlockBytes);
      EXPECT_TRUE(status.is_ok() || status.code == StatusCode::kBusy);
      cluster.loop.run_for(Duration{1s} / iops);
    }
    return count_completions() - initial_count;
  };
  // The timeouts adapt while the link's queue grows to 0.4 s.
  offer_writes(2 * kPeakIops);
  offer_writes(2 * kPeakIops);
  const auto initial_statistics = client.get_volume().get_statistics();
  EXPECT_LE(initial_statistics.bypass_count, 2 * 6);
  EXPECT_GT(offer_writes(2 * kPeakIops) + offer_writes(2 * kPeakIops), 0.9 * 2 * kPeakIops);
  client.wait_for_requests();
  EXPECT_GT(offer_writes(kPeakIops / 2), 0.95 * kPeakIops / 2);
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, initial_statistics.failover_count);
}

TEST(CongestionTest, OnsetOfTwiceTheLinksRateCausesNoFailoverAndKeepsTheGoodput) {
  constexpr std::uint64_t kPeakIops = 2000;
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(6, {.reservation_iops = 8000})};
  cluster.network.set_options({.link_bytes_per_second = kPeakIops * 2 * 4400});
  simulation::Random random{1};
  const TimePoint start_time = cluster.loop.get_time();
  for (std::uint64_t index = 0; index < 4 * kPeakIops; ++index) {
    const Status status =
        client.submit(Operation::kWrite, random.draw_below(4096) * kBlockBytes, kBlockBytes);
    EXPECT_TRUE(status.is_ok() || status.code == StatusCode::kBusy);
    cluster.loop.run_for(Duration{1s} / (2 * kPeakIops));
  }
  const auto completed_count =
      std::ranges::count(client.requests, StatusCode::kOk, &TestRequest::code);
  client.wait_for_requests();
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);
  // The replies wait in the same queue, so the completions lag behind the link.
  EXPECT_GT(client.requests.size() / ((cluster.loop.get_time() - start_time) / 1.0s),
            0.95 * kPeakIops);
  EXPECT_GT(completed_count, 0.85 * 2 * kPeakIops);
  test::expect_known_issue([&] { EXPECT_GT(completed_count, 0.95 * 2 * kPeakIops); });
}

// A connection to node 0 that sends no requests.
struct IdleConnection final : rpc::ConnectionObserver {
  explicit IdleConnection(rpc::Client& client)
      : connection(client, TestCluster::get_endpoint(0), *this) {}

  void on_established() override {}
  void on_reply(const rpc::Message& /*reply*/) override { ADD_FAILURE() << "unexpected reply"; }
  void on_disconnect() override {}

  rpc::ClientConnection connection;
};

TEST(CongestionTest, ClientsOfAnUnhealthyShardProbeItOnceASecond) {
  TestCluster cluster;
  TestClient writer{cluster, TestCluster::make_lease(1)};
  cluster.get_node(0).device.set_hung(true);
  writer.run(Operation::kWrite, 0, kBlockBytes, 1);

  RpcHost host{cluster.loop, cluster.network, kClientHost};
  std::deque<IdleConnection> clients;
  while (clients.size() < 100) clients.emplace_back(host.client);
  cluster.loop.run_for(4s);

  for (const IdleConnection& client : clients) {
    EXPECT_NE(client.connection.get_server_status(), 0);
    EXPECT_GT(client.connection.get_answered_probe_time(/*is_padded=*/false),
              cluster.loop.get_time() - 2s);
  }
  EXPECT_LT(host.client.get_statistics().received_packet_count, 1000)
      << "expected 100 probes a second, and a few packets for each handshake";
}

TEST(CongestionTest, AFloodOfProbesDoesNotStopAShardsOtherWork) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1, {.reservation_iops = 1000})};
  RpcHost host{cluster.loop, cluster.network, kClientHost};
  std::deque<IdleConnection> connections;
  while (connections.size() < 300) connections.emplace_back(host.client);
  Timer flood_timer{[&] {
    for (IdleConnection& idle : connections) idle.connection.request_probe();
    host.scheduler.get_timers().schedule(flood_timer, host.scheduler.get_time() + 50us);
  }};
  host.scheduler.get_timers().schedule(flood_timer, kImmediately);
  ASSERT_TRUE(cluster.loop.run_until(
      [&] { return host.client.get_statistics().probe_count > 10'000; }, 1s));

  // After this conforming request, the shard works in steps.
  EXPECT_EQ(client.run(Operation::kWrite, 0, kBlockBytes, 1).code, StatusCode::kOk);
  const std::uint64_t probe_count = host.client.get_statistics().probe_count;
  const IdleConnection new_client{host.client};
  cluster.loop.run_for(100ms);
  EXPECT_GT(host.client.get_statistics().probe_count, probe_count + 50'000);
  EXPECT_TRUE(new_client.connection.is_established());
  EXPECT_EQ(cluster.get_node(0).shard->get_statistics().write_count, 1);
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);
}

TEST(CongestionTest, BulkWriteStartsWhileProbesNeverLeaveAShardsSocketEmpty) {
  TestCluster cluster;
  cluster.network.set_options({.latency = {25us, 25us, 0}, .buffer_bytes = 4 << 20});
  TestClient client{cluster, TestCluster::make_lease(1)};
  client.run(Operation::kWrite, 0, kBlockBytes, 1);
  RpcHost host{cluster.loop, cluster.network, kClientHost};
  std::deque<IdleConnection> connections;
  while (connections.size() < 300) connections.emplace_back(host.client);
  cluster.loop.run_for(200ms);

  // The write is first in the socket.
  TestNode& node = cluster.get_node(0);
  node.process.set_paused(true);
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes, 2).is_ok());
  Timer flood_timer{[&] {
    for (IdleConnection& idle : connections) idle.connection.request_probe();
    host.scheduler.get_timers().schedule(flood_timer, host.scheduler.get_time() + 50us);
  }};
  host.scheduler.get_timers().schedule(flood_timer, cluster.loop.get_time() + 100us);
  const std::uint64_t sent_count = host.client.get_statistics().probe_count;
  ASSERT_TRUE(cluster.loop.run_until(
      [&] { return host.client.get_statistics().probe_count > sent_count + 3000; }, 1s));
  flood_timer.cancel();

  const auto get_probe_count = [&] {
    return node.shard->get_network_statistics().server.probe_count;
  };
  const std::uint64_t received_count = get_probe_count();
  node.process.set_paused(false);
  ASSERT_TRUE(
      cluster.loop.run_until([&] { return node.shard->get_statistics().write_count == 2; }, 1s));
  EXPECT_LT(get_probe_count() - received_count, 1000);
}

class PullAdmissionTest : public testing::Test {
 protected:
  struct TestPull final : shard::PullAdmission::Pull {
    void open_channel() override { is_started = true; }
    void on_replaced() override { is_replaced = true; }
    shard::PullAdmission::Slot slot;
    bool is_started = false;
    bool is_replaced = false;
  };

  PullAdmissionTest() {
    for (TestPull& pull : pulls) admission.enqueue(pull, &pull.slot);
  }
  std::ptrdiff_t count_started_pulls_at(Duration time) {
    timers.set_time(TimePoint{time});
    timers.run_due_timers(pulls.size());
    return std::ranges::count_if(pulls, &TestPull::is_started);
  }

  TimerQueue timers;
  shard::PullAdmission admission{timers};
  std::array<TestPull, 10> pulls;
};

TEST_F(PullAdmissionTest, OnlyAnOpenedChannelAdmitsTheNextPull) {
  EXPECT_EQ(count_started_pulls_at(1ms), 2);
  admission.release(pulls[2]);
  EXPECT_EQ(count_started_pulls_at(2ms), 2);
  admission.release(pulls[1]);
  admission.release(pulls[1]);
  EXPECT_EQ(count_started_pulls_at(3ms), 3);
  EXPECT_FALSE(pulls[2].is_started);
}

TEST_F(PullAdmissionTest, ARetryTakesThePositionOfItsWaitingPredecessor) {
  EXPECT_EQ(count_started_pulls_at(1ms), 2);
  TestPull retry;
  admission.enqueue(retry, &pulls[2].slot);
  EXPECT_TRUE(pulls[2].is_replaced);
  admission.release(pulls[0]);
  EXPECT_EQ(count_started_pulls_at(2ms), 2);
  EXPECT_TRUE(retry.is_started);
}

TEST_F(PullAdmissionTest, SlowRoundTripsDoNotKeepPullsBelowTheReservation) {
  admission.set_reservation(1000 * shard::PullAdmission::kPullBlockCount);
  EXPECT_EQ(count_started_pulls_at(0ms), 2);
  EXPECT_EQ(count_started_pulls_at(1ms), 2);
  EXPECT_EQ(count_started_pulls_at(2ms), 4);
}

TEST_F(PullAdmissionTest, SilentSourcesDoNotBlockOtherPulls) {
  EXPECT_EQ(count_started_pulls_at(0ms), 2);
  EXPECT_EQ(count_started_pulls_at(shard::PullAdmission::kOpeningTimeMax), 4);
}

}  // namespace
}  // namespace keel::data_plane_test
