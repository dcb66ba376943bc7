// Conversions between two and three copies. `keel_simulator --copies converting` covers the rest.

#include "control_plane/controller/logic/repair/salvage.h"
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
  // Returns when the holder has asked for the swap, and no controller has heard of that.
  void request_removal_unheard() {
    cluster_.update_volume(volume_, {.copy_count = 2});
    wait_for_probe(Probe::kSwapRequested, h1_.get_host());
    partition(h1_.get_host(), kControllerHost);
  }
  void crash_remaining_replicas() {
    for (SimulatedNode* node : {&a_, &b_}) node->crash(CrashKind::kPowerLoss);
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

// Three of four members are a majority until the second witness has a store.
TEST_F(AdditionTest, ReplicaAndWitnessFailBeforeTheSecondWitnessExists) {
  cluster_.update_volume(volume_, {.copy_count = 3});
  wait_until([&] { return get_stripe().is_adding_copy(); });
  std::vector<SimulatedNode*> spare_nodes;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (&node != &a_ && &node != &b_ && &node != &w_ &&
        &node != &cluster_.get_store_node(get_stripe().candidate->member.store_id))
      spare_nodes.push_back(&node);
  }
  for (SimulatedNode* node : spare_nodes) cluster_.set_node_state(*node, api::NodeState::kDraining);
  wait_until([&] { return get_stripe().get_layout() == kThreeCopies; });
  cluster_.run_for(5s);
  const ContentId x2 = write(first_, kX);
  for (SimulatedNode* node : {&b_, &w_}) node->crash(CrashKind::kPowerLoss);
  cluster_.set_node_state(*spare_nodes.front(), api::NodeState::kActive);

  const Duration start_time = context_.loop.get_elapsed_time();
  write(first_, kY);
  EXPECT_LT(context_.loop.get_elapsed_time() - start_time, 2s);
  EXPECT_EQ(read(first_, kX), x2);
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

// The controller chooses them before node_timeout, and the idle holder has not noticed either.
TEST_F(RemovalTest, ReplicasThatFailedJustBeforeTheRequestDoNotRemain) {
  cluster_.run_for(40s);
  crash_remaining_replicas();
  cluster_.update_volume(volume_, {.copy_count = 2});
  cluster_.run_for(2 * cluster_.get_options().policy.node_timeout);
  EXPECT_EQ(read(first_, kX), x1_);
}

// A restore without a claim chooses two replicas of the highest view.
TEST_F(RemovalTest, LeavingReplicaIsOutsideTheViewAtTheSwap) {
  request_removal_unheard();
  EXPECT_LT(get_member(get_slot_node(2)).get_state().accepted_view_id,
            get_member(a_).get_state().accepted_view_id);
}

TEST_F(RemovalTest, DelayedSwapIsRefusedAfterBothRemainingReplicasFailed) {
  request_removal_unheard();
  crash_remaining_replicas();
  cluster_.run_for(2 * cluster_.get_options().policy.node_timeout);
  heal(h1_.get_host(), kControllerHost);
  EXPECT_EQ(read(first_, kX), x1_);
}

// Neither the holder nor the controller can know of the failures at the swap.
TEST_F(RemovalTest, RemovedReplicaIsSalvagedIfBothOthersFailedDuringTheSwap) {
  cluster_.update_volume(volume_, {.copy_count = 2});
  wait_for_probe(Probe::kSwapRequested, h1_.get_host());
  crash_remaining_replicas();
  wait_until([&] { return get_stripe().get_layout() == kTwoCopies; });
  cluster_.run_for(10s);
  h1_.crash(CrashKind::kPowerLoss);
  for (SimulatedNode* node : {&a_, &b_}) cluster_.set_node_state(*node, api::NodeState::kRemoved);
  cluster_.run_for(10s);
  cluster_.get_control_plane().execute([&](const auto& logic) {
    return controller::plan_salvage(logic, cluster_.get_record(volume_));
  });
  EXPECT_EQ(read(attach(h2_), kX), x1_);
}

TEST_F(RemovalTest, RemovedReplicaIsDeletedOnceTheOthersServe) {
  const SimulatedNode& node = get_slot_node(2);
  const MemberId member_id = get_stripe().members[2].member_id;
  convert_volume(2);
  wait_until([&] { return node.find_serving_store()->find_member(member_id) == nullptr; });
}

// All five members exist and have the same view, so the restore finds three copies. The first
// holder has the answer, and needs only B and W.
TEST_F(RemovalTest, RestoreWithoutLogsFencesAnUnknownHolderWithTwoCopies) {
  const ControlPlane::Backup backup = cluster_.get_control_plane().take_backup();
  const std::array leaving_nodes{&get_slot_node(2), &get_slot_node(4)};
  cluster_.update_volume(volume_, {.copy_count = 2});
  wait_for_probe(Probe::kSwapRequested, h1_.get_host());
  for (const SimulatedNode* node : leaving_nodes) partition(node->get_host(), kControllerHost);
  for (const SimulatedNode* node : {&a_, &b_, &w_}) partition(h1_.get_host(), node->get_host());
  wait_for_probe(Probe::kCopyRemoved, kControllerHost);
  cluster_.run_for(1s);
  partition(h1_.get_host(), kControllerHost);
  cluster_.set_controller_available(false);
  for (const SimulatedNode* node : leaving_nodes) heal(node->get_host(), kControllerHost);
  for (const SimulatedNode* node : {&b_, &w_}) partition(h2_.get_host(), node->get_host());
  start_restore(backup);
  finish_restore();
  ASSERT_EQ(get_stripe().get_layout(), kThreeCopies);

  LeaseSession& second = start_attach(h2_);
  const PendingOutcome second_write = start_request(second, Operation::kWrite, kX);
  for (const SimulatedNode* node : {&b_, &w_}) partition(kControllerHost, node->get_host());
  cluster_.run_for(cluster_.get_options().policy.replacement_timeout + 80s);
  for (const SimulatedNode* node : {&b_, &w_}) heal(h1_.get_host(), node->get_host());
  volume_.on_acknowledgement = [](const auto&) {};  // The restored record has three copies.
  const ContentId y1 = write(first_, kY);
  EXPECT_FALSE(second_write->has_value());

  for (const HostId host : {h2_.get_host(), kControllerHost}) heal(host, b_.get_host());
  EXPECT_EQ(wait_for_outcome(second_write).code, StatusCode::kOk);
  EXPECT_EQ(read(second, kY), y1);
}

// Five failure domains, of which two are removed. The parameter has the slots of their members.
class RemovalAfterLossTest : public ScriptFixture, public testing::WithParamInterface<SlotSet> {
 protected:
  RemovalAfterLossTest() : ScriptFixture({.layout = kThreeCopies, .node_count = 6}) {}
};

TEST_P(RemovalAfterLossTest, EndsCleanInThreeFailureDomains) {
  LeaseSession& holder = attach(h1_);
  const ContentId x1 = write(holder, kX);
  std::vector nodes{&c_};
  for (const std::uint32_t slot : GetParam()) nodes.push_back(&get_slot_node(slot));
  for (SimulatedNode* node : nodes) node->crash(CrashKind::kPowerLoss);
  const ContentId y1 = write(holder, kY);
  cluster_.run_for(10s);
  for (SimulatedNode* node : nodes) cluster_.set_node_state(*node, api::NodeState::kRemoved);
  cluster_.update_volume(volume_, {.copy_count = 2});
  wait_until([&] {
    return get_stripe().get_layout() == kTwoCopies && get_stripe().is_clean &&
           std::ranges::none_of(get_stripe().members, &controller::Member::is_given_up);
  });
  h1_.crash(CrashKind::kPowerLoss);
  get_slot_node(0).crash(CrashKind::kPowerLoss);
  LeaseSession& second = attach(h2_);
  EXPECT_EQ(read(second, kX), x1);
  EXPECT_EQ(read(second, kY), y1);
}

INSTANTIATE_TEST_SUITE_P(Losses, RemovalAfterLossTest,
                         testing::Values(SlotSet{0, 1}, SlotSet{1, 2}, SlotSet{3, 4},
                                         SlotSet{0, 3}));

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
