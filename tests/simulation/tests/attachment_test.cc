// An attachment outlives repairs and restores, and shares its lease with a standby.

#include "control_plane/controller/logic/leases/attachments.h"
#include "simulation/scenario/progress_checker.h"
#include "simulation/tests/script_fixture.h"
#include "support/known_issue.h"
#include "support/witness_slot.h"

namespace keel::simulation {
namespace {

using client::VolumeState;
using controller::HolderKind;

class AttachmentTest : public ScriptFixture {
 protected:
  const controller::LeaseRecord& get_lease() const { return cluster_.get_record(volume_).lease; }

  void drain_replica() {
    cluster_.set_node_state(b_, api::NodeState::kDraining);
    wait_for_probe(Probe::kSwapApplied, c_.get_host());
    wait_until([&] { return get_lease().holder_kind == HolderKind::kNone; });
  }

  void restore_backup() {
    start_restore(backup_);
    finish_restore();
  }

  ControlPlane& control_plane_ = cluster_.get_control_plane();
  const ControlPlane::Backup backup_ = control_plane_.take_backup();
  LeaseSession& first_ = attach(h1_);
  const ContentId x1_ = write(first_, kX);
};

// Only A and the witness have x=2. H2 knows nothing of the members, so its claim must not keep the
// rolled-back witness, which would form a quorum with B.
TEST_F(AttachmentTest, RestoreDoesNotTrustAHolderThatDetachesBeforeItsTakeover) {
  const DiskImage witness_image = w_.get_image();
  isolate(b_);
  const ContentId x2 = write(first_, kX);
  h1_.crash(CrashKind::kPowerLoss);
  for (const SimulatedNode* node : {&a_, &w_}) partition(h2_.get_host(), node->get_host());
  start_attach(h2_).start_detach(30s);
  w_.crash(CrashKind::kKill);
  w_.replace_disk(witness_image);
  w_.forget_served_stores();
  context_.loop.schedule(5s, [&] { w_.start(); });
  restore_backup();

  a_.set_paused(true);
  reconnect(b_);
  context_.loop.schedule(5s, [&] { a_.set_paused(false); });
  h2_.crash(CrashKind::kPowerLoss);
  EXPECT_EQ(read(attach(h3_), kX), x2);
}

// H2 takes over with B and the witness, and then B's disk loses that promise. H1 must stop before
// the end of the restore lets B serve, because A and B would accept its view.
TEST_F(AttachmentTest, RestoreStopsAHolderOnceAMemberReportsALaterLease) {
  const DiskImage image = b_.get_image();
  for (const HostId host : {kControllerHost, b_.get_host(), w_.get_host()})
    partition(h1_.get_host(), host);
  partition(h2_.get_host(), a_.get_host());
  write(attach(h2_), kX);
  h2_.crash(CrashKind::kPowerLoss);
  b_.crash(CrashKind::kKill);
  b_.replace_disk(image);
  b_.forget_served_stores();
  b_.start();
  for (const HostId host : {kControllerHost, b_.get_host()}) heal(h1_.get_host(), host);
  start_restore(backup_);
  cluster_.run_for(5s);
  partition(h1_.get_host(), kControllerHost);
  finish_restore();

  const PendingOutcome outcome = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(10s);
  heal(h1_.get_host(), kControllerHost);
  EXPECT_EQ(wait_for_outcome(outcome).code, StatusCode::kFenced);
}

// The restored database lacks the generation that would expose B, and no request reaches B.
TEST_F(AttachmentTest, IdleHolderHasARolledBackReplicaReplacedAfterARestore) {
  const DiskImage image = b_.get_image();
  const ContentId x2 = write(first_, kX);
  cluster_.run_for(60s);
  const MemberId member_id = get_member(b_).get_record().member_id;
  b_.crash(CrashKind::kKill);
  b_.replace_disk(image);
  b_.forget_served_stores();
  b_.start();
  start_restore(backup_);
  cluster_.run_for(5s);
  finish_restore();

  cluster_.run_for(5s);
  EXPECT_NE(get_stripe().members[1].member_id, member_id);
  EXPECT_EQ(disk_checker_.compare_replicas(volume_), DiskChecker::Comparison::kIdentical);
  a_.crash(CrashKind::kKill);
  EXPECT_EQ(read(first_, kX), x2);
}

// B's image and the backup are of the same moment, so B's second start gets the same
// first_generation as its first. Only the membership_version of the grant changes.
TEST_F(AttachmentTest, IdleHolderChecksItsMembersAfterARestoreThatRepeatsAGeneration) {
  b_.crash(CrashKind::kKill);
  cluster_.run_for(1s);
  const DiskImage image = b_.get_image();
  const ControlPlane::Backup backup = control_plane_.take_backup();
  b_.start();
  wait_until_clean(first_);
  const ContentId x2 = write(first_, kX);
  cluster_.run_for(70s);
  const controller::Member member = get_stripe().members[1];
  const auto get_first_generation = [&] {
    return control_plane_.get_state().get_store(member.store_id).record.first_generation;
  };
  const std::uint64_t first_generation = get_first_generation();
  b_.crash(CrashKind::kKill);
  b_.replace_disk(image);
  b_.forget_served_stores();
  b_.start();
  start_restore(backup);
  cluster_.run_for(5s);
  finish_restore();
  ASSERT_EQ(get_first_generation(), first_generation);

  cluster_.run_for(5s);
  EXPECT_NE(get_stripe().members[1].member_id, member.member_id);
  EXPECT_EQ(disk_checker_.compare_replicas(volume_), DiskChecker::Comparison::kIdentical);
  a_.crash(CrashKind::kKill);
  EXPECT_EQ(read(first_, kX), x2);
}

// The backup does not name the new witness, and C has no member list that does. So a restore can
// find that witness only on C's disk.
TEST_F(AttachmentTest, NewWitnessIsDurableBeforeItsSwap) {
  w_.crash(CrashKind::kKill);
  cluster_.set_node_state(w_, api::NodeState::kDraining);
  wait_for_probe(Probe::kCandidateChosen, c_.get_host());
  partition(c_.get_host(), kControllerHost);
  wait_for_probe(Probe::kSwapApplied, c_.get_host());
  h1_.crash(CrashKind::kPowerLoss);
  for (SimulatedNode* node : {&a_, &w_, &c_}) {
    node->crash(CrashKind::kPowerLoss);
    if (node != &c_) node->wipe_disk();
    node->start();
  }
  heal(c_.get_host(), kControllerHost);
  restore_backup();
  EXPECT_EQ(read(attach(h2_), kX), x1_);
}

// C answers the holder's open request from memory, but cannot commit the new member.
TEST_F(AttachmentTest, NewWitnessOnAHungDiskIsNotSwappedIn) {
  const MemberId witness_id = get_stripe().members[kWitnessSlot].member_id;
  cluster_.set_node_state(w_, api::NodeState::kDraining);
  wait_for_probe(Probe::kCandidateChosen, c_.get_host());
  c_.set_device_hung(true);
  cluster_.run_for(2s);
  EXPECT_EQ(get_stripe().members[kWitnessSlot].member_id, witness_id);
  c_.set_device_hung(false);
  wait_until([&] { return get_stripe().members[kWitnessSlot].member_id != witness_id; });
}

TEST_F(AttachmentTest, RepairLeavesTheLeaseWithAHolderThatTheShardsHear) {
  partition(h1_.get_host(), kControllerHost);
  cluster_.set_node_state(b_, api::NodeState::kDraining);
  for (int index = 0; index < 10; ++index) {
    cluster_.run_for(20s);
    ASSERT_EQ(get_lease().epoch, first_.get_epoch());
    read(first_, kX);
  }
  heal(h1_.get_host(), kControllerHost);
  wait_for_probe(Probe::kSwapApplied, c_.get_host());
}

TEST_F(AttachmentTest, AttachDuringTheRepairOfAReleasedVolumeDelaysNoWrite) {
  first_.start_detach(1s);
  wait_until([&] { return first_.is_finished(); });
  cluster_.set_node_state(b_, api::NodeState::kDraining);
  wait_for_probe(Probe::kRepairLease, kControllerHost);
  const PendingOutcome outcome = start_request(start_attach(h2_), Operation::kWrite, kX);
  cluster_.run_for(500ms);
  EXPECT_TRUE(outcome->has_value());
}

TEST_F(AttachmentTest, ReleaseOfADeadHostRepairsAFailoverThatItHasNotReported) {
  wait_until([&] { return get_lease().report_number && get_stripe().is_clean; });
  partition(h1_.get_host(), kControllerHost);
  isolate(b_);
  write(first_, kX);
  read(first_, kX);
  const std::string holder_name = first_.get_holder_name();
  h1_.crash(CrashKind::kPowerLoss);
  reconnect(b_);
  control_plane_.execute(
      [&](const auto& logic) { return controller::plan_release(logic.state, holder_name); });
  wait_until([&] {
    return get_member(b_).get_state().settled_through == get_member(a_).get_state().settled_through;
  });
}

TEST_F(AttachmentTest, HolderCompletesItsRequestsInOrderAfterARepair) {
  start_request(first_, Operation::kWrite, kX);
  const PendingOutcome last_write = start_request(first_, Operation::kWrite, kX);
  wait_for_probe(Probe::kReplicaAppend, a_.get_host());
  for (const HostId host : cluster_.list_hosts()) partition(h1_.get_host(), host);
  context_.network.reset_connections(h1_.get_host(), 1);
  drain_replica();

  for (const SimulatedNode& node : cluster_.get_nodes()) heal(h1_.get_host(), node.get_host());
  cluster_.run_for(5s);
  EXPECT_EQ(first_.find_attached_volume()->get_state(), VolumeState::kAttaching);
  EXPECT_FALSE(last_write->has_value());
  heal(h1_.get_host(), kControllerHost);
  EXPECT_EQ(wait_for_outcome(last_write).code, StatusCode::kOk);
  EXPECT_EQ(read(first_, kX), wait_for_outcome(last_write).content_id);
}

TEST_F(AttachmentTest, ReleaseFailsTheRequestsOfASuspendedHolderThatReachesNoController) {
  const std::string holder_name = first_.get_holder_name();
  for (const HostId host : cluster_.list_hosts()) partition(h1_.get_host(), host);
  drain_replica();
  for (const SimulatedNode& node : cluster_.get_nodes()) heal(h1_.get_host(), node.get_host());
  const PendingOutcome outcome = start_request(first_, Operation::kWrite, kX);
  wait_until([&] { return first_.find_attached_volume()->get_state() == VolumeState::kAttaching; });

  control_plane_.execute(
      [&](const auto& logic) { return controller::plan_release(logic.state, holder_name); });
  write(attach(h2_), kX);
  cluster_.run_for(60s);
  ASSERT_TRUE(outcome->has_value());
  EXPECT_EQ(wait_for_outcome(outcome).code, StatusCode::kFenced);
}

TEST_F(AttachmentTest, HolderResumesAfterARepairThatARestoreHasLost) {
  h1_.set_paused(true);
  drain_replica();
  restore_backup();
  h1_.set_paused(false);
  EXPECT_EQ(read(first_, kX), x1_);
}

TEST_F(AttachmentTest, HolderDoesNotResumeAfterAnAttachThatARestoreHasLost) {
  h1_.set_paused(true);
  write(attach(h2_), kX);
  h2_.crash(CrashKind::kKill);
  drain_replica();
  restore_backup();
  h1_.set_paused(false);
  EXPECT_EQ(wait_for_outcome(start_request(first_, Operation::kWrite, kX)).code,
            StatusCode::kFenced);
}

class MigrationTest : public AttachmentTest {
 protected:
  MigrationTest() {
    destination_.request_standby(first_);
    wait_until([&] { return destination_.find_attached_volume() != nullptr; });
  }

  Duration measure_write(LeaseSession& holder) {
    const TimePoint start_time = context_.loop.get_time();
    write(holder, kY);
    return context_.loop.get_time() - start_time;
  }

  void probe_destination() {
    destination_.submit_probing_read();
    wait_until([&] { return destination_.get_request_count() == 0; });
  }

  // A simulated holder has no long poll, so a handover takes up to two of its report intervals.
  const Duration handover_time_max_ = 2 * cluster_.get_options().client.report_interval + 100ms;
  LeaseSession& destination_ = h2_.create_session(volume_);
};

TEST_F(MigrationTest, LeaseFollowsTheRequestsWithoutAWait) {
  EXPECT_LT(measure_write(first_), 10ms);
  ASSERT_TRUE(first_.move_application(destination_));
  EXPECT_LT(measure_write(destination_), handover_time_max_);
  EXPECT_EQ(read(destination_, kX), x1_);
  const ContentId x2 = write(destination_, kX);
  ASSERT_TRUE(destination_.move_application(first_));
  EXPECT_LT(measure_write(first_), handover_time_max_);
  EXPECT_EQ(read(first_, kX), x2);
}

TEST_F(MigrationTest, ReadOnSourceIsConcurrentWithPendingWriteOnDestination) {
  ASSERT_TRUE(first_.move_application(destination_));
  partition(h2_.get_host(), kControllerHost);
  const PendingOutcome pending_write = start_request(destination_, Operation::kWrite, kX);
  EXPECT_EQ(read(first_, kX), x1_);
  ASSERT_FALSE(pending_write->has_value());
  heal(h2_.get_host(), kControllerHost);
  ASSERT_EQ(wait_for_outcome(pending_write).code, StatusCode::kOk);
  EXPECT_EQ(read(first_, kX), wait_for_outcome(pending_write).content_id);
}

TEST_F(MigrationTest, AbandonedWriteOfTheDestinationDoesNotReplaceALaterOne) {
  ASSERT_TRUE(first_.move_application(destination_));
  partition(h2_.get_host(), kControllerHost);
  start_request(destination_, Operation::kWrite, kX);
  cluster_.run_for(1s);
  ASSERT_TRUE(destination_.cancel_migration(first_));
  const ContentId x2 = write(first_, kX);
  heal(h2_.get_host(), kControllerHost);
  cluster_.run_for(10s);
  EXPECT_EQ(read(first_, kX), x2);
}

TEST_F(MigrationTest, DestinationWithoutShardsLeavesTheLeaseToTheSource) {
  for (const SimulatedNode& node : cluster_.get_nodes()) partition(h2_.get_host(), node.get_host());
  destination_.submit_probing_read();
  wait_until([&] { return first_.find_attached_volume()->get_state() == VolumeState::kStandby; });
  EXPECT_LT(measure_write(first_), 8s);
  cluster_.run_for(5s);
  EXPECT_LT(measure_write(first_), 10ms);

  for (const SimulatedNode& node : cluster_.get_nodes()) heal(h2_.get_host(), node.get_host());
  wait_until([&] { return destination_.get_request_count() == 0; });
}

TEST_F(MigrationTest, BothHostsProgressIfBothAlwaysHaveRequests) {
  bool is_stopped = false;
  const std::function<void(const RequestOutcome&)> read_again = [&](const RequestOutcome&) {
    if (is_stopped) return;
    context_.loop.schedule(1ms, [&] { first_.submit({Operation::kRead, {0, 1}}, read_again); });
  };
  read_again({});
  for (int index = 0; index < 5; ++index) {
    probe_destination();
    const std::uint64_t read_count = first_.find_attached_volume()->get_statistics().read_count;
    destination_.submit_probing_read();
    wait_until(
        [&] { return first_.find_attached_volume()->get_statistics().read_count > read_count; });
  }
  is_stopped = true;
  cluster_.run_for(10s);
  EXPECT_EQ(first_.get_request_count() + destination_.get_request_count(), 0);
}

TEST_F(MigrationTest, SourceTakesTheLeaseBackFromASilentDestination) {
  probe_destination();
  h2_.pause_with_clock();
  write(first_, kX);
  h2_.set_paused(false);
  wait_until([&] { return destination_.is_finished(); });
}

// The destination reaches every shard, but is idle and sends them nothing for 6 s.
TEST_F(MigrationTest, AbandonedRequestOfTheSourceDoesNotFenceAnIdleDestination) {
  ASSERT_TRUE(first_.move_application(destination_));
  write(destination_, kX);
  partition(h2_.get_host(), kControllerHost);
  ASSERT_TRUE(destination_.move_application(first_));
  start_request(first_, Operation::kRead, kX);
  wait_until([&] { return get_lease().is_handover_requested(); });
  ASSERT_TRUE(first_.cancel_migration(destination_));
  write(destination_, kX);
  ASSERT_TRUE(destination_.is_current());
  // The run stops before the destination learns of the fence, which is a violation.
  cluster_.run_until([&] { return !destination_.is_current(); }, 30s);
  test::expect_known_issue([&] { EXPECT_TRUE(destination_.is_current()); });
}

TEST_F(MigrationTest, SourceWritesWithinEightSecondsOfTheFailureOfTheDestination) {
  probe_destination();
  h2_.pause_with_clock();
  const TimePoint failure_time = context_.loop.get_time();
  read(first_, kX);
  ASSERT_LT((context_.loop.get_time() - failure_time) / 1ms, 8000);
  write(first_, kX);
  EXPECT_LE((context_.loop.get_time() - failure_time) / 1ms, 8000);
}

TEST_F(MigrationTest, DestinationWaitsForASilentSourceUntilItsLeasesAreReleased) {
  ASSERT_TRUE(first_.move_application(destination_));
  h1_.set_paused(true);
  const PendingOutcome outcome = start_request(destination_, Operation::kWrite, kX);
  cluster_.run_for(60s);
  EXPECT_FALSE(outcome->has_value());
  control_plane_.execute([&](const auto& logic) {
    return controller::plan_release(logic.state, first_.get_holder_name());
  });
  EXPECT_EQ(wait_for_outcome(outcome).code, StatusCode::kOk);
}

// H3's request is meant for a migration from H1, but H2's attach commits first.
TEST_F(AttachmentTest, RestoreKeepsASourceThatADelayedStandbyRequestPutInStandby) {
  partition(h3_.get_host(), kControllerHost);
  LeaseSession& destination = h3_.create_session(volume_);
  destination.request_standby(first_);
  LeaseSession& source = attach(h2_);
  wait_until([&] { return source.is_clean(); });
  heal(h3_.get_host(), kControllerHost);
  wait_until([&] { return destination.find_attached_volume() != nullptr; });
  destination.submit_probing_read();
  wait_until([&] { return destination.get_request_count() == 0; });
  ASSERT_EQ(source.find_attached_volume()->get_state(), VolumeState::kStandby);

  h2_.set_paused(true);
  start_restore(backup_);
  wait_until(
      [&] { return cluster_.get_record(volume_).provenance == controller::Provenance::kClaim; });
  finish_restore();
  h2_.set_paused(false);
  write(source, kX);
}

TEST_F(MigrationTest, ReleaseAfterARestoreEndsASilentStandby) {
  const ControlPlane::Backup backup = control_plane_.take_backup();
  h2_.set_paused(true);
  start_restore(backup);
  finish_restore();
  control_plane_.execute([&](const auto& logic) {
    return controller::plan_release(logic.state, destination_.get_holder_name());
  });
  h2_.set_paused(false);
  cluster_.run_for(10s);
  EXPECT_FALSE(get_lease().standby.has_value());
  write(first_, kX);
}

TEST_F(MigrationTest, RestoreDoesNotReviveAMigrationWhoseHostsHaveDetached) {
  const ControlPlane::Backup backup = control_plane_.take_backup();
  for (LeaseSession* session : {&destination_, &first_}) session->start_detach(1s);
  cluster_.run_for(5s);
  ASSERT_EQ(get_lease().get_attachment_holder(), "");
  start_restore(backup, /*replays_effects=*/true);
  finish_restore();
  cluster_.run_for(10s);
  EXPECT_EQ(get_lease().get_attachment_holder(), "");
  EXPECT_FALSE(get_standby_info(get_lease()));
}

// The hosts could be down instead, so only an operator can tell that they have detached.
TEST_F(MigrationTest, RestoreWithoutLogsKeepsAnEndedMigrationUntilItsHostsAreReleased) {
  const ControlPlane::Backup backup = control_plane_.take_backup();
  const std::array holder_names{first_.get_holder_name(), destination_.get_holder_name()};
  for (LeaseSession* session : {&destination_, &first_}) session->start_detach(1s);
  cluster_.run_for(5s);
  ASSERT_EQ(get_lease().get_attachment_holder(), "");
  start_restore(backup);
  finish_restore();
  cluster_.run_for(10s);
  EXPECT_EQ(get_lease().get_attachment_holder(), holder_names[0]);
  EXPECT_NE(get_lease().holder_kind, controller::HolderKind::kClient);
  for (const std::string& holder_name : holder_names) {
    control_plane_.execute(
        [&](const auto& logic) { return controller::plan_release(logic.state, holder_name); });
  }
  cluster_.run_for(10s);
  EXPECT_EQ(get_lease().get_attachment_holder(), "");
  EXPECT_FALSE(get_standby_info(get_lease()));
}

TEST_F(MigrationTest, RestoreKeepsBothHostsIfNeitherClaimsAndTheLeaseHasMovedSinceTheBackup) {
  const ControlPlane::Backup backup = control_plane_.take_backup();
  probe_destination();
  for (SimulatedClient* host : {&h1_, &h2_}) host->set_paused(true);
  start_restore(backup);
  finish_restore();
  for (SimulatedClient* host : {&h1_, &h2_}) host->set_paused(false);
  const ContentId x2 = write(first_, kX);
  EXPECT_FALSE(get_lease().standby.value().is_source);
  ASSERT_TRUE(first_.move_application(destination_));
  EXPECT_EQ(read(destination_, kX), x2);
}

// Such a destination may have writes in flight, which must not follow the source's.
TEST_F(MigrationTest, RestoreDoesNotReviveADestinationThatTheSourceHasFenced) {
  const ControlPlane::Backup backup = control_plane_.take_backup();
  ASSERT_TRUE(first_.move_application(destination_));
  write(destination_, kX);
  ASSERT_TRUE(destination_.move_application(first_));
  for (const HostId host : cluster_.list_hosts()) partition(h2_.get_host(), host);
  write(first_, kX);
  h1_.set_paused(true);
  start_restore(backup);
  finish_restore();
  heal(h2_.get_host(), kControllerHost);
  wait_until([&] { return destination_.is_finished(); });
}

TEST_F(MigrationTest, RestoreKeepsASourceInStandbyThatNeitherTheBackupNorAClaimNames) {
  probe_destination();
  h2_.set_paused(true);
  start_restore(backup_, /*replays_effects=*/true);
  finish_restore();
  h2_.set_paused(false);
  EXPECT_EQ(wait_for_outcome(start_request(first_, Operation::kWrite, kX)).code, StatusCode::kOk);
}

// The restore finishes before the source has reported.
TEST_F(MigrationTest, RestoreWithoutLogsKeepsASourceInStandbyThatNoRecordNames) {
  probe_destination();
  for (SimulatedClient* const host : {&h1_, &h2_}) host->set_paused(true);
  restore_backup();
  for (SimulatedClient* const host : {&h1_, &h2_}) host->set_paused(false);
  const StatusCode code = wait_for_outcome(start_request(first_, Operation::kWrite, kX)).code;
  test::expect_known_issue([&] { EXPECT_EQ(code, StatusCode::kOk); });
}

// The backup lacks both attachments and their assignments.
TEST_F(MigrationTest, RestoreWithoutLogsKeepsASourceInStandbyThatReportsDuringIt) {
  probe_destination();
  h2_.set_paused(true);
  start_restore(backup_);
  cluster_.run_for(5s);
  finish_restore();
  h2_.set_paused(false);
  control_plane_.get_assignments().repeat_assignments();
  EXPECT_EQ(wait_for_outcome(start_request(first_, Operation::kWrite, kX)).code, StatusCode::kOk);
  EXPECT_FALSE(get_lease().standby.value().is_source);
}

// The destination dies with the lease, and a restore without logs loses its release and its name.
class LostReleaseTest : public MigrationTest {
 protected:
  void SetUp() override {
    probe_destination();
    control_plane_.execute([&](const auto& logic) {
      return controller::plan_release(logic.state, destination_.get_holder_name());
    });
    h2_.crash(CrashKind::kPowerLoss);
    start_restore(backup_);
    cluster_.run_for(5s);
    finish_restore();
    cluster_.run_for(60s);
    ASSERT_EQ(get_lease().get_attachment_holder(), controller::kUnknownHolder);
    ASSERT_EQ(first_.find_attached_volume()->get_state(), VolumeState::kStandby);
  }
};

TEST_F(LostReleaseTest, SourceTakesTheLeaseAtItsNextRequest) {
  EXPECT_LE(measure_write(first_) / 1ms, 8000);
  EXPECT_EQ(read(first_, kX), x1_);
  wait_until_clean(first_);
}

TEST_F(LostReleaseTest, ReleaseOfTheUnknownHolderGivesAnIdleSourceTheLease) {
  control_plane_.execute([](const auto& logic) {
    return controller::plan_release(logic.state, controller::kUnknownHolder);
  });
  wait_until_clean(first_);
  EXPECT_EQ(read(first_, kX), x1_);
}

TEST_F(LostReleaseTest, RedundancyCheckResumesAnIdleSource) {
  DiskFaults disk_faults{cluster_};
  EXPECT_TRUE(ProgressChecker(cluster_, disk_checker_, disk_faults).check_redundancy());
  EXPECT_TRUE(first_.is_clean());
}

// The source may be dead, and its release lost with the database.
TEST_F(AttachmentTest, RestoreWithoutLogsLeavesNoDestinationWaitingForASilentSource) {
  control_plane_.get_assignments().set_assignment(volume_.name, h2_.get_host(), true);
  const ControlPlane::Backup backup = control_plane_.take_backup();
  LeaseSession& destination = h2_.create_session(volume_);
  destination.request_standby(first_);
  wait_until([&] { return destination.find_attached_volume() != nullptr; });
  h1_.set_paused(true);
  start_restore(backup);
  cluster_.run_for(5s);
  finish_restore();
  wait_until([&] { return destination.is_finished(); });
}

TEST_F(MigrationTest, RestoreWithoutLogsDoesNotReviveAStandbyThatAForcedAttachHasFenced) {
  probe_destination();
  partition(h1_.get_host(), kControllerHost);
  write(attach(h3_), kX);
  for (SimulatedClient* host : {&h2_, &h3_}) host->set_paused(true);
  cluster_.set_controller_available(false);
  heal(h1_.get_host(), kControllerHost);
  start_restore(backup_);
  wait_until([&] { return get_lease().replay.has_value(); });
  finish_restore();
  EXPECT_FALSE(get_standby_info(get_lease()));
  wait_until([&] { return first_.is_finished(); });
}

TEST_F(MigrationTest, RestoreDoesNotReviveAStandbyWhoseReleaseTheBackupOrTheLogsHave) {
  partition(h2_.get_host(), kControllerHost);
  control_plane_.execute([&](const auto& logic) {
    return controller::plan_release(logic.state, destination_.get_holder_name());
  });
  const ControlPlane::Backup later_backup = control_plane_.take_backup();
  h1_.set_paused(true);
  cluster_.set_controller_available(false);
  heal(h2_.get_host(), kControllerHost);
  for (const bool replays_effects : {true, false}) {
    start_restore(replays_effects ? backup_ : later_backup, replays_effects);
    cluster_.run_for(5s);
    EXPECT_FALSE(get_lease().replay && get_lease().replay->standby_claim);
  }
  finish_restore();
  EXPECT_FALSE(get_standby_info(get_lease()));
}

// H2 reaches no member, so H1 has not been fenced when H3 gets the lease.
TEST_F(AttachmentTest, HandoverBeforeEveryPromiseLeavesATakeover) {
  partition(h1_.get_host(), kControllerHost);
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    for (const HostId host : {h2_.get_host(), h3_.get_host()}) partition(host, node.get_host());
  }
  LeaseSession& source = start_attach(h2_);
  wait_until([&] { return source.is_holding(); });
  const auto get_lease = [&] { return cluster_.get_record(volume_).lease; };
  const std::string source_name{get_lease().get_attachment_holder()};
  LeaseSession& destination = h3_.create_session(volume_);
  destination.request_standby(source);
  wait_until([&] { return source.move_application(destination); });
  start_request(destination, Operation::kWrite, kX);
  wait_until([&] { return get_lease().get_attachment_holder() != source_name; });
  EXPECT_TRUE(get_lease().is_takeover);
}

// H1 reaches only A, and H2 hands the lease to H3 before its own wait has ended.
TEST_F(AttachmentTest, EarlyHandoverDoesNotSpareTheDestinationItsWait) {
  h1_.pause_with_clock();
  for (const HostId host : {b_.get_host(), w_.get_host(), kControllerHost})
    partition(host, h1_.get_host());
  partition(h2_.get_host(), a_.get_host());
  partition(h3_.get_host(), a_.get_host());
  LeaseSession& source = attach(h2_);
  LeaseSession& destination = h3_.create_session(volume_);
  destination.request_standby(source);
  wait_until([&] { return source.move_application(destination); });
  write(destination, kX);
  h1_.set_paused(false);
  const PendingOutcome first_read = start_request(first_, Operation::kRead, kX);
  const PendingOutcome second_read = start_request(first_, Operation::kRead, kX);
  cluster_.run_for(1s);
  EXPECT_FALSE(first_read->has_value() || second_read->has_value());
}

}  // namespace
}  // namespace keel::simulation
