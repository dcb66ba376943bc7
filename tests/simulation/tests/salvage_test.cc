#include "control_plane/controller/logic/repair/salvage.h"

#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

using SalvageTest = ScriptFixture;

TEST_F(SalvageTest, NewMembersServeNothingWithoutTheSurvivor) {
  const ContentId x1 = write(attach(h1_), kX);
  for (SimulatedNode* node : {&b_, &w_}) {
    node->crash(CrashKind::kKill);
    node->wipe_disk();
    node->start();
  }
  cluster_.run_for(1s);
  cluster_.get_control_plane().execute([&](const auto& logic) {
    return controller::plan_salvage(logic, cluster_.get_record(volume_));
  });
  a_.crash(CrashKind::kPowerLoss);

  LeaseSession& holder = start_attach(h2_);
  const PendingOutcome outcome = start_request(holder, Operation::kRead, kX);
  cluster_.run_for(20s);
  EXPECT_FALSE(outcome->has_value());
  a_.start();
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1);
  wait_until_clean(holder);
}

}  // namespace
}  // namespace keel::simulation
