// Failure detection and rejoins must not add to an overload of the network.

#include <gtest/gtest.h>

#include <deque>

#include "data_plane/shard/pull_admission.h"
#include "data_plane/transport/connection_pool.h"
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
  EXPECT_GT(completed_count, 0.95 * 2 * kPeakIops);
}

// A client core without volumes, whose connection to node 0 only pings.
class IdleClient final : public io::Poller {
 public:
  IdleClient(io::Network& network, std::uint64_t random_seed, TimePoint now)
      : pool_(network, connections, {random_seed, 40ms}) {
    scheduler.run_timers(now);
    get_connection();
  }

  transport::ShardConnection& get_connection() {
    return pool_.get_connection({TestCluster::get_endpoint(0)});
  }

  bool poll(TimePoint now) override {
    if (!is_receiving) return scheduler.run_timers(now);
    const bool has_worked = scheduler.poll(now);
    reply_count = get_connection().get_received_frame_count();
    return has_worked;
  }
  TimePoint get_next_deadline() const override { return scheduler.get_next_deadline(); }

  qos::CoreScheduler scheduler;
  transport::ConnectionContext connections{scheduler};
  bool is_receiving = true;
  int reply_count = 0;

 private:
  transport::ConnectionPool pool_;
};

TEST(CongestionTest, ClientsOfAnUnhealthyShardShareItsProbes) {
  TestCluster cluster;
  TestClient writer{cluster, TestCluster::make_lease(1)};
  cluster.get_node(0).device.set_hung(true);
  writer.run(Operation::kWrite, 0, kBlockBytes, 1);

  simulation::Process process{cluster.loop};
  simulation::NetworkInterface interface { cluster.network, kClientHost };
  process.add_poller(interface);
  std::deque<IdleClient> clients;
  while (clients.size() < 100)
    process.add_poller(clients.emplace_back(interface, clients.size(), cluster.loop.get_time()));
  cluster.loop.run_for(4s);

  int reply_count = 0;
  for (const IdleClient& client : clients) {
    EXPECT_GE(client.reply_count, 5);
    reply_count += client.reply_count;
  }
  EXPECT_LT(reply_count, 1500) << "expected 250 probes a second, and two replies for a connection";
}

TEST(CongestionTest, InputThatAClientHasNotReadYetIsNoSilence) {
  TestCluster cluster;
  simulation::Process process{cluster.loop};
  simulation::NetworkInterface interface { cluster.network, kClientHost };
  IdleClient client{interface, 1, cluster.loop.get_time()};
  process.add_poller(interface);
  process.add_poller(client);
  client.is_receiving = false;
  cluster.loop.run_for(200ms);
  EXPECT_EQ(client.get_connection().get_estimator().get_health(), transport::Health::kGood);
}

// Answers each frame with a ping.
class PingingConnection final : public transport::Connection {
 public:
  using Connection::attach_socket;
  using Connection::Connection;

 private:
  bool on_frame(const wire::Frame& /*frame*/) override {
    send({.type = wire::MessageType::kPing});
    return true;
  }
  void on_disconnect() override {}
};

TEST(CongestionTest, AFloodOfPingsDoesNotStopAShardsOtherWork) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1, {.reservation_iops = 1000})};
  simulation::Process process{cluster.loop};
  simulation::NetworkInterface interface { cluster.network, kClientHost };
  IdleClient flood{interface, 1, cluster.loop.get_time()};
  process.add_poller(interface);
  process.add_poller(flood);
  std::deque<PingingConnection> connections;
  while (connections.size() < 300) {
    connections.emplace_back(flood.connections, SIZE_MAX)
        .attach_socket(interface.connect(TestCluster::get_endpoint(0)));
  }
  // After this conforming request, the shard works in steps.
  client.run(Operation::kWrite, 0, kBlockBytes, 1);
  cluster.loop.run_for(100ms);
  EXPECT_GT(cluster.get_node(0).shard->get_statistics().connection_count, connections.size());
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

TEST_F(PullAdmissionTest, SilentSourcesDoNotBlockOtherPulls) {
  EXPECT_EQ(count_started_pulls_at(0ms), 2);
  EXPECT_EQ(count_started_pulls_at(shard::PullAdmission::kOpeningTimeMax), 4);
}

}  // namespace
}  // namespace keel::data_plane_test
