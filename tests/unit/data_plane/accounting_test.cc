// Each test slows one part of the path, and expects the accounting to name that part.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr simulation::LatencyModel kSlow{.minimum = 5ms, .maximum = 5ms};

Duration get_sum(const RequestTimes& times) {
  return times.own_cap + times.client_queue + times.network + times.shard_queue + times.media +
         times.failover;
}

class AccountingTest : public testing::TestWithParam<Operation> {
 protected:
  // Submits the requests at once, and returns the share of their latency that is in `part`.
  double measure_share(TestClient& client, std::uint64_t request_count,
                       Duration RequestTimes::*part) {
    const TimePoint start_time = cluster.loop.get_time();
    for (std::uint64_t index = 0; index < request_count; ++index) {
      EXPECT_TRUE(client.submit(GetParam(), index * kBlockBytes, kBlockBytes).is_ok());
    }
    EXPECT_EQ(client.get_volume().get_statistics().pending_request_count, request_count);
    client.wait_for_requests();
    Duration latency_sum{};
    for (const TestRequest& request : client.requests) {
      latency_sum += request.completion_time - start_time;
    }
    const VolumeStatistics statistics = client.get_volume().get_statistics();
    EXPECT_EQ(statistics.request_count, request_count);
    EXPECT_EQ(statistics.read_bytes + statistics.write_bytes, request_count * kBlockBytes);
    EXPECT_NEAR(1.0 * get_sum(statistics.times) / latency_sum, 1, 0.01);
    return 1.0 * (statistics.times.*part) / latency_sum;
  }

  TestCluster cluster;
};

TEST_P(AccountingTest, NamesTheOwnCap) {
  TestClient client{cluster, TestCluster::make_lease(3, {.limit_iops = 1000})};
  EXPECT_NEAR(measure_share(client, 500, &RequestTimes::own_cap), 1, 0.02);
}

// The first piece of the request completes after the gate has released the last one.
TEST_P(AccountingTest, CountsNoFailoverForALargeRequestAtItsCap) {
  TestClient client{cluster, TestCluster::make_lease(3, {.limit_bytes_per_second = 20 << 20})};
  client.run(Operation::kWrite, 0, 12UL * kChunkBytes, 1);
  cluster.get_node(1).device.set_options({.latency = {.minimum = 8ms, .maximum = 8ms}});
  for (int count = 0; count < 10; ++count) {
    const RequestTimes before = client.get_volume().get_statistics().times;
    client.run(GetParam(), 0, 12UL * kChunkBytes, 1);
    const RequestTimes after = client.get_volume().get_statistics().times;
    EXPECT_GE(after.failover, before.failover);
    EXPECT_GT(after.own_cap, before.own_cap);
  }
}

TEST_P(AccountingTest, NamesTheClientQueueForRequestsBeyondTheCreditWindow) {
  TestClient client{cluster, TestCluster::make_lease(1)};
  EXPECT_NEAR(measure_share(client, 4000, &RequestTimes::client_queue), 0.9, 0.1);
}

TEST_P(AccountingTest, NamesASlowNetwork) {
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.network.set_options({.latency = kSlow});
  EXPECT_NEAR(measure_share(client, 4, &RequestTimes::network), 0.9, 0.1);
}

wire::Lease make_lease_with_shard_cap() {
  // The client takes its caps from the first stripe, and a shard from the newest capability.
  wire::Lease lease = TestCluster::make_lease(2);
  wire::StripeGrant& grant = lease.stripes.back();
  grant.capability.qos.limit_iops = 50;
  grant.capability.issued_revision = Revision{11};
  grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
  return lease;
}

TEST_P(AccountingTest, NamesTheShardQueue) {
  TestClient client{cluster, make_lease_with_shard_cap()};
  EXPECT_NEAR(measure_share(client, 64, &RequestTimes::shard_queue), 1, 0.05);
}

TEST_P(AccountingTest, NamesSlowMediaAndReportsOneIntervalUntilTheNextRequest) {
  TestClient writer{cluster, TestCluster::make_lease(1)};
  writer.run(Operation::kWrite, 0, kBlockBytes, 1);
  TestClient client{cluster, TestCluster::make_lease(1, {}, LeaseEpoch{2})};
  cluster.network.set_options({.latency = {.outlier_probability = 0}});
  cluster.loop.run_for(3s);
  for (std::uint32_t index = 0; index < 3; ++index) {
    cluster.get_node(index).device.set_options({.latency = kSlow});
  }
  EXPECT_NEAR(measure_share(client, 1, &RequestTimes::media), 0.9, 0.1);

  cluster.loop.run_for(10s);
  ASSERT_EQ(client.activities.size(), 1);
  const VolumeActivity& activity = client.activities.front();
  const bool is_read = GetParam() == Operation::kRead;
  EXPECT_EQ(activity.transferred_bytes, kBlockBytes);
  EXPECT_GE(activity.times.media_us * 1us, kSlow.minimum);
  EXPECT_GT((is_read ? activity.read_p99_us : activity.write_p99_us) * 1us, kSlow.minimum);
  EXPECT_EQ(is_read ? activity.write_p99_us : activity.read_p99_us, 0);
}

TEST_P(AccountingTest, CountsOnlySmallRequestsAgainstTheBudget) {
  wire::Lease lease = TestCluster::make_lease(1);
  lease.stripes.front().p99_budget_us = 1;
  TestClient client{cluster, lease};
  for (const std::uint32_t length_bytes :
       {kBudgetedRequestBytesMax, kBudgetedRequestBytesMax + kBlockBytes})
    client.run(GetParam(), 0, length_bytes);
  cluster.loop.run_for(2s);
  ASSERT_EQ(client.activities.size(), 1);
  EXPECT_EQ(client.activities.front().budgeted_request_count, 1);
  EXPECT_EQ(client.activities.front().slow_request_count, 1);
  EXPECT_EQ(client.activities.front().slow_round_trip_count, 2);
}

TEST(MemberDelayTest, NamesTheReplicaWhoseMediaDelaysAWrite) {
  for (const std::uint32_t slow_index : {0, 1}) {
    TestCluster cluster;
    wire::Lease lease = TestCluster::make_lease(1);
    lease.stripes.front().p99_budget_us = 2000;
    TestClient client{cluster, lease};
    cluster.get_node(slow_index).device.set_options({.latency = kSlow});
    client.run(Operation::kWrite, 0, kBlockBytes);
    cluster.loop.run_for(2s);
    const MemberDelay delay = client.activities.at(0).slowest_member.value();
    EXPECT_EQ(delay.member_id, lease.stripes.front().capability.members[slow_index].member_id);
    EXPECT_GE(delay.media_us * 1us, kSlow.minimum);
  }
}

TEST_P(AccountingTest, KeepsReportingARequestThatDoesNotComplete) {
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.kill_node(0);
  cluster.kill_node(1);
  ASSERT_TRUE(client.submit(GetParam(), 0, kBlockBytes).is_ok());
  cluster.loop.run_for(5s);
  ASSERT_GE(client.activities.size(), 4);
  EXPECT_EQ(client.activities.back().request_count, 0);
  EXPECT_EQ(client.activities.back().pending_request_count, 1);
  EXPECT_NEAR(client.activities.back().duration_us, 1'000'000, 1000);
}

TEST_P(AccountingTest, NamesAFailoverIncludingItsDetection) {
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.get_node(0).process.set_paused(true);
  EXPECT_NEAR(measure_share(client, 16, &RequestTimes::failover), 0.95, 0.05);
}

INSTANTIATE_TEST_SUITE_P(, AccountingTest, testing::Values(Operation::kRead, Operation::kWrite),
                         [](const testing::TestParamInfo<Operation>& info) {
                           return info.param == Operation::kRead ? "Read" : "Write";
                         });

}  // namespace
}  // namespace keel::data_plane_test
