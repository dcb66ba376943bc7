#include "control_plane/controller/logic/restore/snapshot_verification.h"

#include "control_plane/controller/logic/restore/restored_name.h"
#include "control_plane/controller/logic/volumes/snapshots.h"

namespace keel::controller {
namespace {

using Summaries = std::map<SnapshotId, SnapshotSummary>;

// A snapshot's marker may still be in the tail. A takeover keeps it if it is a replica's and within
// any member's delta_base, or if all current members of the highest view have it.
bool survives_takeover(const Orphans& members, const InventoryEntry& owner, Sequence sequence) {
  const auto has_base = [&](const OrphanRecord* member) {
    return sequence <= member->entry.state.delta_base;
  };
  const auto keeps_marker = [&](const OrphanRecord* member) {
    const InventoryEntry& other = member->entry;
    if (other.state.accepted_view_id != owner.state.accepted_view_id)
      return other.state.accepted_view_id < owner.state.accepted_view_id;
    return other.last_sequence >= sequence || other.last_sequence < owner.state.settled_through;
  };
  return sequence <= owner.state.settled_through ||
         (!owner.is_witness() && std::ranges::any_of(members, has_base)) ||
         std::ranges::all_of(members, keeps_marker);
}

// A deletion counts as soon as any member has applied it.
bool is_deleted(const Orphans& members, SnapshotId snapshot_id) {
  return std::ranges::any_of(members, [&](const OrphanRecord* member) {
    return !member->entry.retention.is_kept(snapshot_id);
  });
}

// The newest replica counts, and the witness for what came after it.
Summaries list_stripe_snapshots(const Orphans& members) {
  const InventoryEntry& replica =
      std::ranges::max(members, {}, [](const OrphanRecord* member) {
        return std::pair{!member->entry.is_witness(), member->entry.state.settled_through};
      })->entry;
  Summaries summaries;
  for (const SnapshotSummary& summary : replica.snapshots)
    if (summary.sequence <= replica.state.settled_through)
      summaries.emplace(summary.snapshot_id, summary);
  for (const OrphanRecord* member : members) {
    for (const SnapshotSummary& summary : member->entry.snapshots) {
      if (summary.sequence <= replica.state.settled_through ||
          !survives_takeover(members, member->entry, summary.sequence))
        continue;
      // Each holder repeats the marker of a pending snapshot, and the replicas keep the first.
      SnapshotSummary& first = summaries.emplace(summary.snapshot_id, summary).first->second;
      if (summary.sequence < first.sequence) first = summary;
    }
  }
  std::erase_if(summaries, [&](const auto& entry) { return is_deleted(members, entry.first); });
  return summaries;
}

std::map<SnapshotId, std::vector<SnapshotStripe>> list_complete_snapshots(
    std::span<const Orphans> stripe_members) {
  std::map<SnapshotId, std::vector<SnapshotStripe>> snapshots;
  for (const Orphans& members : stripe_members) {
    for (const auto& [snapshot_id, summary] : list_stripe_snapshots(members)) {
      snapshots[snapshot_id].push_back(
          {summary.sequence, summary.allocated_block_count,
           std::min(summary.added_block_count, summary.allocated_block_count)});
    }
  }
  std::erase_if(snapshots,
                [&](const auto& entry) { return entry.second.size() < stripe_members.size(); });
  return snapshots;
}

// A minority of a stripe may be stale, so a snapshot that it lacks may still exist.
bool may_be_on_missing_member(const VolumeRecord& volume, std::span<const Orphans> stripe_members,
                              SnapshotId snapshot_id) {
  const auto has_majority = [](const Orphans& members, const StripeRecord& stripe) {
    return members.size() >= stripe.get_layout().get_copy_count();
  };
  return !std::ranges::equal(stripe_members, volume.stripes, has_majority) &&
         std::ranges::none_of(stripe_members, [&](const Orphans& members) {
           return is_deleted(members, snapshot_id);
         });
}

// Replaces the snapshot's stripes, or deletes it if there are none.
Transaction plan_replacement(const ClusterState& state, VolumeRecord volume,
                             SnapshotRecord snapshot, const std::vector<SnapshotStripe>& stripes) {
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    std::uint64_t& block_count = volume.stripes[index].snapshot_block_count;
    if (!snapshot.stripes.empty()) block_count -= snapshot.stripes[index].booked_block_count;
    if (!stripes.empty()) block_count += stripes[index].booked_block_count;
  }
  std::vector<SnapshotId>& ids = volume.snapshot_ids;
  std::erase(ids, snapshot.snapshot_id);
  if (volume.is_pending(snapshot.snapshot_id)) volume.end_pending_snapshot();
  if (stripes.empty())
    return {state.make_write(get_record_key(snapshot), std::monostate{}),
            state.make_write(std::move(volume))};
  ids.insert(std::ranges::lower_bound(ids, snapshot.snapshot_id), snapshot.snapshot_id);
  snapshot.stripes = stripes;
  return {state.make_write(std::move(snapshot)), state.make_write(std::move(volume))};
}

}  // namespace

Transaction plan_snapshot_correction(const ClusterState& state, const VolumeRecord& volume,
                                     std::uint64_t granted_bytes,
                                     std::span<const Orphans> stripe_members) {
  auto found = list_complete_snapshots(stripe_members);
  // The deletion of a snapshot leaves its blocks to the next.
  const auto is_booked = [](const SnapshotStripe& recorded, const SnapshotStripe& actual) {
    return recorded.booked_block_count >= actual.booked_block_count;
  };
  for (const auto& [snapshot_id, snapshot] : state.get_snapshots(volume.volume_id)) {
    // Nodes cannot tell whether a group's barrier held. Its snapshots return as unknown ones.
    if (snapshot.group && volume.is_pending(snapshot_id))
      return plan_replacement(state, volume, snapshot, {});
    if (!volume.is_pending(snapshot_id) && !found.contains(snapshot_id) &&
        may_be_on_missing_member(volume, stripe_members, snapshot_id))
      continue;
    if (volume.is_pending(snapshot_id) ||
        !std::ranges::equal(snapshot.stripes, found[snapshot_id], is_booked))
      return plan_replacement(state, volume, snapshot, found[snapshot_id]);
    found.erase(snapshot_id);
  }
  if (found.empty()) return {};
  const auto& [snapshot_id, stripes] = *found.begin();
  const auto is_taken = [&](const std::string& name) {
    return std::ranges::count(list_snapshot_records(state, state.get_current_volume(volume)), name,
                              &SnapshotRecord::name) > 0;
  };
  SnapshotRecord snapshot{.volume_id = volume.volume_id,
                          .snapshot_id = snapshot_id,
                          .name = choose_restored_name(to_integer(snapshot_id), is_taken),
                          .size_bytes = granted_bytes};
  snapshot.create_request_id = get_record_key(snapshot);
  return plan_replacement(state, volume, std::move(snapshot), stripes);
}

SnapshotId find_last_snapshot_id(const ClusterState& state, const VolumeRecord& volume) {
  SnapshotId snapshot_id = volume.last_snapshot_id;
  for (std::uint32_t index = 0; index < volume.stripes.size(); ++index)
    for (const OrphanRecord* member :
         state.get_orphans().list_stripe_records(volume.volume_id, index)) {
      snapshot_id = std::max(snapshot_id, member->entry.retention.last_snapshot_id);
      for (const SnapshotSummary& summary : member->entry.snapshots)
        snapshot_id = std::max(snapshot_id, summary.snapshot_id);
    }
  return snapshot_id;
}

}  // namespace keel::controller
