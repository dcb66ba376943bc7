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
  // Until replacement_timeout, any takeover with unconfirmed members waits for the third.
  cluster_.run_for(cluster_.get_options().policy.replacement_timeout + 20s);
  EXPECT_FALSE(outcome->has_value());
  a_.start();
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1);
  wait_until_clean(holder);
}

// The parameter selects the steps. B misses a write, and is the only survivor of the salvage.
class SalvageBeforeRestoreTest : public ScriptFixture, public testing::WithParamInterface<int> {
 protected:
  enum Step : std::uint8_t {
    kBackupAfterSalvage,
    kWriteAfterSalvage,
    kHolderCrash,
    kWitnessReturn,
    kLeaseBeforeRestore,
  };
  static bool has_step(Step step) { return (GetParam() >> step & 1) != 0; }

  // The volume continues from the survivor's contents, so it needs a history of its own.
  TrackedVolume salvaged_{context_, volume_.name, volume_.layout};
};

TEST_P(SalvageBeforeRestoreTest, DiscardedReplicaDoesNotRejoin) {
  ControlPlane& control_plane = cluster_.get_control_plane();
  LeaseSession& former_holder = attach(h1_);
  const ContentId x1 = write(former_holder, kX);
  cluster_.run_for(2s);
  ControlPlane::Backup backup = control_plane.take_backup();
  b_.crash(CrashKind::kKill);
  write(former_holder, kX);
  cluster_.run_for(2s);
  h1_.crash(CrashKind::kPowerLoss);
  for (SimulatedNode* node : {&a_, &w_}) node->crash(CrashKind::kPowerLoss);
  b_.start();
  cluster_.run_for(10s);
  for (SimulatedNode* node : {&a_, &w_}) cluster_.set_node_state(*node, api::NodeState::kRemoved);
  control_plane.execute([&](const auto& logic) {
    return controller::plan_salvage(logic, cluster_.get_record(volume_));
  });
  if (has_step(kBackupAfterSalvage)) backup = control_plane.take_backup();

  SnapshotContents contents(volume_.layout.get_register_count());
  std::fill_n(contents.begin(), RegisterLayout::kBlockRegisterCount, x1);
  salvaged_.history.start_from(contents, 1000);
  const auto attach_salvaged = [&](SimulatedClient& client) -> LeaseSession& {
    LeaseSession& session = client.create_session(salvaged_);
    session.request_lease();
    wait_until([&] { return session.is_holding(); });
    return session;
  };
  LeaseSession& holder = attach_salvaged(h2_);
  EXPECT_EQ(read(holder, kX), x1);
  const ContentId y1 = has_step(kWriteAfterSalvage) ? write(holder, kY) : ContentId::kZeros;
  if (has_step(kLeaseBeforeRestore)) read(attach_salvaged(h2_), kY);
  if (has_step(kHolderCrash)) h2_.crash(CrashKind::kPowerLoss);

  cluster_.set_controller_available(false);
  control_plane.restore_backup(backup);
  a_.start();
  if (has_step(kWitnessReturn)) w_.start();
  cluster_.set_controller_available(true);
  cluster_.run_for(10s);
  if (!has_step(kWitnessReturn)) cluster_.set_node_state(w_, api::NodeState::kRemoved);
  finish_restore();

  LeaseSession& next_holder = attach_salvaged(h3_);
  EXPECT_EQ(read(next_holder, kX), x1);
  EXPECT_EQ(read(next_holder, kY), y1);
  cluster_.run_for(10s);
  // A removed node gets no new replica, so the stripe may stay degraded.
  if (next_holder.is_clean() || !has_step(kBackupAfterSalvage)) {
    wait_until_clean(next_holder);
    EXPECT_EQ(disk_checker_.compare_replicas(salvaged_), DiskChecker::Comparison::kIdentical);
  }
}

INSTANTIATE_TEST_SUITE_P(AllSteps, SalvageBeforeRestoreTest, testing::Range(0, 1 << 5));

}  // namespace
}  // namespace keel::simulation
