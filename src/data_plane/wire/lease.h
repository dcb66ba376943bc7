#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/endpoint.h"
#include "common/model/io_totals.h"
#include "data_plane/wire/capability.h"
#include "data_plane/wire/snapshot_barrier.h"

// What a lease holder and the controller tell each other. The holder repeats its report, and the
// controller answers each report with the current grants, so either may be lost or duplicated.

namespace keel::wire {

// What a member had stored durably when a holder stopped. A member that later has a lower view, or
// a lower sequence in the same view, has lost acknowledged writes.
struct MemberProgress {
  MemberId member_id{};
  ViewId accepted_view_id{};
  Sequence last_sequence{};

  auto operator<=>(const MemberProgress&) const = default;
};

// A member without whose promise a takeover cannot trust the others, which are not all confirmed.
struct AbsentMember {
  MemberId member_id{};
  LeaseEpoch lease_epoch{};  // Of the takeover.
  Sequence last_sequence{};  // The end of the history in the others' promises.

  // Returns whether a member with this state has writes that the takeover has left out. One that
  // has accepted a view since then has returned in time, or has been checked by that view's holder.
  bool has_diverged(Sequence settled_through, ViewId accepted_view_id) const {
    return settled_through > last_sequence && get_epoch(settled_through) < lease_epoch &&
           get_epoch(accepted_view_id) < lease_epoch;
  }
  bool operator==(const AbsentMember&) const = default;
};

// The other attachment of a live migration.
struct StandbyInfo {
  LeaseEpoch attach_epoch{};
  bool is_source = false;
  std::string holder{};

  bool operator==(const StandbyInfo&) const = default;
};

struct StripeGrant {
  Capability capability;
  Digest signature{};  // Under the cluster secret. It proves a claim after a restore.
  std::array<Digest, kSlotCount> member_signatures{};  // Each under the key of the member's node.
  std::array<Endpoint, kSlotCount> endpoints{};
  // Rises whenever capability.members changes: with a swap, and with a new or cancelled candidate.
  // It also rises when leaving_slots changes. The layout and the slots of members change only
  // through a swap that the current holder requested, unless the stripe is read-only.
  std::uint64_t membership_version = 0;
  // The controller has heard that a member holds corrupt blocks. An idle holder then contacts it.
  bool needs_inspection = false;
  // It never decreases. The holder may use it once the grants of all stripes have it.
  std::uint64_t volume_size_bytes = 0;
  // The member whose node is in maintenance. The holder leaves it out of the quorum while it can.
  std::optional<std::uint32_t> avoided_slot;
  std::uint64_t p99_budget_us = 0;  // The holder counts the requests that take longer.
  // The volume's newest snapshot, even if it is deleted, and whether the holder is to take it. It
  // stays pending, also in later leases, until one report has it on every stripe or it is deleted.
  SnapshotId last_snapshot_id{};
  bool is_snapshot_pending = false;
  std::vector<MemberProgress> member_progress{};  // From the last holder that reported it.
  // The attachment on whose behalf the lease is held, unless the lease is that of its attach.
  std::optional<LeaseEpoch> attach_epoch{};
  // The attachment in standby has requests, so the holder is to complete its own and stand by.
  bool is_handover_requested = false;
  // member_progress covers every write that an earlier holder has acknowledged.
  bool is_progress_complete = false;
  // The members without which this takeover or an earlier one has been allowed to continue.
  std::vector<AbsentMember> abandoned_members{};
  // By slot. Each changes when the store is opened again. An idle holder then confirms its member.
  std::array<std::uint64_t, kSlotCount> first_generations{};
  SlotSet given_up_slots{};  // The controller no longer expects their members to return.
  std::optional<StandbyInfo> standby{};  // Only a claim after a restore uses it.
  // A swap removes this replica and this witness, which leaves two copies.
  std::optional<SlotSet> leaving_slots{};
  // The pending snapshot belongs to a group, and no earlier holder has queued its markers.
  std::optional<SnapshotBarrier> snapshot_barrier{};
  // A restore has found five members, of which an unknown holder may need only two. A takeover
  // therefore needs four promises. True or absent.
  std::optional<bool> may_have_two_copies{};

  bool operator==(const StripeGrant&) const = default;
};

using VolumeKey = std::array<std::uint8_t, 64>;  // AES-256-XTS

// A snapshot of the volume, or one of its parent that is no newer than its origin.
struct BaseSnapshot {
  SnapshotId snapshot_id{};
  std::vector<Sequence> sequences;  // By stripe.
  std::string name{};
};

// The result of an attach.
struct Lease {
  VolumeId volume_id{};
  LeaseEpoch lease_epoch{};
  std::uint64_t size_bytes = 0;  // A multiple of 512.
  VolumeKey volume_key{};
  // Whether a previous holder may still read, so that the first write must wait for the promises of
  // all stripes. False only for a new volume, and if the previous holder has stopped after its
  // wait.
  bool is_takeover = false;
  std::vector<StripeGrant> stripes;
  std::string holder;
  std::string volume_name;
  std::string tenant;
  std::vector<BaseSnapshot> base_snapshots{};  // For Request::base_snapshot_id.
  bool is_standby = false;  // Its epoch only names the attachment, and its grants are not signed.
  std::optional<VolumeId> lineage_id{};  // After a rollback: the volume's first volume_id.
  // Decrypts the blocks that descend from an image. If it equals volume_key, the volume is that
  // image, and its holder writes such blocks.
  std::optional<VolumeKey> image_key{};

  bool is_read_only() const {
    return !stripes.empty() && stripes.front().capability.is_read_only != 0;
  }
};

struct StripeReport {
  // All replicas are current, the witnesses have dropped their blocks, and no corruption is known.
  bool is_clean = false;
  // The stripe has an accepted view and serves I/O.
  bool is_available = false;
  // Members that lost state which they had confirmed, or that their store no longer has.
  std::vector<MemberId> lost_member_ids;
  // Asks to swap the candidate in, if and only if the lease epoch and this membership_version are
  // still current. The holder repeats it until it receives a grant with a higher version.
  std::optional<std::uint64_t> swap_membership_version;
  SlotSet excluded_slots = kTwoCopies.get_witnesses();  // The members that the quorum leaves out.
  // The last snapshot that this holder has taken. It is durable on a quorum.
  SnapshotSummary snapshot{};
  // Once the holder has stopped, if it knows of every acknowledged write.
  std::optional<std::vector<MemberProgress>> member_progress{};
  std::optional<AbsentMember> awaited_member{};  // The takeover waits until it is abandoned.
  // The stripe is unavailable, and this member has had no space for the view change.
  std::optional<MemberId> full_member_id{};
  // The stripe is unavailable, and the holder reaches no member. Both flags are true or absent.
  std::optional<bool> is_isolated{};
  // An excluded replica may not know that its tail is settled through delta_base. Only a holder
  // that has stopped, or whose stripe has a member in maintenance, reports that.
  std::optional<bool> needs_replica_renewal{};
  // By slot: the grant's first_generation if the member has been confirmed since, and otherwise
  // zero.
  std::array<std::uint64_t, kMemberCountMax> confirmed_generations{};
  // The requested swap changes the layout, so this report's slots may be outdated. True or absent.
  std::optional<bool> is_converting{};
  // Requests wait, because the holder reaches one member less than a majority. It asks for a
  // candidate for a witness. True or absent.
  std::optional<bool> needs_witness{};

  bool operator==(const StripeReport&) const = default;
};

// The holder has stopped using its lease, and its attachment continues.
struct Suspension {
  std::string holder;
  // It has completed all that it sent, so another attachment may have the lease. Otherwise a repair
  // or a restore has ended the lease, and the holder asks for the next one.
  bool is_standby = false;
  bool has_requests = false;  // In standby: it asks for the lease.

  bool operator==(const Suspension&) const = default;
};

struct LeaseReport {
  VolumeId volume_id{};
  LeaseEpoch lease_epoch{};
  // Orders the reports of one lease, so that a delayed one does not replace a newer one. It rises
  // when any other field changes.
  std::uint64_t report_number = 0;
  // The holder has stopped all I/O, and any wait for the previous holder has ended: the next holder
  // need not wait. Only the report of a detach sets it.
  bool is_releasable = false;
  std::vector<StripeReport> stripes;
  std::optional<LeaseEpoch> attach_epoch{};  // Names the attachment. A repair has none.
  bool is_exclusive = false;                 // Any wait for the previous holder has ended.
  std::optional<Suspension> suspension{};
  // The totals since the attach, unless a controller has recorded them. A change of this field does
  // not raise report_number.
  std::optional<IoTotals> io_totals{};
  std::optional<BarrierProgress> barrier_progress{};  // Of this lease's last group snapshot.

  // Returns the snapshot that every stripe reports, or zero if they differ.
  SnapshotId get_complete_snapshot_id() const {
    const SnapshotId id = stripes.empty() ? SnapshotId{} : stripes.front().snapshot.snapshot_id;
    for (const StripeReport& stripe : stripes)
      if (stripe.snapshot.snapshot_id != id) return {};
    return id;
  }
  bool operator==(const LeaseReport&) const = default;
};

}  // namespace keel::wire
