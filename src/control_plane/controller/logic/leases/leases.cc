#include "control_plane/controller/logic/leases/leases.h"

#include <absl/algorithm/container.h>
#include <absl/hash/hash.h>
#include <fmt/format.h>

#include "common/base/geometry.h"
#include "control_plane/api/protocol_version.h"
#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/lease_claims.h"
#include "control_plane/controller/logic/metering/io_account.h"
#include "control_plane/controller/logic/repair/absent_members.h"
#include "control_plane/controller/logic/repair/conversion.h"
#include "control_plane/controller/logic/repair/maintenance.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "control_plane/controller/logic/restore/restore.h"
#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/snapshot_groups.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// The latest change of anything in the stripe's grant. The membership has been the same since, so
// all its members existed at this revision.
Revision get_issued_revision(const ClusterState& state, const StripeRecord& stripe) {
  Revision revision = stripe.grant_revision;
  visit_members(stripe, [&](const Member& member, std::uint32_t) {
    revision = std::max(revision, state.get_store(member.store_id).record.grant_revision);
  });
  return revision;
}

// Calls visitor(member, slot) for the members, then for any candidate with kCandidateSlot.
void visit_grant_slots(const StripeRecord& stripe, auto&& visitor) {
  for (const std::uint32_t slot : stripe.get_layout().get_members())
    visitor(stripe.members[slot], slot);
  if (stripe.candidate) visitor(stripe.candidate->member, kCandidateSlot);
}

void sign_grant(const Context& context, const StripeRecord& stripe, wire::StripeGrant& grant) {
  grant.signature = wire::sign_capability(context.cluster_secret, grant.capability);
  visit_grant_slots(stripe, [&](const Member& member, std::uint32_t slot) {
    const wire::NodeKey key = wire::derive_node_key(
        context.cluster_secret, context.state.get_store(member.store_id).node_name);
    grant.member_signatures[slot] = wire::sign_capability(key, grant.capability);
  });
}

wire::StripeGrant build_grant(const Context& context, const VolumeRecord& volume,
                              std::uint32_t stripe_index) {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  wire::StripeGrant grant{.volume_size_bytes = volume.get_granted_allocation().size_bytes};
  grant.last_snapshot_id = volume.last_snapshot_id;
  grant.is_snapshot_pending = volume.is_snapshot_pending;
  grant.snapshot_barrier = find_snapshot_barrier(volume);
  grant.capability = {
      .volume_id = volume.volume_id,
      .issued_revision = get_issued_revision(context.state, stripe),
      .lease_epoch = volume.lease.epoch,
      .stripe_index = stripe_index,
      .stripe_count = static_cast<std::uint32_t>(volume.stripes.size()),
      .replaced_slot = stripe.candidate ? stripe.candidate->replaced_slot : 0,
      .volume_block_count = divide_rounding_up(grant.volume_size_bytes, kBlockBytes),
      .qos = volume.get_granted_qos(),
      .origin = volume.get_origin(stripe),
      .is_read_only = volume.is_reader,
      .copy_count = stripe.get_layout().get_copy_count(),
      .ancestors = stripe.ancestors.value_or(Ancestors{})};
  visit_grant_slots(stripe, [&](const Member& member, std::uint32_t slot) {
    grant.capability.members[slot] = {member.member_id, member.store_id};
    const StoreRecord& store = context.state.get_store(member.store_id).record;
    grant.first_generations[slot] = store.first_generation;
    grant.endpoints[slot] = store.heartbeat.endpoint;
  });
  sign_grant(context, stripe, grant);
  grant.member_progress = stripe.member_progress;
  grant.is_progress_complete = stripe.is_progress_complete;
  grant.abandoned_members = stripe.abandoned_members;
  grant.membership_version = stripe.membership_version;
  grant.needs_inspection = needs_inspection(context.state, stripe);
  grant.given_up_slots = stripe.filter_slots(&Member::is_given_up);
  grant.leaving_slots = stripe.leaving_slots;
  if (stripe.may_have_two_copies) grant.may_have_two_copies = true;
  grant.avoided_slot = find_avoided_slot(context.state, stripe);
  grant.p99_budget_us = volume.tier.p99_budget_us;
  if (volume.lease.attach_epoch != volume.lease.epoch)
    grant.attach_epoch = volume.lease.attach_epoch;
  grant.standby = get_standby_info(volume.lease);
  grant.is_handover_requested = volume.lease.is_handover_requested();
  return grant;
}

std::vector<wire::StripeGrant> build_grants(const Context& context, const VolumeRecord& volume,
                                            Revision after_revision = {}) {
  std::vector<wire::StripeGrant> grants;
  for (std::uint32_t index = 0; index < volume.stripes.size(); ++index)
    if (get_issued_revision(context.state, volume.stripes[index]) > after_revision)
      grants.push_back(build_grant(context, volume, index));
  return grants;
}

// Returns the snapshots from which the reader's descends, the oldest first. They exclude those
// whose later writes a rollback has discarded, because sequences do not show that change.
std::vector<wire::BaseSnapshot> list_base_snapshots(const ClusterState& state,
                                                    const VolumeRecord& reader) {
  std::vector<wire::BaseSnapshot> bases;
  for (const auto& [volume_id, last_snapshot_id] : list_base_ranges(state, *reader.origin)) {
    for (const auto& [snapshot_id, snapshot] : state.get_snapshots(volume_id)) {
      if (snapshot_id > last_snapshot_id || snapshot_id == reader.origin->snapshot_id) break;
      bases.push_back({.snapshot_id = snapshot_id, .name = snapshot.name});
      for (const SnapshotStripe& stripe : snapshot.stripes)
        bases.back().sequences.push_back(stripe.sequence);
    }
  }
  std::ranges::sort(bases, {}, &wire::BaseSnapshot::snapshot_id);
  return bases;
}

// Returns the volume if `report` is from its current holder.
const VolumeRecord* find_held_volume(const Context& context, const wire::LeaseReport& report) {
  const VolumeRecord* volume = context.state.find_volume(report.volume_id);
  if (volume == nullptr || volume->lease.holder_kind == HolderKind::kNone ||
      volume->lease.epoch != report.lease_epoch) {
    return nullptr;
  }
  if (!report.stripes.empty() && report.stripes.size() != volume->stripes.size()) {
    if (!context.is_visible(*volume)) return nullptr;
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the report of volume \"{}\" has {} stripes; expected {}", volume->name,
                            report.stripes.size(), volume->stripes.size()));
  }
  return volume;
}

void keep_replaced_member(const Member& replaced, std::uint32_t slot, StripeRecord& stripe) {
  stripe.replaced_member.reset();
  if (!replaced.is_lost) stripe.replaced_member = {{replaced.member_id, replaced.store_id}, slot};
}

// Raises the version even if there is nothing to swap in, because that is the holder's answer.
void apply_swap(const Context& context, StripeRecord& stripe) {
  const std::optional<Candidate> candidate = stripe.candidate.take_value();
  const bool is_intact = candidate && !candidate->member.is_lost &&
                         context.state.get_store(candidate->member.store_id).is_current;
  if (const std::optional<SlotSet> slots = std::exchange(stripe.leaving_slots, std::nullopt)) {
    // Without the answer, the holder can fail over with the leaving replica alone. Both others may
    // also have failed since its request.
    keep_replaced_member(stripe.members[slots->front()], kCandidateSlot, stripe);
    remove_copy(stripe, *slots);
  } else if (is_intact && candidate->replaced_slot == kCandidateSlot) {
    stripe.replaced_member.reset();
    add_copy(stripe, candidate->member, make_missing_member(context.generate_id<MemberId>()));
  } else if (is_intact) {
    const std::uint32_t slot = candidate->replaced_slot;
    keep_replaced_member(std::exchange(stripe.members[slot], candidate->member), slot, stripe);
    stripe.confirmed_generations[slot] = 0;
  }
  stripe.raise_membership_version();
}

void apply_stripe_report(const Context& context, const wire::StripeReport& report,
                         StripeRecord& stripe) {
  visit_members(stripe, [&](Member& member, std::uint32_t) {
    member.is_lost |= absl::c_linear_search(report.lost_member_ids, member.member_id);
  });
  if (!report.swap_membership_version && (report.is_available || !stripe.keeps_removed_replica()))
    stripe.replaced_member.reset();
  stripe.may_have_two_copies &= !report.is_available;
  if (report.swap_membership_version == stripe.membership_version) apply_swap(context, stripe);
  // A holder that is waiting for the answer to a swap describes the previous membership.
  stripe.is_clean = report.is_clean && !report.swap_membership_version &&
                    absl::c_none_of(stripe.members, std::mem_fn(&Member::is_lost));
  for (std::uint32_t slot = 0; !report.swap_membership_version && slot < stripe.members.size();
       ++slot) {
    stripe.confirmed_generations[slot] =
        std::max(stripe.confirmed_generations[slot], report.confirmed_generations[slot]);
  }
  stripe.is_available = report.is_available;
  stripe.full_member_id = report.full_member_id;
  stripe.is_isolated = report.is_isolated.value_or(false);
  stripe.needs_replica_renewal = report.needs_replica_renewal.value_or(false);
  stripe.needs_witness = report.needs_witness && !report.swap_membership_version;
  if (report.is_available && !report.is_converting) stripe.excluded_slots = report.excluded_slots;
  if (report.member_progress && report.member_progress->size() <= stripe.members.size()) {
    stripe.member_progress = *report.member_progress;
    stripe.has_final_progress = true;
  }
  apply_absences(report, stripe);
}

// Unlike is_clean, this does not depend on the witnesses.
bool has_current_replicas(const wire::StripeReport& report, QuorumLayout layout) {
  return report.is_available && report.excluded_slots == layout.get_witnesses() &&
         !report.swap_membership_version;
}

// Adds the writes of other records than `volume` to `transaction`.
void apply_report(const Context& context, const wire::LeaseReport& report, VolumeRecord& volume,
                  Transaction& transaction) {
  const bool was_moving = volume.has_destination();
  apply_barrier_progress(report, volume);
  complete_snapshot(context.state, report, volume, transaction);
  for (std::size_t index = 0; index < report.stripes.size(); ++index) {
    StripeRecord& stripe = volume.stripes[index];
    apply_stripe_report(context, report.stripes[index], stripe);
    if (has_current_replicas(report.stripes[index], stripe.get_layout()))
      stripe.replicated_snapshot_id = volume.get_last_complete_snapshot_id();
  }
  finish_conversion(volume);
  volume.lease.report_number = report.report_number;
  volume.lease.is_takeover &= !report.is_exclusive;
  if (volume.interim_allocation && was_moving && !volume.has_destination()) {
    volume.interim_allocation.reset();
    volume.reissue_grants();
  }
}

// The leader would decide too, but later.
Transaction plan_group_decisions(const ClusterState& state,
                                 std::span<const api::HolderReport> reports) {
  for (const api::HolderReport& report : reports) {
    const VolumeRecord* volume = state.find_volume(report.report.volume_id);
    if (volume == nullptr) continue;
    if (Transaction decision = plan_group_decision(state, *volume); !decision.empty())
      return decision;
  }
  return {};
}

// Returns whether the volume's latest attach is in standby, and has never had the lease.
bool is_new_standby(const LeaseRecord& lease) {
  return lease.standby && lease.standby->attach_epoch > lease.attach_epoch &&
         lease.standby->last_lease_epoch == LeaseEpoch{};
}

void describe_ended_lease(const Context& context, const VolumeRecord& volume,
                          const wire::LeaseReport& report, api::LeaseUpdate& update) {
  const LeaseRecord& lease = volume.lease;
  if (!is_active_attachment(lease, report.attach_epoch)) {
    update.is_fenced = !is_standby_attachment(lease, report.attach_epoch) &&
                       !confirms_restored_standby(lease, report);
  } else if (lease.holder_kind == HolderKind::kClient && !context.state.is_restoring()) {
    update.next_lease = {lease.epoch, lease.is_takeover};
    update.grants = build_grants(context, volume);
  } else {
    update.is_suspended = !report.suspension;
  }
}

}  // namespace

Transaction plan_attach(const Context& context, const api::AttachRequest& request) {
  api::validate_new_name("holder", request.holder);
  api::check_protocol_version(request.holder, request.protocol_version.value());
  api::check_release(fmt::format("holder \"{}\"", request.holder), request.release.value(),
                     context.state.get_feature_level());
  api::validate_name("request_id", request.request_id.value_or(""));
  if (request.expected_lease_epoch) check_volume_history(context.state);
  VolumeRecord volume = get_attachment_record(context, request);
  check_not_deleting(context.state, volume.is_reader
                                        ? *context.state.find_volume(volume.origin->volume_id)
                                        : volume);
  const bool is_new_reader = context.state.find_volume(volume.volume_id) == nullptr;
  LeaseRecord& lease = volume.lease;
  std::vector<std::string>& request_ids = lease.attach_request_ids;
  if (absl::c_linear_search(request_ids, *request.request_id) ||
      (is_new_reader && context.state.is_deleted_creation(volume.tenant, *request.request_id))) {
    const bool is_current =
        is_new_standby(lease) ||
        (lease.holder_kind == HolderKind::kClient && lease.epoch == lease.attach_epoch &&
         lease.holder == request.holder && !request.is_standby);
    if (is_current && request_ids.back() == *request.request_id) return {};
    throw Error(StatusCode::kConflict,
                fmt::format("this request attached volume \"{}\", but its lease has already ended; "
                            "attach again",
                            volume.name));
  }
  record_initial_generations(context.state, volume);
  start_attachment(volume, admit_backup_attach(context, request, volume));
  lease.holder_releases = lease.list_holder_releases();
  for (HolderRelease& entry : lease.holder_releases)
    if (entry.holder == request.holder) entry.release = *request.release;
  // A controller that cannot build the lease must not fence the current holder.
  context.cluster_keys->unwrap_key(volume.volume_key);
  append_request_id(request_ids, *request.request_id);
  Transaction transaction;
  if (is_new_reader) add_parent_condition(context.state, volume, transaction);
  transaction.push_back(context.state.make_write(std::move(volume)));
  return transaction;
}

wire::Lease build_lease(const Context& context, const VolumeRecord& volume) {
  wire::Lease lease{.volume_id = volume.volume_id,
                    .lease_epoch = volume.lease.epoch,
                    .size_bytes = volume.get_granted_allocation().size_bytes,
                    .volume_key = context.cluster_keys->unwrap_key(volume.volume_key),
                    .is_takeover = volume.lease.is_takeover,
                    .holder = volume.lease.holder,
                    .volume_name = volume.name,
                    .tenant = volume.tenant};
  lease.stripes = build_grants(context, volume);
  if (volume.image_key) lease.image_key = context.cluster_keys->unwrap_key(*volume.image_key);
  if (volume.lineage) lease.lineage_id = volume.lineage->lineage_id;
  if (volume.is_reader) lease.base_snapshots = list_base_snapshots(context.state, volume);
  return lease;
}

wire::Lease build_attach_reply(const Context& context, const VolumeRecord& volume) {
  wire::Lease lease = build_lease(context, volume);
  if (!volume.lease.standby || !is_new_standby(volume.lease)) return lease;
  lease.is_standby = true;
  lease.lease_epoch = volume.lease.standby->attach_epoch;
  lease.holder = volume.lease.standby->holder;
  for (wire::StripeGrant& grant : lease.stripes) {
    grant.capability.lease_epoch = lease.lease_epoch;
    grant.attach_epoch.reset();
    grant.signature = {};
    grant.member_signatures = {};
  }
  return lease;
}

Transaction plan_reports(const Context& context, std::span<const api::HolderReport> reports) {
  const ClusterState& state = context.state;
  if (reports.size() > api::kBatchReportCountMax) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the batch has {} reports; expected at most {}", reports.size(),
                            api::kBatchReportCountMax));
  }
  Transaction transaction = plan_claims(context, reports);
  if (!transaction.empty()) return transaction;
  std::set<VolumeId> written_volume_ids;
  std::optional<Placer> placer;
  bool has_booked = false;
  for (const auto& [report, grants_revision, activity, claim] : reports) {
    // The holder repeats its whole report once it has the grants of the verified volume.
    if (state.precedes_restore(grants_revision)) continue;
    const VolumeRecord* current = find_held_volume(context, report);
    if (current == nullptr || !context.is_visible(*current) ||
        report.report_number < current->lease.report_number)
      continue;
    const bool is_new = report.report_number != current->lease.report_number;
    // The whole report was skipped during a restore, and follows again under the same number.
    if (is_new && report.stripes.empty()) continue;
    const std::optional<Revision> update_revision = current->lease.unconfirmed_update_revision;
    const bool confirms_update = update_revision && grants_revision >= *update_revision;
    if (!is_new && !confirms_update && !current->lease.is_report_requested) continue;
    if (!written_volume_ids.insert(report.volume_id).second) continue;

    VolumeRecord volume = *current;
    if (confirms_update) volume.lease.unconfirmed_update_revision.reset();
    if (is_new) apply_report(context, report, volume, transaction);
    // Requests wait for the candidate, so the answer to this report has it.
    if (absl::c_any_of(volume.stripes, std::mem_fn(&StripeRecord::needs_witness)))
      has_booked |=
          add_witness_candidates(context, volume, placer ? *placer : placer.emplace(context));
    volume.lease.confirmed_revision = kCommitRevision;
    volume.lease.is_report_requested = false;
    transaction.push_back(state.make_write(std::move(volume)));
    if (transaction.size() >= kTransactionVolumeCountMax) break;
  }
  if (has_booked) transaction.push_back(state.make_admission_write());
  if (transaction.empty()) transaction = plan_group_decisions(state, reports);
  return transaction.empty() ? plan_suspensions(context, reports) : transaction;
}

api::LeaseUpdate build_lease_update(const Context& context, const api::HolderReport& report) {
  const ClusterState& state = context.state;
  api::LeaseUpdate update{report.report.volume_id, report.report.lease_epoch};
  // The holder knows a later revision than this state, which therefore proves nothing.
  // Neither does a database that may have replaced a lost one.
  if (report.grants_revision > state.get_revision() || !state.has_volume_history()) return update;
  const std::optional<wire::Suspension>& suspension = report.report.suspension;
  const VolumeRecord* volume = state.find_volume(update.volume_id);
  const bool is_held = find_held_volume(context, report.report) != nullptr;
  if (state.is_restoring()) {
    const bool is_standby = is_standby_report(report.report);
    update.needs_claim =
        !report.claim &&
        (is_standby ? needs_standby_claim(state, update.volume_id, report.grants_revision)
                    : needs_claim(state, update.volume_id, update.lease_epoch));
    if (report.claim && !is_standby)
      update.claim_error = find_claim_error(context, *report.claim).value_or("");
    // A member that has lost its promise of that later lease serves as soon as the restore ends.
    update.is_suspended =
        !suspension &&
        get_epoch(state.get_orphans().find_promised_view_id(update.volume_id)) > update.lease_epoch;
    if (is_held || volume == nullptr || volume->provenance != Provenance::kClaim ||
        volume->lease.epoch < update.lease_epoch) {
      return update;
    }
  }
  if (volume == nullptr) {
    update.is_fenced = true;
  } else if (is_held) {
    update.grants = build_grants(context, *volume, report.grants_revision);
  } else if (volume->lease.get_last_epoch() >= update.lease_epoch) {
    describe_ended_lease(context, *volume, report.report, update);
  }
  // A host without the assignment learns only that it is fenced. Otherwise its I/O continues, so
  // that a token which was limited too early fails no request.
  if (volume != nullptr && !context.is_visible(*volume))
    return {update.volume_id, update.lease_epoch, update.is_fenced};
  return update;
}

// A confirmation raises confirmed_revision, so the inputs never return to earlier values.
api::LeaseDigest compute_lease_digest(const ClusterState& state, const std::string& holder) {
  std::size_t digest = state.is_restoring() ? 1 + state.get_orphans().get_records().size() : 0;
  for (const VolumeId volume_id : state.get_held_volume_ids(holder)) {
    const VolumeRecord& volume = *state.find_volume(volume_id);
    Revision grants_revision{};
    for (const StripeRecord& stripe : volume.stripes)
      grants_revision = std::max(grants_revision, get_issued_revision(state, stripe));
    digest = absl::HashOf(digest, volume_id, grants_revision, volume.lease.confirmed_revision,
                          volume.lease.is_report_requested);
  }
  return {fmt::format("{:016x}", digest)};
}

bool has_urgent_grants(const VolumeRecord& volume) {
  const LeaseRecord& lease = volume.lease;
  const bool is_unreported_next_lease = lease.holder_kind == HolderKind::kClient &&
                                        lease.epoch != lease.attach_epoch && !lease.report_number;
  return volume.is_snapshot_pending || lease.is_handover_requested() || is_unreported_next_lease;
}

api::LeaseEvents list_lease_events(const Context& context, const std::string& holder,
                                   Revision after_revision) {
  const ClusterState& state = context.state;
  api::LeaseEvents events{.revision = state.get_revision()};
  for (const VolumeId volume_id : state.get_held_volume_ids(holder)) {
    const VolumeRecord& volume = *state.find_volume(volume_id);
    if (has_urgent_grants(volume) && context.is_visible(volume) &&
        volume.stripes.front().grant_revision > after_revision)
      events.volume_ids.push_back(volume_id);
  }
  return events;
}

Transaction plan_detach(const Context& context, const wire::LeaseReport& report) {
  const ClusterState& state = context.state;
  const VolumeRecord* current = state.find_volume(report.volume_id);
  if (current == nullptr) return {};
  VolumeRecord volume = *current;
  const bool has_new_io = add_reported_io(volume, report);
  Transaction transaction;
  if (find_held_volume(context, report) != nullptr) {
    if (volume.is_reader) return state.make_deletion(volume);
    apply_report(context, report, volume, transaction);
    pass_barrier_to_next_lease(report, volume);
    // Without its final report, the holder may have failed over unnoticed.
    for (StripeRecord& stripe : volume.stripes) stripe.is_clean &= !report.stripes.empty();
    volume.lease.holder_kind == HolderKind::kRepair ? end_lease(volume, report.is_releasable)
                                                    : end_attachment(volume, report.is_releasable);
  } else if (is_active_attachment(volume.lease, report.attach_epoch)) {
    // If the attachment has a later lease, its holder has never used that.
    end_attachment(volume, /*is_releasable=*/!volume.lease.is_takeover);
  } else if (is_standby_attachment(volume.lease, report.attach_epoch) ||
             is_restored_standby(volume.lease, report.attach_epoch)) {
    remove_standby(volume);
  } else if (!has_new_io) {
    return {};
  }
  transaction.push_back(state.make_write(std::move(volume)));
  return transaction;
}

LeaseEpoch get_next_epoch(const VolumeRecord& volume) {
  if (volume.lease.get_last_epoch() == kLeaseEpochMax) {
    throw Error(StatusCode::kConflict,
                fmt::format("volume \"{}\" has reached the limit of {} attaches", volume.name,
                            to_integer(kLeaseEpochMax)));
  }
  return get_successor(volume.lease.get_last_epoch());
}

void start_lease(VolumeRecord& volume, HolderKind holder_kind, const std::string& holder) {
  LeaseRecord& lease = volume.lease;
  lease.epoch = get_next_epoch(volume);
  const bool was_released = lease.holder_kind == HolderKind::kNone && !lease.is_takeover;
  // A repair reads for no tenant, so only its own wait, if that has not ended, passes on.
  lease.is_takeover |= lease.holder_kind == HolderKind::kClient;
  if (lease.holder_kind == HolderKind::kClient) lease.former_holder = lease.holder;
  lease.holder_kind = holder_kind;
  lease.holder = holder;
  lease.report_number.reset();
  lease.unconfirmed_update_revision.reset();
  lease.confirmed_revision = kCommitRevision;
  lease.is_report_requested = false;
  for (StripeRecord& stripe : volume.stripes) {
    stripe.grant_revision = kCommitRevision;
    // The previous holder may have failed over without reporting it.
    stripe.is_clean &= was_released;
    if (!stripe.keeps_removed_replica()) stripe.replaced_member.reset();
    stripe.is_progress_complete = stripe.has_final_progress.value_or(was_released);
    stripe.has_final_progress = false;
    stripe.is_isolated = false;
    stripe.awaited_member.reset();
    stripe.needs_witness = false;
  }
}

void end_lease(VolumeRecord& volume, bool is_releasable) {
  if (volume.lease.holder_kind == HolderKind::kClient)
    volume.lease.former_holder = volume.lease.holder;
  volume.lease.holder_kind = HolderKind::kNone;
  volume.lease.holder.clear();
  volume.lease.unconfirmed_update_revision.reset();
  volume.lease.is_takeover = !is_releasable;
  volume.lease.is_report_requested = false;
  for (StripeRecord& stripe : volume.stripes) {
    stripe.is_available = true;
    if (!stripe.keeps_removed_replica()) stripe.replaced_member.reset();
    stripe.awaited_member.reset();
    stripe.needs_witness = false;
  }
}

bool needs_inspection(const ClusterState& state, const StripeRecord& stripe) {
  return absl::c_any_of(stripe.members, [&](const Member& member) {
    const StoreRecord& store = state.get_store(member.store_id).record;
    return api::may_be_corrupt(store.heartbeat, member.member_id);
  });
}

}  // namespace keel::controller
