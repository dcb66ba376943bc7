#include "control_plane/controller/logic/restore/volume_verification.h"

#include <deque>
#include <set>
#include <tuple>

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/repair/conversion.h"
#include "control_plane/controller/logic/restore/snapshot_verification.h"
#include "data_plane/wire/view_id.h"

namespace keel::controller {
namespace {

// A lease or a snapshot that reached no member left no trace, so its counter skips far ahead. The
// random part separates two restores of one backup.
template <typename Counter>
Counter skip_untraced_values(const Context& context, Counter highest_known) {
  constexpr std::uint64_t kSkippedCountMin = 1 << 14;
  return static_cast<Counter>(to_integer(highest_known) + kSkippedCountMin +
                              context.generate_random() % kSkippedCountMin);
}

MemberId get_member_id(const OrphanRecord* member) { return member->entry.record.member_id; }

// The stripe's members existed at its grant_revision, so a store without a list that recent has not
// deleted its member. If it has not reported it, it has yet to create it.
//
// Such a replica of a clone counts as having its origin: a clone starts beside two copies of its
// snapshot, and a store forks the clone before it applies any later deletion.
std::vector<OrphanRecord> list_uncreated_members(const ClusterState& state,
                                                 const StripeRecord& stripe) {
  std::vector<OrphanRecord> members;
  for (const Member& member : stripe.members) {
    const StoreEntry& store = state.get_store(member.store_id);
    const MemberRecord record =
        state.build_member_record(member.member_id, store.members.at(member.member_id));
    if (store.record.is_inventoried &&
        store.record.heartbeat.reconciled_revision < stripe.grant_revision &&
        state.get_key_revision(OrphanTable::get_key(record)) == Revision{}) {
      InventoryEntry entry{record};
      if (!entry.is_witness())
        entry.last_sequence = entry.state.settled_through = record.origin.sequence;
      members.push_back({member.store_id, std::move(entry)});
    }
  }
  return members;
}

// Returns whether the member has less than it confirmed to a holder before the backup.
bool is_rolled_back(const StripeRecord& stripe, const OrphanRecord* member) {
  const wire::MemberProgress progress{get_member_id(member), member->entry.state.accepted_view_id,
                                      member->entry.last_sequence};
  return std::ranges::any_of(stripe.member_progress, [&](const wire::MemberProgress& recorded) {
    return recorded.member_id == progress.member_id && progress < recorded;
  });
}

// Returns those of `found` that could be in one stripe group with `chosen`.
Orphans list_compatible(const ClusterState& state, QuorumLayout layout, Orphans found,
                        const Orphans& chosen) {
  const auto get_domain = [&](const OrphanRecord* member) {
    return state.get_store(member->store_id).domain_id;
  };
  const auto is_witness = [](const OrphanRecord* member) { return member->entry.is_witness(); };
  std::erase_if(found, [&](const OrphanRecord* member) {
    return std::ranges::count(chosen, get_domain(member), get_domain) > 0 ||
           std::ranges::count(chosen, is_witness(member), is_witness) ==
               (is_witness(member) ? layout.get_witnesses() : layout.get_replicas()).size();
  });
  return found;
}

// Returns whether a clone's replica is beside the best replica of its parent, from which it can
// fork.
bool is_beside_origin(const ClusterState& state, const OrphanRecord& member) {
  const MemberRecord& record = member.entry.record;
  const VolumeRecord* parent = state.find_volume(record.origin.volume_id);
  if (parent != nullptr && parent->provenance == Provenance::kVerified)
    return parent->stripes[record.stripe_index].members[0].store_id == member.store_id;
  const Orphans parents =
      state.get_orphans().list_stripe_records(record.origin.volume_id, record.stripe_index);
  return std::ranges::any_of(parents, [&](const OrphanRecord* other) {
    return other->store_id == member.store_id && !other->entry.is_witness() &&
           other->entry.last_sequence >= record.origin.sequence;
  });
}

// A store may have been lost since its inventory.
bool has_store(const ClusterState& state, const OrphanRecord* member) {
  return state.get_store(member->store_id).is_current;
}

ViewId get_accepted_view_id(const OrphanRecord* member) {
  return member->entry.state.accepted_view_id;
}

// A salvage continues from its survivor's writes under a new lease, with a new witness. A member
// that it discarded may have other writes, which no resync removes, and no member records that.
//
// Returns the members with data that are not known to have been members under the newest lease.
// `stripe` had its members under `recorded_epoch`, and a salvage since would have replaced a
// witness. A takeover that has abandoned a member keeps the witnesses, so if the stripe's
// abandoned_members may lack one, `recorded_epoch` is absent and the record proves nothing.
Orphans list_possibly_discarded(Orphans found, const StripeRecord& stripe,
                                std::optional<LeaseEpoch> recorded_epoch) {
  LeaseEpoch newest_epoch{};
  for (const OrphanRecord* member : found)
    newest_epoch = std::max(newest_epoch, get_epoch(get_accepted_view_id(member)));
  LeaseEpoch witness_epoch = kLeaseEpochMax;  // All recorded witnesses have promised it.
  for (const std::uint32_t slot : stripe.get_layout().get_witnesses()) {
    const auto witness = std::ranges::find(found, stripe.members[slot].member_id, get_member_id);
    witness_epoch =
        std::min(witness_epoch, witness == found.end()
                                    ? LeaseEpoch{}
                                    : get_epoch((*witness)->entry.state.promised_view_id));
  }
  if (recorded_epoch) recorded_epoch = std::max(*recorded_epoch, witness_epoch);
  std::erase_if(found, [&](const OrphanRecord* member) {
    const InventoryEntry& entry = member->entry;
    return entry.last_sequence <= entry.record.origin.sequence ||
           get_epoch(entry.state.promised_view_id) >= newest_epoch ||
           (recorded_epoch >= newest_epoch &&
            std::ranges::count(stripe.members, get_member_id(member), &Member::member_id) > 0);
  });
  return found;
}

// Returns whether `member` has settled a write that the newest view lacks.
bool has_diverged(const Orphans& found, const OrphanRecord* member) {
  const OrphanRecord* newest = std::ranges::max(found, {}, [](const OrphanRecord* other) {
    return std::pair{get_accepted_view_id(other), other->entry.last_sequence};
  });
  return member->entry.state.settled_through > newest->entry.last_sequence;
}

// Returns a member with every acknowledged write: the one with the highest accepted view. Each such
// write has several copies, so a member without a store counts only if no other has its settled
// writes.
const OrphanRecord* choose_newest_member(const ClusterState& state, const Orphans& found) {
  Sequence settled_through{};
  for (const OrphanRecord* member : found)
    settled_through = std::max(settled_through, member->entry.state.settled_through);
  return std::ranges::max(found, {}, [&](const OrphanRecord* member) {
    const InventoryEntry& entry = member->entry;
    return std::tuple{has_store(state, member) && entry.last_sequence >= settled_through,
                      entry.state.accepted_view_id, entry.last_sequence, !entry.is_witness(),
                      entry.state.promised_view_id};
  });
}

// Returns whether `found` could be all five members of a stripe. An unknown holder could then have
// a quorum without any two, or without three if it has converted the stripe. With four, it cannot.
bool may_have_three_copies(const ClusterState& state, const Orphans& found) {
  std::set<DomainId> domains;
  std::size_t witness_count = 0;
  for (const OrphanRecord* member : found) {
    domains.insert(state.get_store(member->store_id).domain_id);
    witness_count += member->entry.is_witness();
  }
  return domains.size() >= kThreeCopies.get_member_count() &&
         witness_count >= kThreeCopies.get_witnesses().size() &&
         found.size() - witness_count >= kCopyCountMax;
}

// Without a logged target, a conversion that has started continues to three copies.
void verify_copy_count(VolumeRecord& volume) {
  std::set<std::uint32_t> copy_counts;
  for (const StripeRecord& stripe : volume.stripes)
    copy_counts.insert(stripe.get_layout().get_copy_count());
  volume.pending_copy_count = volume.pending_copy_count.value_or(*copy_counts.rbegin());
  if (copy_counts == std::set{*volume.pending_copy_count}) volume.pending_copy_count.reset();
}

// `found` may include candidates, and former members whose nodes missed their deletion.
//
// A takeover may use any majority, so more than that are chosen only if each majority has a member
// with every acknowledged write, and only if no other could be the true one, with which an unknown
// holder would still have a quorum. With `may_have_two_copies`, a takeover needs four members, so
// at least that many are chosen.
Orphans choose_members(const ClusterState& state, QuorumLayout layout, Orphans found,
                       const Orphans& doubtful, bool may_have_two_copies) {
  if (found.empty()) return {};
  for (const OrphanRecord* member : doubtful)
    if (has_diverged(found, member)) std::erase(found, member);
  const auto is_doubtful = [&](const OrphanRecord* member) {
    return std::ranges::count(doubtful, member) > 0;
  };
  // An unknown holder goes on writing, so its quorum may not look current, and it may then turn to
  // any of its members. Only the highest views are certain to be among those.
  const bool has_extra_replica = std::ranges::count_if(found, [](const OrphanRecord* member) {
                                   return !member->entry.is_witness();
                                 }) > layout.get_copy_count();
  // A witness of a provisional view may never have become a member, but all replicas are.
  const bool prefers_replica =
      !has_extra_replica && std::ranges::count_if(found, [](const OrphanRecord* member) {
                              return member->entry.is_witness();
                            }) > layout.get_witnesses().size();
  Orphans chosen{choose_newest_member(state, found)};
  const InventoryEntry& newest = chosen.front()->entry;
  const auto is_current = [&](const OrphanRecord* member) {
    return member->entry.state.accepted_view_id == newest.state.accepted_view_id &&
           member->entry.last_sequence >= newest.state.settled_through;
  };

  const auto get_rank = [&](const OrphanRecord* member) {
    const InventoryEntry& entry = member->entry;
    const bool has_delta_base = entry.last_sequence >= newest.state.delta_base;
    const bool can_catch_up = has_delta_base || !newest.is_witness();
    return std::tuple{can_catch_up,
                      has_store(state, member),
                      prefers_replica && !entry.is_witness() && !is_doubtful(member),
                      is_current(member),
                      !is_doubtful(member),
                      !is_doubtful(member) || entry.is_witness(),
                      has_extra_replica ? entry.state.accepted_view_id : ViewId{},
                      !entry.is_witness(),
                      has_delta_base,
                      entry.state.accepted_view_id,
                      entry.state.settled_through,
                      is_beside_origin(state, *member)};
  };
  while (chosen.size() < layout.get_copy_count()) {
    const Orphans partners = list_compatible(state, layout, found, chosen);
    if (partners.empty()) return chosen;
    chosen.push_back(std::ranges::max(partners, {}, get_rank));
  }

  const std::size_t promise_count = layout.get_copy_count() + (may_have_two_copies ? 1 : 0);
  Orphans partners = list_compatible(state, layout, found, chosen);
  std::erase_if(partners, is_doubtful);
  if (chosen.size() < promise_count && !partners.empty())
    chosen.push_back(std::ranges::max(partners, {}, get_rank));

  // A write in only one tail may be acknowledged, if another disk was rolled back unnoticed.
  const std::size_t complete_count =
      1 + std::count_if(chosen.begin() + 1, chosen.end(), [&](const OrphanRecord* member) {
        return is_current(member) && member->entry.last_sequence >= newest.last_sequence;
      });
  Orphans extended = chosen;
  for (const OrphanRecord* member : list_compatible(state, layout, found, chosen)) {
    if (is_doubtful(member) || list_compatible(state, layout, {member}, extended).empty())
      return chosen;
    extended.push_back(member);
  }
  return extended.size() - complete_count < promise_count ? extended : chosen;
}

// Either answer to the holder's request is safe, so it gets the one that leaves more members.
void resolve_swap(const Orphans& found, StripeRecord& stripe) {
  const std::optional<Candidate> candidate = stripe.candidate.take_value();
  if (candidate && std::ranges::count(found, candidate->member.member_id, get_member_id) > 0)
    stripe.members[candidate->replaced_slot] = candidate->member;
}

Orphans list_claimed_members(Orphans found, const StripeRecord& stripe) {
  std::erase_if(found, [&](const OrphanRecord* member) {
    return std::ranges::count(stripe.members, get_member_id(member), &Member::member_id) == 0;
  });
  return found;
}

void assign_members(const Context& context, const Orphans& chosen, StripeRecord& stripe) {
  for (Member& member : stripe.members)
    member = make_missing_member(context.generate_id<MemberId>());
  std::uint32_t next_replica_slot = 0;
  std::uint32_t next_witness_slot = stripe.get_layout().get_witnesses().front();
  for (const OrphanRecord* member : chosen) {
    const std::uint32_t slot =
        member->entry.is_witness() ? next_witness_slot++ : next_replica_slot++;
    stripe.members[slot] = {get_member_id(member), member->store_id};
  }
}

// A claimed member is missing if its store is, or if the answer to a swap was lost with the
// database.
void drop_missing_members(const Orphans& found, StripeRecord& stripe) {
  for (Member& member : stripe.members)
    if (std::ranges::count(found, member.member_id, get_member_id) == 0)
      member = make_missing_member(member.member_id);
}

// Returns the slots of the members outside the last quorum. `stripe` has its verified `members`.
// For a single member, only the record from before the restore can tell.
SlotSet find_excluded_slots(const Orphans& members, const StripeRecord& stripe,
                            const StripeRecord& recorded) {
  const QuorumLayout layout = stripe.get_layout();
  SlotSet missing_slots;
  SlotSet stale_slots;
  for (const std::uint32_t slot : layout.get_replicas()) {
    const MemberId member_id = stripe.members[slot].member_id;
    const auto member = std::ranges::find(members, member_id, get_member_id);
    const std::optional<std::uint32_t> recorded_slot = recorded.find_slot(member_id);
    if (member == members.end()) {
      missing_slots.insert(slot);
    } else if (members.size() == 1
                   ? recorded_slot && recorded.excluded_slots.contains(*recorded_slot)
                   : std::ranges::any_of(members, [&](const OrphanRecord* other) {
                       return get_accepted_view_id(other) > get_accepted_view_id(*member);
                     })) {
      stale_slots.insert(slot);
    }
  }
  // A quorum has a replica, even if that is missing now.
  SlotSet slots = stale_slots | missing_slots;
  if (slots == layout.get_replicas())
    slots.erase(missing_slots.find_first().value_or(layout.get_copy_count() - 1));
  return slots.empty() ? layout.get_witnesses() : slots;
}

// A rollback that was replayed from the audit log does not know the sequence of its snapshot.
void adopt_origin(const OrphanRecord& member, StripeRecord& stripe, LeaseRecord& lease) {
  stripe.origin_sequence = member.entry.record.origin.sequence;
  lease.epoch_floor = std::max(lease.epoch_floor, get_epoch(stripe.origin_sequence));
}

// Returns whether the lease continues, because its holder has claimed it and no member knows a
// later one.
bool verify_lease(const Context& context, VolumeRecord& volume) {
  LeaseRecord& lease = volume.lease;
  const ViewId view_id = context.state.get_orphans().find_promised_view_id(volume.volume_id);
  const LeaseEpoch epoch = std::max(lease.epoch, get_epoch(view_id));

  const bool is_continued = volume.provenance == Provenance::kClaim &&
                            lease.holder_kind != HolderKind::kNone && epoch == lease.epoch;
  if (!is_continued) end_lease(volume, /*is_releasable=*/false);
  restore_attachment(volume,
                     epoch > lease.epoch ? wire::get_attach_epoch(view_id) : lease.attach_epoch);
  lease.replay.reset();
  lease.epoch = epoch;
  lease.epoch_floor =
      std::min(skip_untraced_values(context, lease.get_last_epoch()), kLeaseEpochMax);
  return is_continued;
}

}  // namespace

// The view after a quorum's includes one of that quorum. Without any view, the recorded members
// must all be there, because two empty ones may be a witness and a candidate.
bool has_reported_quorums(const ClusterState& state, const VolumeRecord& restored) {
  for (std::uint32_t index = 0; index < restored.stripes.size(); ++index) {
    const StripeRecord& stripe = restored.stripes[index];
    const Orphans found = state.get_orphans().list_stripe_records(restored.volume_id, index);
    ViewId view_id{};
    for (const OrphanRecord* member : found)
      view_id = std::max(view_id, get_accepted_view_id(member));
    const bool is_complete = view_id != ViewId{}
                                 ? std::ranges::count(found, view_id, get_accepted_view_id) >=
                                       std::max(stripe.get_layout().get_copy_count(),
                                                restored.pending_copy_count.value_or(0))
                                 : list_claimed_members(found, stripe).size() +
                                           list_uncreated_members(state, stripe).size() ==
                                       stripe.members.size();
    if (!is_complete) return false;
  }
  return true;
}

Transaction plan_verification(const Context& context, const VolumeRecord& restored) {
  const ClusterState& state = context.state;
  VolumeRecord volume = restored;
  const bool is_claimed = verify_lease(context, volume);
  // Only a claim or the effect log shows that no holder has got a pending size. Otherwise data may
  // lie beyond the previous one.
  const bool may_have_grown = !is_claimed && !state.get_restore().has_complete_effects();
  api::Allocation granted = volume.get_granted_allocation();
  if (may_have_grown) granted.size_bytes = volume.size_bytes;
  volume.set_granted_allocation(granted);
  // A holder that was attaching at its claim may have written since the inventories. Any majority
  // of its members has those writes, but a former member that looks equally current does not.
  const bool has_latest_claim =
      restored.provenance == Provenance::kClaim && volume.lease.epoch == restored.lease.epoch;
  std::optional<LeaseEpoch> membership_epoch;
  if (has_latest_claim || state.get_restore().complete_revision)
    membership_epoch =
        restored.lease.replay ? restored.lease.replay->membership_epoch : restored.lease.epoch;
  std::vector<Orphans> stripe_members;
  std::deque<OrphanRecord> uncreated_members;
  for (StripeRecord& stripe : volume.stripes) {
    Orphans found =
        state.get_orphans().list_stripe_records(volume.volume_id, stripe_members.size());
    for (OrphanRecord& member : list_uncreated_members(state, stripe))
      found.push_back(&uncreated_members.emplace_back(std::move(member)));
    std::erase_if(found,
                  [&](const OrphanRecord* member) { return is_rolled_back(stripe, member); });
    resolve_swap(found, stripe);
    if (has_latest_claim) found = list_claimed_members(std::move(found), stripe);
    const Orphans doubtful = list_possibly_discarded(found, stripe, membership_epoch);
    // Only the effect log shows that no conversion has removed two of five members.
    const bool may_be_converted = stripe.get_layout() == kTwoCopies ||
                                  volume.pending_copy_count == kCopyCountMin ||
                                  !state.get_restore().has_complete_effects();
    if (!has_latest_claim && may_be_converted && may_have_three_copies(state, found)) {
      if (stripe.get_layout() == kTwoCopies) reset_layout(stripe, kThreeCopies);
      stripe.may_have_two_copies = true;
    }
    stripe_members.push_back(is_claimed ? found
                                        : choose_members(state, stripe.get_layout(), found,
                                                         doubtful, stripe.may_have_two_copies));
  }
  // Without a replica of each stripe, no snapshot can be listed or taken. Nodes keep those above
  // last_snapshot_id.
  if (std::ranges::all_of(stripe_members, [](const Orphans& members) {
        return std::ranges::any_of(
            members, [](const OrphanRecord* member) { return !member->entry.is_witness(); });
      })) {
    if (Transaction writes =
            plan_snapshot_correction(state, restored, granted.size_bytes, stripe_members);
        !writes.empty())
      return writes;
    volume.last_snapshot_id = skip_untraced_values(
        context, std::max(find_last_snapshot_id(state, volume), volume.lease.claimed_snapshot_id));
  }

  Transaction transaction;
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    StripeRecord& stripe = volume.stripes[index];
    const Orphans& members = stripe_members[index];
    for (const OrphanRecord* member : members)
      transaction.push_back(
          state.make_write(OrphanTable::get_key(member->entry.record), std::monostate{}));
    const StripeRecord recorded = stripe;
    is_claimed ? drop_missing_members(members, stripe) : assign_members(context, members, stripe);
    stripe.excluded_slots = find_excluded_slots(members, stripe, recorded);
    if (!members.empty()) adopt_origin(*members.front(), stripe, volume.lease);
    stripe.is_clean = false;
    stripe.has_final_progress = false;  // Any number of holders may have written since the backup.
    stripe.confirmed_generations = {};
    stripe.replicated_snapshot_id = {};
    // Each version took a revision, so this one is above all that the lost database issued.
    stripe.membership_version = to_integer(state.get_restore().base_revision);
    stripe.raise_membership_version();
  }
  // An uncreated member has no key to delete.
  std::erase_if(transaction,
                [](const Write& write) { return write.expected_revision == Revision{}; });
  verify_copy_count(volume);
  volume.provenance = Provenance::kVerified;
  transaction.push_back(state.make_write(std::move(volume)));
  return transaction;
}

}  // namespace keel::controller
