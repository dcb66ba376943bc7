#include "control_plane/controller/logic/placement/placement.h"
#include "simulation/scenario/progress_checker.h"
#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

using PendingIncreaseTest = ScriptFixture;

// A move does not justify suspending a silent holder, so the increase waits for the next one.
TEST_F(PendingIncreaseTest, RedundancyCheckAttachesASuccessorOfACrashedHolder) {
  LeaseSession& holder = attach(h1_);
  write(holder, kX);
  wait_until_clean(holder);
  cluster_.run_for(1s);
  h1_.crash(CrashKind::kPowerLoss);
  cluster_.get_control_plane().execute([&](const controller::Context& logic) {
    controller::VolumeRecord record = cluster_.get_record(volume_);
    if (record.interim_allocation) return controller::Transaction{};
    record.interim_allocation = record.get_booked_allocation();
    record.qos.reservation_iops = 300;
    controller::Placer(logic).plan_move(record, 0, 1, [](const auto&) { return true; });
    return controller::Transaction{logic.state.make_write(std::move(record)),
                                   logic.state.make_admission_write()};
  });
  wait_until([&] { return get_stripe().candidate.has_value(); });

  DiskFaults disk_faults{cluster_};
  EXPECT_TRUE(ProgressChecker(cluster_, disk_checker_, disk_faults).check_redundancy());
  EXPECT_FALSE(cluster_.get_record(volume_).interim_allocation);
}

}  // namespace
}  // namespace keel::simulation
