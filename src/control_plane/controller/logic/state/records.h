#pragma once

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/geometry.h"
#include "control_plane/api/access.h"
#include "control_plane/api/cluster.h"
#include "control_plane/api/recovery.h"
#include "control_plane/api/volume.h"
#include "control_plane/controller/logic/state/backup_records.h"
#include "control_plane/controller/logic/state/boxed_optional.h"
#include "control_plane/security/cluster_keys.h"
#include "data_plane/wire/lease.h"

// The control plane's durable state, and the transactions that change it.

namespace keel::controller {

// A record cannot know the revision of the transaction that writes it. It stores this value
// instead, and ClusterState substitutes the revision.
inline constexpr Revision kCommitRevision{0};

struct Member {
  MemberId member_id{};
  StoreId store_id{};
  bool is_lost = false;  // A holder reported it. A later holder could not tell, so it stays set.
  bool is_given_up = false;  // See given_up_members.h.
  // The store that is to receive this member's replacement, and has booked its demand.
  std::optional<StoreId> destination;

  StoreId get_final_store_id() const { return destination.value_or(store_id); }
  bool operator==(const Member&) const = default;
};

// The store of members that a restore did not find, or that a conversion has yet to place. No node
// has it: a real store would create such a member empty, and it would then answer for writes that
// it never had.
inline constexpr StoreId kMissingStoreId{UINT64_MAX};

inline Member make_missing_member(MemberId member_id) {
  return {member_id, kMissingStoreId, /*is_lost=*/true};
}

struct Candidate {
  Member member;
  std::uint32_t replaced_slot = 0;  // kCandidateSlot if it is to become a third replica.

  bool operator==(const Candidate&) const = default;
};

// One element for each member of a stripe, by slot. Two copies need no allocation.
template <typename T>
using SlotVector = absl::InlinedVector<T, kTwoCopies.get_member_count()>;

// A controller of a large fleet has two million of these, which are most of its memory.
struct StripeRecord {
  SlotVector<Member> members = SlotVector<Member>(kTwoCopies.get_member_count());
  BoxedOptional<Candidate> candidate;
  std::uint64_t membership_version = 1;
  Revision grant_revision = kCommitRevision;  // The last change of the lease or the membership.
  bool is_clean = true;
  bool is_available = true;
  // The members outside the quorum, according to the last report with is_available.
  SlotSet excluded_slots = kTwoCopies.get_witnesses();
  std::uint64_t snapshot_block_count = 0;  // The sum of its snapshots' booked_block_count.
  Sequence origin_sequence{};              // Only a clone has one. See Origin.
  // All replicas have all snapshots up to this one, unless they are lost. A candidate has them too
  // by the time it is swapped in.
  SnapshotId replicated_snapshot_id{};
  std::vector<wire::MemberProgress> member_progress;  // The progress that a holder last reported.
  BoxedOptional<Ancestors> ancestors;                 // Only the clone of a clone has ancestors.
  std::uint64_t allocated_bytes = 0;  // The size of the replica in get_metered_slot().
  // Whether member_progress covers the latest lease, which has stopped; unset before the first one.
  std::optional<bool> has_final_progress;
  bool is_progress_complete = false;  // It covers all leases before the latest.
  // See wire::StripeReport for these three.
  bool is_isolated = false;
  bool needs_replica_renewal = false;
  bool needs_witness = false;
  // See wire::StripeGrant for these two. leaving_slots excludes a candidate.
  std::optional<SlotSet> leaving_slots{};
  bool may_have_two_copies = false;
  // See absent_members.h.
  BoxedOptional<wire::AbsentMember> awaited_member;
  std::vector<wire::AbsentMember> abandoned_members;
  // The member that the last swap has replaced. A holder without the answer needs it to fail over,
  // so its store keeps it until the holder stops asking for the swap, or its lease ends. A
  // removed third replica has kCandidateSlot, and is kept until the stripe serves without it.
  BoxedOptional<Candidate> replaced_member{};
  std::optional<MemberId> full_member_id{};  // See wire::StripeReport.
  // By slot: the stores' first_generation before the volume's first lease. See absent_members.h.
  BoxedOptional<SlotVector<std::uint64_t>> initial_generations{};
  // By slot: the store's first_generation when a holder last confirmed the member, or zero.
  std::array<std::uint64_t, kMemberCountMax> confirmed_generations{};

  QuorumLayout get_layout() const {
    return members.size() == kThreeCopies.get_member_count() ? kThreeCopies : kTwoCopies;
  }
  Quorum get_quorum() const { return {get_layout(), get_layout().get_members() - excluded_slots}; }
  // Returns the slots of the members for which predicate(member) holds.
  SlotSet filter_slots(auto&& predicate) const {
    return get_layout().get_members().filter(
        [&](std::uint32_t slot) { return std::invoke(predicate, members[slot]); });
  }
  std::optional<std::uint32_t> find_slot(MemberId member_id) const {
    return filter_slots([&](const Member& member) { return member.member_id == member_id; })
        .find_first();
  }
  bool has_destination() const {
    return std::ranges::any_of(members,
                               [](const Member& member) { return member.destination.has_value(); });
  }
  // Returns whether the holder serves without the replica in `slot`.
  bool is_excluding(std::uint32_t slot) const {
    return !is_clean && get_quorum().get_excluded_replicas().contains(slot);
  }
  bool is_replacing(std::uint32_t slot) const {
    return candidate && candidate->replaced_slot == slot;
  }

  // Returns the store that `slot` will have once its replacement or move has ended.
  StoreId get_future_store_id(std::uint32_t slot) const {
    return is_replacing(slot) ? candidate->member.store_id : members[slot].get_final_store_id();
  }

  // Returns the slot of one replica that receives the stripe's writes.
  std::uint32_t get_metered_slot() const {
    return get_quorum().get_replicas().find_first().value_or(0);
  }
  // Returns the replica from which a candidate for the one in `slot` is expected to copy. The
  // result depends on `members` alone, because ClusterState indexes it.
  std::uint32_t get_source_slot(std::uint32_t slot) const {
    return std::ranges::min(get_layout().get_replicas().without(slot), {},
                            [&](std::uint32_t option) {
                              return members[option].is_lost || members[option].is_given_up;
                            });
  }

  bool keeps_removed_replica() const {
    return replaced_member && replaced_member->replaced_slot == kCandidateSlot;
  }
  bool is_adding_copy() const { return is_replacing(kCandidateSlot); }
  bool is_repairing() const {
    return candidate && !is_adding_copy() && !members[candidate->replaced_slot].destination;
  }

  // Must follow every swap, and every change of `candidate` or leaving_slots.
  void raise_membership_version() {
    ++membership_version;
    initial_generations.reset();
    grant_revision = kCommitRevision;
  }
};

// Returns a clean stripe whose members have yet to be placed.
inline StripeRecord make_stripe(QuorumLayout layout) {
  return {.members = SlotVector<Member>(layout.get_member_count()),
          .excluded_slots = layout.get_witnesses()};
}

// Calls visitor(member, slot) for the members, then for any candidate with its
// replaced_slot.
void visit_members(auto& stripe, auto&& visitor) {
  for (std::uint32_t slot = 0; slot < stripe.members.size(); ++slot)
    visitor(stripe.members[slot], slot);
  if (stripe.candidate) visitor(stripe.candidate->member, stripe.candidate->replaced_slot);
}

enum class HolderKind : std::uint8_t { kNone, kClient, kRepair };

// The attachment of a live migration that does not have the lease.
struct StandbyRecord {
  std::string holder;
  LeaseEpoch attach_epoch{};
  bool is_source = false;  // A source takes the lease back from a destination that stops reporting.
  LeaseEpoch last_lease_epoch{};
  bool has_requests = false;
};

// A host that has reported during a restore that it is in standby.
struct StandbyClaim {
  wire::StandbyInfo standby;
  // The attachment to which it has handed the lease. Absent if it has never had the lease.
  std::optional<LeaseEpoch> peer_attach_epoch;
  Revision grants_revision{};
};

// What the audit logs and a standby have added to a volume's record. It lasts until the
// verification.
struct ReplayRecord {
  // The lease's epoch before the replay, under which the stripes had their recorded members.
  LeaseEpoch membership_epoch{};
  Revision effect_revision{};  // Grants with a lower issued_revision are older than the record.
  std::vector<LeaseEpoch> detached_epochs{};  // Ended attachments, from logs without effects.
  std::optional<StandbyClaim> standby_claim{};
};

struct HolderRelease {
  std::string holder;
  Release release;

  auto operator<=>(const HolderRelease&) const = default;
};

struct LeaseRecord {
  LeaseEpoch epoch{};
  HolderKind holder_kind = HolderKind::kNone;
  std::string holder;
  // For a held lease, the holder's takeover wait is not known to have ended. For a released lease,
  // the next holder must wait.
  bool is_takeover = false;
  // The name of the active attachment, and the request_id of recent attaches, the latest last.
  LeaseEpoch attach_epoch{};
  std::vector<std::string> attach_request_ids;
  std::optional<std::uint64_t> report_number;  // The number of the last report that was applied.
  // When the stripes' state was last known to be the holder's current view.
  Revision confirmed_revision = kCommitRevision;
  // An unchanged report writes nothing, and may go to any controller. The leader sets this flag to
  // find out whether the holder still reports, and the next report clears it.
  bool is_report_requested = false;
  // The update of the volume's settings that the holder has not yet reported to have received.
  std::optional<Revision> unconfirmed_update_revision;
  LeaseEpoch epoch_floor{};  // A standby or a lost database may have the epochs up to it.
  // The last_snapshot_id in a claim during a restore. The holder ignores requests up to it.
  SnapshotId claimed_snapshot_id{};
  bool has_attachment_ended = false;
  std::optional<StandbyRecord> standby{};
  // The holder of the last client lease that ended. Its attachment outlives that lease unless it
  // has ended too.
  std::string former_holder{};
  // The standby that a backup or a claim names. It may have ended since, so it becomes `standby`
  // only once it has shown that it is in standby, and so has no write in flight.
  std::optional<wire::StandbyInfo> restored_standby{};
  std::optional<ReplayRecord> replay{};
  // Those of the last attach and of the other attachment at that time. They may have ended since.
  std::vector<HolderRelease> holder_releases{};

  bool is_handover_requested() const { return standby && standby->has_requests; }
  // Returns the holder of the active attachment, or an empty string if there is none.
  std::string_view get_attachment_holder() const {
    if (holder_kind == HolderKind::kClient) return holder;
    return has_attachment_ended ? std::string_view{} : former_holder;
  }
  // Returns the releases of the active attachment and of the standby, if any.
  std::vector<HolderRelease> list_holder_releases() const {
    std::vector<HolderRelease> releases;
    for (const std::string_view name :
         {get_attachment_holder(), standby ? standby->holder : std::string_view{}}) {
      if (name.empty()) continue;
      const auto entry = std::ranges::find(holder_releases, name, &HolderRelease::holder);
      releases.push_back(entry == holder_releases.end() ? HolderRelease{std::string{name}}
                                                        : *entry);
    }
    return releases;
  }
  // Returns whether a previous holder may still be served, and no client's lease will fence it.
  bool needs_fencing() const { return is_takeover && holder_kind != HolderKind::kClient; }
  LeaseEpoch get_last_epoch() const { return std::max(epoch, epoch_floor); }
};

// Returns a volume's name in the whole cluster. No name contains a tab, so the result is unique,
// and the names of one tenant are adjacent in byte order.
inline std::string qualify_name(std::string_view tenant, std::string_view name) {
  return std::string{tenant}.append("\t").append(name);
}

// The source of a volume's recorded lease and members. See restore.h.
enum class Provenance : std::uint8_t { kVerified, kBackup, kClaim };

// The snapshot from which a clone started. It and its volume may have been deleted.
struct OriginRecord {
  std::string name;  // VOLUME@SNAPSHOT
  VolumeId volume_id{};
  SnapshotId snapshot_id{};
  VolumeId family_id{};  // The first ancestor.
};

struct AttachmentIo {
  LeaseEpoch attach_epoch{};
  IoTotals totals;
};

// The I/O of a volume. Holders report totals since their attach, so a report that is repeated,
// delayed or sent to several controllers counts once.
struct IoAccount {
  IoTotals totals;
  std::vector<AttachmentIo> attachments;  // What `totals` includes of the latest few.
  LeaseEpoch dropped_epoch{};             // The highest attach_epoch that has left `attachments`.
};

// The snapshots of one record of a lineage, up to last_snapshot_id.
struct SnapshotRange {
  VolumeId volume_id{};
  SnapshotId last_snapshot_id{};
};

// Joins the records that a volume has had through its rollbacks. See rollback.h.
struct LineageRecord {
  VolumeId lineage_id{};  // The volume_id before the first rollback.
  std::string rollback_request_id;
  bool is_predecessor = false;
  // The predecessors' snapshots from which the record descends. If it is empty, only `origin`
  // tells.
  std::vector<SnapshotRange> base_ranges{};
};

// A volume's part in a group snapshot that is pending. See snapshot_groups.h.
struct PendingGroupRecord {
  wire::SnapshotBarrier barrier;
  LeaseEpoch lease_epoch{};                 // Only this lease's holder takes part in the barrier.
  std::optional<std::uint64_t> pause_us{};  // Set once that holder has reported kReleased.
  bool is_aborted = false;
  bool is_taken = false;  // After the release, a holder has reported the snapshot on every stripe.
};

// Makes a volume an image volume. See images.h.
struct ImageRecord {
  VolumeId source_volume_id{};
  SnapshotId source_snapshot_id{};
  std::uint64_t source_bytes = 0;  // An upper bound of the source's data.
  bool is_published = false;
  std::optional<std::string> failure{};  // Why the copy has been given up.
};

struct VolumeRecord {
  std::string name;
  std::string tenant = api::kDefaultTenant;
  VolumeId volume_id{};
  std::uint64_t size_bytes = 0;
  api::Tier tier;     // The tier's settings at the time when the volume got the tier.
  qos::Settings qos;  // The tier's, with `overrides`.
  security::WrappedKey volume_key;
  std::string create_request_id;
  api::RateOverrides overrides;
  // The request_id of recent updates, the latest last.
  std::vector<std::string> update_request_ids;
  // What the holder gets, instead of size_bytes and qos.reservation_iops, until the members that do
  // not fit their stores have reached their destinations. After a restore, they have none yet.
  std::optional<api::Allocation> interim_allocation;
  LeaseRecord lease;
  std::vector<StripeRecord> stripes;
  Provenance provenance = Provenance::kVerified;
  std::optional<OriginRecord> origin;
  bool is_reader = false;  // See clones.h.
  SnapshotId last_snapshot_id{};
  std::vector<SnapshotId> snapshot_ids;  // The identifiers of its SnapshotRecords, ascending.
  bool is_snapshot_pending = false;      // This flag refers to last_snapshot_id.
  IoAccount io;
  std::optional<LineageRecord> lineage;
  std::vector<std::string> host_names;  // See assignments.h.
  bool is_deleting = false;             // A deletion of several transactions has started.
  std::vector<api::Label> labels;       // Sorted by key.
  // The stripes are being converted to this count, each by itself. See conversion.h.
  std::optional<std::uint32_t> pending_copy_count;
  std::optional<PendingGroupRecord> pending_group;  // Only with is_snapshot_pending.
  // See wire::Lease. The same cluster key wraps it and volume_key.
  std::optional<security::WrappedKey> image_key;
  std::optional<ImageRecord> image;
  std::optional<BackupAccess> backup_access;

  bool is_assigned_to(std::string_view host_name) const {
    return std::ranges::count(host_names, host_name) > 0;
  }
  // Returns the host of the latest assignment, or an empty string if there is none.
  std::string_view get_placement_host() const {
    return host_names.empty() ? std::string_view{} : host_names.back();
  }
  // Returns the copies that every stripe has.
  std::uint32_t get_copy_count() const {
    if (pending_copy_count) return kCopyCountMin;
    return stripes.front().get_layout().get_copy_count();
  }
  std::uint32_t get_target_copy_count() const {
    return pending_copy_count.value_or(get_copy_count());
  }
  bool is_predecessor() const { return lineage && lineage->is_predecessor; }
  VolumeId get_lineage_id() const { return lineage ? lineage->lineage_id : volume_id; }
  bool is_pending(SnapshotId snapshot_id) const {
    return is_snapshot_pending && snapshot_id == last_snapshot_id;
  }
  // Holders have taken all snapshots up to the result.
  SnapshotId get_last_complete_snapshot_id() const {
    const bool is_taken = !is_snapshot_pending || (pending_group && pending_group->is_taken);
    return static_cast<SnapshotId>(to_integer(last_snapshot_id) - (is_taken ? 0 : 1));
  }
  // Returns whether the oldest snapshot is complete, and all replicas of `stripe` have had it.
  bool has_replicated_snapshot(const StripeRecord& stripe) const {
    return !snapshot_ids.empty() && !is_pending(snapshot_ids.front()) &&
           stripe.replicated_snapshot_id >= snapshot_ids.front();
  }
  void end_pending_snapshot() {
    is_snapshot_pending = false;
    pending_group.reset();
  }
  VolumeId get_family_id() const { return origin ? origin->family_id : volume_id; }
  Origin get_origin(const StripeRecord& stripe) const {
    return {origin ? origin->volume_id : VolumeId{}, stripe.origin_sequence};
  }

  api::Allocation get_booked_allocation() const { return {size_bytes, qos.reservation_iops}; }
  // A quota is stated for two copies, so three count one and a half times.
  api::Allocation get_quota_allocation() const {
    const std::uint32_t copy_count = get_target_copy_count();
    return {size_bytes * copy_count / kCopyCountMin,
            qos.reservation_iops * copy_count / kCopyCountMin};
  }
  api::Allocation get_granted_allocation() const {
    return interim_allocation.value_or(get_booked_allocation());
  }
  // Grants at most the booked allocation.
  void set_granted_allocation(const api::Allocation& allocation) {
    interim_allocation = {std::min(allocation.size_bytes, size_bytes),
                          std::min(allocation.reservation_iops, qos.reservation_iops)};
    if (interim_allocation == get_booked_allocation()) interim_allocation.reset();
  }
  qos::Settings get_granted_qos() const {
    qos::Settings settings = qos;
    settings.reservation_iops = get_granted_allocation().reservation_iops;
    if (!backup_access) return settings;
    const std::uint64_t budget = backup_access->bytes_per_second_max;
    settings.limit_bytes_per_second = std::max(settings.limit_bytes_per_second, budget);
    settings.limit_iops = std::clamp(budget / kBlockBytes, settings.limit_iops, qos::kLimitIopsMax);
    settings.weight = 1;
    return settings;
  }
  bool has_destination() const {
    return std::ranges::any_of(stripes, &StripeRecord::has_destination);
  }

  // Must follow every change of the granted size or rates.
  void reissue_grants() {
    for (StripeRecord& stripe : stripes) stripe.grant_revision = kCommitRevision;
    if (lease.holder_kind == HolderKind::kClient)
      lease.unconfirmed_update_revision = kCommitRevision;
  }
};

struct SnapshotStripe {
  Sequence sequence{};
  // Upper bounds of its data blocks: all, and those that the previous snapshot does not share. Both
  // cover the whole stripe while the snapshot is pending.
  std::uint64_t allocated_block_count = 0;
  std::uint64_t booked_block_count = 0;
};

struct GroupMembership {
  SnapshotGroupId group_id{};
  std::uint32_t member_index = 0;
  std::uint32_t member_count = 0;
  std::uint64_t pause_us = 0;  // How long the volume's holder withheld completions.
};

struct SnapshotRecord {
  VolumeId volume_id{};
  SnapshotId snapshot_id{};
  std::string name;
  std::string create_request_id;
  std::uint64_t creation_time_ms = 0;
  std::uint64_t size_bytes = 0;
  std::vector<SnapshotStripe> stripes;
  std::optional<GroupMembership> group{};  // It stays when another member is deleted.
};

// Keeps enough identifiers that a request which was delayed behind its own retry is recognized.
inline void append_request_id(std::vector<std::string>& request_ids,
                              const std::string& request_id) {
  constexpr std::size_t kRequestIdCountMax = 8;
  if (request_ids.size() >= kRequestIdCountMax) request_ids.erase(request_ids.begin());
  request_ids.push_back(request_id);
}

struct StoreRecord {
  api::StoreHeartbeat heartbeat;
  // The last change of what grants say about the store: its endpoint, its first_generation, its
  // corrupt members and its maintenance. For a former store, the heartbeat that first omitted it.
  Revision grant_revision = kCommitRevision;
  bool is_inventoried = false;  // The store has reported its members since the last restore.
  std::uint32_t shard_index = 0;
  // The generations from this one on were issued to the node's current process, and to no other.
  std::uint64_t first_generation = 0;
  // The store was a former store, and has not yet reported first_generation. The heartbeat that
  // listed it again may be a delayed one from before its disk was emptied, so it gets no new
  // members.
  bool is_returning = false;
  bool is_draining = false;
  // Of a former store: its shard has since had another store, or has left the configuration.
  bool is_superseded = false;
  // During a restore, the generation in the store's first heartbeat. The restored database issues
  // new ones, with which a rolled-back store would overtake those of the lost database.
  std::optional<std::uint64_t> restored_generation{};

  // Returns the highest generation that has been issued to any process.
  std::uint64_t get_next_generation() const {
    return std::max(first_generation, heartbeat.generation + 1);
  }
};

struct NodeRecord {
  std::string name;
  std::string failure_domain;
  api::NodeState state = api::NodeState::kActive;
  std::uint64_t instance_id = 0;
  std::uint64_t heartbeat_number = 0;
  Revision start_revision = kCommitRevision;  // The first heartbeat of instance_id.
  std::vector<StoreRecord> stores;
  // Stores that the node no longer lists, the oldest first. One may return, for example if its
  // device was merely not mounted, and its generation is then checked as usual.
  std::vector<StoreRecord> former_stores;
  std::vector<api::OfflineShard> offline_shards;
  // The number of stores that the node has had, but no more than it has shards.
  std::uint64_t expected_store_count = 0;
  std::optional<Revision> effect_revision{};  // That of its last heartbeat.
  // Stores that are draining according to the effect log, and have not reported since the restore.
  std::vector<StoreId> unreported_draining_store_ids{};
  // Stores of any node that a lost database had, according to this node, and that this one lacks.
  std::vector<api::StoreGeneration> unreported_stores{};
  Release release{};  // That of its last heartbeat.
};

// A cluster without this record has kFirstFeatureLevel.
struct FeatureLevelRecord {
  FeatureLevel level = kFirstFeatureLevel;
};

struct LeaderRecord {
  std::string name;
};

// Every transaction that books capacity, or withdraws it, rewrites this record. Two controllers
// therefore cannot both admit a volume into the same free capacity.
struct AdmissionRecord {
  std::optional<api::RecoverySettings> recovery;  // Its reservation is booked on every store.
  // Asks other controllers to postpone their creations. No safety property depends on it.
  std::optional<std::uint64_t> claim_id;
};

// Bytes that deletions up to `revision` have unbooked on a store, which may not have heard of them.
struct SpaceRelease {
  StoreId store_id{};
  std::uint64_t bytes = 0;
  Revision revision = kCommitRevision;
};

// Keeps a creation that was delayed behind its own retry from bringing a deleted volume back.
struct DeletionsRecord {
  std::vector<std::string> create_request_ids;
  std::vector<SpaceRelease> releases{};  // From these, a starting controller fills ReleasedSpace.
};

struct DeletedAccount {
  VolumeId volume_id{};
  std::vector<AttachmentIo> attachments;  // As in its IoAccount.
  LeaseEpoch dropped_epoch{};
};

// A part of the I/O of a tenant's deleted volumes. Several parts keep concurrent deletions from
// conflicting.
struct DeletedIoRecord {
  IoTotals totals;
  // What `totals` includes of the latest few, whose reports may still be in a UsageQueue.
  std::vector<DeletedAccount> accounts{};
};

// Ends the attempts of a command below attempt_number. See attempts.h.
struct TombstoneRecord {
  std::string command_id;
  std::uint32_t attempt_number = 0;
};

struct TenantRecord {
  api::Quota quota;
  std::vector<std::string> request_ids;  // The request_id of recent changes, the latest last.
};

// A token's record outlives its revocation, to override the tokens_file and a creation that was
// delayed.
struct TokenRecord {
  api::TokenInfo info;
  bool is_revoked = false;
};

struct ClusterKeyRecord {
  security::ClusterKeyId current_id{};  // This cluster key wraps the keys of new volumes.
};

// Distinguishes the log lines of databases that have run on the same machines. A restore keeps the
// backup's. A database that an earlier release has created has none, like that release's lines.
struct IdentityRecord {
  std::string database_id;
};

// What is being drained of one node.
struct DrainEffect {
  std::string node_name;
  bool is_draining = false;
  std::vector<StoreId> draining_store_ids;

  bool operator==(const DrainEffect&) const = default;
};

// What the effect log has of a volume. If the backup lacks the volume, this is a record of its own
// until the restore ends, and completes the claim of the volume's holder.
struct LoggedVolumeRecord {
  VolumeId volume_id{};
  std::string tenant;
  std::uint64_t size_bytes = 0;
  api::Tier tier;
  qos::Settings qos;
  api::RateOverrides overrides;
  api::Allocation granted_allocation;  // Below the booked one while an increase is pending.
  std::vector<std::string> host_names;
  // It excludes the claims of former holders, which would bring their assignments back.
  LeaseEpoch lease_epoch{};
  LeaseEpoch attach_epoch{};
  bool has_attachment_ended = false;
  std::string holder;
  std::optional<wire::StandbyInfo> standby;
  Revision revision{};  // The volume had this state at `revision`.
  // The abandoned_members by stripe, or nothing if no stripe has one.
  std::vector<std::vector<wire::AbsentMember>> abandoned_members{};
  // Only volume_id is set. A restore omits a reader, and deletes its members.
  bool is_reader = false;
  // Only the replay sets it. No claim then brings the volume back.
  std::optional<bool> is_deleted{};
  // Both are absent in the logs of earlier releases.
  std::optional<std::uint32_t> target_copy_count{};
  std::vector<std::uint32_t> stripe_copy_counts{};
  std::optional<std::string> backup_job_id{};  // The job that has yet to fill the volume.

  bool operator==(const LoggedVolumeRecord&) const = default;
};

// Where a controller's own logs end.
struct LogEnd {
  Revision revision{};  // That of the last change.
  // Set only if the controller has no effect log: the Unix time of its last request.
  std::optional<std::uint64_t> request_time_us{};
};

// A controller of the lost database. See log_end.h.
struct ControllerLog {
  // Empty if neither the backup nor the logs list the controllers. It then stands for any one.
  std::string controller_name;
  std::optional<LogEnd> end{};  // Absent until the controller has reported.
};

struct RestoreRecord {
  // Is added to etcd's revisions. It is above every revision from before the restore.
  Revision base_revision{};
  api::RestorePhase phase = api::RestorePhase::kFinished;
  std::optional<Revision> backup_revision{};  // Release 0.1.0 did not record it.
  // The backup and the logs have every effect up to this revision. It is absent if the operator has
  // accepted incomplete logs.
  std::optional<Revision> complete_revision{};
  // The logged drains, whose nodes and stores the backup may lack. Empty once the restore ends.
  std::vector<DrainEffect> drains{};
  std::vector<ControllerLog> controller_logs{};
  // Set only if no effect log was replayed: the Unix time of the last request in each audit log.
  std::vector<std::uint64_t> request_log_end_times_us{};
  // The stores that the backup lacks, and that the effect log or the operator has named.
  std::vector<StoreId> added_store_ids{};
  // All volumes are verified, and no claim adds another.
  bool are_claims_closed = false;

  bool has_complete_effects() const {
    return complete_revision && request_log_end_times_us.empty();
  }
};

// A member that a store has reported since a restore, and that no verified volume has.
struct OrphanRecord {
  StoreId store_id{};
  InventoryEntry entry;
};

// std::monostate deletes the key.
using Record =
    std::variant<std::monostate, VolumeRecord, SnapshotRecord, NodeRecord, LeaderRecord,
                 AdmissionRecord, DeletionsRecord, TenantRecord, TokenRecord, ClusterKeyRecord,
                 RestoreRecord, OrphanRecord, DeletedIoRecord, LoggedVolumeRecord, IdentityRecord,
                 FeatureLevelRecord, TombstoneRecord, BackupRecord, BackupJobRecord,
                 BackupScheduleRecord, BackupDaemonRecord>;

inline constexpr std::string_view kVolumeKeyPrefix = "volumes/";
inline constexpr std::string_view kSnapshotKeyPrefix = "snapshots/";
inline constexpr std::string_view kNodeKeyPrefix = "nodes/";
inline constexpr std::string_view kDeletionsKeyPrefix = "deletions/";
inline constexpr std::string_view kDeletedIoKeyPrefix = "deleted-io/";
inline constexpr std::string_view kTenantKeyPrefix = "tenants/";
inline constexpr std::string_view kTokenKeyPrefix = "tokens/";
inline constexpr std::string_view kTombstoneKeyPrefix = "tombstones/";
inline constexpr std::string_view kClusterKeyKey = "cluster-key";
inline constexpr std::string_view kOrphanKeyPrefix = "orphans/";
inline constexpr std::string_view kLoggedVolumeKeyPrefix = "logged-volumes/";
inline constexpr std::string_view kRestoreKey = "restore";
inline constexpr std::string_view kIdentityKey = "identity";
inline constexpr std::string_view kFeatureLevelKey = "feature-level";
inline constexpr std::string_view kLeaderKey = "leader";
inline constexpr std::string_view kAdmissionKey = "admission";

inline std::string get_record_key(const VolumeRecord& volume) {
  return std::string{kVolumeKeyPrefix} + qualify_name(volume.tenant, volume.name);
}

inline std::string get_record_key(const SnapshotRecord& snapshot) {
  return fmt::format("{}{:016x}/{}", kSnapshotKeyPrefix, to_integer(snapshot.volume_id),
                     to_integer(snapshot.snapshot_id));
}

inline std::string get_record_key(const TokenRecord& token) {
  return std::string{kTokenKeyPrefix} + security::format_hex(token.info.sha256);
}

inline std::string get_logged_volume_key(VolumeId volume_id) {
  return fmt::format("{}{:016x}", kLoggedVolumeKeyPrefix, to_integer(volume_id));
}

struct Write {
  std::string key;
  // The revision of the key's last write, or zero if the key must not exist.
  Revision expected_revision{};
  Record record;
  bool is_condition = false;  // The key must have expected_revision, and is not written.
};

// Applies at one revision if every expected_revision holds, and otherwise not at all.
using Transaction = std::vector<Write>;

// etcd accepts 128 operations and 1.5 MiB in a transaction, and a volume's record is below 20 KiB.
inline constexpr std::size_t kTransactionVolumeCountMax = 50;

}  // namespace keel::controller
