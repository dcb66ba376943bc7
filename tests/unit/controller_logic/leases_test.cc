#include "support/witness_slot.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

class LeasesTest : public LogicTest {
 protected:
  void SetUp() override {
    add_nodes(4);
    create_small_volume("a", 2);
  }

  wire::Lease force_attach() {
    return attach_volume({.volume_name = "a", .holder = "other", .is_forced = true});
  }

  // Orders the replacement of the first stripe's witness.
  Member add_candidate() {
    VolumeRecord volume = state.get_volume("a");
    const Member member{MemberId{77}, volume.stripes[0].members[kWitnessSlot].store_id};
    volume.stripes[0].candidate = {member, kWitnessSlot};
    volume.stripes[0].raise_membership_version();
    commit_transaction({state.make_write(volume)});
    return member;
  }

  wire::LeaseReport make_swap_report(const wire::Lease& lease, std::uint64_t report_number) {
    wire::LeaseReport report = make_clean_report(lease, report_number);
    report.stripes[0].swap_membership_version = get_stripe().membership_version;
    return report;
  }
};

TEST_F(LeasesTest, GrantsAreSignedAndDescribeTheMembers) {
  const wire::Lease lease = attach_volume();
  ASSERT_EQ(lease.stripes.size(), 2);
  const wire::StripeGrant& grant = lease.stripes[0];
  EXPECT_EQ(grant.signature, wire::sign_capability(cluster_secret, grant.capability));
  EXPECT_EQ(grant.capability.issued_revision, state.get_revision());
  EXPECT_EQ(grant.capability.volume_block_count, kGiB / 4096);
  EXPECT_FALSE(grant.capability.has_candidate());
  for (const std::uint32_t slot : kTwoCopies.get_members()) {
    const Member& member = get_stripe().members[slot];
    EXPECT_EQ(grant.capability.members[slot],
              (wire::MemberLocation{member.member_id, member.store_id}));
    EXPECT_EQ(grant.endpoints[slot], nodes[get_node_index(member.store_id)].stores[0].endpoint);
  }
}

TEST_F(LeasesTest, OnlyANewVolumeOrAReleasableDetachAvoidsTheTakeoverWait) {
  EXPECT_FALSE(attach_volume().is_takeover);
  wire::Lease lease = force_attach();
  EXPECT_TRUE(lease.is_takeover);

  detach_volume(make_clean_report(lease, 1));
  lease = attach_volume();
  EXPECT_TRUE(lease.is_takeover);

  wire::LeaseReport report = make_clean_report(lease, 1);
  report.is_releasable = true;
  detach_volume(report);
  EXPECT_FALSE(attach_volume().is_takeover);

  // A duplicate of that detach does not release the next lease.
  detach_volume(report);
  EXPECT_TRUE(force_attach().is_takeover);
}

TEST_F(LeasesTest, DigestChangesOnlyWhenItsHolderMustReport) {
  const wire::Lease lease = attach_volume();
  std::string digest = compute_lease_digest(state, lease.holder).digest;
  const auto has_changed = [&] {
    const std::string previous =
        std::exchange(digest, compute_lease_digest(state, lease.holder).digest);
    return previous != digest;
  };
  create_small_volume("b", 2);
  attach_volume(api::AttachRequest{.volume_name = "b", .holder = "other"});
  EXPECT_FALSE(has_changed());

  add_candidate();
  EXPECT_TRUE(has_changed());

  VolumeRecord volume = state.get_volume("a");
  volume.lease.is_report_requested = true;
  commit_transaction({state.make_write(volume)});
  EXPECT_TRUE(has_changed());
  send_report(make_clean_report(lease, 1));

  restart_node(get_node_index(get_stripe().members[0].store_id));
  EXPECT_TRUE(has_changed()) << "a restarted node needs another confirmation";

  force_attach();
  EXPECT_TRUE(has_changed());
}

TEST_F(LeasesTest, ForceFencesThePreviousHolder) {
  const wire::Lease first = attach_volume();
  EXPECT_ERROR(attach_volume(), kConflict, "--force");
  const wire::Lease second = force_attach();
  EXPECT_GT(second.lease_epoch, first.lease_epoch);
  EXPECT_TRUE(send_report(make_clean_report(first, 1)).is_fenced);
  EXPECT_FALSE(send_report(make_clean_report(second, 1)).is_fenced);
}

TEST_F(LeasesTest, RepeatedAttachReturnsItsLeaseButNeverTakesItBack) {
  const api::AttachRequest request{
      .volume_name = "a", .holder = "host", .is_forced = true, .request_id = "1"};
  const wire::Lease lease = attach_volume(request);
  const wire::Lease repeated = attach_volume(request);
  EXPECT_EQ(repeated.stripes, lease.stripes);
  EXPECT_FALSE(repeated.is_takeover);
  force_attach();
  EXPECT_ERROR(attach_volume(request), kConflict, "already ended");
}

TEST_F(LeasesTest, DelayedForcedAttachFencesNoLaterHolder) {
  api::AttachRequest request{.volume_name = "a",
                             .holder = "host",
                             .is_forced = true,
                             .attach_epoch_max = force_attach().lease_epoch};
  const wire::Lease successor = force_attach();
  EXPECT_ERROR(attach_volume(request), kConflict, "attach_epoch_max");
  EXPECT_FALSE(send_report(make_clean_report(successor, 1)).is_fenced);
  request.attach_epoch_max = successor.lease_epoch;
  EXPECT_GT(attach_volume(request).lease_epoch, successor.lease_epoch);
}

TEST_F(LeasesTest, RestartedHolderReattachesOnlyIfTheVolumeHasNotMoved) {
  const wire::Lease first = attach_volume();
  api::AttachRequest request{"a", "host", false, first.lease_epoch, first.volume_id};
  const wire::Lease second = attach_volume(request);
  EXPECT_GT(second.lease_epoch, first.lease_epoch);
  EXPECT_TRUE(second.is_takeover);

  request.expected_lease_epoch = second.lease_epoch;
  request.expected_volume_id = VolumeId{1};
  EXPECT_ERROR(attach_volume(request), kConflict, "created again");
  request.expected_volume_id.reset();
  detach_volume(make_clean_report(force_attach(), 1));
  EXPECT_ERROR(attach_volume(request), kConflict, "expected_lease_epoch=2");
}

TEST_F(LeasesTest, StaleStateNeverFences) {
  const ClusterState before_creation = state;
  create_small_volume("b");
  const ClusterState before_attach = state;
  const wire::Lease lease = attach_volume("b");
  const api::HolderReport report{make_clean_report(lease, 1),
                                 api::get_grants_revision(lease.stripes)};
  EXPECT_FALSE(build_lease_update(get_context(before_creation), report).is_fenced);
  EXPECT_FALSE(build_lease_update(get_context(before_attach), report).is_fenced);
  EXPECT_FALSE(build_lease_update(get_context(before_attach), {report.report}).is_fenced);
}

TEST_F(LeasesTest, RepeatedAndDelayedReportsWriteNothing) {
  const wire::Lease lease = attach_volume();
  wire::LeaseReport degraded = make_clean_report(lease, 2);
  degraded.stripes[0].is_clean = false;
  send_report(degraded);
  const Revision revision = state.get_revision();
  send_report(degraded);
  send_report(make_clean_report(lease, 1));
  EXPECT_EQ(state.get_revision(), revision);
  EXPECT_FALSE(get_stripe().is_clean);
}

TEST_F(LeasesTest, UpdatesCarryOnlyChangedGrants) {
  const wire::Lease lease = attach_volume();
  const wire::LeaseReport report = make_clean_report(lease, 1);
  Revision revision = api::get_grants_revision(lease.stripes);
  advance_time(2s);
  EXPECT_TRUE(send_report(report, revision).grants.empty());

  add_candidate();
  auto grants = send_report(report, revision).grants;
  ASSERT_EQ(grants.size(), 1);
  EXPECT_TRUE(grants[0].capability.has_candidate());
  EXPECT_EQ(grants[0].capability.replaced_slot, kWitnessSlot);
  revision = api::get_grants_revision(grants, revision);

  const Member member = get_stripe().members[0];
  api::StoreHeartbeat& store = nodes[get_node_index(member.store_id)].stores[0];
  store.endpoint.port = 9;
  store.statistics.corrupt_member_ids = {member.member_id};
  advance_time(1s);
  grants = send_report(report, revision).grants;
  ASSERT_FALSE(grants.empty());
  EXPECT_EQ(grants[0].endpoints[0].port, 9);
  EXPECT_TRUE(grants[0].needs_inspection);
}

TEST_F(LeasesTest, SwapAppliesOnceAndRaisesTheVersion) {
  const wire::Lease lease = attach_volume();
  const Member candidate = add_candidate();
  wire::LeaseReport report = make_swap_report(lease, 1);
  const wire::StripeGrant grant = send_report(report).grants[0];
  EXPECT_GT(grant.membership_version, report.stripes[0].swap_membership_version);
  EXPECT_EQ(grant.capability.members[kWitnessSlot].member_id, candidate.member_id);
  EXPECT_FALSE(grant.capability.has_candidate());
  EXPECT_FALSE(get_stripe().is_clean);

  // The holder has not seen the answer, and the leader has already ordered another replacement.
  add_candidate();
  ++report.report_number;
  EXPECT_TRUE(send_report(report).grants[0].capability.has_candidate());
}

TEST_F(LeasesTest, DelayedSwapCannotApplyAfterATakeover) {
  const wire::Lease lease = attach_volume();
  add_candidate();
  const api::HolderReport report{make_swap_report(lease, 1)};
  const Transaction delayed_swap = plan_reports(get_context(), {&report, 1});
  force_attach();
  EXPECT_FALSE(commit_transaction(delayed_swap));
  EXPECT_TRUE(send_report(report.report).is_fenced);
  EXPECT_TRUE(get_stripe().candidate);
}

TEST_F(LeasesTest, CandidateOnAWipedStoreIsNotSwappedIn) {
  const wire::Lease lease = attach_volume();
  const auto members = get_stripe().members;
  wipe_node(get_node_index(add_candidate().store_id));
  const wire::LeaseReport report = make_swap_report(lease, 1);
  EXPECT_GT(send_report(report).grants[0].membership_version,
            report.stripes[0].swap_membership_version);
  EXPECT_EQ(get_stripe().members, members);
}

TEST_F(LeasesTest, LargeBatchTakesSeveralTransactions) {
  std::vector<api::HolderReport> reports;
  reports.reserve(120);
  for (int index = 0; index < 120; ++index)
    reports.push_back(
        {make_clean_report(attach_volume(create_small_volume(std::to_string(index)).name), 1)});
  reports.insert(reports.begin(), reports.front());
  const std::uint64_t revision = to_integer(state.get_revision());
  execute_plan([&](const Context& context) { return plan_reports(context, reports); });
  EXPECT_EQ(to_integer(state.get_revision()) - revision, 3);
}

TEST_F(LeasesTest, ReportWithAWrongStripeCountIsRejected) {
  wire::LeaseReport report = make_clean_report(attach_volume(), 1);
  report.stripes.emplace_back();
  EXPECT_ERROR(send_report(report), kInvalidArgument, "has 3 stripes; expected 2");
}

TEST_F(LeasesTest, ReportWithAWrongStripeCountRevealsNoNameToAnotherHost) {
  api::HolderReport report{make_clean_report(attach_volume(), 1)};
  report.report.stripes.emplace_back();
  Context context = get_context();
  context.host_name = "other";
  EXPECT_TRUE(plan_reports(context, {&report, 1}).empty());
  EXPECT_TRUE(build_lease_update(context, report).is_fenced);
  EXPECT_TRUE(plan_detach(context, report.report).empty());
}

}  // namespace
}  // namespace keel::controller
