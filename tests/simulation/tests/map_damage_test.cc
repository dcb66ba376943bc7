#include "control_plane/controller/logic/volumes/snapshots.h"
#include "simulation/tests/script_fixture.h"
#include "simulation/world/map_pages.h"

namespace keel::simulation {
namespace {

class MapDamageTest : public ScriptFixture {
 protected:
  LeaseSession& holder_ = attach(h1_);
  const ContentId x1_ = write(holder_, kX);
  const ContentId y1_ = write(holder_, kY);
};

TEST_F(MapDamageTest, StaleReplicaAloneDoesNotRepairAMapPage) {
  isolate(b_);
  const ContentId x2 = write(holder_, kX);
  read(holder_, kX);
  corrupt_map_and_restart(a_);
  partition(a_.get_host(), w_.get_host());
  reconnect(b_);
  partition(b_.get_host(), w_.get_host());
  const PendingOutcome outcome = start_request(holder_, Operation::kRead, kX);
  cluster_.run_for(10s);
  EXPECT_FALSE(outcome->has_value());

  heal(a_.get_host(), w_.get_host());
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x2);
  // The same round of the repair asks B, although B's syncs keep failing.
  const TimePoint start_time = context_.loop.get_time();
  EXPECT_EQ(read(holder_, kY), y1_);
  EXPECT_LT(context_.loop.get_time() - start_time, 10ms);
  wait_until_clean(holder_);
}

TEST_F(MapDamageTest, RebuildFromAReplicaWithLostBlocksCompletes) {
  const MemberId survivor_id = get_stripe().members[0].member_id;
  const MemberId wiped_id = get_stripe().members[1].member_id;
  b_.crash(CrashKind::kKill);
  b_.wipe_disk();
  corrupt_map_and_restart(a_);
  b_.start();
  const ContentId y2 = write(holder_, kY);

  wait_until([&] { return get_stripe().members[1].member_id != wiped_id; });
  EXPECT_EQ(get_stripe().members[0].member_id, survivor_id);
  a_.crash(CrashKind::kKill);
  EXPECT_EQ(read(holder_, kY), y2);
}

TEST_F(MapDamageTest, ReadOfALostBlockFailsOnceTheSilentReplicaIsGivenUp) {
  corrupt_map_and_restart(a_);
  b_.crash(CrashKind::kPowerLoss);
  const PendingOutcome outcome = start_request(holder_, Operation::kRead, kX);
  cluster_.run_for(9min);
  EXPECT_FALSE(outcome->has_value());
  volume_.has_lost_blocks = true;
  cluster_.run_for(90s);
  ASSERT_TRUE(outcome->has_value());
  EXPECT_EQ((*outcome)->code, StatusCode::kCorrupt);
}

class LostSnapshotMarkerTest : public ScriptFixture {
 protected:
  // No heartbeat raises a store's generation during the snapshot.
  LostSnapshotMarkerTest() : ScriptFixture({.heartbeat_interval = 2s, .scrub_interval = 10s}) {}
};

// A returns with a corrupt map, and without a snapshot that the witness has dropped meanwhile.
TEST_F(LostSnapshotMarkerTest, RepairFromTheWitnessDoesNotPassTheSnapshot) {
  LeaseSession& holder = attach(h1_);
  write(holder, kX);
  write(holder, kY);
  cluster_.run_for(3s);
  const std::uint64_t generation = a_.find_serving_store()->get_generation();
  wait_until([&] { return a_.find_serving_store()->get_generation() > generation; });
  cluster_.run_for(50ms);
  DiskImage image = a_.draw_crash_image(context_.random);
  for (const std::uint64_t block : list_map_pages(image)) image.flip_bit(block, 0);
  cluster_.get_control_plane().execute([&](const auto& logic) {
    return controller::plan_snapshot_creation(logic, {volume_.name, "snapshot", "request"}, 0);
  });
  wait_until([&] { return !cluster_.get_record(volume_).is_snapshot_pending; });
  write(holder, kX);
  h1_.crash(CrashKind::kPowerLoss);
  a_.crash(CrashKind::kPowerLoss);
  a_.record_bit_rot();
  a_.replace_disk(image);
  a_.start();
  const MemberId member_id = get_stripe().members[0].member_id;
  for (const SimulatedNode* source : {&b_, &w_}) partition(a_.get_host(), source->get_host());
  LeaseSession& successor = attach(h2_);
  write(successor, kX);
  cluster_.run_for(2s);

  heal(a_.get_host(), w_.get_host());
  cluster_.run_for(30s);
  heal(a_.get_host(), b_.get_host());
  wait_until_clean(successor);
  ASSERT_EQ(get_stripe().members[0].member_id, member_id);
  EXPECT_EQ(get_member(a_).get_snapshot_count(), 1);
}

class TailScrubTest : public ScriptFixture {
 protected:
  TailScrubTest() : ScriptFixture({.scrub_interval = 10s}) {}
};

// The crash of the holder leaves its last acknowledged write in the tails.
TEST_F(TailScrubTest, CorruptWriteInATailIsRepairedWithoutAClient) {
  const ContentId x1 = write(attach(h1_), kX);
  h1_.crash(CrashKind::kKill);
  cluster_.run_for(1s);
  ASSERT_EQ(get_member(a_).get_tail_size(), 1);
  corrupt_data_blocks(a_);
  wait_for_probe(Probe::kBlockRepaired, a_.get_host());
  cluster_.run_for(1s);
  b_.crash(CrashKind::kKill);
  EXPECT_EQ(read(attach(h2_), kX), x1);
}

}  // namespace
}  // namespace keel::simulation
