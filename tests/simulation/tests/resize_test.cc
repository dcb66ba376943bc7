#include "control_plane/controller/logic/restore/restore.h"
#include "simulation/cluster/booking_checker.h"
#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

class ResizeTest : public ScriptFixture {
 protected:
  void grow_volume() {
    const std::uint64_t size_bytes = volume_.layout.get_volume_bytes();
    cluster_.update_volume(volume_, {.size_bytes = size_bytes});
    wait_until([&] { return holder_.find_attached_volume()->get_size_bytes() == size_bytes; });
  }

  LeaseSession& holder_ = attach(h1_);
};

TEST_F(ResizeTest, AddedBlockIsUsableOnlyAfterTheGrant) {
  EXPECT_EQ(wait_for_outcome(start_request(holder_, Operation::kWrite, kAdded)).code,
            StatusCode::kInvalidArgument);
  grow_volume();
  EXPECT_EQ(read(holder_, kAdded), ContentId::kZeros);
  const ContentId content_id = write(holder_, kAdded);
  EXPECT_EQ(read(holder_, kAdded), content_id);
  EXPECT_EQ(holder_.find_attached_volume()->get_statistics().failover_count, 0);
}

TEST_F(ResizeTest, SyncThatStartedBeforeTheGrowthCopiesTheAddedBlock) {
  write(holder_, kX);
  // B's sync waits for its connection to A, and the forwarded write does not reach B.
  isolate(b_);
  write(holder_, kY);
  heal(h1_.get_host(), b_.get_host());
  cluster_.run_for(500ms);
  grow_volume();
  context_.network.block_link(h1_.get_host(), b_.get_host());
  write(holder_, kAdded);
  read(holder_, kAdded);
  heal(a_.get_host(), b_.get_host());
  wait_for_probe(Probe::kSyncCompleted, b_.get_host());
  ASSERT_EQ(get_member(b_).get_state().settled_through, get_member(a_).get_state().settled_through);
  EXPECT_EQ(get_member(b_).get_allocated_block_count(), 3);
}

// The claim names a store that the restored database knows only after B's next heartbeat.
TEST_F(ResizeTest, VolumeGrowsAfterAClaimThatPrecededTheHeartbeatOfANewStore) {
  ControlPlane& control_plane = cluster_.get_control_plane();
  const controller::ClusterState& state = control_plane.get_state();
  const ControlPlane::Backup backup = control_plane.take_backup();
  const StoreId lost_store_id = get_stripe().members[1].store_id;
  cluster_.set_node_state(c_, api::NodeState::kDraining);
  b_.crash(CrashKind::kKill);
  b_.wipe_disk();
  b_.start();
  wait_until([&] { return get_stripe().members[1].store_id != lost_store_id; });
  wait_until_clean(holder_);

  partition(b_.get_host(), kControllerHost);
  cluster_.set_controller_available(false);
  cluster_.run_for(100ms);
  control_plane.restore_backup(backup);
  cluster_.set_controller_available(true);
  wait_until(
      [&] { return cluster_.get_record(volume_).provenance == controller::Provenance::kClaim; });
  heal(b_.get_host(), kControllerHost);
  wait_until([&] { return describe_restore(state).unreported_node_count == 0; });
  control_plane.execute(controller::plan_restore_confirmation);
  wait_until([&] { return !state.is_restoring(); });
  cluster_.update_volume(volume_, {.reservation_iops = 100});
  grow_volume();
  check_bookings(cluster_);
}

}  // namespace
}  // namespace keel::simulation
