// A member that has restarted may have lost its last writes without any sign of it.

#include <gmock/gmock.h>

#include "control_plane/controller/logic/monitoring/status.h"
#include "simulation/tests/script_fixture.h"
#include "support/witness_slot.h"

namespace keel::simulation {
namespace {

using testing::HasSubstr;

class RestartedMemberTest : public ScriptFixture {
 protected:
  RestartedMemberTest() { wait_until_clean(first_); }

  static void restart(SimulatedNode& node) {
    node.crash(CrashKind::kPowerLoss);
    node.start();
  }

  // H1 writes x and then y, and all machines lose power. A returns without both writes, and B stays
  // down. The image has the generation that the controller has recorded.
  ContentId lose_power_and_last_writes() {
    cluster_.set_controller_available(false);
    cluster_.run_for(1s);
    const DiskImage image = a_.draw_crash_image(context_.random);
    const ContentId x2 = write(first_, kX);
    write(first_, kY);
    h1_.crash(CrashKind::kPowerLoss);
    for (SimulatedNode* node : {&a_, &b_, &w_}) node->crash(CrashKind::kPowerLoss);
    a_.replace_disk(image);
    a_.start();
    w_.start();
    cluster_.set_controller_available(true);
    return x2;
  }

  void wait_for_abandonment() {
    ASSERT_TRUE(cluster_.run_until([&] { return !get_stripe().abandoned_members.empty(); },
                                   2 * cluster_.get_options().policy.replacement_timeout));
  }

  std::string get_last_problem() {
    return get_cluster_status(cluster_.get_control_plane().get_logic_context()).problems.back();
  }

  void expect_prompt_takeover_without(SimulatedNode& node) {
    node.crash(CrashKind::kPowerLoss);
    const Duration start_time = context_.loop.get_elapsed_time();
    EXPECT_EQ(read(attach(h2_), kX), x1_);
    EXPECT_LT(context_.loop.get_elapsed_time() - start_time, 3s);
  }

  LeaseSession& first_ = attach(h1_);
  const ContentId x1_ = write(first_, kX);
};

TEST_F(RestartedMemberTest, TakeoverWaitsForTheIntactReplica) {
  const ContentId x2 = lose_power_and_last_writes();
  LeaseSession& second = start_attach(h2_);
  const PendingOutcome outcome = start_request(second, Operation::kRead, kX);
  cluster_.run_for(10s);
  EXPECT_FALSE(outcome->has_value());
  EXPECT_THAT(get_last_problem(), HasSubstr("start that node"));

  b_.start();
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x2);
  wait_until_clean(second);
  b_.crash(CrashKind::kKill);
  EXPECT_EQ(read(second, kX), x2);
}

TEST_F(RestartedMemberTest, HealthyVolumeOfADeadHolderSurvivesAMaintenance) {
  const auto is_healthy = [&] {
    return get_cluster_status(cluster_.get_control_plane().get_logic_context()).is_healthy;
  };
  h1_.crash(CrashKind::kPowerLoss);
  restart(w_);
  wait_until([&] { return !is_healthy(); });
  cluster_.run_for(2s);
  wait_until(is_healthy);
  cluster_.set_node_state(b_, api::NodeState::kMaintenance);
  expect_prompt_takeover_without(b_);
}

TEST_F(RestartedMemberTest, StatusNamesTheNodeThatOnlyTheHolderCannotReach) {
  h1_.crash(CrashKind::kPowerLoss);
  restart(a_);
  partition(h2_.get_host(), w_.get_host());
  start_attach(h2_);
  cluster_.run_for(10s);
  EXPECT_THAT(get_last_problem(),
              testing::AllOf(HasSubstr(w_.get_options().name), HasSubstr("check the network")));
}

TEST_F(RestartedMemberTest, TakeoverContinuesWhenTheAbsentNodeIsRemoved) {
  h1_.crash(CrashKind::kPowerLoss);
  restart(a_);
  b_.crash(CrashKind::kPowerLoss);
  const PendingOutcome outcome = start_request(start_attach(h2_), Operation::kRead, kX);
  cluster_.run_for(10s);
  EXPECT_FALSE(outcome->has_value());
  cluster_.set_node_state(b_, api::NodeState::kRemoved);
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1_);
}

// Two members have failed, so writes are lost. But the replicas must not differ.
TEST_F(RestartedMemberTest, AbandonedReplicaWithOmittedWritesDoesNotRejoin) {
  const MemberId member_id = get_stripe().members[1].member_id;
  c_.crash(CrashKind::kPowerLoss);
  lose_power_and_last_writes();
  LeaseSession& second = start_attach(h2_);
  cluster_.run_for(cluster_.get_options().policy.replacement_timeout);
  write(second, kY);

  // A later holder must recognize the replica too.
  LeaseSession& third = attach(h3_);
  b_.start();
  wait_until_clean(third);
  EXPECT_NE(get_stripe().members[1].member_id, member_id);
}

TEST_F(RestartedMemberTest, AbandonedReplicaWithAHungDiskAndOmittedWritesDoesNotRejoin) {
  const MemberId member_id = get_stripe().members[1].member_id;
  c_.crash(CrashKind::kPowerLoss);
  lose_power_and_last_writes();
  b_.start();
  cluster_.run_for(1s);
  b_.set_device_hung(true);
  LeaseSession& second = start_attach(h2_);
  wait_for_abandonment();
  write(second, kY);

  b_.set_device_hung(false);
  wait_until_clean(second);
  EXPECT_NE(get_stripe().members[1].member_id, member_id);
}

// The holder never learns that it may continue without B, and ends before it reports B's return.
TEST_F(RestartedMemberTest, AbandonedReplicaThatTheTakeoverHasUsedStaysAMember) {
  const MemberId member_id = get_stripe().members[1].member_id;
  c_.crash(CrashKind::kPowerLoss);
  const ContentId x2 = lose_power_and_last_writes();
  LeaseSession& second = start_attach(h2_);
  wait_for_abandonment();
  partition(h2_.get_host(), kControllerHost);
  b_.start();
  write(second, kY);
  h2_.crash(CrashKind::kPowerLoss);

  LeaseSession& third = attach(h3_);
  EXPECT_EQ(read(third, kX), x2);
  wait_until_clean(third);
  EXPECT_EQ(get_stripe().members[1].member_id, member_id);
}

// The backup precedes the takeover that has left out B's last writes.
class AbandonmentRestoreTest : public RestartedMemberTest {
 protected:
  void expect_rebuild_after_restore(bool is_claimed, bool replays_effects) {
    const ControlPlane::Backup backup = cluster_.get_control_plane().take_backup();
    const MemberId member_id = get_stripe().members[1].member_id;
    c_.crash(CrashKind::kPowerLoss);
    lose_power_and_last_writes();
    LeaseSession& second = start_attach(h2_);
    cluster_.run_for(cluster_.get_options().policy.replacement_timeout);
    write(second, kY);
    if (!is_claimed) h2_.crash(CrashKind::kPowerLoss);

    cluster_.set_controller_available(false);
    b_.start();
    c_.start();
    start_restore(backup, replays_effects);
    cluster_.run_for(5s);
    finish_restore();
    wait_until_clean(is_claimed ? second : attach(h3_));
    EXPECT_EQ(std::ranges::count(get_stripe().members, member_id, &controller::Member::member_id),
              0);
  }
};

TEST_F(AbandonmentRestoreTest, ClaimNamesTheAbandonedReplica) {
  expect_rebuild_after_restore(/*is_claimed=*/true, /*replays_effects=*/false);
}

TEST_F(AbandonmentRestoreTest, EffectLogNamesTheAbandonedReplica) {
  expect_rebuild_after_restore(/*is_claimed=*/false, /*replays_effects=*/true);
}

TEST_F(AbandonmentRestoreTest, ReplicaThatMissedATakeoverIsRebuiltIfNeitherExists) {
  expect_rebuild_after_restore(/*is_claimed=*/false, /*replays_effects=*/false);
}

TEST_F(RestartedMemberTest, SurvivingHolderConfirmsRestartedMembers) {
  for (SimulatedNode* node : {&a_, &w_}) {
    restart(*node);
    cluster_.run_for(3s);
  }
  h1_.crash(CrashKind::kPowerLoss);
  expect_prompt_takeover_without(b_);
}

TEST_F(RestartedMemberTest, IdleHolderConfirmsRestartedMember) {
  cluster_.run_for(40s);
  restart(a_);
  cluster_.run_for(3s);
  h1_.crash(CrashKind::kPowerLoss);
  expect_prompt_takeover_without(b_);
}

TEST_F(RestartedMemberTest, IdleHolderConfirmsRestartedWitnessThatItReachesLate) {
  partition(h1_.get_host(), w_.get_host());
  restart(w_);
  cluster_.run_for(40s);
  heal(h1_.get_host(), w_.get_host());
  cluster_.run_for(10s);
  h1_.crash(CrashKind::kPowerLoss);
  expect_prompt_takeover_without(b_);
}

TEST_F(RestartedMemberTest, DetachConfirmsProgress) {
  first_.start_detach(1s);
  cluster_.run_for(3s);
  restart(a_);
  restart(w_);
  expect_prompt_takeover_without(b_);
}

TEST_F(RestartedMemberTest, IdleHolderRemovesObsoleteDeltaOfRolledBackWitness) {
  const auto is_witness_empty = [&] {
    const store::MemberStore& witness =
        get_member(cluster_.get_store_node(get_stripe().members[kWitnessSlot].store_id));
    return witness.get_allocated_block_count() + witness.get_tail_size() == 0;
  };
  const ControlPlane::Backup backup = cluster_.get_control_plane().take_backup();
  b_.crash(CrashKind::kKill);
  write(first_, kY);
  // A renewal in the clean view reaches the witness before the one that drops its delta. So the
  // image has every promise, and the holder cannot count the witness as lost.
  isolate(w_);
  b_.start();
  cluster_.run_for(1s);
  get_member(w_).raise_promise(get_member(b_).get_state().accepted_view_id);
  w_.find_serving_store()->request_commit();
  cluster_.run_for(1s);
  const DiskImage image = w_.draw_crash_image(context_.random);
  ASSERT_FALSE(is_witness_empty());
  reconnect(w_);
  wait_until_clean(first_);
  cluster_.run_for(1s);

  // The restored database has no generation that would refuse the image.
  w_.crash(CrashKind::kKill);
  w_.replace_disk(image);
  w_.start();
  start_restore(backup);
  cluster_.run_for(5s);
  finish_restore();
  cluster_.run_for(60s);
  EXPECT_TRUE(is_witness_empty());
}

using NewMemberTest = ScriptFixture;

// No node restarts, but a new member looks like one that its store has lost.
TEST_F(NewMemberTest, TakeoverAfterAnUnfinishedFirstOneDoesNotWaitForOneAbsentNode) {
  b_.crash(CrashKind::kPowerLoss);
  start_attach(h1_);
  h1_.crash(CrashKind::kPowerLoss);
  const PendingOutcome outcome = start_request(start_attach(h2_), Operation::kRead, kX);
  cluster_.run_for(10s);
  EXPECT_TRUE(outcome->has_value());
}

// A's store could as well run from an image that precedes its member.
TEST_F(NewMemberTest, TakeoverWaitsIfAStoreHasBeenOpenedSinceTheFirstLease) {
  b_.crash(CrashKind::kPowerLoss);
  start_attach(h1_);
  h1_.crash(CrashKind::kPowerLoss);
  a_.crash(CrashKind::kPowerLoss);
  a_.start();
  const PendingOutcome outcome = start_request(start_attach(h2_), Operation::kRead, kX);
  cluster_.run_for(10s);
  EXPECT_FALSE(outcome->has_value());
}

}  // namespace
}  // namespace keel::simulation
