// Conversions between two and three copies. `keel_simulator --copies converting` covers the rest.

#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

class ConversionTest : public ScriptFixture {
 protected:
  explicit ConversionTest(QuorumLayout layout)
      : ScriptFixture({.layout = layout, .node_count = 6}) {
    wait_until([&] { return first_.is_clean() && get_stripe().is_clean; });
  }

  void convert_volume(std::uint32_t copy_count) {
    cluster_.update_volume(volume_, {.copy_count = copy_count});
    wait_until([&] { return !cluster_.get_record(volume_).pending_copy_count; });
    ASSERT_EQ(get_stripe().get_layout().get_copy_count(), copy_count);
  }
  // The controller applies the swap, and the first holder never hears of that.
  void convert_without_answer(std::uint32_t copy_count, Probe probe) {
    cluster_.update_volume(volume_, {.copy_count = copy_count});
    wait_for_probe(Probe::kSwapRequested, h1_.get_host());
    context_.network.block_link(kControllerHost, h1_.get_host());
    wait_for_probe(probe, kControllerHost);
    context_.network.block_link(h1_.get_host(), kControllerHost);
  }

  LeaseSession& first_ = attach(h1_);
  const ContentId x1_ = write(first_, kX);
};

class AdditionTest : public ConversionTest {
 protected:
  AdditionTest() : ConversionTest(kTwoCopies) {}
};

class RemovalTest : public ConversionTest {
 protected:
  RemovalTest() : ConversionTest(kThreeCopies) {}

  // The first holder keeps only the leaving members and one replica. A second holder takes over
  // with the two other members, and writes x.
  void take_over_beside_leaving_members() {
    // Their stores keep them, because they hear of no deletion.
    for (const std::uint32_t slot : {2, 4})
      partition(get_slot_node(slot).get_host(), kControllerHost);
    convert_without_answer(2, Probe::kCopyRemoved);
    for (const SimulatedNode* node : {&b_, &w_}) partition(h1_.get_host(), node->get_host());
    partition(h2_.get_host(), a_.get_host());
    write(attach(h2_), kX);
  }
};

TEST_F(AdditionTest, BothFormerReplicasMayBeLostAfterwards) {
  convert_volume(3);
  const ContentId y1 = write(first_, kY);
  h1_.crash(CrashKind::kPowerLoss);
  a_.crash(CrashKind::kPowerLoss);
  b_.crash(CrashKind::kPowerLoss);
  LeaseSession& second = attach(h2_);
  EXPECT_EQ(read(second, kX), x1_);
  EXPECT_EQ(read(second, kY), y1);
  write(second, kX);
}

TEST_F(AdditionTest, WritesDoNotStall) {
  cluster_.update_volume(volume_, {.copy_count = 3});
  Duration latency_max{};
  while (cluster_.get_record(volume_).pending_copy_count) {
    const Duration start_time = context_.loop.get_elapsed_time();
    write(first_, kY);
    latency_max = std::max(latency_max, context_.loop.get_elapsed_time() - start_time);
    cluster_.run_for(2ms);
    ASSERT_LT(start_time, 60s);
  }
  EXPECT_LT(latency_max, 5ms);
}

TEST_F(AdditionTest, DetachedVolumeIsConvertedInBothDirections) {
  first_.start_detach(1s);
  convert_volume(3);
  convert_volume(2);
  EXPECT_EQ(read(attach(h2_), kX), x1_);
}

// The holder continues with two of the three former members, which no new majority may avoid.
TEST_F(AdditionTest, TakeoverFindsTheWritesOfAHolderWithoutTheAnswer) {
  convert_without_answer(3, Probe::kCopyAdded);
  const ContentId x2 = write(first_, kX);
  h1_.crash(CrashKind::kPowerLoss);
  for (const SimulatedNode* node : {&a_, &b_}) partition(h2_.get_host(), node->get_host());
  LeaseSession& second = start_attach(h2_);
  cluster_.run_for(10s);
  EXPECT_LT(volume_.history.get_serving_epoch(), second.get_epoch());
  heal(h2_.get_host(), a_.get_host());
  EXPECT_EQ(read(second, kX), x2);
}

// The controller gives both former replicas up, but they still serve the first holder.
TEST_F(AdditionTest, NoMajorityAvoidsBothFormerReplicasBeforeTheHolderHasTheAnswer) {
  convert_without_answer(3, Probe::kCopyAdded);
  for (const SimulatedNode* node : {&a_, &b_}) {
    for (const HostId host : {h2_.get_host(), kControllerHost}) partition(host, node->get_host());
  }
  const LeaseSession& second = start_attach(h2_);
  cluster_.run_for(cluster_.get_options().policy.replacement_timeout + 20s);
  EXPECT_LT(volume_.history.get_serving_epoch(), second.get_epoch());
}

// The unknown holder keeps the three members that two copies would not need.
TEST_F(AdditionTest, RestoreOfAnEarlierBackupFindsThreeCopies) {
  const ControlPlane::Backup backup = cluster_.get_control_plane().take_backup();
  convert_volume(3);
  const ContentId x2 = write(first_, kX);
  h1_.crash(CrashKind::kPowerLoss);
  start_restore(backup);
  finish_restore();
  EXPECT_EQ(cluster_.get_record(volume_).get_copy_count(), 3);
  EXPECT_EQ(read(attach(h2_), kX), x2);
}

TEST_F(RemovalTest, HolderWithoutTheAnswerAcknowledgesNoWriteWithTheLeavingMembers) {
  take_over_beside_leaving_members();
  const PendingOutcome outcome = start_request(first_, Operation::kWrite, kY);
  cluster_.run_for(10s);
  EXPECT_FALSE(outcome->has_value());
}

TEST_F(RemovalTest, HolderWithoutTheAnswerConfirmsNoReadWithTheLeavingMembers) {
  take_over_beside_leaving_members();
  // The replicas take turns, and one of them is unreachable.
  const std::array outcomes{start_request(first_, Operation::kRead, kX),
                            start_request(first_, Operation::kRead, kX)};
  cluster_.run_for(10s);
  for (const PendingOutcome& outcome : outcomes) EXPECT_FALSE(outcome->has_value());
}

TEST_F(RemovalTest, HolderWithoutTheAnswerSurvivesOneFailure) {
  convert_without_answer(2, Probe::kCopyRemoved);
  cluster_.run_for(5s);
  a_.crash(CrashKind::kPowerLoss);
  const ContentId x2 = write(first_, kX);
  EXPECT_EQ(read(first_, kX), x2);
}

TEST_F(RemovalTest, MembersThatAreDownLeave) {
  a_.crash(CrashKind::kPowerLoss);
  w_.crash(CrashKind::kPowerLoss);
  const ContentId x2 = write(first_, kX);
  cluster_.run_for(2 * cluster_.get_options().policy.node_timeout);
  convert_volume(2);
  wait_until([&] { return get_stripe().is_clean; });
  EXPECT_EQ(read(first_, kX), x2);
}

TEST_F(RemovalTest, EffectLogLetsARestoreContinueWithTwoOfThreeMembers) {
  const ControlPlane::Backup backup = cluster_.get_control_plane().take_backup();
  convert_volume(2);
  const ContentId x2 = write(first_, kX);
  cluster_.run_for(5s);
  h1_.crash(CrashKind::kPowerLoss);
  b_.crash(CrashKind::kPowerLoss);
  b_.wipe_disk();
  b_.start();
  start_restore(backup, /*replays_effects=*/true);
  finish_restore();
  EXPECT_EQ(cluster_.get_record(volume_).get_target_copy_count(), 2);
  EXPECT_EQ(read(attach(h2_), kX), x2);
}

}  // namespace
}  // namespace keel::simulation
