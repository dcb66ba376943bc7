// Schedules in which a fault strikes while conforming writes bypass a stalled replica.

#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

// Each test starts in a bypass of B, in which only A and the witness have x=2.
class BypassScheduleTest : public ScriptFixture {
 protected:
  BypassScheduleTest() : ScriptFixture({.reservation_iops = 1000}) {
    write(first_, kX);
    read(first_, kX);
    wait_until_clean(first_);
    b_.set_paused(true);
    start_request(first_, Operation::kWrite, kY);
    x2_ = write(first_, kX);
    read(first_, kX);
    const client::HolderStatistics statistics = first_.find_attached_volume()->get_statistics();
    EXPECT_EQ(statistics.bypass_count, 1);
    EXPECT_EQ(statistics.failover_count, 0);
  }

  // B never receives the requests that wait in its sockets.
  void restart_stalled_replica() {
    b_.crash(CrashKind::kPowerLoss);
    b_.start();
  }

  // A takeover with the restarted replica waits for the third member until that is given up.
  void remove_node(const SimulatedNode& node) {
    cluster_.run_for(2 * cluster_.get_options().policy.node_timeout);
    cluster_.set_node_state(node, api::NodeState::kRemoved);
  }

  LeaseSession& first_ = attach(h1_);
  ContentId x2_{};
};

TEST_F(BypassScheduleTest, NextHolderFindsTheMissedWritesOnTheWitness) {
  h1_.crash(CrashKind::kPowerLoss);
  a_.crash(CrashKind::kKill);
  restart_stalled_replica();
  remove_node(a_);
  EXPECT_EQ(read(attach(h2_), kX), x2_);
}

TEST_F(BypassScheduleTest, NextHolderDoesNotReadFromTheBypassedReplica) {
  h1_.crash(CrashKind::kPowerLoss);
  w_.crash(CrashKind::kKill);
  restart_stalled_replica();
  remove_node(w_);
  LeaseSession& second = attach(h2_);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(read(second, kX), x2_);
}

TEST_F(BypassScheduleTest, BypassedReplicaTakesOverFromAFailedOne) {
  a_.crash(CrashKind::kKill);
  b_.set_paused(false);
  EXPECT_EQ(read(first_, kX), x2_);
}

TEST_F(BypassScheduleTest, WitnessKeepsTheMissedWritesUntilTheReplayIsDurable) {
  b_.set_device_hung(true);
  b_.set_paused(false);
  wait_for_probe(Probe::kViewAccepted, b_.get_host());
  cluster_.run_for(5ms);
  h1_.crash(CrashKind::kPowerLoss);
  a_.crash(CrashKind::kKill);
  restart_stalled_replica();
  remove_node(a_);
  EXPECT_EQ(read(attach(h2_), kX), x2_);
}

TEST_F(BypassScheduleTest, ReplayedWritesInATailSurviveTheHolder) {
  partition(h1_.get_host(), a_.get_host());
  b_.set_paused(false);
  wait_for_probe(Probe::kViewAccepted, b_.get_host());
  h1_.crash(CrashKind::kPowerLoss);
  a_.crash(CrashKind::kKill);
  EXPECT_EQ(read(attach(h2_), kX), x2_);
}

TEST_F(BypassScheduleTest, ReplicaAloneHasTheMissedWritesAfterItsReturn) {
  b_.set_paused(false);
  wait_until([&] { return get_member(w_).get_allocated_block_count() == 0; });
  EXPECT_EQ(context_.get_probe_count(Probe::kSyncCompleted), 0);
  h1_.crash(CrashKind::kPowerLoss);
  a_.crash(CrashKind::kKill);
  EXPECT_EQ(read(attach(h2_), kX), x2_);
}

}  // namespace
}  // namespace keel::simulation
