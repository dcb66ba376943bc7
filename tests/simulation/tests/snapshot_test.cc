// Schedules with snapshots and clones.

#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/repair/nodes.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

class SnapshotScheduleTest : public ScriptFixture {
 protected:
  SnapshotScheduleTest() { wait_until_clean(first_); }

  void request_snapshot() {
    cluster_.get_control_plane().execute([&](const auto& logic) {
      return controller::plan_snapshot_creation(logic, {volume_.name, "snapshot", "request"}, 0);
    });
  }

  void wait_for_snapshot() {
    wait_until([&] { return !cluster_.get_record(volume_).is_snapshot_pending; });
  }

  void delete_snapshot() {
    cluster_.get_control_plane().execute([&](const auto& logic) {
      return controller::plan_snapshot_deletion(logic, cluster_.get_record(volume_).volume_id,
                                                SnapshotId{1});
    });
  }

  TrackedVolume& start_history(TrackedVolume& clone) {
    SnapshotContents contents(volume_.layout.get_register_count());
    std::fill_n(contents.begin(), RegisterLayout::kBlockRegisterCount, x1_);
    clone.history.start_from(contents, 1000);
    return clone;
  }

  TrackedVolume& create_clone() {
    return start_history(
        cluster_.create_volume({.origin = volume_.name + "@snapshot"}, volume_.layout));
  }

  LeaseSession& attach_volume(TrackedVolume& volume) {
    LeaseSession& holder = h3_.create_session(volume);
    holder.request_lease();
    wait_until([&] { return holder.is_holding(); });
    return holder;
  }

  LeaseSession& attach_clone() { return attach_volume(create_clone()); }
  LeaseSession& attach_snapshot() {
    return attach_volume(start_history(cluster_.add_reader(volume_, "snapshot")));
  }

  LeaseSession& attach_snapshot_with_only_lost_copies() {
    request_snapshot();
    wait_for_snapshot();
    corrupt_map_and_restart(a_);
    wait_until_clean(first_);
    b_.crash(CrashKind::kPowerLoss);
    return attach_snapshot();
  }

  // A is given up. Only B and the witness have the snapshot, and its version of block X.
  LeaseSession& attach_snapshot_with_given_up_replica() {
    cluster_.set_node_state(c_, api::NodeState::kMaintenance);  // No rebuild has a target.
    a_.crash(CrashKind::kPowerLoss);
    x1_ = write(first_, kX);
    request_snapshot();
    wait_for_snapshot();
    LeaseSession& reader = attach_snapshot();
    cluster_.run_for(21min);
    return reader;
  }

  // Afterwards only B and the witness have the snapshot, and its version of block X.
  void take_snapshot_during_maintenance() {
    cluster_.set_node_state(a_, api::NodeState::kMaintenance);
    wait_until(
        [&] { return get_stripe().excluded_slots == SlotSet{0} && get_stripe().is_available; });
    x1_ = write(first_, kX);
    request_snapshot();
    wait_for_snapshot();
  }

  LeaseSession& first_ = attach(h1_);
  ContentId x1_ = write(first_, kX);
};

TEST_F(SnapshotScheduleTest, NextHolderAdoptsAMarkerFromTheTail) {
  request_snapshot();
  wait_for_probe(Probe::kReplicaMarker, a_.get_host());
  h1_.crash(CrashKind::kPowerLoss);
  write(attach(h2_), kX);
  wait_for_snapshot();
  EXPECT_EQ(read(attach_clone(), kX), x1_);
}

TEST_F(SnapshotScheduleTest, ReadOfALostSnapshotBlockWaitsForTheOtherReplica) {
  LeaseSession& reader = attach_snapshot_with_only_lost_copies();
  const PendingOutcome outcome = start_request(reader, Operation::kRead, kX);
  cluster_.run_for(5min);
  EXPECT_FALSE(outcome->has_value());
  b_.start();
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1_);
}

TEST_F(SnapshotScheduleTest, ReadOfALostSnapshotBlockFailsOnceTheSilentReplicaIsGivenUp) {
  LeaseSession& reader = attach_snapshot_with_only_lost_copies();
  reader.get_volume().has_lost_blocks = true;
  const PendingOutcome outcome = start_request(reader, Operation::kRead, kX);
  cluster_.run_for(21min);
  ASSERT_TRUE(outcome->has_value());
  EXPECT_EQ((*outcome)->code, StatusCode::kCorrupt);
}

// A has the only intact copy of X, but cannot give it to the reader before it has the snapshot.
TEST_F(SnapshotScheduleTest, ReadOfACorruptSnapshotBlockWaitsForTheStaleReplica) {
  write(first_, kY);
  cluster_.run_for(5s);
  cluster_.set_node_state(a_, api::NodeState::kMaintenance);
  wait_until(
      [&] { return get_stripe().excluded_slots == SlotSet{0} && get_stripe().is_available; });
  request_snapshot();
  wait_for_snapshot();
  cluster_.run_for(5s);
  corrupt_data_blocks(b_);
  const PendingOutcome outcome = start_request(attach_snapshot(), Operation::kRead, kX);
  cluster_.run_for(30s);
  cluster_.set_node_state(a_, api::NodeState::kActive);
  const RequestOutcome result = wait_for_outcome(outcome);
  EXPECT_EQ(result.code, StatusCode::kOk);
  EXPECT_EQ(result.content_id, x1_);
}

// The parent's witness has the only intact copy of X.
TEST_F(SnapshotScheduleTest, ReadOfACorruptSnapshotBlockUsesTheParentsWitness) {
  LeaseSession& reader = attach_snapshot_with_given_up_replica();
  corrupt_data_blocks(b_);
  EXPECT_EQ(read(reader, kX), x1_);
}

TEST_F(SnapshotScheduleTest, RepairOfASnapshotBlockIgnoresTheParentsLaterWrite) {
  LeaseSession& reader = attach_snapshot_with_given_up_replica();
  const ContentId x2 = write(first_, kX);
  cluster_.run_for(5s);
  corrupt_data_blocks(b_);
  EXPECT_EQ(read(reader, kX), x1_);
  EXPECT_EQ(read(first_, kX), x2);
}

TEST_F(SnapshotScheduleTest, ReadOfASnapshotBlockFailsIfTheParentsWitnessIsCorruptToo) {
  LeaseSession& reader = attach_snapshot_with_given_up_replica();
  reader.get_volume().has_lost_blocks = volume_.has_lost_blocks = true;
  corrupt_data_blocks(b_);
  corrupt_data_blocks(w_);
  EXPECT_EQ(wait_for_outcome(start_request(reader, Operation::kRead, kX)).code,
            StatusCode::kCorrupt);
}

// The witness has only the version of Y that follows the snapshot.
TEST_F(SnapshotScheduleTest, ReadOfASnapshotBlockFailsIfTheParentsWitnessLacksIt) {
  write(first_, kY);
  cluster_.run_for(5s);
  LeaseSession& reader = attach_snapshot_with_given_up_replica();
  reader.get_volume().has_lost_blocks = volume_.has_lost_blocks = true;
  write(first_, kY);
  cluster_.run_for(5s);
  corrupt_data_blocks(b_);
  EXPECT_EQ(wait_for_outcome(start_request(reader, Operation::kRead, kY)).code,
            StatusCode::kCorrupt);
  EXPECT_EQ(read(reader, kX), x1_);
}

TEST_F(SnapshotScheduleTest, ParentsWitnessRepairsOnlyItsOwnBlocksOfALostMapPage) {
  write(first_, kY);
  cluster_.run_for(5s);
  LeaseSession& reader = attach_snapshot_with_given_up_replica();
  reader.get_volume().has_lost_blocks = volume_.has_lost_blocks = true;
  corrupt_map_and_restart(b_);
  EXPECT_EQ(read(reader, kX), x1_);
  EXPECT_EQ(wait_for_outcome(start_request(reader, Operation::kRead, kY)).code,
            StatusCode::kCorrupt);
}

TEST_F(SnapshotScheduleTest, ReadOfACorruptSnapshotBlockAlsoRepairsTheParent) {
  request_snapshot();
  wait_for_snapshot();
  LeaseSession& reader = attach_snapshot();
  corrupt_data_blocks(a_);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(read(reader, kX), x1_);
  cluster_.run_for(20s);
  b_.crash(CrashKind::kPowerLoss);
  EXPECT_EQ(read(first_, kX), x1_);
}

TEST_F(SnapshotScheduleTest, ReadOfACorruptMapPageOfACloneAlsoRepairsTheParent) {
  request_snapshot();
  wait_for_snapshot();
  LeaseSession& clone = attach_clone();
  corrupt_map_and_restart(a_);
  cluster_.run_for(1s);
  wait_until_clean(clone);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(read(clone, kX), x1_);
  cluster_.run_for(20s);
  b_.crash(CrashKind::kPowerLoss);
  EXPECT_EQ(read(first_, kX), x1_);
}

TEST_F(SnapshotScheduleTest, ReadOfACorruptBlockOfTheParentAlsoRepairsItsClone) {
  request_snapshot();
  wait_for_snapshot();
  LeaseSession& clone = attach_clone();
  cluster_.run_for(5s);  // Until a checkpoint, the clone reads its parent's layer.
  corrupt_data_blocks(a_);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(read(first_, kX), x1_);
  cluster_.run_for(20s);
  b_.crash(CrashKind::kPowerLoss);
  const PendingOutcome outcome = start_request(clone, Operation::kRead, kX);
  cluster_.run_for(20s);
  EXPECT_TRUE(outcome->has_value() && (*outcome)->content_id == x1_);
}

TEST_F(SnapshotScheduleTest, DegradedSnapshotIsClonedOnlyAfterTheRejoin) {
  isolate(b_);
  request_snapshot();
  wait_for_snapshot();
  EXPECT_THROW(create_clone(), Error);

  reconnect(b_);
  wait_until([&] { return cluster_.get_record(volume_).stripes[0].is_clean; });
  h1_.crash(CrashKind::kPowerLoss);
  a_.crash(CrashKind::kPowerLoss);
  EXPECT_EQ(read(attach_clone(), kX), x1_);
}

TEST_F(SnapshotScheduleTest, CloneOfADegradedVolumeFailsOverWithoutItsParentsHolder) {
  request_snapshot();
  wait_for_snapshot();
  isolate(b_);
  write(first_, kX);
  h1_.crash(CrashKind::kPowerLoss);
  LeaseSession& clone = attach_clone();
  EXPECT_EQ(read(clone, kX), x1_);

  a_.crash(CrashKind::kPowerLoss);
  reconnect(b_);
  EXPECT_EQ(read(clone, kX), x1_);
}

TEST_F(SnapshotScheduleTest, ReplicasOfACloneForkBeforeItIsAttached) {
  request_snapshot();
  wait_for_snapshot();
  cluster_.run_for(2 * cluster_.get_options().node.heartbeat_interval);
  create_clone();
  wait_for_probe(Probe::kCloneForked, a_.get_host());
}

TEST_F(SnapshotScheduleTest, SnapshotOfADetachedVolumeIsReadWithoutItsOnlyReplica) {
  take_snapshot_during_maintenance();
  first_.start_detach(1s);
  wait_until([&] { return first_.is_finished(); });
  b_.crash(CrashKind::kKill);
  EXPECT_EQ(read(attach_snapshot(), kX), x1_);
}

TEST_F(SnapshotScheduleTest, SnapshotOfAnIdleVolumeIsReadAfterItsOnlyReplicaFallsSilent) {
  take_snapshot_during_maintenance();
  LeaseSession& reader = attach_snapshot();
  EXPECT_EQ(read(reader, kX), x1_);
  b_.crash(CrashKind::kPowerLoss);
  EXPECT_EQ(read(reader, kX), x1_);
}

class DetachedSnapshotTest : public SnapshotScheduleTest {
 protected:
  void read_after_failure_of_only_replica(bool is_controller_available) {
    take_snapshot_during_maintenance();
    first_.start_detach(1s);
    wait_until([&] { return first_.is_finished(); });
    LeaseSession& reader = attach_snapshot();
    EXPECT_EQ(read(reader, kX), x1_);
    if (!is_controller_available) cluster_.set_controller_available(false);
    b_.crash(CrashKind::kKill);
    outcome_ = start_request(reader, Operation::kRead, kX);
    cluster_.run_for(2min);
  }

  PendingOutcome outcome_;
};

TEST_F(DetachedSnapshotTest, ReaderFailsOverWithAController) {
  read_after_failure_of_only_replica(/*is_controller_available=*/true);
  ASSERT_TRUE(outcome_->has_value());
  EXPECT_EQ((*outcome_)->content_id, x1_);
}

TEST_F(DetachedSnapshotTest, ReaderFailsOverWithoutAController) {
  read_after_failure_of_only_replica(/*is_controller_available=*/false);
  ASSERT_TRUE(outcome_->has_value());
  EXPECT_EQ((*outcome_)->content_id, x1_);
}

TEST_F(DetachedSnapshotTest, ReaderCombinesTheStaleReplicaWithTheSnapshotOfTheWitness) {
  const ContentId y1 = write(first_, kY);
  wait_until([&] { return get_stripe().is_clean; });
  take_snapshot_during_maintenance();
  write(first_, kX);
  write(first_, kY);
  first_.start_detach(1s);
  wait_until([&] { return first_.is_finished(); });
  TrackedVolume& snapshot = cluster_.add_reader(volume_, "snapshot");
  SnapshotContents contents(volume_.layout.get_register_count());
  std::fill_n(std::fill_n(contents.begin(), RegisterLayout::kBlockRegisterCount, x1_),
              RegisterLayout::kBlockRegisterCount, y1);
  snapshot.history.start_from(contents, 1000);
  LeaseSession& reader = attach_volume(snapshot);
  EXPECT_EQ(read(reader, kX), x1_);

  cluster_.set_controller_available(false);
  b_.crash(CrashKind::kPowerLoss);
  EXPECT_EQ(read(reader, kX), x1_);
  EXPECT_EQ(read(reader, kY), y1);

  cluster_.set_controller_available(true);
  wait_for_probe(Probe::kCloneForked, a_.get_host());
  EXPECT_EQ(read(reader, kX), x1_);
}

// A is away with a write in its tail. Only a holder of the volume may tell it that this is settled.
class ReturnedReplicaTest : public DetachedSnapshotTest {
 protected:
  bool can_read_without_controller(const std::function<void()>& end_absence) {
    take_snapshot_during_maintenance();
    first_.start_detach(1s);
    wait_until([&] { return first_.is_finished(); });
    end_absence();
    LeaseSession& reader = attach_snapshot();
    cluster_.run_for(10s);
    EXPECT_EQ(cluster_.get_record(volume_).lease.holder_kind, controller::HolderKind::kNone);
    cluster_.set_controller_available(false);
    b_.crash(CrashKind::kKill);
    outcome_ = start_request(reader, Operation::kRead, kX);
    cluster_.run_for(2min);
    const bool has_completed = outcome_->has_value();
    cluster_.set_controller_available(true);
    EXPECT_EQ(wait_for_outcome(outcome_).content_id, x1_);
    return has_completed;
  }
};

TEST_F(ReturnedReplicaTest, ReaderFailsOverToAReplicaThatRestartedAfterTheDetach) {
  a_.crash(CrashKind::kKill);
  EXPECT_TRUE(can_read_without_controller([&] { a_.start(); }));
}

TEST_F(ReturnedReplicaTest, ReaderFailsOverToAReplicaThatWasCutOffUntilTheDetach) {
  isolate(a_);
  EXPECT_TRUE(can_read_without_controller([&] { reconnect(a_); }));
}

// With its witness on C's former store, the clone would start with two lost members.
TEST_F(SnapshotScheduleTest, CloneAvoidsAnEmptiedStoreThatADelayedHeartbeatLists) {
  request_snapshot();
  wait_for_snapshot();
  cluster_.set_node_state(w_, api::NodeState::kMaintenance);
  ControlPlane& control_plane = cluster_.get_control_plane();
  const controller::NodeRecord& node =
      control_plane.get_state().get_node(c_.get_options().name).record;
  api::Heartbeat delayed_heartbeat;
  delayed_heartbeat.node_name = node.name;
  delayed_heartbeat.instance_id = node.instance_id;
  delayed_heartbeat.heartbeat_number = node.heartbeat_number;
  delayed_heartbeat.stores = {node.stores.at(0).heartbeat};
  c_.crash(CrashKind::kKill);
  c_.wipe_disk();
  c_.start();
  wait_for_probe(Probe::kShardStarted, c_.get_host());

  b_.crash(CrashKind::kPowerLoss);
  control_plane.execute(
      [&](const auto& logic) { return controller::plan_heartbeat(logic, delayed_heartbeat); });
  EXPECT_EQ(read(attach_clone(), kX), x1_);
}

TEST_F(SnapshotScheduleTest, DrainCopiesASharedBlockOnceAfterTheSnapshotIsDeleted) {
  request_snapshot();
  wait_for_snapshot();
  LeaseSession& clone = attach_clone();
  const ContentId y1 = write(clone, kY);
  delete_snapshot();
  cluster_.set_node_state(a_, api::NodeState::kDraining);
  wait_until([&] { return a_.find_serving_store()->list_members().empty(); });
  EXPECT_EQ(context_.get_probe_count(Probe::kReplicaMerge), 2)
      << "expected blocks X and Y once each";

  b_.crash(CrashKind::kKill);
  EXPECT_EQ(read(clone, kX), x1_);
  EXPECT_EQ(read(clone, kY), y1);
  EXPECT_EQ(read(first_, kX), x1_);
  EXPECT_EQ(read(first_, kY), ContentId::kZeros);
}

// A has repaired block X only for the clone when B is lost. The parent is rebuilt first.
TEST_F(SnapshotScheduleTest, RebuiltCloneDoesNotShareABlockThatItsParentHasLost) {
  request_snapshot();
  wait_for_snapshot();
  LeaseSession& clone = attach_clone();
  wait_until_clean(clone);
  delete_snapshot();
  cluster_.run_for(3s);
  corrupt_data_blocks(a_);
  // Reads alternate between the replicas, and the repair needs B to be reachable.
  for (int count = 0; count < 2; ++count) EXPECT_EQ(read(clone, kX), x1_);
  wait_until([&] { return context_.get_probe_count(Probe::kBlockRepaired) > 0; });
  for (const SimulatedNode* node : {&b_, &c_}) partition(h3_.get_host(), node->get_host());
  EXPECT_EQ(read(clone, kX), x1_);
  write(first_, kY);  // A relative without data would be no source of an import.

  const auto is_rebuilt = [&, lost_id = get_stripe().members[1].store_id](TrackedVolume& volume) {
    const auto& members = cluster_.get_record(volume).stripes.front().members;
    return std::ranges::count(members, lost_id, &controller::Member::store_id) == 0;
  };
  b_.crash(CrashKind::kKill);
  b_.wipe_disk();
  b_.start();
  wait_until([&] { return is_rebuilt(volume_); });
  for (SimulatedNode* node : {&b_, &c_}) {
    node->crash(CrashKind::kKill);
    node->start();
    heal(h3_.get_host(), node->get_host());
  }
  wait_until([&] { return is_rebuilt(clone.get_volume()); });
  EXPECT_GT(context_.get_probe_count(Probe::kBlocksImported), 0);
  a_.crash(CrashKind::kKill);
  EXPECT_EQ(read(clone, kX), x1_);
}

// B has heard of neither the clone nor the deletion, so after the loss of A it alone has the
// clone's origin. A's new store has a rebuilt replica of the parent, and an empty candidate of the
// clone.
TEST_F(SnapshotScheduleTest, RestorePrefersAnUncreatedReplicaOfACloneToAnEmptyCandidate) {
  ControlPlane& control_plane = cluster_.get_control_plane();
  request_snapshot();
  wait_for_snapshot();
  wait_until([&] { return get_stripe().replicated_snapshot_id == SnapshotId{1}; });
  partition(b_.get_host(), kControllerHost);
  partition(b_.get_host(), h3_.get_host());
  LeaseSession& holder = attach_clone();
  TrackedVolume& clone = holder.get_volume();
  const ControlPlane::Backup backup = control_plane.take_backup();
  write(holder, kY);
  delete_snapshot();
  h3_.crash(CrashKind::kPowerLoss);

  const StoreId lost_id = get_stripe().members[0].store_id;
  a_.crash(CrashKind::kKill);
  a_.wipe_disk();
  a_.start();
  wait_until([&] { return get_stripe().members[0].store_id != lost_id; });
  cluster_.run_for(1s);
  ASSERT_TRUE(cluster_.get_record(clone).stripes.front().candidate);

  heal(b_.get_host(), kControllerHost);
  heal(b_.get_host(), h3_.get_host());
  start_restore(backup);
  finish_restore();
  EXPECT_EQ(read(attach_volume(clone), kX), x1_);
}

// The reader never has two of its first members, so it could not request a swap.
TEST_F(SnapshotScheduleTest, SnapshotIsReadWithoutItsWitnessAfterAReplicaOfItsVolumeHasMoved) {
  request_snapshot();
  wait_for_snapshot();
  partition(a_.get_host(), h3_.get_host());
  partition(w_.get_host(), h3_.get_host());
  LeaseSession& reader = attach_snapshot();
  a_.crash(CrashKind::kKill);
  cluster_.set_node_state(a_, api::NodeState::kDraining);
  wait_until([&] { return &cluster_.get_store_node(get_stripe().members[0].store_id) == &c_; });
  w_.crash(CrashKind::kKill);
  EXPECT_EQ(read(reader, kX), x1_);
}

TEST_F(SnapshotScheduleTest, ReaderThatReachesNoReplicaWithItsSnapshotReadsNoZeros) {
  take_snapshot_during_maintenance();
  partition(h3_.get_host(), b_.get_host());
  const PendingOutcome outcome = start_request(attach_snapshot(), Operation::kRead, kX);
  cluster_.run_for(3s);
  heal(h3_.get_host(), b_.get_host());
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1_);
}

// The parameter is whether the members are killed, which breaks the view, or only cut off.
class StripedSnapshotTest : public ScriptFixture, public testing::WithParamInterface<bool> {};

// The second write depends on the first, which follows the marker of its stripe.
TEST_P(StripedSnapshotTest, WriteDoesNotOvertakeTheMarkerOfAStalledStripe) {
  TrackedVolume& volume =
      cluster_.create_volume({.stripe_count = 2}, {2UL * kChunkBlockCount, 2, 1, context_.random});
  const auto attach_volume = [&](TrackedVolume& tracked) -> LeaseSession& {
    LeaseSession& session = h1_.create_session(tracked);
    session.request_lease();
    wait_until_clean(session);
    return session;
  };
  LeaseSession& holder = attach_volume(volume);

  // Stripe 0, with block X, loses two members. Stripe 1, with block Y, loses one.
  const std::vector<controller::StripeRecord> stripes = cluster_.get_record(volume).stripes;
  auto members = stripes[0].members;
  std::partition(members.begin(), members.end(), [&](const controller::Member& member) {
    return std::ranges::count(stripes[1].members, member.store_id, &controller::Member::store_id) ==
           0;
  });
  const std::array nodes{&cluster_.get_store_node(members[0].store_id),
                         &cluster_.get_store_node(members[1].store_id)};
  for (SimulatedNode* node : nodes) GetParam() ? node->crash(CrashKind::kKill) : isolate(*node);
  if (GetParam()) start_request(holder, Operation::kRead, kX);
  cluster_.run_for(GetParam() ? 200ms : 0ms);
  write(holder, kY);
  cluster_.get_control_plane().execute([&](const auto& logic) {
    return controller::plan_snapshot_creation(logic, {volume.name, "snapshot", "request"}, 0);
  });
  cluster_.run_for(2s);
  write(holder, kY);
  const PendingOutcome second_write = start_request(holder, Operation::kWrite, kX);
  cluster_.run_for(10ms);
  ASSERT_FALSE(second_write->has_value());
  for (SimulatedNode* node : nodes) GetParam() ? node->start() : reconnect(*node);
  wait_until([&] { return !cluster_.get_record(volume).is_snapshot_pending; });

  EXPECT_EQ(read(attach_volume(cluster_.add_reader(volume, "snapshot")), kX), ContentId::kZeros);
}

INSTANTIATE_TEST_SUITE_P(CutOffOrKilled, StripedSnapshotTest, testing::Bool());

TEST(SnapshotCheckerTest, AcceptsOnlyWhatAPowerLossCouldLeave) {
  std::string violation;
  HistoryChecker history(2, [&](const std::string& description) { violation = description; });
  const auto write_register = [&](std::uint32_t index) {
    const auto write = history.start_write(LeaseEpoch{1}, {index, index + 1}, false);
    history.acknowledge_write(write);
    return HistoryChecker::get_content_id(write);
  };
  const ContentId old_id = write_register(0);
  const std::uint64_t start_time = history.get_time();
  const ContentId first_id = write_register(0);
  const ContentId second_id = write_register(1);
  const std::uint64_t end_time = history.get_time();
  const ContentId late_id = write_register(0);

  const auto is_accepted = [&](const SnapshotContents& contents) {
    history.check_snapshot(contents, start_time, end_time);
    return std::exchange(violation, {}).empty();
  };
  EXPECT_TRUE(is_accepted({old_id, ContentId::kZeros}));
  EXPECT_TRUE(is_accepted({first_id, ContentId::kZeros}));
  EXPECT_TRUE(is_accepted({first_id, second_id}));
  EXPECT_FALSE(is_accepted({ContentId::kZeros, ContentId::kZeros}));
  EXPECT_FALSE(is_accepted({old_id, second_id}));
  EXPECT_FALSE(is_accepted({late_id, second_id}));
}

}  // namespace
}  // namespace keel::simulation
