// The caps, with a real engine, real shards and the usage auditor on simulated time.

#include <gtest/gtest.h>

#include <random>

#include "data_plane/qos/usage_auditor.h"
#include "data_plane/wire/frame.h"
#include "unit/data_plane/busiest_second.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint32_t kStripeCount = 3;

class CapsTest : public testing::Test {
 protected:
  TestClient& attach_client(const qos::Settings& settings, client::VolumeOptions options = {}) {
    options.queue_deadline = 1min;
    const auto lease_epoch = static_cast<LeaseEpoch>(clients_.size() + 1);
    return clients_.emplace_back(
        cluster_, TestCluster::make_lease(kStripeCount, settings, lease_epoch), options);
  }

  // Submits requests of 512 bytes to distinct blocks of one stripe, or of all stripes in turn.
  static void submit_reads(TestClient& client, std::uint64_t count,
                           std::optional<std::uint32_t> stripe_index = {}) {
    for (std::uint64_t index = 0; index < count; ++index) {
      const std::uint64_t chunk = stripe_index ? index * kStripeCount + *stripe_index : index;
      ASSERT_TRUE(client.submit(Operation::kRead, chunk * kChunkBytes, 512).is_ok());
    }
  }

  void set_paused(std::uint32_t node_index, bool is_paused) {
    are_paused_[node_index] = is_paused;
    cluster_.get_node(node_index).process.set_paused(is_paused);
  }

  void run_with_audits(Duration duration) {
    for (; duration > 0s; duration -= qos::kUsageReportInterval) {
      const std::uint64_t start_time_us = cluster_.loop.get_time().time_since_epoch() / 1us;
      cluster_.loop.run_for(qos::kUsageReportInterval);
      for (std::uint32_t index = 0; index < are_paused_.size(); ++index) {
        if (are_paused_[index]) continue;
        shard::Shard& shard = *cluster_.get_node(index).shard;
        const qos::UsageReply reply =
            auditor_.audit_report({start_time_us, shard.take_usage()}, cluster_.loop.get_time());
        for (const qos::LeaseRestriction& lease : reply.leases) shard.restrict_lease(lease);
      }
    }
  }

  // Counts the successful requests of all clients.
  std::ptrdiff_t count_busiest_second(TimePoint begin = kImmediately) const {
    std::vector<TimePoint> times;
    for (const TestClient& client : clients_) {
      for (const TestRequest& request : client.requests) {
        if (request.code == StatusCode::kOk && request.completion_time >= begin) {
          times.push_back(request.completion_time);
        }
      }
    }
    return data_plane_test::count_busiest_second(std::move(times));
  }

  void stall_two_nodes_and_finish(TestClient& client) {
    cluster_.loop.run_for(1s);
    for (const bool is_paused : {true, false}) {
      set_paused(0, is_paused);
      set_paused(1, is_paused);
      cluster_.loop.run_for(300ms);
    }
    client.wait_for_requests();
  }

  TestCluster cluster_;
  std::deque<TestClient> clients_;
  std::array<bool, 3> are_paused_{};
  int confinement_count_ = 0;
  qos::UsageAuditor auditor_{[this](VolumeId, LeaseEpoch) { ++confinement_count_; }};
};

TEST_F(CapsTest, NoWindowExceedsTheIopsCapEvenAfterAStall) {
  TestClient& client = attach_client({.limit_iops = 1000});
  submit_reads(client, 4000);
  stall_two_nodes_and_finish(client);
  EXPECT_GE(count_busiest_second(), 980);
  EXPECT_LE(count_busiest_second(), 1050);
}

TEST_F(CapsTest, NoWindowExceedsTheBandwidthCapWithRequestsThatSpanStripes) {
  constexpr std::uint64_t kRequestBytes = 4UL * kChunkBytes;
  TestClient& client = attach_client({.limit_bytes_per_second = 100 * kRequestBytes});
  for (int index = 0; index < 300; ++index)
    ASSERT_TRUE(client.submit(Operation::kRead, index * kRequestBytes, kRequestBytes).is_ok());
  stall_two_nodes_and_finish(client);
  EXPECT_GE(count_busiest_second(), 98);
  EXPECT_LE(count_busiest_second(), 105);
}

TEST_F(CapsTest, FewRequestsBeyondTheCreditWindowPassTheGateDuringAStall) {
  TestClient& client = attach_client({.limit_iops = 3000});
  client.run(Operation::kRead, 0, 512);
  for (std::uint32_t index = 0; index < 3; ++index) set_paused(index, true);
  submit_reads(client, 1000, 0);
  cluster_.loop.run_for(300ms);
  for (std::uint32_t index = 0; index < 3; ++index) set_paused(index, false);
  cluster_.loop.run_for(10ms);

  // Unlike a shard's statistics, its usage omits reads that are sent again in a new view.
  std::uint64_t read_count = 0;
  for (std::uint32_t index = 0; index < 2; ++index) {
    for (const qos::LeaseUsage& lease : cluster_.get_node(index).shard->take_usage()) {
      read_count += lease.usage.request_us * 3 / 1000;
    }
  }
  // Two windows were sent before the stall. The rest may be 10 ms plus 5% of a second at the cap.
  EXPECT_GE(read_count, wire::kCreditWindowMax);
  EXPECT_LE(read_count, 2 * wire::kCreditWindowMax + 30 + 150);
}

TEST_F(CapsTest, AlternatingLargeAndSmallRequestsReachTheBandwidthCap) {
  TestClient& client = attach_client({.limit_bytes_per_second = 10 << 20});
  const TimePoint start_time = cluster_.loop.get_time();
  for (int index = 0; index < 5; ++index) {
    client.run(Operation::kRead, 0, (2 << 20) - kBlockBytes);
    client.run(Operation::kRead, 0, kBlockBytes);
  }
  EXPECT_NEAR((cluster_.loop.get_time() - start_time) / 1ms, 1000, 20);
}

TEST_F(CapsTest, FrequentTakeoversGainNothing) {
  for (int index = 0; index < 30; ++index) {
    submit_reads(attach_client({.limit_iops = 1000}), 200);
    cluster_.loop.run_for(40ms);
  }
  EXPECT_GE(count_busiest_second(), 900);
  EXPECT_LE(count_busiest_second(), 1050);
}

TEST_F(CapsTest, FrequentHandoversGainNothing) {
  const qos::Settings settings{.limit_iops = 1000};
  attach_client(settings).get_volume().suspend();
  attach_client(settings).get_volume().suspend();
  for (std::uint32_t epoch = 3; epoch < 60; ++epoch) {
    TestClient& client = clients_[epoch % 2];
    // The first leases follow a suspension, and the others a standby, which accepts no request.
    const bool is_standby = client.get_volume().get_state() == client::VolumeState::kStandby;
    if (!is_standby) submit_reads(client, 40);
    wire::Lease lease = TestCluster::make_lease(kStripeCount, settings, LeaseEpoch{epoch});
    lease.stripes.front().is_handover_requested = true;
    client.get_volume().resume(lease);
    ASSERT_TRUE(cluster_.loop.run_until(
        [&] { return client.get_volume().get_state() != client::VolumeState::kAttaching; }, 1s));
    if (is_standby) submit_reads(client, 40);
    ASSERT_TRUE(cluster_.loop.run_until(
        [&] { return client.get_volume().get_state() == client::VolumeState::kStandby; }, 1s));
  }
  EXPECT_GE(count_busiest_second(), 900);
  EXPECT_LE(count_busiest_second(), 1050);
}

TEST_F(CapsTest, AnUnpacedClientIsConfinedWithinASecondAndItsSuccessorIsNot) {
  const TimePoint start_time = cluster_.loop.get_time();
  submit_reads(attach_client({.limit_iops = 600}, {.skips_pacing = true}), 4000);
  run_with_audits(3s);
  EXPECT_GT(count_busiest_second(), 630);
  EXPECT_LE(count_busiest_second(start_time + 1s), 600);

  const TimePoint takeover_time = cluster_.loop.get_time();
  submit_reads(attach_client({.limit_iops = 600}), 1000, 0);
  run_with_audits(2s);
  EXPECT_GE(count_busiest_second(takeover_time), 590);
  EXPECT_EQ(confinement_count_, 1);
}

TEST_F(CapsTest, AClientAtItsCapIsNeverConfinedThroughStallsFailoversAndSkew) {
  TestClient& client = attach_client({.limit_iops = 150});
  std::mt19937 random(1);
  for (int round = 0; round < 60; ++round) {
    const std::uint32_t stripe_index = random() % kStripeCount;
    for (std::uint64_t index = 0; index < 300; ++index) {
      const Status status =
          client.submit(round % 3 == 0 ? Operation::kWrite : Operation::kRead,
                        (index * kStripeCount + stripe_index) * kChunkBytes, kBlockBytes);
      if (status.code == StatusCode::kBusy) break;
    }
    for (std::uint32_t index = 0; index < 3; ++index) set_paused(index, random() % 3 == 0);
    run_with_audits((1 + random() % 30) * qos::kUsageReportInterval);
  }
  EXPECT_EQ(confinement_count_, 0);
  EXPECT_GT(client.get_volume().get_statistics().failover_count, 10);
  EXPECT_GE(count_busiest_second(), 150);
  EXPECT_LE(count_busiest_second(), 157);
}

// No controller answers the swap request, so every write goes to three members. Two of them are on
// one shard, whose limit tag would count the write twice.
TEST_F(CapsTest, WritesOfAJointViewDoNotConfine) {
  wire::Lease lease = TestCluster::make_lease(1, {.limit_iops = 1000});
  TestClient& client =
      clients_.emplace_back(cluster_, lease, client::VolumeOptions{.queue_deadline = 1min});
  wire::StripeGrant& grant = lease.stripes.front();
  wire::Capability& capability = grant.capability;
  capability.issued_revision = get_successor(capability.issued_revision);
  capability.replaced_slot = 1;
  capability.members[kCandidateSlot] = {MemberId{9}, capability.members[2].store_id};
  grant.endpoints[kCandidateSlot] = grant.endpoints[2];
  ++grant.membership_version;
  grant.member_signatures.fill(wire::sign_capability(kNodeKey, capability));
  client.get_volume().update_grants(lease.stripes);
  ASSERT_TRUE(cluster_.loop.run_until(
      [&] {
        return static_cast<bool>(
            client.get_volume().get_report().stripes.front().swap_membership_version);
      },
      10s));

  set_paused(0, true);
  for (std::uint64_t index = 0; index < 4000; ++index)
    ASSERT_TRUE(client.submit(Operation::kWrite, index * kBlockBytes, kBlockBytes).is_ok());
  run_with_audits(4s);
  EXPECT_GE(count_busiest_second(), 950);
  EXPECT_EQ(confinement_count_, 0);
}

TEST_F(CapsTest, ABacklogFromBeforeALoweredCapDoesNotConfine) {
  TestClient& client = attach_client({.limit_iops = 1'000'000});
  for (std::uint32_t index = 0; index < 3; ++index) set_paused(index, true);
  submit_reads(client, 1000, 0);
  cluster_.loop.run_for(10ms);
  wire::Lease lease = TestCluster::make_lease(kStripeCount, {.limit_iops = 100});
  for (wire::StripeGrant& grant : lease.stripes) {
    grant.capability.issued_revision = get_successor(grant.capability.issued_revision);
    grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
  }
  client.get_volume().update_grants(lease.stripes);
  for (std::uint32_t index = 0; index < 3; ++index) set_paused(index, false);
  run_with_audits(5s);
  EXPECT_EQ(confinement_count_, 0);
  EXPECT_NEAR(count_busiest_second(), 100, 5);
}

}  // namespace
}  // namespace keel::data_plane_test
