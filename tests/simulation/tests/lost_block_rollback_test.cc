// A rollback to an intact snapshot discards a block that no member has.

#include <set>

#include "control_plane/controller/logic/volumes/snapshots.h"
#include "simulation/tests/script_fixture.h"
#include "support/known_issue.h"

namespace keel::simulation {
namespace {

class LostBlockRollbackTest : public ScriptFixture {
 protected:
  // The snapshot has X. The later write of Y is corrupt on A, and B is rebuilt from A.
  LostBlockRollbackTest() {
    wait_until_clean(holder_);
    cluster_.get_control_plane().execute([&](const auto& logic) {
      return controller::plan_snapshot_creation(logic, {volume_.name, "snapshot", "request"}, 0);
    });
    wait_until([&] { return !cluster_.get_record(volume_).is_snapshot_pending; });
    cluster_.run_for(3s);
    const std::set<std::uint64_t> snapshot_blocks = list_data_blocks(a_);
    write(holder_, kY);
    cluster_.run_for(3s);

    const MemberId wiped_id = get_stripe().members[1].member_id;
    volume_.has_lost_blocks = true;
    b_.crash(CrashKind::kKill);
    a_.record_bit_rot();
    for (const std::uint64_t block : list_data_blocks(a_)) {
      if (!snapshot_blocks.contains(block)) a_.get_image().flip_bit(block, 0);
    }
    b_.wipe_disk();
    b_.start();
    wait_until([&] { return get_stripe().members[1].member_id != wiped_id; });
    EXPECT_EQ(wait_for_outcome(start_request(holder_, Operation::kRead, kY)).code,
              StatusCode::kCorrupt);
  }

  static std::set<std::uint64_t> list_data_blocks(SimulatedNode& node) {
    std::set<std::uint64_t> blocks;
    for (const std::uint64_t block : node.get_image().list_written_blocks()) {
      if (node.get_image().has_dense_data(block)) blocks.insert(block);
    }
    return blocks;
  }

  // Also checks that the successor serves X and Y, and then runs the cluster for a minute.
  void roll_back_volume() {
    holder_.start_detach(1s);
    wait_until([&] { return holder_.is_finished(); });
    cluster_.run_for(5s);
    const auto& snapshots = cluster_.get_control_plane().get_state().get_snapshots(
        cluster_.get_record(volume_).volume_id);
    TrackedVolume& successor = cluster_.roll_back_volume(volume_, snapshots.at(SnapshotId{1}));
    SnapshotContents contents(successor.layout.get_register_count());
    std::fill_n(contents.begin(), RegisterLayout::kBlockRegisterCount, x1_);
    successor.history.start_from(contents, 1000);

    LeaseSession& holder = h2_.create_session(successor);
    holder.request_lease();
    wait_until([&] { return holder.is_holding(); });
    EXPECT_EQ(read(holder, kX), x1_);
    EXPECT_EQ(read(holder, kY), ContentId{});
    cluster_.run_for(1min);
  }

  void expect_accepted_maintenance() {
    EXPECT_NO_THROW(cluster_.set_node_state(a_, api::NodeState::kMaintenance));
  }

  LeaseSession& holder_ = attach(h1_);
  const ContentId x1_ = write(holder_, kX);
};

TEST_F(LostBlockRollbackTest, MaintenanceIsAcceptedAfterTheRollback) {
  roll_back_volume();
  test::expect_known_issue([&] { expect_accepted_maintenance(); });
}

TEST_F(LostBlockRollbackTest, MaintenanceIsAcceptedIfTheBlockIsRewrittenBeforeTheRollback) {
  write(holder_, kY);
  roll_back_volume();
  expect_accepted_maintenance();
}

}  // namespace
}  // namespace keel::simulation
