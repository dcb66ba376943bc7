// Schedules that each break a protocol without one particular rule.

#include "control_plane/controller/logic/leases/leases.h"
#include "data_plane/replication/member.h"
#include "simulation/tests/script_fixture.h"
#include "support/witness_slot.h"

namespace keel::simulation {
namespace {

class ScheduleTest : public ScriptFixture {
 protected:
  // H1 starts in a clean view, in which x=1 is settled on both replicas.
  explicit ScheduleTest(const ScriptOptions& options = {}) : ScriptFixture(options) {
    read(first_, kX);
    wait_until_clean(first_);
  }

  // x=2 reaches only B and H1 crashes. H2 takes over with A+W, and reads 1.
  LeaseSession& take_over_without_last_write() {
    partition(h1_.get_host(), a_.get_host());
    start_request(first_, Operation::kWrite, kX);
    cluster_.run_for(10ms);
    EXPECT_EQ(get_member(b_).get_tail_size(), 1);
    h1_.crash(CrashKind::kPowerLoss);
    isolate(b_);
    LeaseSession& second = attach(h2_);
    EXPECT_EQ(read(second, kX), x1_);
    return second;
  }

  void expect_older_value_at_third_holder() {
    h2_.crash(CrashKind::kKill);
    a_.crash(CrashKind::kKill);
    reconnect(b_);
    EXPECT_EQ(read(attach(h3_), kX), x1_);
  }

  // Returns what `block` holds on B, once B has rejoined and the witness has dropped its blocks.
  ContentId read_from_rejoined_replica(std::uint32_t block) {
    wait_until_clean(first_);
    a_.crash(CrashKind::kKill);
    cluster_.run_for(10ms);
    return read(first_, block);
  }

  // H1 keeps its view and reaches only A, which no later holder reaches.
  void leave_first_holder_with_one_replica() {
    for (const HostId host : {b_.get_host(), w_.get_host(), kControllerHost}) {
      context_.network.block_link(host, h1_.get_host());
    }
    partition(h2_.get_host(), a_.get_host());
    partition(h3_.get_host(), a_.get_host());
  }

  // C replaces the member on `node`, and neither H1 nor `node` hears of it.
  void apply_swap_without_answer(SimulatedNode& node) {
    cluster_.set_node_state(node, api::NodeState::kDraining);
    wait_for_probe(Probe::kSwapRequested, h1_.get_host());
    context_.network.block_link(kControllerHost, h1_.get_host());
    partition(kControllerHost, node.get_host());
    wait_for_probe(Probe::kSwapApplied, c_.get_host());
  }

  static const MemberState& get_state(const SimulatedNode& node) {
    return get_member(node).get_state();
  }

  LeaseSession& first_ = attach(h1_);
  const ContentId x1_ = write(first_, kX);
};

TEST_F(ScheduleTest, UnsettledWriteDoesNotOverwriteTheOlderBlock) {
  LeaseSession& second = take_over_without_last_write();
  a_.crash(CrashKind::kKill);
  reconnect(b_);
  EXPECT_EQ(read(second, kX), x1_);
}

TEST_F(ScheduleTest, AbandonedCleanViewKeepsTheDelta) {
  isolate(b_);
  write(first_, kY);
  const Sequence delta_base = get_state(w_).delta_base;
  reconnect(b_);
  wait_for_probe(Probe::kSyncCompleted, b_.get_host());
  b_.set_device_hung(true);
  const ContentId x2 = write(first_, kX);
  partition(a_.get_host(), b_.get_host());
  b_.set_device_hung(false);
  const ViewId degraded_view_id = get_state(b_).promised_view_id;
  wait_until([&] { return get_state(b_).promised_view_id > degraded_view_id; });
  b_.set_paused(true);
  wait_until([&] { return get_state(a_).accepted_view_id > degraded_view_id; });
  const ViewId clean_view_id = get_state(a_).accepted_view_id;
  wait_for_probe(Probe::kViewAccepted, w_.get_host());
  EXPECT_EQ(get_state(b_).promised_view_id, clean_view_id);
  EXPECT_LT(get_state(b_).accepted_view_id, clean_view_id);
  EXPECT_EQ(get_state(w_).delta_base, delta_base);
  a_.crash(CrashKind::kKill);
  b_.crash(CrashKind::kPowerLoss);
  b_.start();
  EXPECT_EQ(read(first_, kX), x2);
}

// B answers its sync before the forwarded writes, and cannot pull them.
TEST_F(ScheduleTest, RejoinReplaysUnansweredForwardsWithoutASync) {
  isolate(b_);
  write(first_, kY);
  reconnect(b_);
  wait_for_probe(Probe::kSyncCompleted, b_.get_host());
  context_.network.block_link(h1_.get_host(), b_.get_host());
  b_.set_device_hung(true);
  const ContentId x2 = write(first_, kX);
  const ContentId y2 = write(first_, kY);
  partition(a_.get_host(), b_.get_host());
  b_.set_device_hung(false);
  wait_for_probe(Probe::kViewAccepted, a_.get_host());
  context_.network.unblock_link(h1_.get_host(), b_.get_host());
  EXPECT_EQ(read_from_rejoined_replica(kX), x2);
  EXPECT_EQ(read(first_, kY), y2);
}

TEST_F(ScheduleTest, ForwardedWriteDoesNotHideAMissedOne) {
  isolate(b_);
  const ContentId x2 = write(first_, kX);
  heal(h1_.get_host(), b_.get_host());
  cluster_.run_for(1500ms);
  write(first_, kY);
  wait_for_probe(Probe::kReplicaMerge, b_.get_host());
  reconnect(b_);
  EXPECT_EQ(read_from_rejoined_replica(kX), x2);
}

TEST_F(ScheduleTest, SyncDoesNotClaimAWriteBehindItsScan) {
  isolate(b_);
  write(first_, kY);
  reconnect(b_);
  wait_for_probe(Probe::kReplicaListed, a_.get_host());
  partition(a_.get_host(), b_.get_host());
  const ContentId x2 = write(first_, kX);
  read(first_, kX);
  heal(a_.get_host(), b_.get_host());
  wait_for_probe(Probe::kSyncCompleted, b_.get_host());
  EXPECT_LT(get_state(b_).settled_through, get_state(a_).settled_through);
  EXPECT_EQ(read_from_rejoined_replica(kX), x2);
}

TEST_F(ScheduleTest, SyncSurvivesASourceThatForgetsASettle) {
  isolate(b_);
  const ContentId x2 = write(first_, kX);
  reconnect(b_);
  wait_for_probe(Probe::kReplicaListed, a_.get_host());
  a_.crash(CrashKind::kPowerLoss);
  a_.start();
  EXPECT_EQ(read_from_rejoined_replica(kX), x2);
}

TEST_F(ScheduleTest, HalfAcceptedViewKeepsTheAcknowledgedTail) {
  const ContentId x2 = write(first_, kX);
  h1_.crash(CrashKind::kKill);
  start_attach(h2_);
  wait_for_probe(Probe::kTailRead, a_.get_host());
  partition(h2_.get_host(), b_.get_host());
  wait_for_probe(Probe::kViewAccepted, a_.get_host());
  h2_.crash(CrashKind::kPowerLoss);
  isolate(b_);
  EXPECT_EQ(get_member(a_).get_tail_size(), 1);
  EXPECT_EQ(read(attach(h3_), kX), x2);
}

// A connection never duplicates a frame, so the message goes to the member directly.
TEST_F(ScheduleTest, RepeatedAcceptKeepsTheTail) {
  write(first_, kX);
  replication::Member member{get_member(a_)};
  EXPECT_EQ(member.accept({.view_id = get_state(a_).accepted_view_id}, {}), wire::Result::kOk);
  EXPECT_EQ(get_member(a_).get_tail_size(), 1);
}

TEST_F(ScheduleTest, LongerTailOfAnOlderViewIsNotAdopted) {
  take_over_without_last_write();
  expect_older_value_at_third_holder();
}

TEST_F(ScheduleTest, LaterWriteDoesNotSettleAnAbandonedOne) {
  LeaseSession& second = take_over_without_last_write();
  write(second, kY);
  read(second, kY);
  expect_older_value_at_third_holder();
}

TEST_F(ScheduleTest, StaleReplicaLearnsATrimFromTheOtherReplica) {
  isolate(b_);
  execute_request(first_, Operation::kTrim, kX);
  reconnect(b_);
  EXPECT_EQ(read_from_rejoined_replica(kX), ContentId::kZeros);
}

TEST_F(ScheduleTest, StaleReplicaLearnsATrimFromTheWitness) {
  isolate(b_);
  execute_request(first_, Operation::kTrim, kX);
  a_.crash(CrashKind::kKill);
  reconnect(b_);
  EXPECT_EQ(read(first_, kX), ContentId::kZeros);
}

TEST_F(ScheduleTest, FailoverDuringAnUnansweredSwapNeedsTheCandidate) {
  apply_swap_without_answer(b_);
  partition(h1_.get_host(), c_.get_host());
  partition(h1_.get_host(), a_.get_host());
  const PendingOutcome outcome = start_request(first_, Operation::kWrite, kY);
  cluster_.run_for(1s);
  EXPECT_FALSE(outcome->has_value());
  isolate(w_);
  EXPECT_EQ(read(attach(h2_), kX), x1_);
}

// A grant with the same membership_version was read before the swap.
TEST_F(ScheduleTest, DelayedGrantDoesNotAnswerASwap) {
  cluster_.set_node_state(b_, api::NodeState::kDraining);
  wait_for_probe(Probe::kCandidateChosen, c_.get_host());
  cluster_.run_for(1ms);
  const wire::Lease lease = controller::build_lease(
      cluster_.get_control_plane().get_logic_context(), cluster_.get_record(volume_));
  apply_swap_without_answer(b_);
  partition(h1_.get_host(), c_.get_host());
  partition(h1_.get_host(), a_.get_host());
  const PendingOutcome outcome = start_request(first_, Operation::kWrite, kY);
  cluster_.run_for(5s);
  first_.receive_grants(lease.stripes);
  cluster_.run_for(5s);
  EXPECT_FALSE(outcome->has_value());
}

TEST_F(ScheduleTest, WriteDuringAnUnansweredSwapReachesTheNewMembership) {
  apply_swap_without_answer(b_);
  partition(h1_.get_host(), a_.get_host());
  const ContentId x2 = write(first_, kX);
  isolate(w_);
  EXPECT_EQ(read(attach(h2_), kX), x2);
}

TEST_F(ScheduleTest, JointViewWaitsForTheCandidate) {
  apply_swap_without_answer(b_);
  partition(h1_.get_host(), a_.get_host());
  write(first_, kX);
  partition(h1_.get_host(), c_.get_host());
  const PendingOutcome outcome = start_request(first_, Operation::kWrite, kX);
  cluster_.run_for(1s);
  EXPECT_FALSE(outcome->has_value());
}

TEST_F(ScheduleTest, ReplicaLeavesAndRejoinsDuringAnUnansweredSwapOfTheWitness) {
  apply_swap_without_answer(w_);
  a_.crash(CrashKind::kKill);
  const ContentId x2 = write(first_, kX);
  a_.start();
  wait_until_clean(first_);
  b_.crash(CrashKind::kKill);
  EXPECT_EQ(read(first_, kX), x2);
  const ContentId x3 = write(first_, kX);
  context_.network.unblock_link(kControllerHost, h1_.get_host());
  b_.start();
  EXPECT_EQ(read_from_rejoined_replica(kX), x3);
}

TEST_F(ScheduleTest, DrainedReplicaLeavesThePairBeforeTheSwap) {
  cluster_.set_node_state(b_, api::NodeState::kDraining);
  wait_for_probe(Probe::kSwapRequested, h1_.get_host());
  EXPECT_EQ(get_state(w_).accepted_view_id, get_state(a_).accepted_view_id);
  EXPECT_LT(get_state(b_).accepted_view_id, get_state(a_).accepted_view_id);
}

// The candidate becomes reachable while only B and W have x=2.
TEST_F(ScheduleTest, DrainedWitnessIsNotSwappedWhileItIsInThePair) {
  const MemberId witness_id = get_stripe().members[kWitnessSlot].member_id;
  partition(h1_.get_host(), c_.get_host());
  cluster_.set_node_state(w_, api::NodeState::kDraining);
  wait_for_probe(Probe::kCandidateChosen, c_.get_host());
  isolate(a_);
  const ContentId x2 = write(first_, kX);
  heal(h1_.get_host(), c_.get_host());
  cluster_.run_for(3s);
  EXPECT_EQ(get_stripe().members[kWitnessSlot].member_id, witness_id);
  reconnect(a_);
  wait_for_probe(Probe::kSwapApplied, c_.get_host());
  b_.crash(CrashKind::kKill);
  EXPECT_EQ(read(first_, kX), x2);
}

TEST_F(ScheduleTest, EarlyDetachDoesNotSpareTheNextHolderItsWait) {
  leave_first_holder_with_one_replica();
  LeaseSession& second = attach(h2_);
  second.start_detach(1s);
  wait_until([&] { return second.is_finished(); });
  write(attach(h3_), kX);
  const PendingOutcome outcome = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(1s);
  EXPECT_FALSE(outcome->has_value());
}

TEST_F(ScheduleTest, DetachBeforeEveryPromiseDoesNotSpareTheNextHolderItsWait) {
  partition(h1_.get_host(), kControllerHost);
  for (const SimulatedNode& node : cluster_.get_nodes()) partition(h2_.get_host(), node.get_host());
  LeaseSession& second = start_attach(h2_);
  wait_until([&] { return second.is_holding(); });
  second.start_detach(1s);
  wait_until([&] { return second.is_finished(); });
  EXPECT_TRUE(cluster_.get_record(volume_).lease.is_takeover);
}

TEST_F(ScheduleTest, ReadWaitsForAnOverlappingWriteThatWasAdopted) {
  leave_first_holder_with_one_replica();
  start_request(first_, Operation::kWrite, kX);
  cluster_.run_for(5ms);
  h1_.set_paused(true);
  EXPECT_NE(read(attach(h2_), kX), x1_);
  h1_.set_paused(false);
  const PendingOutcome outcome = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(1s);
  EXPECT_FALSE(outcome->has_value());
}

TEST_F(ScheduleTest, HolderWhoseClockStoodStillReadsNoOldData) {
  leave_first_holder_with_one_replica();
  h1_.pause_with_clock();
  write(attach(h2_), kX);
  h1_.set_paused(false);
  const PendingOutcome outcome = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(1s);
  EXPECT_FALSE(outcome->has_value());
}

// The read takes its data from the write, whose replies wait in H1's sockets during the pause.
TEST_F(ScheduleTest, HolderWhoseClockStoodStillDoesNotReadItsOwnOldWrite) {
  partition(h1_.get_host(), kControllerHost);
  cluster_.run_for(100ms);
  start_request(first_, Operation::kWrite, kX);
  wait_for_probe(Probe::kReplicaAppend, a_.get_host());
  h1_.pause_with_clock();
  write(attach(h2_), kX);
  h1_.set_paused(false);
  EXPECT_EQ(wait_for_outcome(start_request(first_, Operation::kRead, kX)).code,
            StatusCode::kFenced);
}

// B answers H1's write before the takeover, and A after it, with the present time of its clock.
TEST_F(ScheduleTest, ReplyFromBeforeAPauseWithTheClockRenewsNoReadLease) {
  partition(h1_.get_host(), kControllerHost);
  partition(h2_.get_host(), a_.get_host());
  write(first_, kY);
  a_.set_paused(true);
  const PendingOutcome old_write = start_request(first_, Operation::kWrite, kY);
  wait_for_probe(Probe::kReplicaAppend, b_.get_host());
  h1_.pause_with_clock();
  write(attach(h2_), kX);
  for (const SimulatedNode* node : {&b_, &w_})
    context_.network.block_link(h1_.get_host(), node->get_host());
  a_.set_paused(false);
  h1_.set_paused(false);
  EXPECT_EQ(wait_for_outcome(old_write).code, StatusCode::kOk);
  const PendingOutcome first_read = start_request(first_, Operation::kRead, kX);
  const PendingOutcome second_read = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(1s);
  EXPECT_FALSE(first_read->has_value() || second_read->has_value());
}

TEST_F(ScheduleTest, ReplacedMemberRenewsNoReadLeaseDuringAnUnansweredSwap) {
  apply_swap_without_answer(b_);
  partition(h1_.get_host(), w_.get_host());
  partition(h1_.get_host(), c_.get_host());
  partition(h2_.get_host(), a_.get_host());
  h1_.set_paused(true);  // It stays in its view.
  write(attach(h2_), kX);
  h1_.set_paused(false);
  const PendingOutcome outcome = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(1s);
  EXPECT_FALSE(outcome->has_value());
}

// H2 reaches two members of stripe 0, and one of a stripe through which H1 could confirm its reads.
TEST_F(ScheduleTest, NoStripeTakesWritesBeforeEveryStripeHasPromised) {
  TrackedVolume& volume = cluster_.create_volume({.stripe_count = 4}, {64, 1, 64, context_.random});
  const auto start_holder = [&](SimulatedClient& client) -> LeaseSession& {
    LeaseSession& session = client.create_session(volume);
    session.request_lease();
    wait_until([&] { return session.is_holding(); });
    return session;
  };
  write(start_holder(h1_), kX);
  std::vector<HostId> unreachable_hosts = cluster_.list_hosts();
  std::erase(unreachable_hosts, kControllerHost);
  for (const std::uint32_t slot : {0, 1}) {
    const StoreId store_id = cluster_.get_record(volume).stripes.front().members[slot].store_id;
    std::erase(unreachable_hosts, cluster_.get_store_node(store_id).get_host());
  }
  for (const HostId host : unreachable_hosts) partition(h2_.get_host(), host);
  LeaseSession& second = start_holder(h2_);
  read(second, kX);
  const PendingOutcome outcome = start_request(second, Operation::kWrite, kX);
  cluster_.run_for(5s);
  EXPECT_FALSE(outcome->has_value());
  for (const HostId host : unreachable_hosts) heal(h2_.get_host(), host);
  EXPECT_EQ(wait_for_outcome(outcome).code, StatusCode::kOk);
}

TEST_F(ScheduleTest, PromiseSurvivesARestart) {
  partition(h1_.get_host(), kControllerHost);
  isolate(w_);
  partition(h2_.get_host(), a_.get_host());
  start_attach(h2_);
  cluster_.run_for(10ms);
  h2_.crash(CrashKind::kPowerLoss);
  b_.crash(CrashKind::kPowerLoss);
  b_.start();
  EXPECT_EQ(wait_for_outcome(start_request(first_, Operation::kWrite, kX)).code,
            StatusCode::kFenced);
}

// If B answered before its commit, H2 would find B without that promise and report it as lost.
TEST_F(ScheduleTest, PowerLossBeforeAPromiseIsDurableLosesNoMember) {
  const MemberId member_id = get_stripe().members[1].member_id;
  cluster_.run_for(1s);
  const DiskImage durable_image = b_.get_image();
  b_.set_device_hung(true);
  LeaseSession& second = start_attach(h2_);
  cluster_.run_for(10ms);
  b_.crash(CrashKind::kPowerLoss);
  b_.get_image() = durable_image;  // None of the hung writes has reached the disk.
  b_.start();
  wait_until_clean(second);
  EXPECT_EQ(get_stripe().members[1].member_id, member_id);
}

TEST_F(ScheduleTest, HolderIsNotAttachedWhileAStaleWriteCanStillBeAdopted) {
  h1_.set_paused(true);
  partition(h2_.get_host(), a_.get_host());
  LeaseSession& second = start_attach(h2_);
  wait_for_probe(Probe::kPromiseRaised, b_.get_host());
  cluster_.run_for(10ms);
  isolate(w_);
  cluster_.run_for(1s);
  EXPECT_EQ(second.find_attached_volume()->get_state(), client::VolumeState::kAttaching);
}

TEST_F(ScheduleTest, WipedReplicaDoesNotAnswerForItsMember) {
  h1_.crash(CrashKind::kKill);
  b_.crash(CrashKind::kKill);
  b_.wipe_disk();
  b_.start();
  isolate(a_);
  const PendingOutcome outcome = start_request(start_attach(h2_), Operation::kRead, kX);
  cluster_.run_for(3s);
  EXPECT_FALSE(outcome->has_value());
  reconnect(a_);
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1_);
}

TEST_F(ScheduleTest, DrainedReplicaThatIsBrieflySilentStillRepairsABlock) {
  cluster_.run_for(2s);
  corrupt_data_blocks(a_);
  isolate(b_);
  cluster_.set_node_state(b_, api::NodeState::kDraining);
  const PendingOutcome outcome = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(3s);
  reconnect(b_);
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1_);
}

TEST_F(ScheduleTest, WitnessThatDiscardedAWithdrawnWriteIsNotLost) {
  const MemberId member_id = get_stripe().members[kWitnessSlot].member_id;
  // Otherwise the holder replaces the witness while it reaches only B.
  cluster_.set_controller_available(false);
  isolate(b_);
  write(first_, kY);
  partition(h1_.get_host(), a_.get_host());
  const PendingOutcome outcome = start_request(first_, Operation::kWrite, kX);
  cluster_.run_for(10ms);
  isolate(w_);
  reconnect(b_);
  cluster_.run_for(2s);
  context_.full_host = a_.get_host();
  heal(h1_.get_host(), a_.get_host());
  cluster_.run_for(2s);
  context_.full_host.reset();
  wait_for_probe(Probe::kReplicaAppend, a_.get_host());
  cluster_.set_controller_available(true);

  // The resequenced write stays unsettled, or the witness would advance beyond the withdrawn one.
  a_.set_device_hung(true);
  b_.set_device_hung(true);
  ASSERT_EQ(get_member(w_).get_tail_size(), 1);
  reconnect(w_);
  wait_until_clean(first_);
  context_.network.reset_connections(w_.get_host(), 1);
  cluster_.run_for(2s);
  a_.set_device_hung(false);
  b_.set_device_hung(false);
  wait_for_outcome(outcome);
  cluster_.run_for(10s);
  EXPECT_EQ(get_stripe().members[kWitnessSlot].member_id, member_id);
}

// No heartbeat commits the replicas' last settle.
class RareHeartbeatTest : public ScheduleTest {
 protected:
  RareHeartbeatTest() : ScheduleTest({.heartbeat_interval = 10s}) {}
};

TEST_F(RareHeartbeatTest, RepairReachesAWriteThatOnlyTheWitnessKnowsToBeSettled) {
  const ContentId x2 = write(first_, kX);
  h1_.crash(CrashKind::kKill);
  wait_until_clean(attach(h2_));
  h2_.crash(CrashKind::kKill);
  ASSERT_GT(get_state(w_).delta_base, get_state(b_).settled_through);

  isolate(w_);
  LeaseSession& third = start_attach(h3_);
  wait_for_probe(Probe::kTailRead, a_.get_host());
  isolate(b_);
  reconnect(w_);
  write(third, kY);
  corrupt_data_blocks(a_);
  reconnect(b_);
  EXPECT_EQ(read(third, kX), x2);
}

// No heartbeat falls between the snapshot and the rollback, so the controller cannot detect it.
class ShortRollbackTest : public ScheduleTest {
 protected:
  ShortRollbackTest() : ScheduleTest({.heartbeat_interval = 10s}) {
    const DiskImage snapshot = b_.get_image();
    x2_ = write(first_, kX);
    b_.crash(CrashKind::kPowerLoss);
    b_.replace_disk(snapshot);
    b_.start();
    wait_until([&] { return b_.find_serving_store() != nullptr; });
    EXPECT_EQ(context_.get_probe_count(Probe::kStoreRefused), 0);
  }

  ContentId x2_{};
};

TEST_F(ShortRollbackTest, HolderHasTheMemberReplaced) {
  const MemberId member_id = get_stripe().members[1].member_id;
  write(first_, kY);
  wait_until([&] { return get_stripe().members[1].member_id != member_id; });
  EXPECT_EQ(read_from_rejoined_replica(kX), x2_);
}

TEST_F(ShortRollbackTest, TakeoverWaitsForTheThirdPromise) {
  h1_.crash(CrashKind::kKill);
  a_.set_paused(true);
  context_.loop.schedule(30ms, [&] { a_.set_paused(false); });
  EXPECT_EQ(read(attach(h2_), kX), x2_);
}

}  // namespace
}  // namespace keel::simulation
