#include "control_plane/controller/logic/leases/lease_claims.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include "common/base/geometry.h"
#include "control_plane/api/volume_backup.h"
#include "control_plane/controller/logic/access/assignments.h"
#include "control_plane/controller/logic/access/volume_keys.h"
#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/repair/absent_members.h"
#include "control_plane/controller/logic/repair/conversion.h"
#include "control_plane/controller/logic/restore/logged_volumes.h"
#include "control_plane/controller/logic/restore/restored_name.h"
#include "control_plane/controller/logic/volumes/images.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

std::optional<std::string> find_name_error(std::string_view parameter, std::string_view name) {
  try {
    api::validate_name(parameter, name);
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

bool is_authentic(const Context& context, const wire::Lease& claim) {
  bool is_valid = !claim.stripes.empty();
  for (std::uint32_t index = 0; index < claim.stripes.size(); ++index) {
    const wire::StripeGrant& grant = claim.stripes[index];
    const wire::Capability& capability = grant.capability;
    const wire::Digest signature = wire::sign_capability(context.cluster_secret, capability);
    is_valid &=
        CRYPTO_memcmp(signature.data(), grant.signature.data(), signature.size()) == 0 &&
        capability.volume_id == claim.volume_id && capability.lease_epoch == claim.lease_epoch &&
        capability.stripe_index == index && capability.stripe_count == claim.stripes.size() &&
        capability.volume_block_count == divide_rounding_up(grant.volume_size_bytes, kBlockBytes);
  }
  return is_valid;
}

// A grant does not name the snapshot of a clone, only its volume and its sequence.
std::optional<OriginRecord> build_origin(const ClusterState& state, const wire::Lease& claim) {
  const VolumeId parent_id = claim.stripes.front().capability.origin.volume_id;
  if (parent_id == VolumeId{}) return std::nullopt;
  const VolumeRecord* parent = state.find_volume(parent_id);
  return OriginRecord{.name = "unknown",
                      .volume_id = parent_id,
                      .family_id = parent != nullptr ? parent->get_family_id() : parent_id};
}

// An export's path depends on the lineage_id. It is not signed, so it must join no other record.
std::optional<LineageRecord> build_lineage(const ClusterState& state, const wire::Lease& claim) {
  if (!claim.lineage_id || claim.lineage_id == claim.volume_id || !build_origin(state, claim) ||
      state.has_lineage(*claim.lineage_id))
    return std::nullopt;
  return LineageRecord{*claim.lineage_id};
}

// The backup may have given the name to a volume that has been deleted since.
VolumeRecord build_volume(const Context& context, const wire::Lease& claim) {
  const auto is_taken = [&](const std::string& name) {
    return context.state.find_volume(name, claim.tenant) != nullptr;
  };
  const bool is_name_free =
      !find_name_error("volume_name", claim.volume_name) && !is_taken(claim.volume_name);
  const std::string restored_name =
      choose_restored_name(api::format_volume_id(claim.volume_id), is_taken);
  VolumeRecord volume{
      .name = is_name_free ? claim.volume_name : restored_name,
      .tenant = claim.tenant,
      .volume_id = claim.volume_id,
      .tier = get_tier(context.policy, context.policy.default_tier),
      .volume_key = context.cluster_keys->wrap_key(claim.volume_key, get_current_key_id(context)),
      .create_request_id = restored_name,
      .origin = build_origin(context.state, claim),
      .lineage = build_lineage(context.state, claim)};
  if (claim.image_key)
    volume.image_key =
        context.cluster_keys->wrap_key(*claim.image_key, get_current_key_id(context));
  return volume;
}

// A grant does not name its tier, but tiers differ in their budgets. While an increase waits for
// moves, it has the previous reservation, which is no override.
void copy_settings(const Policy& policy, const wire::StripeGrant& grant, VolumeRecord& volume) {
  const auto tier = std::ranges::find(policy.tiers, grant.p99_budget_us, &api::Tier::p99_budget_us);
  const bool has_new_tier =
      volume.tier.p99_budget_us != grant.p99_budget_us && tier != policy.tiers.end();
  if (has_new_tier) volume.tier = *tier;
  const qos::Settings& granted = grant.capability.qos;
  if (granted == volume.qos || granted == volume.get_granted_qos()) return;
  const bool is_tier_pending = has_new_tier && !volume.stripes.empty() &&
                               !volume.overrides.reservation_iops &&
                               granted.reservation_iops == volume.qos.reservation_iops;
  volume.qos = granted;
  const auto get_override = [&](auto rate) -> std::optional<std::uint64_t> {
    if (volume.qos.*rate == volume.tier.qos.*rate) return std::nullopt;
    return volume.qos.*rate;
  };
  using qos::Settings;
  volume.overrides = {
      get_override(&Settings::reservation_iops), get_override(&Settings::limit_iops),
      get_override(&Settings::limit_bytes_per_second), get_override(&Settings::weight)};
  if (!is_tier_pending) return;
  volume.overrides.reservation_iops.reset();
  volume.interim_allocation = volume.get_booked_allocation();
  volume.qos.reservation_iops = apply_overrides(volume.tier.qos, volume.overrides).reservation_iops;
}

// The lost database may have applied a swap without answering it. Either answer is safe. Leaving
// members may have been deleted, so they leave, and a third replica is not added.
void apply_requested_swap(const wire::LeaseReport& report, const wire::StripeGrant& grant,
                          StripeRecord& stripe) {
  const wire::Capability& capability = grant.capability;
  stripe.candidate.reset();
  if (capability.stripe_index >= report.stripes.size() ||
      report.stripes[capability.stripe_index].swap_membership_version != grant.membership_version)
    return;
  if (grant.leaving_slots && can_remove_slots(stripe.get_layout(), *grant.leaving_slots)) {
    remove_copy(stripe, *grant.leaving_slots);
  } else if (capability.has_candidate() && capability.replaced_slot != kCandidateSlot) {
    const auto [member_id, store_id] = capability.members[kCandidateSlot];
    stripe.candidate = {{member_id, store_id}, capability.replaced_slot};
  }
}

// Returns whether the holder may lack a change of the rates or the standby that the backup or the
// logs have. Until its verification, a stripe's grant_revision is the revision of its source.
bool precedes_record(const wire::StripeGrant& grant, const VolumeRecord& volume) {
  const Revision revision = grant.capability.issued_revision;
  return (!volume.stripes.empty() && revision < volume.stripes.front().grant_revision) ||
         (volume.lease.replay && revision < volume.lease.replay->effect_revision);
}

VolumeRecord apply_claim(const Context& context, const api::HolderReport& report,
                         VolumeRecord volume) {
  const wire::Lease& claim = *report.claim;
  const wire::StripeGrant& first_grant = claim.stripes.front();
  const bool is_outdated = precedes_record(first_grant, volume);
  const auto standby = is_outdated ? get_standby_info(volume.lease) : first_grant.standby;
  const bool has_recorded_settings = !volume.stripes.empty() || volume.lease.replay;
  // Only a backup job can attach a volume that it has yet to fill.
  const std::string job_id = context.host_name ? "" : api::parse_backup_holder(claim.holder);
  volume.backup_access.reset();
  if (!job_id.empty()) volume.backup_access = {job_id};
  volume.provenance = Provenance::kClaim;
  volume.lease = {.epoch = claim.lease_epoch,
                  .holder_kind = HolderKind::kClient,
                  .holder = claim.holder,
                  .is_takeover = true,
                  .attach_epoch = first_grant.attach_epoch.value_or(claim.lease_epoch),
                  .epoch_floor = volume.lease.epoch_floor,
                  .claimed_snapshot_id = first_grant.last_snapshot_id,
                  .restored_standby = standby};
  // A holder that has not taken over could not tell a rolled-back member from a current one.
  if (claim.is_takeover) end_lease(volume, /*is_releasable=*/false);
  // The signed grants prove an assignment that the backup may lack.
  if (context.host_name && claim.tenant == volume.tenant)
    set_assignment(volume, *context.host_name, /*is_assigned=*/true);
  volume.size_bytes = std::max(volume.size_bytes, first_grant.volume_size_bytes);
  // A backup job's grants have the rates of its daemon.
  if (!is_outdated && !(volume.backup_access && has_recorded_settings))
    copy_settings(context.policy, first_grant, volume);
  const api::Allocation granted = volume.get_granted_allocation();
  volume.set_granted_allocation(
      {std::max(granted.size_bytes, first_grant.volume_size_bytes),
       is_outdated ? granted.reservation_iops : first_grant.capability.qos.reservation_iops});
  volume.stripes.resize(claim.stripes.size());
  for (const wire::StripeGrant& grant : claim.stripes) {
    StripeRecord& stripe = volume.stripes[grant.capability.stripe_index];
    const QuorumLayout layout = grant.capability.get_layout();
    if (stripe.get_layout() != layout) reset_layout(stripe, layout);
    for (const std::uint32_t slot : layout.get_members())
      stripe.members[slot] = {grant.capability.members[slot].member_id,
                              grant.capability.members[slot].store_id};
    stripe.may_have_two_copies = grant.may_have_two_copies.value_or(false);
    apply_requested_swap(report.report, grant, stripe);
    stripe.grant_revision = grant.capability.issued_revision;
    add_abandoned_members(grant.abandoned_members, stripe);
    stripe.origin_sequence = grant.capability.origin.sequence;
    if (grant.capability.ancestors != Ancestors{}) stripe.ancestors = grant.capability.ancestors;
  }
  return volume;
}

// Builds the record of a volume that the backup lacks.
VolumeRecord recover_volume(const Context& context, const api::HolderReport& report) {
  const wire::Lease& claim = *report.claim;
  VolumeRecord volume = build_volume(context, claim);
  const auto& logged_volumes = context.state.get_logged_volumes();
  const auto entry = logged_volumes.find(get_logged_volume_key(claim.volume_id));
  if (entry == logged_volumes.end()) return apply_claim(context, report, std::move(volume));
  const LoggedVolumeRecord& logged = entry->second;
  apply_logged_volume(logged, volume);
  volume = apply_claim(context, report, std::move(volume));
  apply_logged_absences(logged, volume);
  if (claim.lease_epoch >= logged.lease_epoch) return volume;
  // The claim of a former holder supplies the key and earlier members, as a backup does.
  volume.provenance = Provenance::kBackup;
  for (StripeRecord& stripe : volume.stripes) stripe.candidate.reset();
  apply_logged_volume(logged, volume);
  return volume;
}

// Returns whether a volume without a record was deleted before the backup, or according to the
// logs.
bool is_deleted_volume(const ClusterState& state, const wire::Capability& capability) {
  const auto& logged_volumes = state.get_logged_volumes();
  const auto entry = logged_volumes.find(get_logged_volume_key(capability.volume_id));
  return capability.issued_revision <= state.get_restore().backup_revision ||
         (entry != logged_volumes.end() && entry->second.is_deleted.value_or(false));
}

Transaction plan_volume_recovery(const Context& context, const api::HolderReport& report) {
  const wire::Lease& claim = *report.claim;
  const ClusterState& state = context.state;
  // The restore record keeps it from arriving after the verification.
  Transaction transaction{state.make_write(recover_volume(context, report)),
                          state.make_write(kRestoreKey, state.get_restore())};
  if (!state.get_tenants().contains(claim.tenant))
    transaction.push_back(
        state.make_write(std::string{kTenantKeyPrefix} + claim.tenant, TenantRecord{}));
  return transaction;
}

// A reader is fenced, so its claim supplies only its volume_id, as the effect log does. The restore
// deletes its members, which would otherwise become orphans.
Transaction plan_reader_claim(const ClusterState& state, VolumeId volume_id) {
  const std::string key = get_logged_volume_key(volume_id);
  // The verification deletes these records, and a reader repeats its claim until the restore ends.
  if (state.get_restore().phase != api::RestorePhase::kCollecting ||
      state.get_logged_volumes().contains(key))
    return {};
  return {state.make_write(key, LoggedVolumeRecord{.volume_id = volume_id, .is_reader = true}),
          state.make_write(kRestoreKey, state.get_restore())};
}

// A standby's last grants may have settings and members that are long out of date, so it claims
// only its role. They are signed only if it has had the lease. Only a restore accepts the claim,
// because `keel host release` cannot end a standby that no record names.
std::optional<VolumeRecord> apply_standby_claim(const Context& context,
                                                const api::HolderReport& report) {
  const wire::Lease& claim = *report.claim;
  const Revision grants_revision = api::get_grants_revision(claim.stripes);
  if (!needs_standby_claim(context.state, claim.volume_id, grants_revision) ||
      !report.report.attach_epoch || !claim.stripes.front().standby ||
      find_name_error("holder", claim.holder))
    return std::nullopt;
  const wire::StandbyInfo& granted = *claim.stripes.front().standby;
  const LeaseEpoch attach_epoch = *report.report.attach_epoch;
  const bool has_handed_over = granted.attach_epoch != attach_epoch;
  // A destination would wait for ever for a source whose release the restore has lost.
  if (granted.is_source == has_handed_over) return std::nullopt;
  VolumeRecord volume = *context.state.find_volume(claim.volume_id);
  if (!context.is_visible(volume)) {
    if (!is_authentic(context, claim) || !context.host_name || claim.tenant != volume.tenant)
      return std::nullopt;
    set_assignment(volume, *context.host_name, /*is_assigned=*/true);
  }
  get_or_create_replay(volume.lease).standby_claim = StandbyClaim{
      .standby = {attach_epoch, /*is_source=*/true, claim.holder},
      .peer_attach_epoch = has_handed_over ? std::optional{granted.attach_epoch} : std::nullopt,
      .grants_revision = grants_revision};
  return volume;
}

}  // namespace

bool is_standby_report(const wire::LeaseReport& report) {
  return report.suspension && report.suspension->is_standby;
}

bool needs_standby_claim(const ClusterState& state, VolumeId volume_id, Revision grants_revision) {
  const VolumeRecord* volume = state.find_volume(volume_id);
  if (volume == nullptr || volume->provenance != Provenance::kBackup || volume->is_predecessor())
    return false;
  const ReplayRecord replay = volume->lease.replay.value_or(ReplayRecord{});
  return grants_revision >
         std::max({volume->stripes.front().grant_revision, replay.effect_revision,
                   replay.standby_claim ? replay.standby_claim->grants_revision : Revision{}});
}

bool needs_claim(const ClusterState& state, VolumeId volume_id, LeaseEpoch lease_epoch) {
  const VolumeRecord* volume = state.find_volume(volume_id);
  if (volume == nullptr) return state.is_restoring() && !state.get_restore().are_claims_closed;
  if (volume->is_predecessor()) return false;  // Its holders are from before the rollback.
  return (volume->provenance == Provenance::kBackup && lease_epoch >= volume->lease.epoch) ||
         (volume->provenance == Provenance::kClaim && lease_epoch > volume->lease.epoch);
}

std::optional<std::string> find_claim_error(const Context& context, const wire::Lease& claim) {
  if (!needs_claim(context.state, claim.volume_id, claim.lease_epoch)) return std::nullopt;
  if (!is_authentic(context, claim)) {
    return "this cluster did not sign its grants; check the controller's cluster_secret_file";
  }
  if (auto error = find_name_error("holder", claim.holder)) return error;
  if (const auto& standby = claim.stripes.front().standby; standby && !standby->holder.empty()) {
    if (auto error = find_name_error("holder", standby->holder)) return error;
  }
  if (context.state.get_tenants().contains(claim.tenant)) return std::nullopt;
  return find_name_error("tenant", claim.tenant);
}

Transaction plan_claims(const Context& context, std::span<const api::HolderReport> reports) {
  const ClusterState& state = context.state;
  Transaction transaction;
  std::set<VolumeId> volume_ids;
  for (const api::HolderReport& report : reports) {
    if (transaction.size() == kTransactionVolumeCountMax) break;
    const std::optional<wire::Lease>& claim = report.claim;
    if (claim && is_standby_report(report.report)) {
      std::optional<VolumeRecord> volume = apply_standby_claim(context, report);
      if (volume && volume_ids.insert(volume->volume_id).second)
        transaction.push_back(state.make_write(*std::move(volume)));
      continue;
    }
    if (!claim || !needs_claim(state, claim->volume_id, claim->lease_epoch) ||
        find_claim_error(context, *claim) || !volume_ids.insert(claim->volume_id).second)
      continue;
    const wire::Capability& capability = claim->stripes.front().capability;
    if (capability.is_read_only) {
      if (Transaction writes = plan_reader_claim(state, claim->volume_id); !writes.empty())
        return writes;
      continue;
    }
    const VolumeRecord* volume = state.find_volume(claim->volume_id);
    // A former holder of a deleted volume is fenced, and so is the copy into an unknown image.
    if (volume == nullptr &&
        (is_deleted_volume(state, capability) || claim->tenant == kImageTenant))
      continue;
    if (volume == nullptr) return plan_volume_recovery(context, report);
    transaction.push_back(state.make_write(apply_claim(context, report, *volume)));
  }
  return transaction;
}

}  // namespace keel::controller
