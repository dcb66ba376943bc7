// A member reports the blocks that it has copied or forked as lost, without a read or a scrub.

#include "control_plane/controller/logic/volumes/snapshots.h"
#include "simulation/tests/script_fixture.h"
#include "simulation/world/map_pages.h"

namespace keel::simulation {
namespace {

class LostBlockReportTest : public ScriptFixture {
 protected:
  // Heartbeats are rare enough for a checkpoint to complete between two.
  LostBlockReportTest() : ScriptFixture({.heartbeat_interval = 1s}) {
    wait_until_clean(holder_);
    write(holder_, kY);  // It settles the write of X.
    cluster_.run_for(3s);
    complete_checkpoint(a_);
  }

  void complete_checkpoint(const SimulatedNode& node) {
    wait_until([&] { return !node.find_serving_store()->reclaim_space(); });
  }

  void take_snapshot() {
    cluster_.get_control_plane().execute([&](const auto& logic) {
      return controller::plan_snapshot_creation(logic, {volume_.name, "snapshot", "request"}, 0);
    });
    wait_until([&] { return !cluster_.get_record(volume_).is_snapshot_pending; });
  }

  // Returns the target of the rebuild directly after its first pass.
  SimulatedNode& start_rebuild_of_b() {
    b_.wipe_disk();
    b_.start();
    SimulatedNode* target = nullptr;
    wait_until([&] {
      for (SimulatedNode* const node : {&b_, &c_}) {
        store::Store* const store = node->find_serving_store();
        if (store != nullptr && !store->list_members().empty() &&
            get_member(*node).get_state().settled_through > Sequence{})
          target = node;
      }
      return target != nullptr;
    });
    return *target;
  }

  // A cannot repair the page until its partition from B ends.
  void lose_snapshot_page_of_a() {
    take_snapshot();
    corrupt_map_and_restart(a_);
    cluster_.run_for(1s);
    wait_until_clean(holder_);
    partition(a_.get_host(), b_.get_host());
    for (int count = 0; count < 2; ++count) write(holder_, kY);
    complete_checkpoint(a_);  // It discards the page.
    wait_until([&] { return count_reported_members(a_) == 1; });
  }

  std::size_t count_reported_members(const SimulatedNode& node) {
    const StoreId store_id = node.find_serving_store()->get_store_id();
    return cluster_.get_control_plane()
        .get_state()
        .get_store(store_id)
        .record.heartbeat.statistics.corrupt_member_ids.size();
  }

  LeaseSession& holder_ = attach(h1_);
  const ContentId x1_ = write(holder_, kX);
};

enum class Interruption : std::uint8_t { kPartition, kCrashAfterCommit, kCrashAfterCheckpoint };

class LostSnapshotPageTest : public LostBlockReportTest,
                             public testing::WithParamInterface<Interruption> {};

// The target's live layer inherits the lost blocks of the snapshot, which A's live layer has.
TEST_P(LostSnapshotPageTest, RebuiltReplicaIsRepairedAfterTheDeletionOfTheSnapshot) {
  take_snapshot();
  write(holder_, kY);
  complete_checkpoint(a_);
  const std::vector<std::uint64_t> snapshot_pages = list_map_pages(a_.get_image());
  ASSERT_EQ(snapshot_pages.size(), 1);
  write(holder_, kY);  // From now on only the snapshot uses the page.
  complete_checkpoint(a_);
  const MemberId wiped_id = get_stripe().members[1].member_id;
  for (SimulatedNode* const node : {&a_, &b_}) node->crash(CrashKind::kKill);
  a_.record_bit_rot();
  a_.get_image().flip_bit(snapshot_pages.front(), 0);
  a_.start();

  SimulatedNode& target = start_rebuild_of_b();
  isolate(target);
  if (GetParam() == Interruption::kCrashAfterCheckpoint) {
    complete_checkpoint(target);
  } else {
    target.find_serving_store()->request_commit();
    cluster_.run_for(300us);
  }
  if (GetParam() != Interruption::kPartition) target.crash(CrashKind::kKill);
  wait_until([&] { return count_reported_members(a_) == 1; });
  cluster_.get_control_plane().execute([&](const auto& logic) {
    return controller::plan_snapshot_deletion(logic, cluster_.get_record(volume_).volume_id,
                                              SnapshotId{1});
  });
  wait_until([&] { return count_reported_members(a_) == 0; });
  target.start();
  wait_until([&] { return target.find_serving_store() != nullptr; });
  ASSERT_GT(get_member(target).get_state().settled_through, Sequence{});
  reconnect(target);

  wait_until([&] { return get_stripe().members[1].member_id != wiped_id; });
  cluster_.run_for(3s);
  wait_until_clean(holder_);
  a_.crash(CrashKind::kKill);
  EXPECT_EQ(read(holder_, kX), x1_);
}

INSTANTIATE_TEST_SUITE_P(, LostSnapshotPageTest,
                         testing::Values(Interruption::kPartition, Interruption::kCrashAfterCommit,
                                         Interruption::kCrashAfterCheckpoint));

TEST_F(LostBlockReportTest, TargetReportsACorruptBlockWithoutACopyAndJoins) {
  const MemberId wiped_id = get_stripe().members[1].member_id;
  volume_.has_lost_blocks = true;
  b_.crash(CrashKind::kKill);
  corrupt_data_blocks(a_);
  SimulatedNode& target = start_rebuild_of_b();
  partition(a_.get_host(), target.get_host());
  cluster_.run_for(3s);
  EXPECT_EQ(count_reported_members(target), 1);

  heal(a_.get_host(), target.get_host());
  wait_until([&] { return get_stripe().members[1].member_id != wiped_id; });
  write(holder_, kY);
  const ContentId x2 = write(holder_, kX);
  EXPECT_EQ(read(holder_, kX), x2);
  wait_until([&] { return count_reported_members(a_) + count_reported_members(target) == 0; });
}

TEST_F(LostBlockReportTest, CloneReportsTheLostBlocksOfItsOriginUntilTheirRepair) {
  lose_snapshot_page_of_a();
  cluster_.create_volume({.origin = volume_.name + "@snapshot"}, volume_.layout);
  cluster_.run_for(5s);
  EXPECT_EQ(count_reported_members(a_), 2);

  heal(a_.get_host(), b_.get_host());
  wait_until([&] { return count_reported_members(a_) == 0; });
}

TEST_F(LostBlockReportTest, CrashDirectlyAfterTheForkKeepsTheReportOfTheClone) {
  lose_snapshot_page_of_a();
  cluster_.run_for(3s);
  cluster_.create_volume({.origin = volume_.name + "@snapshot"}, volume_.layout);
  wait_for_probe(Probe::kCloneForked, a_.get_host());
  const store::CommitIndex commit_index = a_.find_serving_store()->request_commit();
  wait_until([&] { return a_.find_serving_store()->get_durable_index() >= commit_index; });
  a_.crash(CrashKind::kKill);
  a_.start();
  cluster_.run_for(5s);
  EXPECT_EQ(count_reported_members(a_), 2);
}

TEST_F(LostBlockReportTest, LossInALayerThatTheRepairHasCheckedIsRepairedToo) {
  store::MemberStore& member = get_member(a_);
  // This does what a sync does. The shard collects the loss when the checkpoint starts.
  const auto store_loss = [&] {
    EXPECT_TRUE(
        member.merge({.extent = {member.get_state().settled_through, kX, 1, ExtentKind::kLost}}));
    a_.find_serving_store()->reclaim_space();
  };
  for (int count = 0; count < 2; ++count) write(holder_, kY);  // The loss must be newer than X.
  partition(a_.get_host(), b_.get_host());
  store_loss();
  take_snapshot();
  write(holder_, kY);
  cluster_.run_for(3s);
  ASSERT_FALSE(member.has_repairs(kLiveLayer));
  heal(a_.get_host(), b_.get_host());
  wait_until([&] { return member.has_repairs(kLiveLayer); });  // The snapshot comes next.
  store_loss();
  cluster_.run_for(10s);
  b_.crash(CrashKind::kKill);
  EXPECT_EQ(read(holder_, kX), x1_);
}

}  // namespace
}  // namespace keel::simulation
