// Schedules with a group snapshot of two volumes on different hosts.

#include "control_plane/controller/logic/volumes/snapshot_groups.h"
#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

using wire::BarrierStage;

class GroupSnapshotTest : public ScriptFixture {
 protected:
  explicit GroupSnapshotTest(const ScriptOptions& options = {}) : ScriptFixture(options) {}

  LeaseSession& attach_other_volume(SimulatedClient& client) {
    LeaseSession& holder = client.create_session(other_volume_);
    holder.request_lease();
    wait_until([&] { return holder.is_holding(); });
    return holder;
  }

  void request_group() {
    cluster_.get_control_plane().execute([&](const auto& logic) {
      return controller::plan_group_creation(
          logic, {"group", {volume_.name, other_volume_.name}, {}, "request"}, 0);
    });
    group_id_ = cluster_.get_record(volume_).pending_group.value().barrier.group_id;
  }

  static bool has_stage(const LeaseSession& holder, BarrierStage stage) {
    const auto progress = holder.find_attached_volume()->get_report().barrier_progress;
    return progress && progress->stage == stage;
  }

  // The first holder queues its markers, and the second does not hear that it should.
  void stall_at_barrier() {
    partition(h1_.get_host(), kControllerHost);
    request_group();
    wait_until([&] { return has_stage(second_, BarrierStage::kDrained); });
    cluster_.run_for(10ms);
    partition(h2_.get_host(), kControllerHost);
    heal(h1_.get_host(), kControllerHost);
    wait_until([&] { return has_stage(first_, BarrierStage::kMarked); });
  }

  // Returns the number of the group's snapshots.
  std::size_t wait_for_decision() {
    wait_until([&] { return !cluster_.get_record(volume_).is_snapshot_pending; });
    EXPECT_FALSE(cluster_.get_record(other_volume_).is_snapshot_pending);
    return list_members().size();
  }

  controller::GroupMembers list_members() {
    return cluster_.get_control_plane().get_state().list_group_members(group_id_);
  }

  // Returns the contents of block X in both snapshots.
  std::pair<ContentId, ContentId> read_snapshots() {
    const controller::GroupMembers members = list_members();
    return {disk_checker_.read_snapshot(volume_, *members.at(0)).at(0).at(0),
            disk_checker_.read_snapshot(other_volume_, *members.at(1)).at(0).at(0)};
  }

  TrackedVolume& other_volume_ =
      cluster_.create_volume({.reservation_iops = 0, .stripe_count = 1}, volume_.layout);
  LeaseSession& first_ = attach(h1_);
  LeaseSession& second_ = attach_other_volume(h2_);
  const std::pair<ContentId, ContentId> old_contents_{write(first_, kX), write(second_, kX)};
  SnapshotGroupId group_id_{};
};

TEST_F(GroupSnapshotTest, NoCompletionRevealsAWriteBehindAMarkerUntilAllMarkersAreQueued) {
  stall_at_barrier();
  const PendingOutcome written = start_request(first_, Operation::kWrite, kX);
  const PendingOutcome revealed = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(300ms);
  EXPECT_FALSE(*written);
  EXPECT_FALSE(*revealed);
  const ContentId concurrent_content = write(second_, kX);

  heal(h2_.get_host(), kControllerHost);
  EXPECT_EQ(wait_for_outcome(revealed).content_id, wait_for_outcome(written).content_id);
  write(second_, kX);
  ASSERT_EQ(wait_for_decision(), 2);
  EXPECT_EQ(read_snapshots(), std::pair(old_contents_.first, concurrent_content));
}

TEST_F(GroupSnapshotTest, StalledHolderDelaysTheOtherUntilTheTimeoutAndFailsTheGroup) {
  stall_at_barrier();
  const PendingOutcome written = start_request(first_, Operation::kWrite, kX);
  cluster_.run_for(wire::kBarrierTimeout - 20ms);
  EXPECT_FALSE(*written);
  partition(h1_.get_host(), kControllerHost);
  cluster_.run_for(40ms);
  EXPECT_TRUE(*written);

  // This write depends on the first, and the second holder's marker follows it.
  write(second_, kX);
  heal(h2_.get_host(), kControllerHost);
  wait_until([&] { return has_stage(second_, BarrierStage::kReleased); });
  heal(h1_.get_host(), kControllerHost);
  EXPECT_EQ(wait_for_decision(), 0);
}

TEST_F(GroupSnapshotTest, HolderThatIsDeadAtTheRequestDelaysNoWrite) {
  h2_.crash(CrashKind::kPowerLoss);
  request_group();
  while (cluster_.get_record(volume_).is_snapshot_pending) {
    const PendingOutcome written = start_request(first_, Operation::kWrite, kX);
    ASSERT_TRUE(cluster_.run_until([&] { return written->has_value(); }, 20ms));
    cluster_.run_for(200ms);
  }
  EXPECT_EQ(wait_for_decision(), 0);
  // The first holder stops asking the controllers.
  wait_until([&] { return !has_stage(first_, BarrierStage::kDrained); });
}

TEST_F(GroupSnapshotTest, TakeoverBeforeTheReleaseFailsTheGroup) {
  stall_at_barrier();
  write(attach(h3_), kX);
  // The new holder's first report decides, long before the barrier's timeout.
  EXPECT_TRUE(
      cluster_.run_until([&] { return !cluster_.get_record(volume_).is_snapshot_pending; }, 5ms));
  EXPECT_EQ(wait_for_decision(), 0);
}

TEST_F(GroupSnapshotTest, NextHolderCompletesTheSnapshotAfterTheRelease) {
  for (const SimulatedNode& node : cluster_.get_nodes()) partition(h1_.get_host(), node.get_host());
  request_group();
  wait_until(
      [&] { return cluster_.get_record(volume_).pending_group.value().pause_us.has_value(); });
  h1_.crash(CrashKind::kPowerLoss);
  write(attach(h3_), kX);
  ASSERT_EQ(wait_for_decision(), 2);
  EXPECT_EQ(read_snapshots(), old_contents_);
}

TEST_F(GroupSnapshotTest, BarrierWaitsUntilThePreviousHolderIsFenced) {
  for (const SimulatedNode& node : cluster_.get_nodes()) partition(h3_.get_host(), node.get_host());
  partition(h2_.get_host(), kControllerHost);
  attach_other_volume(h3_);
  request_group();
  cluster_.run_for(2s);
  const std::pair contents{write(first_, kX), write(second_, kX)};
  for (const SimulatedNode& node : cluster_.get_nodes()) heal(h3_.get_host(), node.get_host());
  ASSERT_EQ(wait_for_decision(), 2);
  EXPECT_EQ(read_snapshots(), contents);
}

TEST_F(GroupSnapshotTest, HolderThatDetachesLeavesItsSnapshotToTheLeader) {
  partition(h1_.get_host(), kControllerHost);
  request_group();
  wait_until([&] { return has_stage(second_, BarrierStage::kDrained); });
  second_.start_detach(1s);
  wait_until([&] {
    return cluster_.get_record(other_volume_).lease.holder_kind == controller::HolderKind::kRepair;
  });
  heal(h1_.get_host(), kControllerHost);
  ASSERT_EQ(wait_for_decision(), 2);
  EXPECT_EQ(read_snapshots(), old_contents_);
}

TEST_F(GroupSnapshotTest, ControllerThatRestartsAtTheBarrierGetsTheArrivalsAgain) {
  stall_at_barrier();
  cluster_.set_controller_available(false);
  cluster_.run_for(100ms);
  heal(h2_.get_host(), kControllerHost);
  cluster_.set_controller_available(true);
  ASSERT_EQ(wait_for_decision(), 2);
  EXPECT_EQ(read_snapshots(), old_contents_);
}

TEST_F(GroupSnapshotTest, RestoreKeepsACompleteGroup) {
  request_group();
  ASSERT_EQ(wait_for_decision(), 2);
  start_restore(cluster_.get_control_plane().take_backup());
  finish_restore();
  EXPECT_EQ(read_snapshots(), old_contents_);
}

// The nodes have both snapshots, and only the second has a write that depends on a later one.
TEST_F(GroupSnapshotTest, RestoreDropsAGroupThatWasPendingInTheBackup) {
  stall_at_barrier();
  const ControlPlane::Backup backup = cluster_.get_control_plane().take_backup();
  partition(h1_.get_host(), kControllerHost);
  write(first_, kX);
  write(second_, kX);
  heal(h2_.get_host(), kControllerHost);
  wait_until([&] { return cluster_.get_record(other_volume_).pending_group.value().is_taken; });
  start_restore(backup);
  finish_restore();
  EXPECT_EQ(wait_for_decision(), 0);
}

class ThreeCopyGroupSnapshotTest : public GroupSnapshotTest {
 protected:
  ThreeCopyGroupSnapshotTest() : GroupSnapshotTest({.layout = kThreeCopies}) {}
};

TEST_F(ThreeCopyGroupSnapshotTest, GroupCompletesWithoutTwoNodes) {
  a_.crash(CrashKind::kPowerLoss);
  w_.crash(CrashKind::kPowerLoss);
  request_group();
  ASSERT_EQ(wait_for_decision(), 2);
  EXPECT_EQ(read_snapshots(), old_contents_);
}

}  // namespace
}  // namespace keel::simulation
