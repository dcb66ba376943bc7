#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

// Far below the ping timeout, and far above a write on the fixture's network and devices.
constexpr Duration kStall = 10ms;

class MaintenanceTest : public ScriptFixture {
 protected:
  MaintenanceTest() {
    write(holder_, kX);
    wait_until_clean(holder_);
    wait_until([&] { return get_stripe().is_clean; });
  }

  void start_maintenance_of_b() {
    cluster_.set_node_state(b_, api::NodeState::kMaintenance);
    wait_until(
        [&] { return get_stripe().excluded_slots == SlotSet{1} && get_stripe().is_available; });
  }
  Duration time_write_without_b() {
    b_.set_paused(true);
    const TimePoint start_time = context_.loop.get_time();
    write(holder_, kY);
    return context_.loop.get_time() - start_time;
  }

  LeaseSession& holder_ = attach(h1_);
};

TEST_F(MaintenanceTest, SilentNodeStallsAWriteWithoutMaintenance) {
  EXPECT_GT(time_write_without_b(), kStall);
}

TEST_F(MaintenanceTest, SilentNodeInMaintenanceStallsNoWrite) {
  start_maintenance_of_b();
  const ViewId view_id = get_member(a_).get_state().accepted_view_id;
  cluster_.run_for(20s);
  EXPECT_EQ(get_member(a_).get_state().accepted_view_id, view_id);
  EXPECT_LT(time_write_without_b(), kStall);
}

TEST_F(MaintenanceTest, HolderThatHasClosedItsChannelsLeavesTheNodeToo) {
  cluster_.run_for(40s);
  start_maintenance_of_b();
  EXPECT_LT(time_write_without_b(), kStall);
}

TEST_F(MaintenanceTest, NodeInMaintenanceServesIfAnotherFails) {
  start_maintenance_of_b();
  const ContentId content_id = write(holder_, kX);
  a_.crash(CrashKind::kKill);
  write(holder_, kY);
  EXPECT_EQ(read(holder_, kX), content_id);
}

}  // namespace
}  // namespace keel::simulation
