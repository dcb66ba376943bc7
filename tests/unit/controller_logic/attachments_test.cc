#include "control_plane/controller/logic/leases/attachments.h"

#include "control_plane/controller/logic/leases/leases.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

class AttachmentsTest : public PlannerTest {
 protected:
  AttachmentsTest() {
    add_nodes(3);
    create_small_volume("a");
  }

  static wire::LeaseReport make_report(const wire::Lease& lease, std::uint64_t report_number) {
    wire::LeaseReport report = make_clean_report(lease, report_number);
    report.attach_epoch = lease.lease_epoch;
    return report;
  }
  static wire::LeaseReport make_standby_report(const wire::Lease& lease, bool has_requests) {
    wire::LeaseReport report = make_report(lease, 1);
    report.suspension = {lease.holder, /*is_standby=*/true, has_requests};
    return report;
  }

  wire::Lease restart(const wire::Lease& lease, bool has_predecessor_exited) {
    return attach_volume({.volume_name = "a",
                          .holder = lease.holder,
                          .expected_lease_epoch = lease.lease_epoch,
                          .has_predecessor_exited = has_predecessor_exited});
  }
  wire::Lease attach_standby() {
    return attach_volume({.volume_name = "a", .holder = "agent@destination/1", .is_standby = true});
  }
  const LeaseRecord& get_lease() const { return state.get_volume("a").lease; }

  void start_repair_lease() {
    VolumeRecord volume = state.get_volume("a");
    start_lease(volume, HolderKind::kRepair, "leader");
    ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  }
  void release_host(const char* host) {
    execute_plan([&](const Context& context) { return plan_release(context.state, host); });
  }
  // Returns the source, which is in standby afterwards.
  wire::Lease hand_over_lease() {
    wire::Lease source = attach_volume();
    attach_standby();
    send_report(make_standby_report(source, /*has_requests=*/false));
    EXPECT_EQ(get_lease().holder, "agent@destination/1");
    return source;
  }
};

TEST_F(AttachmentsTest, RestartSkipsTheWaitOnlyIfThePredecessorFinishedItsOwnAndExited) {
  wire::Lease lease = restart(attach_volume(), /*has_predecessor_exited=*/true);
  EXPECT_FALSE(lease.is_takeover);
  lease = restart(lease, /*has_predecessor_exited=*/false);
  EXPECT_TRUE(lease.is_takeover);
  lease = restart(lease, /*has_predecessor_exited=*/true);
  EXPECT_TRUE(lease.is_takeover);

  wire::LeaseReport report = make_report(lease, 1);
  report.is_exclusive = true;
  send_report(report);
  EXPECT_FALSE(restart(lease, /*has_predecessor_exited=*/true).is_takeover);
  EXPECT_FALSE(get_stripe().is_clean);
}

TEST_F(AttachmentsTest, ImpliedHostIsNotFencedFromAnAttachmentWithoutAHolderName) {
  const wire::Lease lease = attach_volume(api::AttachRequest{"a", "agent@host/1"});
  start_repair_lease();
  VolumeRecord volume = state.get_volume("a");
  volume.lease.former_holder.clear();
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  api::AttachRequest request{.volume_name = "a",
                             .holder = lease.holder,
                             .expected_lease_epoch = lease.lease_epoch,
                             .expected_volume_id = lease.volume_id,
                             .request_id = "resume",
                             .protocol_version = wire::kProtocolVersion};
  Context context = get_context();
  context.host_name = "host";
  context.sees_attached_volumes = true;
  EXPECT_ERROR(plan_attach(context, request), kPermissionDenied, "keel volume assign");
  request.expected_volume_id.reset();
  EXPECT_ERROR(plan_attach(context, request), kNotFound, "does not exist");
}

TEST_F(AttachmentsTest, RestoredStandbyGetsTheLeaseOfASourceThatWasReleasedBeforeItsReport) {
  const wire::Lease source = attach_volume(api::AttachRequest{"a", "agent@source/1"});
  const wire::Lease standby = attach_standby();
  VolumeRecord volume = state.get_volume("a");
  end_lease(volume, /*is_releasable=*/false);
  restore_attachment(volume, source.lease_epoch);
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  release_host("source");

  // A holder may have writes in flight, so only a report from standby counts.
  EXPECT_TRUE(send_report(make_report(standby, 1)).is_fenced);
  EXPECT_FALSE(send_report(make_standby_report(standby, /*has_requests=*/true)).is_fenced);
  EXPECT_EQ(get_lease().holder, "agent@destination/1");
  EXPECT_TRUE(get_lease().is_takeover);
  EXPECT_TRUE(send_report(make_report(source, 1)).is_fenced);
}

TEST_F(AttachmentsTest, StandbyNeedsAHolderAndGetsNoUsableGrant) {
  EXPECT_ERROR(attach_standby(), kConflict, "without --standby");
  const wire::Lease source = attach_volume();
  const wire::Lease standby = attach_standby();
  EXPECT_TRUE(standby.is_standby);
  EXPECT_EQ(standby.stripes.front().member_signatures.front(), wire::Digest{});
  EXPECT_EQ(standby.stripes.front().signature, wire::Digest{});
  EXPECT_EQ(get_lease().epoch, source.lease_epoch);
  EXPECT_ERROR(attach_volume({.volume_name = "a", .holder = "third", .is_standby = true}),
               kConflict, "in standby on");
  EXPECT_TRUE(send_report(make_standby_report(standby, /*has_requests=*/true)).grants.empty());
}

TEST_F(AttachmentsTest, StandbySurvivesRestartsButNoForcedAttach) {
  const wire::Lease source = attach_volume();
  const wire::Lease exited_standby = attach_standby();
  EXPECT_FALSE(restart(source, /*has_predecessor_exited=*/true).is_standby);
  const wire::Lease standby = restart(exited_standby, /*has_predecessor_exited=*/true);
  EXPECT_TRUE(standby.is_standby);
  EXPECT_TRUE(send_report(make_standby_report(exited_standby, false)).is_fenced);
  EXPECT_FALSE(send_report(make_standby_report(standby, false)).is_fenced);
  attach_volume({.volume_name = "a", .holder = "third", .is_forced = true});
  EXPECT_TRUE(send_report(make_standby_report(standby, false)).is_fenced);
}

TEST_F(AttachmentsTest, DelayedReportDoesNotResumeADetachedAttachment) {
  const wire::Lease lease = attach_volume();
  wire::LeaseReport report = make_report(lease, 1);
  report.suspension = {lease.holder};
  EXPECT_TRUE(send_report(report).next_lease);
  detach_volume(report);
  EXPECT_TRUE(send_report(report).is_fenced);
  EXPECT_EQ(get_lease().holder_kind, HolderKind::kNone);
}

TEST_F(AttachmentsTest, ReleaseFindsASourceWhoseLeaseARepairHasTaken) {
  attach_volume(api::AttachRequest{"a", "agent@source/1"});
  attach_standby();
  start_repair_lease();
  release_host("source");
  EXPECT_EQ(get_lease().holder, "agent@destination/1");
}

TEST_F(AttachmentsTest, ReleaseEndsOnlyTheAttachmentsOfOneHostAndKeepsTheWait) {
  const wire::Lease source = attach_volume(api::AttachRequest{"a", "agent@source/1"});
  attach_standby();
  release_host("sour");
  EXPECT_EQ(get_lease().holder, "agent@source/1");
  release_host("source");
  EXPECT_EQ(get_lease().holder, "agent@destination/1");
  EXPECT_TRUE(get_lease().is_takeover);
  EXPECT_TRUE(send_report(make_report(source, 1)).is_fenced);
  release_host("agent@destination/1");
  EXPECT_TRUE(attach_volume().is_takeover);
}

TEST_F(AttachmentsTest, VolumeStaysAttachedAfterARepairHasTakenItsLease) {
  const wire::Lease lease = attach_volume();
  start_repair_lease();
  EXPECT_ERROR(plan_delete(get_context(), lease.volume_id), kConflict, "is attached to \"host\"");
  EXPECT_EQ(describe_volume(get_context(), state.get_volume("a")).holder, "host");
  EXPECT_EQ(get_status().attached_volume_count, 1);
  EXPECT_ERROR(attach_volume(api::AttachRequest{"a", "other"}), kConflict, "--force");
  EXPECT_TRUE(attach_standby().is_standby);
}

TEST_F(AttachmentsTest, RestartResumesNeitherAReleasedNorADetachedAttachment) {
  wire::Lease lease = attach_volume();
  release_host("host");
  EXPECT_ERROR(restart(lease, /*has_predecessor_exited=*/true), kConflict, "expected_lease_epoch");
  lease = attach_volume({.volume_name = "a", .holder = "host", .is_forced = true});
  detach_volume(make_report(lease, 1));
  EXPECT_ERROR(restart(lease, /*has_predecessor_exited=*/true), kConflict, "has ended");
}

// A holder takes a later lease with its own attach_epoch for a repair, and waits for a controller.
TEST_F(AttachmentsTest, RepairAfterAReleaseDoesNotNameTheReleasedAttachment) {
  const wire::Lease lease = attach_volume();
  release_host("host");
  const std::optional<LeaseEpoch> attach_epoch = run_planner(1s).at(0).stripes[0].attach_epoch;
  ASSERT_TRUE(attach_epoch);
  EXPECT_NE(attach_epoch, lease.lease_epoch);
}

// The agent sends such a detach if its first one has reached no controller.
TEST_F(AttachmentsTest, DetachWithoutTheHoldersReportLeavesNoStripeClean) {
  const wire::Lease lease = attach_volume();
  send_report(make_report(lease, 1));
  detach_volume({.volume_id = lease.volume_id, .lease_epoch = lease.lease_epoch});
  EXPECT_FALSE(get_stripe().is_clean);
}

TEST_F(AttachmentsTest, HostIsNeitherItsOwnStandbyNorTheDestinationOfItsOwnMigration) {
  const api::AttachRequest request{.volume_name = "a", .holder = "host", .is_standby = true};
  const wire::Lease lease = attach_volume();
  EXPECT_ERROR(attach_volume(request), kConflict, "without --standby");
  detach_volume(make_report(lease, 1));
  hand_over_lease();
  EXPECT_ERROR(attach_volume(request), kConflict, "is the source");
}

TEST_F(AttachmentsTest, SourceFencesASilentDestinationAfterSixSeconds) {
  wire::LeaseReport report = make_standby_report(hand_over_lease(), /*has_requests=*/true);
  send_report(report);
  run_planner(5s);
  EXPECT_EQ(get_lease().holder, "agent@destination/1");
  run_planner(1s);
  EXPECT_EQ(get_lease().holder, "host");
}

TEST_F(AttachmentsTest, SourceContinuesWithinEightSecondsIfTheDestinationFailsAfterOneReport) {
  send_report(make_standby_report(hand_over_lease(), /*has_requests=*/true));
  send_report(make_clean_report(build_lease(get_context(), state.get_volume("a")), 1));
  run_planner(6s);
  EXPECT_EQ(get_lease().holder, "agent@destination/1");
  run_planner(1s);
  EXPECT_EQ(get_lease().holder, "host");
}

}  // namespace
}  // namespace keel::controller
