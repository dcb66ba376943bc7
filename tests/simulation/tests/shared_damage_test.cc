// Damage that the detached clones of a volume share with it.

#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

class SharedDamageTest : public ScriptFixture {
 protected:
  SharedDamageTest() {
    wait_until_clean(holder_);
    cluster_.get_control_plane().execute([&](const auto& logic) {
      return controller::plan_snapshot_creation(logic, {volume_.name, "snapshot", "request"}, 0);
    });
    wait_until([&] { return !cluster_.get_record(volume_).is_snapshot_pending; });
  }

  void create_clones(std::size_t count) {
    while (clones_.size() < count) {
      TrackedVolume& clone =
          cluster_.create_volume({.origin = volume_.name + "@snapshot"}, volume_.layout);
      SnapshotContents contents(volume_.layout.get_register_count());
      std::fill_n(contents.begin(), RegisterLayout::kBlockRegisterCount, x1_);
      clone.history.start_from(contents, 1000);
      clones_.push_back(&clone);
    }
    cluster_.run_for(5s);  // Until a checkpoint, a clone reads its parent's layer.
  }

  std::vector<std::uint64_t> list_data_blocks() {
    std::vector<std::uint64_t> blocks = a_.get_image().list_written_blocks();
    std::erase_if(blocks, [&](auto block) { return !a_.get_image().has_dense_data(block); });
    return blocks;
  }

  void read_both_replicas(std::uint32_t block, ContentId expected_id) {
    for (int count = 0; count < 10; ++count) EXPECT_EQ(read(holder_, block), expected_id);
  }

  std::size_t count_reported_clones() {
    return std::ranges::count_if(clones_, [&](const TrackedVolume* clone) {
      return controller::needs_inspection(cluster_.get_control_plane().get_state(),
                                          cluster_.get_record(*clone).stripes.front());
    });
  }

  void expect_intact_clones_without_b() {
    b_.crash(CrashKind::kKill);
    for (TrackedVolume* const clone : clones_) {
      LeaseSession& holder = h3_.create_session(*clone);
      holder.request_lease();
      wait_until([&] { return holder.is_holding(); });
      ASSERT_EQ(read(holder, kX), x1_);
    }
  }

  LeaseSession& holder_ = attach(h1_);
  const ContentId x1_ = write(holder_, kX);
  std::vector<TrackedVolume*> clones_;
};

// A repair that read the sector for each clone and source would take 200 s.
TEST_F(SharedDamageTest, SlowBadSectorIsRepairedInAllClonesWithoutHangingTheShard) {
  create_clones(100);
  a_.record_bit_rot();
  for (const std::uint64_t block : list_data_blocks()) a_.get_image().mark_unreadable(block);
  a_.set_device_options({.bad_sector_latency = 1s});
  read_both_replicas(kX, x1_);
  wait_until([&] { return count_reported_clones() == clones_.size(); });

  Duration hung_time{};
  Duration elapsed_time{};
  for (; elapsed_time < 120s && count_reported_clones() > 0; elapsed_time += 100ms) {
    cluster_.run_for(100ms);
    if (a_.find_serving_store()->get_device_load().reads.request_count > 0) hung_time += 100ms;
  }
  RecordProperty("elapsed_ms", elapsed_time / 1ms);
  RecordProperty("hung_ms", hung_time / 1ms);
  EXPECT_LT(elapsed_time, 60s);
  EXPECT_GT(hung_time, 1s);
  EXPECT_LT(hung_time, 10s);
  expect_intact_clones_without_b();
}

TEST_F(SharedDamageTest, TemporaryErrorGivesNoCloneItsOwnCopy) {
  create_clones(10);
  const std::size_t block_count = list_data_blocks().size();
  a_.set_device_options({.readable_bytes = 2 * kBlockBytes});
  read_both_replicas(kX, x1_);
  cluster_.run_for(20s);
  EXPECT_EQ(count_reported_clones(), clones_.size());
  a_.set_device_options({});
  wait_until([&] { return count_reported_clones() == 0; });
  // The volume's two layers may get one each.
  EXPECT_LE(list_data_blocks().size(), block_count + 2);
}

TEST_F(SharedDamageTest, BlockThatWasWrittenAfterTheSnapshotReportsNoClone) {
  create_clones(1);
  const ContentId y1 = write(holder_, kY);
  cluster_.run_for(3s);
  corrupt_data_blocks(a_);
  read_both_replicas(kY, y1);
  for (int count = 0; count < 100; ++count) {
    cluster_.run_for(100ms);
    ASSERT_EQ(count_reported_clones(), 0);
  }
}

TEST_F(SharedDamageTest, PageThatACheckpointDiscardsIsRepairedInAClone) {
  create_clones(1);
  corrupt_map_and_restart(a_);
  cluster_.run_for(1s);
  wait_until_clean(holder_);
  for (int count = 0; count < 2; ++count) write(holder_, kY);
  cluster_.run_for(20s);
  expect_intact_clones_without_b();
}

TEST_F(SharedDamageTest, IrreparableBlockDoesNotKeepReportingACloneThatHasOverwrittenIt) {
  create_clones(1);
  LeaseSession& clone = h3_.create_session(*clones_[0]);
  clone.request_lease();
  wait_until([&] { return clone.is_holding(); });
  volume_.has_lost_blocks = true;
  for (SimulatedNode* const node : {&a_, &b_}) corrupt_data_blocks(*node);
  write(clone, kX);
  EXPECT_EQ(wait_for_outcome(start_request(holder_, Operation::kRead, kX)).code,
            StatusCode::kCorrupt);
  cluster_.run_for(5s);
  for (int count = 0; count < 100; ++count) {
    cluster_.run_for(100ms);
    ASSERT_EQ(count_reported_clones(), 0);
  }
}

}  // namespace
}  // namespace keel::simulation
