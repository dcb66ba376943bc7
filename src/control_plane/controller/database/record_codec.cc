#include "control_plane/controller/database/record_codec.h"

#include <absl/algorithm/container.h>

#include "common/base/geometry.h"
#include "control_plane/api/json_fields.h"
#include "control_plane/api/volume_backup_fields.h"
#include "control_plane/controller/database/effect_fields.h"
#include "control_plane/controller/logic/repair/conversion.h"
#include "keel/status.h"

namespace keel::api {

KEEL_JSON_ENUMERATORS(controller::Provenance, "verified", "backup", "claim");
KEEL_JSON_ENUMERATORS(controller::HolderKind, "none", "client", "repair");

KEEL_JSON_FIELDS(security::WrappedKey, cluster_key_id, ciphertext);
KEEL_JSON_FIELDS(controller::Member, member_id, store_id, is_lost, destination, is_given_up);
KEEL_JSON_FIELDS(controller::Candidate, member, replaced_slot);
KEEL_JSON_FIELDS(controller::StripeRecord, members, candidate, membership_version, grant_revision,
                 is_clean, is_available, excluded_slots, snapshot_block_count, origin_sequence,
                 replicated_snapshot_id, member_progress, ancestors, allocated_bytes,
                 has_final_progress, is_progress_complete, awaited_member, abandoned_members,
                 replaced_member, full_member_id, initial_generations, is_isolated,
                 needs_replica_renewal, confirmed_generations, leaving_slots, needs_witness,
                 may_have_two_copies);
KEEL_JSON_FIELDS(controller::OriginRecord, name, volume_id, snapshot_id, family_id);
KEEL_JSON_FIELDS(controller::SnapshotRange, volume_id, last_snapshot_id);
KEEL_JSON_FIELDS(controller::LineageRecord, lineage_id, rollback_request_id, is_predecessor,
                 base_ranges);
KEEL_JSON_FIELDS(controller::StandbyRecord, holder, attach_epoch, is_source, last_lease_epoch,
                 has_requests);
KEEL_JSON_FIELDS(controller::StandbyClaim, standby, peer_attach_epoch, grants_revision);
KEEL_JSON_FIELDS(controller::ReplayRecord, membership_epoch, effect_revision, detached_epochs,
                 standby_claim);
KEEL_JSON_FIELDS(controller::HolderRelease, holder, release);
KEEL_JSON_FIELDS(controller::LeaseRecord, epoch, holder_kind, holder, is_takeover, attach_epoch,
                 attach_request_ids, report_number, confirmed_revision, is_report_requested,
                 unconfirmed_update_revision, epoch_floor, claimed_snapshot_id,
                 has_attachment_ended, standby, former_holder, restored_standby, replay,
                 holder_releases);
KEEL_JSON_FIELDS(controller::AttachmentIo, attach_epoch, totals);
KEEL_JSON_FIELDS(controller::IoAccount, totals, attachments, dropped_epoch);
KEEL_JSON_FIELDS(controller::DeletedAccount, volume_id, attachments, dropped_epoch);
KEEL_JSON_FIELDS(controller::DeletedIoRecord, totals, accounts);
KEEL_JSON_FIELDS(controller::PendingGroupRecord, barrier, lease_epoch, pause_us, is_aborted,
                 is_taken);
KEEL_JSON_FIELDS(controller::ImageRecord, source_volume_id, source_snapshot_id, source_bytes,
                 is_published, failure);
KEEL_JSON_FIELDS(controller::BackupAccess, job_id, bytes_per_second_max);
KEEL_JSON_FIELDS(controller::BackupRecord, info, is_imported, may_be_base);
KEEL_JSON_FIELDS(controller::BackupJobRecord, info, volume_ids, is_full, instance_id, retry_time_ms,
                 needs_cleanup, end_time_ms);
KEEL_JSON_FIELDS(controller::BackupScheduleRecord, info, job_id, retry_time_ms, needs_pruning);
KEEL_JSON_FIELDS(controller::BackupDaemonRecord, info, instance_id, heartbeat_number);
KEEL_JSON_FIELDS(controller::VolumeRecord, name, tenant, volume_id, size_bytes, tier, qos,
                 volume_key, create_request_id, overrides, update_request_ids, interim_allocation,
                 lease, stripes, provenance, origin, is_reader, last_snapshot_id, snapshot_ids,
                 is_snapshot_pending, io, lineage, host_names, is_deleting, labels,
                 pending_copy_count, pending_group, image_key, image, backup_access);
KEEL_JSON_FIELDS(controller::SnapshotStripe, sequence, allocated_block_count, booked_block_count);
KEEL_JSON_FIELDS(controller::GroupMembership, group_id, member_index, member_count, pause_us);
KEEL_JSON_FIELDS(controller::SnapshotRecord, volume_id, snapshot_id, name, create_request_id,
                 creation_time_ms, size_bytes, stripes, group);
KEEL_JSON_FIELDS(controller::StoreRecord, heartbeat, grant_revision, is_inventoried, shard_index,
                 first_generation, is_returning, is_draining, is_superseded, restored_generation);
KEEL_JSON_FIELDS(controller::NodeRecord, name, failure_domain, state, instance_id, heartbeat_number,
                 start_revision, stores, former_stores, offline_shards, expected_store_count,
                 effect_revision, unreported_draining_store_ids, unreported_stores, release);
KEEL_JSON_FIELDS(controller::SpaceRelease, store_id, bytes, revision);
KEEL_JSON_FIELDS(controller::DeletionsRecord, create_request_ids, releases);
KEEL_JSON_FIELDS(controller::TombstoneRecord, command_id, attempt_number);
KEEL_JSON_FIELDS(controller::TenantRecord, quota, request_ids);
KEEL_JSON_FIELDS(controller::TokenRecord, info, is_revoked);
KEEL_JSON_FIELDS(controller::ClusterKeyRecord, current_id);
KEEL_JSON_FIELDS(controller::LogEnd, revision, request_time_us);
KEEL_JSON_FIELDS(controller::ControllerLog, controller_name, end);
KEEL_JSON_FIELDS(controller::RestoreRecord, base_revision, phase, backup_revision,
                 complete_revision, drains, controller_logs, request_log_end_times_us,
                 added_store_ids, are_claims_closed);
KEEL_JSON_FIELDS(controller::OrphanRecord, store_id, entry);
KEEL_JSON_FIELDS(controller::IdentityRecord, database_id);
KEEL_JSON_FIELDS(controller::FeatureLevelRecord, level);
KEEL_JSON_FIELDS(controller::LeaderRecord, name);
KEEL_JSON_FIELDS(controller::AdmissionRecord, recovery, claim_id);

}  // namespace keel::api

namespace keel::controller {
namespace {

using api::JsonArena;
using api::Layout;

// A record is CBOR, with its fields stored by position. The fields that a record lacks have their
// defaults. Feature levels have replaced further versions: see docs/design/upgrades.md.
constexpr std::uint32_t kFormatVersion = 4;

void require(bool condition, std::string_view reason) {
  if (!condition) throw Error(StatusCode::kInternal, std::string{reason});
}

// Before version 4, the field of excluded_slots had the number of one slot, and not a mask.
void convert_excluded_slots(VolumeRecord& volume) {
  for (StripeRecord& stripe : volume.stripes) {
    const std::uint32_t slot = stripe.excluded_slots.get_mask();
    stripe.excluded_slots =
        kTwoCopies.is_replica(slot) ? SlotSet{slot} : kTwoCopies.get_witnesses();
  }
}

template <typename T>
T decode_envelope(const std::string& value) {
  JsonArena arena;
  const JsonArena::Value& envelope = arena.store_value(
      JsonArena::Value::from_cbor(value, /*strict=*/true, /*allow_exceptions=*/false));
  require(envelope.is_array() && envelope.size() == 2 && envelope[0].is_number(),
          "it has no format version");
  if (envelope[0] < 1 || envelope[0] > kFormatVersion) {
    throw Error(StatusCode::kInternal,
                fmt::format("it has format version {}, but this program supports 1 to {}; run "
                            "the release of Keel that wrote it",
                            envelope[0].dump(), kFormatVersion));
  }
  T record;
  api::read_value<Layout::kPositional>(envelope[1], {}, record);
  if constexpr (std::same_as<T, VolumeRecord>) {
    if (envelope[0] < 4) convert_excluded_slots(record);
  }
  return record;
}

bool is_valid_stripe(const StripeRecord& stripe) {
  const QuorumLayout layout = stripe.get_layout();
  bool is_valid = stripe.members.size() == layout.get_member_count();
  if (!is_valid) return false;
  visit_members(stripe, [&](const Member& member, std::uint32_t slot) {
    is_valid &= member.member_id != MemberId{} && member.store_id != StoreId{} &&
                (slot < stripe.members.size() || (slot == kCandidateSlot && layout == kTwoCopies));
  });
  return is_valid && (!stripe.leaving_slots || can_remove_slots(layout, *stripe.leaving_slots));
}

Record decode_value(std::string_view key, const std::string& value) {
  if (key.starts_with(kVolumeKeyPrefix)) {
    auto volume = decode_envelope<VolumeRecord>(value);
    require(key == get_record_key(volume), "its name differs from its key");
    require(!volume.stripes.empty() && volume.stripes.size() <= kStripeCountMax &&
                absl::c_all_of(volume.stripes, is_valid_stripe),
            "its stripes are invalid");
    return volume;
  }
  if (key.starts_with(kSnapshotKeyPrefix)) {
    auto snapshot = decode_envelope<SnapshotRecord>(value);
    require(key == get_record_key(snapshot), "its identifiers differ from its key");
    return snapshot;
  }
  if (key.starts_with(kNodeKeyPrefix)) {
    auto node = decode_envelope<NodeRecord>(value);
    require(key.substr(kNodeKeyPrefix.size()) == node.name, "its name differs from its key");
    return node;
  }
  if (key.starts_with(kDeletionsKeyPrefix)) return decode_envelope<DeletionsRecord>(value);
  if (key.starts_with(kDeletedIoKeyPrefix)) return decode_envelope<DeletedIoRecord>(value);
  if (key.starts_with(kTenantKeyPrefix)) return decode_envelope<TenantRecord>(value);
  if (key.starts_with(kTokenKeyPrefix)) return decode_envelope<TokenRecord>(value);
  if (key.starts_with(kTombstoneKeyPrefix)) return decode_envelope<TombstoneRecord>(value);
  if (key == kClusterKeyKey) return decode_envelope<ClusterKeyRecord>(value);
  if (key.starts_with(kOrphanKeyPrefix)) return decode_envelope<OrphanRecord>(value);
  if (key.starts_with(kLoggedVolumeKeyPrefix)) return decode_envelope<LoggedVolumeRecord>(value);
  if (key.starts_with(kBackupKeyPrefix)) return decode_envelope<BackupRecord>(value);
  if (key.starts_with(kBackupJobKeyPrefix)) return decode_envelope<BackupJobRecord>(value);
  if (key.starts_with(kBackupScheduleKeyPrefix))
    return decode_envelope<BackupScheduleRecord>(value);
  if (key.starts_with(kBackupDaemonKeyPrefix)) return decode_envelope<BackupDaemonRecord>(value);
  if (key == kRestoreKey) return decode_envelope<RestoreRecord>(value);
  if (key == kIdentityKey) return decode_envelope<IdentityRecord>(value);
  if (key == kFeatureLevelKey) {
    const auto record = decode_envelope<FeatureLevelRecord>(value);
    api::check_release("this controller", get_release(), record.level);
    return record;
  }
  if (key == kLeaderKey) return decode_envelope<LeaderRecord>(value);
  if (key == kAdmissionKey) return decode_envelope<AdmissionRecord>(value);
  return std::monostate{};  // A key that this version has no use for.
}

}  // namespace

std::optional<std::string> encode_record(const Record& record) {
  return std::visit(
      []<typename T>(const T& value) -> std::optional<std::string> {
        if constexpr (std::same_as<T, std::monostate>) {
          return std::nullopt;
        } else {
          JsonArena arena;
          JsonArena::Value envelope = JsonArena::Value::array({kFormatVersion});
          envelope.push_back(api::write_value<Layout::kPositional>(value));
          std::string bytes;
          JsonArena::Value::to_cbor(arena.store_value(std::move(envelope)), bytes);
          return bytes;
        }
      },
      record);
}

Record decode_record(std::string_view key, const std::optional<std::string>& value) {
  try {
    return value ? decode_value(key, *value) : std::monostate{};
  } catch (const Error& error) {
    throw Error(StatusCode::kInternal,
                fmt::format("cannot read the record \"{}\": {}", key, error.what()));
  }
}

}  // namespace keel::controller
