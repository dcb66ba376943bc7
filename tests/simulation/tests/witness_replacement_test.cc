// Two copies, of which a replica and the witness fail together.

#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

class WitnessReplacementTest : public ScriptFixture {
 protected:
  WitnessReplacementTest() {
    wait_until([&] { return first_.is_clean() && get_stripe().is_clean; });
  }

  void crash_replica_and_witness(CrashKind kind = CrashKind::kPowerLoss) {
    b_.crash(kind);
    w_.crash(kind);
  }
  // Returns when the spare node has accepted the provisional view. The holder then reaches no
  // controller.
  void stop_at_provisional_view() {
    wait_for_probe(Probe::kViewAccepted, c_.get_host());
    partition(h1_.get_host(), kControllerHost);
    cluster_.run_for(1s);
  }

  LeaseSession& first_ = attach(h1_);
  const ContentId x1_ = write(first_, kX);
};

class CrashKindTest : public WitnessReplacementTest,
                      public testing::WithParamInterface<CrashKind> {};

TEST_P(CrashKindTest, WriteStallsForAtMostTwoSeconds) {
  crash_replica_and_witness(GetParam());
  const Duration start_time = context_.loop.get_elapsed_time();
  write(first_, kY);
  EXPECT_LT(context_.loop.get_elapsed_time() - start_time, 2s);
  EXPECT_EQ(&get_slot_node(2), &c_);
  EXPECT_EQ(read(first_, kX), x1_);
}

INSTANTIATE_TEST_SUITE_P(Both, CrashKindTest,
                         testing::Values(CrashKind::kKill, CrashKind::kPowerLoss));

// The controller still hears from both, and would cancel the candidate if the request lapsed.
TEST_F(WitnessReplacementTest, PartitionStallsAWriteForAtMostTwoSeconds) {
  for (const SimulatedNode* node : {&b_, &w_}) partition(h1_.get_host(), node->get_host());
  const Duration start_time = context_.loop.get_elapsed_time();
  write(first_, kY);
  EXPECT_LT(context_.loop.get_elapsed_time() - start_time, 2s);
}

TEST_F(WitnessReplacementTest, ReadAloneStartsTheReplacement) {
  crash_replica_and_witness();
  EXPECT_EQ(read(first_, kX), x1_);
}

TEST_F(WitnessReplacementTest, NewWitnessHasTheWritesThatTheStaleReplicaLacks) {
  b_.crash(CrashKind::kPowerLoss);
  const ContentId x2 = write(first_, kX);
  cluster_.run_for(1s);
  w_.crash(CrashKind::kPowerLoss);
  const ContentId y1 = write(first_, kY);
  cluster_.run_for(1s);
  h1_.crash(CrashKind::kPowerLoss);
  a_.crash(CrashKind::kPowerLoss);
  b_.start();
  cluster_.set_abandonment_allowed(true);
  LeaseSession& second = start_attach(h2_);
  cluster_.run_for(cluster_.get_options().policy.replacement_timeout + 10s);
  EXPECT_EQ(read(second, kX), x2);
  EXPECT_EQ(read(second, kY), y1);
}

TEST_F(WitnessReplacementTest, SwapWaitsUntilTheNewWitnessHasTheWrites) {
  b_.crash(CrashKind::kPowerLoss);
  write(first_, kX);
  partition(a_.get_host(), c_.get_host());
  w_.crash(CrashKind::kPowerLoss);
  const PendingOutcome outcome = start_request(first_, Operation::kWrite, kY);
  cluster_.run_for(10s);
  EXPECT_EQ(&get_slot_node(2), &w_);
  heal(a_.get_host(), c_.get_host());
  EXPECT_EQ(wait_for_outcome(outcome).code, StatusCode::kOk);
}

TEST_F(WitnessReplacementTest, StaleReplicaAloneReplacesNothing) {
  isolate(b_);
  write(first_, kX);
  cluster_.run_for(1s);
  a_.crash(CrashKind::kPowerLoss);
  w_.crash(CrashKind::kPowerLoss);
  reconnect(b_);
  const PendingOutcome outcome = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(20s);
  EXPECT_FALSE(outcome->has_value());
  EXPECT_FALSE(get_stripe().candidate.has_value());
}

// The unreachable members are only cut off from the first holder, and serve the second.
TEST_F(WitnessReplacementTest, ProvisionalViewAcknowledgesNothing) {
  // A witness that is outside the view would be replaced without a provisional one.
  partition(h1_.get_host(), b_.get_host());
  write(first_, kY);
  cluster_.run_for(4s);
  partition(h1_.get_host(), w_.get_host());
  partition(h2_.get_host(), a_.get_host());
  const PendingOutcome outcome = start_request(first_, Operation::kWrite, kX);
  stop_at_provisional_view();
  EXPECT_FALSE(outcome->has_value());
  LeaseSession& second = attach(h2_);
  EXPECT_EQ(read(second, kX), x1_);
  const ContentId y1 = write(second, kY);
  heal(h1_.get_host(), kControllerHost);
  EXPECT_NE(wait_for_outcome(outcome).code, StatusCode::kOk);
  EXPECT_EQ(read(second, kY), y1);
}

TEST_F(WitnessReplacementTest, ReturningReplicaEndsTheWaitForTheController) {
  crash_replica_and_witness();
  const PendingOutcome outcome = start_request(first_, Operation::kWrite, kX);
  stop_at_provisional_view();
  b_.start();
  EXPECT_EQ(wait_for_outcome(outcome).code, StatusCode::kOk);
}

// The old witness is a member for the second holder, which the restored database does not know.
TEST_F(WitnessReplacementTest, RestoreDoesNotTakeAProvisionalViewForAMajority) {
  const ControlPlane::Backup backup = cluster_.get_control_plane().take_backup();
  partition(h1_.get_host(), b_.get_host());
  write(first_, kY);
  cluster_.run_for(4s);
  partition(h1_.get_host(), w_.get_host());
  start_request(first_, Operation::kWrite, kX);
  stop_at_provisional_view();
  const MemberId provisional_id = get_stripe().candidate.value().member.member_id;
  h1_.crash(CrashKind::kPowerLoss);
  start_restore(backup);
  finish_restore();
  EXPECT_EQ(get_stripe().find_slot(provisional_id), std::nullopt);
  EXPECT_EQ(&get_slot_node(1), &b_);
}

}  // namespace
}  // namespace keel::simulation
