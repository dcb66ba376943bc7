// Schedules in which blocks must not be given up, or their loss must not go unnoticed.

#include "control_plane/controller/logic/volumes/snapshots.h"
#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

class ReadErrorTest : public ScriptFixture {
 protected:
  LeaseSession& holder_ = attach(h1_);
  const ContentId x1_ = write(holder_, kX);
  const ContentId y1_ = write(holder_, kY);
};

TEST_F(ReadErrorTest, DrainKeepsTheLastCopyWhileItsReadsFail) {
  read(holder_, kX);
  cluster_.run_for(3s);
  const MemberId drained_id = get_stripe().members[0].member_id;
  a_.set_device_options({.readable_bytes = 2 * kBlockBytes});
  b_.crash(CrashKind::kKill);
  b_.wipe_disk();
  b_.start();
  cluster_.set_node_state(a_, api::NodeState::kDraining);
  cluster_.run_for(20s);
  a_.set_device_options({});
  wait_until([&] { return get_stripe().members[0].member_id != drained_id; });
  EXPECT_EQ(read(holder_, kX), x1_);
  EXPECT_EQ(read(holder_, kY), y1_);
}

TEST_F(ReadErrorTest, PageThatACheckpointDiscardsIsRepairedWithoutARead) {
  read(holder_, kX);
  corrupt_map_and_restart(a_);
  cluster_.run_for(1s);
  wait_until_clean(holder_);
  for (int count = 0; count < 2; ++count) write(holder_, kY);
  cluster_.run_for(5s);
  b_.crash(CrashKind::kKill);
  EXPECT_EQ(read(holder_, kX), x1_);
}

TEST_F(ReadErrorTest, SnapshotCompletesAlthoughTheFirstBlockIsLost) {
  read(holder_, kX);
  volume_.has_lost_blocks = true;
  for (SimulatedNode* const node : {&a_, &b_}) corrupt_map_and_restart(*node);
  cluster_.get_control_plane().execute([&](const auto& logic) {
    return controller::plan_snapshot_creation(logic, {volume_.name, "snapshot", "request"}, 0);
  });
  wait_until([&] { return !cluster_.get_record(volume_).is_snapshot_pending; });
  EXPECT_EQ(cluster_.get_record(volume_).snapshot_ids.size(), 1);
}

TEST_F(ReadErrorTest, ReadOfACorruptBlockFailsOnceANodeInMaintenanceIsGivenUp) {
  read(holder_, kX);
  wait_until([&] { return get_stripe().is_clean; });
  cluster_.run_for(3s);
  cluster_.set_node_state(b_, api::NodeState::kMaintenance);
  cluster_.run_for(3s);
  b_.crash(CrashKind::kKill);
  corrupt_data_blocks(a_);
  volume_.has_lost_blocks = true;
  const PendingOutcome outcome = start_request(holder_, Operation::kRead, kX);
  cluster_.run_for(11min);
  ASSERT_TRUE(outcome->has_value());
  EXPECT_EQ((*outcome)->code, StatusCode::kCorrupt);

  b_.start();
  cluster_.set_node_state(b_, api::NodeState::kActive);
  wait_until([&] { return get_stripe().is_clean && !get_stripe().members[1].is_given_up; });
  EXPECT_EQ(read(holder_, kX), x1_);
}

}  // namespace
}  // namespace keel::simulation
