#include "simulation/tests/script_fixture.h"
#include "simulation/world/map_pages.h"

namespace keel::simulation {
namespace {

class MapDamageTest : public ScriptFixture {
 protected:
  // The restart empties the cache, which would hide the corruption.
  void corrupt_map_and_restart(SimulatedNode& node) {
    cluster_.run_for(3s);
    node.crash(CrashKind::kKill);
    node.record_bit_rot();
    node.get_image().flip_bit(list_map_pages(node.get_image()).at(0), 0);
    node.start();
  }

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
  EXPECT_EQ(read(holder_, kY), y1_);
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

}  // namespace
}  // namespace keel::simulation
