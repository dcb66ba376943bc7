#include "control_plane/controller/logic/repair/replacement.h"

#include <absl/algorithm/container.h>

#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/repair/absent_members.h"
#include "control_plane/controller/logic/repair/conversion.h"
#include "control_plane/controller/logic/repair/full_members.h"
#include "control_plane/controller/logic/repair/given_up_members.h"
#include "control_plane/controller/logic/repair/maintenance.h"
#include "control_plane/controller/logic/volumes/clones.h"

namespace keel::controller {
namespace {

bool is_store_lost(const Context& context, const StoreEntry& store) {
  return !store.is_current ||
         context.has_timed_out(store.heartbeat_time, context.policy.replacement_timeout);
}

// Returns another member of the stripe that is in the failure domain of the slot's destination.
const Member* find_conflicting_member(const ClusterState& state, const StripeRecord& stripe,
                                      std::uint32_t slot) {
  const Member& member = stripe.members[slot];
  const std::string& domain = state.get_store(member.get_final_store_id()).failure_domain;
  for (const Member& other : stripe.members)
    if (&other != &member && state.get_store(other.store_id).failure_domain == domain)
      return &other;
  return nullptr;
}

// Returns whether a store can no longer be expected to receive the member in `slot`.
bool is_unsuitable(const Context& context, StoreId store_id, const StripeRecord& stripe,
                   std::uint32_t slot) {
  const StoreEntry& store = context.state.get_store(store_id);
  const bool needs_copy = slot == kCandidateSlot || (stripe.get_layout().is_replica(slot) &&
                                                     store_id != stripe.members[slot].store_id);
  if (needs_copy && is_refusing_syncs(store)) return true;
  return get_urgency(context, store) != Urgency::kNone || is_in_maintenance(store) ||
         context.has_timed_out(store.heartbeat_time, context.policy.holder_timeout);
}

bool is_destination_obsolete(const Context& context, const StripeRecord& stripe,
                             std::uint32_t slot) {
  const std::optional<StoreId> destination = stripe.members[slot].destination;
  if (!destination) return false;
  if (is_unsuitable(context, *destination, stripe, slot)) return true;
  // The moves that this one waits for must lead to a free failure domain, and not form a cycle.
  for (std::uint32_t count = 0; count < stripe.members.size(); ++count) {
    const Member* conflicting = find_conflicting_member(context.state, stripe, slot);
    if (conflicting == nullptr) return false;
    if (!conflicting->destination) break;
    slot = conflicting - stripe.members.data();
  }
  return true;
}

// Orders the replacements of one stripe. A holder replaces no other member until an excluded
// replica has rejoined, which it may never do, so only a loss goes before that replica. The last
// element puts a replica on a failing device before other drains, which would copy from it.
using Priority = std::tuple<bool, Urgency, bool>;

Priority get_priority(const Context& context, const StripeRecord& stripe, std::uint32_t slot,
                      Urgency urgency) {
  return {urgency == Urgency::kLoss || (urgency != Urgency::kNone && stripe.is_excluding(slot)),
          urgency,
          urgency == Urgency::kDrain && stripe.get_layout().is_replica(slot) &&
              context.state.get_store(stripe.members[slot].store_id).has_failing_device()};
}

// Returns the slot of the member that most urgently needs a replacement, and can have one.
std::optional<std::uint32_t> choose_slot(const Context& context, const StripeRecord& stripe,
                                         Urgency urgency_max = Urgency::kLoss) {
  std::optional<std::uint32_t> best_slot;
  Priority best_priority{};
  for (const std::uint32_t slot : stripe.get_layout().get_members()) {
    const Urgency urgency = get_member_urgency(context, stripe.members[slot]);
    // A move waits for the member that is about to leave its destination's failure domain.
    if (urgency == Urgency::kMove && !is_destination_obsolete(context, stripe, slot) &&
        find_conflicting_member(context.state, stripe, slot) != nullptr) {
      continue;
    }
    const Priority priority = get_priority(context, stripe, slot, urgency);
    if (priority > best_priority && urgency <= urgency_max && can_replace(context, stripe, slot)) {
      best_slot = slot;
      best_priority = priority;
    }
  }
  return best_slot;
}

// Returns the next slot whose drain has the priority of the one in `slot`. A candidate with a lower
// priority would be obsolete at once.
std::optional<std::uint32_t> find_next_drain_slot(const Context& context,
                                                  const StripeRecord& stripe, std::uint32_t slot) {
  const Priority priority = get_priority(context, stripe, slot, Urgency::kDrain);
  while (++slot < stripe.members.size()) {
    const Urgency urgency = get_member_urgency(context, stripe.members[slot]);
    if (get_priority(context, stripe, slot, urgency) == priority &&
        can_replace(context, stripe, slot))
      return slot;
  }
  return std::nullopt;
}

// A candidate keeps its progress through a short outage of any store.
bool is_candidate_obsolete(const Context& context, const VolumeRecord& volume,
                           const StripeRecord& stripe) {
  const auto& [member, replaced_slot] = *stripe.candidate;
  if (member.is_lost || is_unsuitable(context, member.store_id, stripe, replaced_slot)) return true;
  if (stripe.is_adding_copy()) return false;
  // The holder notices the loss of the witness seconds before the controller does.
  if (stripe.needs_witness && stripe.get_layout().is_witness(replaced_slot))
    return !context.is_reachable(member);
  const Member& replaced = stripe.members[replaced_slot];
  Urgency urgency = get_member_urgency(context, replaced);
  // A failed shard opens its store again at every retry. After one return, a resync is the shorter
  // repair. After a second failure, further returns must not discard the rebuild's progress.
  if (context.state.get_store(replaced.store_id).failure_count > 1)
    urgency = std::max(urgency, Urgency::kDrain);
  // After a controller's restart, a silent node's replacement_timeout starts again.
  if (urgency == Urgency::kNone) return context.is_reachable(replaced);
  const std::optional<std::uint32_t> slot = choose_slot(context, stripe);
  // The move of a pending increase keeps its booking, which may leave a drain no target.
  if (volume.interim_allocation) urgency = std::max(urgency, Urgency::kDrain);
  Priority priority = get_priority(context, stripe, replaced_slot, urgency);
  // A candidate whose urgency was raised above yields to no drain.
  std::get<2>(priority) |= urgency != get_member_urgency(context, replaced);
  return slot && get_priority(context, stripe, *slot,
                              get_member_urgency(context, stripe.members[*slot])) > priority;
}

void add_candidate(const Context& context, StripeRecord& stripe, std::uint32_t slot,
                   StoreId store_id) {
  stripe.candidate = {{context.generate_id<MemberId>(), store_id}, slot};
  stripe.raise_membership_version();
}

void cancel_candidate(StripeRecord& stripe) {
  stripe.candidate.reset();
  stripe.raise_membership_version();
}

// The moves of the other members wait for a drain of `slot`, so their bookings must not block it.
std::optional<StripeRecord> cancel_other_moves(StripeRecord stripe, std::uint32_t slot) {
  bool is_changed = false;
  for (Member& member : stripe.members) {
    if (&member != &stripe.members[slot])
      is_changed |= std::exchange(member.destination, std::nullopt).has_value();
  }
  return is_changed ? std::optional{std::move(stripe)} : std::nullopt;
}

// A draining node that is down may only be restarting, and its return would not undo an
// overbooking.
bool may_overbook_for(const Context& context, const Member& member) {
  const StoreEntry& store = context.state.get_store(member.store_id);
  return get_member_urgency(context, member) == Urgency::kLoss &&
         (member.is_lost || store.node_state != api::NodeState::kDraining ||
          is_store_lost(context, store));
}

// Returns the changed stripe, if it can start a replacement or must give up a move.
std::optional<StripeRecord> start_replacement(const Context& context, const VolumeRecord& volume,
                                              std::size_t stripe_index, Placer& placer,
                                              const std::set<StoreId>& avoided_store_ids,
                                              std::optional<std::uint32_t> slot) {
  if (!slot) return std::nullopt;
  StripeRecord stripe = volume.stripes[stripe_index];
  Member& member = stripe.members[*slot];
  const Urgency urgency = get_member_urgency(context, member);
  std::optional<StoreId> store_id;
  if (urgency == Urgency::kMove && !is_destination_obsolete(context, stripe, *slot) &&
      (stripe.is_excluding(*slot) || !avoided_store_ids.contains(*member.destination))) {
    store_id = placer.start_move(stripe, *slot);
  } else if (urgency == Urgency::kMove && !volume.interim_allocation) {
    member.destination.reset();
    return stripe;
  } else {
    const bool is_urgent = may_overbook_for(context, member);
    store_id = placer.place_replacement(volume, stripe_index, *slot, is_urgent, avoided_store_ids);
    if (!store_id && !avoided_store_ids.empty())
      store_id = placer.place_replacement(volume, stripe_index, *slot, is_urgent);
  }
  if (!store_id && !volume.interim_allocation && is_destination_obsolete(context, stripe, *slot)) {
    member.destination.reset();
    return stripe;
  }
  if (!store_id && urgency == Urgency::kDrain) {
    // If the stores are only busy with other copies, the drains keep their order.
    const bool lacks_capacity = !placer.get_missing_capacity().empty();
    std::optional<StripeRecord> changed =
        volume.interim_allocation
            ? start_replacement(context, volume, stripe_index, placer, avoided_store_ids,
                                choose_slot(context, stripe, Urgency::kMove))
            : cancel_other_moves(stripe, *slot);
    if (changed || !lacks_capacity) return changed;
    return start_replacement(context, volume, stripe_index, placer, avoided_store_ids,
                             find_next_drain_slot(context, stripe, *slot));
  }
  if (!store_id && !placer.get_missing_capacity().empty())
    return start_degraded_removal(context, volume, stripe);
  if (!store_id) return std::nullopt;
  if (member.destination) member.destination = store_id;
  add_candidate(context, stripe, *slot, *store_id);
  return stripe;
}

// The controller may not know yet that the witness's node is down, or its whole failure domain.
std::optional<StoreId> place_witness(const Context& context, const VolumeRecord& volume,
                                     std::size_t stripe_index, std::uint32_t slot, Placer& placer) {
  const Member& witness = volume.stripes[stripe_index].members[slot];
  const StoreEntry& silent_store = context.state.get_store(witness.store_id);
  const bool is_node_suspect = silent_store.is_current && !witness.is_lost;
  for (const auto field : {&StoreEntry::failure_domain, &StoreEntry::node_name}) {
    std::set<StoreId> excluded_store_ids;
    for (const StoreId store_id : context.state.get_store_ids()) {
      if (is_node_suspect && context.state.get_store(store_id).*field == silent_store.*field)
        excluded_store_ids.insert(store_id);
    }
    if (const auto store_id = placer.place_replacement(volume, stripe_index, slot,
                                                       /*is_urgent=*/true, excluded_store_ids))
      return store_id;
  }
  return std::nullopt;
}

// The report does not say which of two witnesses the holder lacks.
std::optional<std::uint32_t> find_missing_witness(const Context& context,
                                                  const StripeRecord& stripe) {
  const SlotSet witness_slots = stripe.get_layout().get_witnesses();
  if (witness_slots.size() == 1) return witness_slots.front();
  const SlotSet lost_slots = witness_slots & stripe.filter_slots(&Member::is_lost);
  return (lost_slots.empty() ? witness_slots - context.list_live_slots(stripe) : lost_slots)
      .find_first();
}

// The copy to a replica's candidate may have taken an hour. It yields only once the controller
// knows that the witness is down, which a restart of its node does not last long enough for.
std::optional<StripeRecord> start_witness_replacement(const Context& context,
                                                      const VolumeRecord& volume,
                                                      std::size_t stripe_index, Placer& placer) {
  const StripeRecord& current = volume.stripes[stripe_index];
  if (!current.needs_witness || current.leaving_slots) return std::nullopt;
  const std::optional<std::uint32_t> missing_slot = find_missing_witness(context, current);
  if (!missing_slot) return std::nullopt;
  const std::uint32_t slot = *missing_slot;
  if (current.is_replacing(slot) || (current.candidate && context.is_live(current.members[slot])))
    return std::nullopt;
  const std::optional<StoreId> store_id =
      place_witness(context, volume, stripe_index, slot, placer);
  if (!store_id) return std::nullopt;
  StripeRecord stripe = current;
  if (stripe.members[slot].destination) stripe.members[slot].destination = store_id;
  add_candidate(context, stripe, slot, *store_id);
  return stripe;
}

// Gives the reader's stripe its parent's layout. The members that are on the right stores stay.
void follow_layout(const StripeRecord& parent_stripe, StripeRecord& stripe) {
  const StripeRecord previous = stripe;
  const QuorumLayout layout = parent_stripe.get_layout();
  reset_layout(stripe, layout);
  for (const std::uint32_t slot : layout.get_members()) {
    for (const std::uint32_t previous_slot : previous.get_layout().get_members()) {
      if (previous.members[previous_slot].store_id == parent_stripe.members[slot].store_id &&
          previous.get_layout().is_witness(previous_slot) == layout.is_witness(slot) &&
          !previous.members[previous_slot].is_lost)
        stripe.members[slot] = previous.members[previous_slot];
    }
  }
}

// Returns the reader's changed stripe, if it is not on its parent's stores. A reader has no writes
// that a change of members could lose, so it needs neither a candidate nor its holder.
std::optional<StripeRecord> follow_parent(const Context& context, const VolumeRecord& reader,
                                          std::size_t stripe_index) {
  const StripeRecord& parent_stripe =
      context.state.find_volume(reader.origin->volume_id)->stripes[stripe_index];
  const auto& parent_members = parent_stripe.members;
  StripeRecord stripe = reader.stripes[stripe_index];
  if (stripe.get_layout() != parent_stripe.get_layout()) follow_layout(parent_stripe, stripe);
  for (const std::uint32_t slot : stripe.get_layout().get_members()) {
    Member& member = stripe.members[slot];
    if ((member.is_lost || member.store_id != parent_members[slot].store_id) &&
        context.is_reachable(parent_members[slot])) {
      member = {context.generate_id<MemberId>(), parent_members[slot].store_id};
    }
  }
  if (stripe.members == reader.stripes[stripe_index].members && !stripe.candidate)
    return std::nullopt;
  cancel_candidate(stripe);
  return stripe;
}

// A reader can use a stale replica only once a holder has told it which writes of its tail are
// settled. A replica in maintenance gets no resync, so no other repair does that after its restart
// or a partition.
bool has_reader_of_restarted_replica(const Context& context, const VolumeRecord& volume,
                                     const StripeRecord& stripe) {
  if (stripe.is_clean || volume.lease.holder_kind == HolderKind::kClient) return false;
  const auto needs_renewal = [&](std::uint32_t slot) {
    const StoreEntry& store = context.state.get_store(stripe.members[slot].store_id);
    return stripe.needs_replica_renewal || store.start_revision > volume.lease.confirmed_revision;
  };
  const auto lacks_snapshot = [&](VolumeId clone_id) {
    const VolumeRecord& clone = *context.state.find_volume(clone_id);
    return clone.is_reader && stripe.replicated_snapshot_id < clone.origin->snapshot_id;
  };
  return std::ranges::any_of(stripe.get_quorum().get_excluded_replicas(), needs_renewal) &&
         absl::c_all_of(stripe.members,
                        [&](const Member& member) { return context.is_live(member); }) &&
         absl::c_any_of(context.state.get_clone_ids(volume.volume_id), lacks_snapshot);
}

// Only a holder confirms a member. Its takeover needs one member more than a majority for that,
// unless the others will not return.
bool can_confirm_members(const Context& context, const VolumeRecord& volume,
                         const StripeRecord& stripe) {
  const QuorumLayout layout = stripe.get_layout();
  const SlotSet live_slots = context.list_live_slots(stripe);
  return !(context.state.list_unconfirmed_slots(volume, stripe) & live_slots).empty() &&
         layout.is_majority(live_slots) &&
         (live_slots.size() > layout.get_copy_count() ||
          (live_slots | stripe.filter_slots(&Member::is_given_up)) == layout.get_members());
}

}  // namespace

Urgency get_urgency(const Context& context, const StoreEntry& store) {
  if (is_in_maintenance(store)) return Urgency::kNone;
  if (is_store_lost(context, store)) return Urgency::kLoss;
  if (store.node_state == api::NodeState::kActive)
    return store.has_failing_device() && context.is_up(store) ? Urgency::kDrain : Urgency::kNone;
  return context.is_down(store) ? Urgency::kLoss : Urgency::kDrain;
}

Urgency get_member_urgency(const Context& context, const Member& member) {
  if (member.is_lost) return Urgency::kLoss;
  return std::max(get_urgency(context, context.state.get_store(member.store_id)),
                  member.destination ? Urgency::kMove : Urgency::kNone);
}

// A holder replaces only a member outside its quorum, so it needs a majority of the others. Only a
// loss justifies the use of one that is in maintenance, or a copy while another member is down.
bool can_replace(const Context& context, const StripeRecord& stripe, std::uint32_t slot) {
  const QuorumLayout layout = stripe.get_layout();
  const SlotSet other_slots =
      stripe.filter_slots([&](const Member& member) { return context.is_reachable(member); })
          .without(slot);
  if (get_member_urgency(context, stripe.members[slot]) == Urgency::kLoss)
    return layout.is_majority(other_slots);
  return other_slots == layout.get_members().without(slot) &&
         !find_avoided_slot(context.state, stripe);
}

bool has_lost_member(const Context& context, const VolumeRecord& volume) {
  return absl::c_any_of(volume.stripes, [&](const StripeRecord& stripe) {
    return absl::c_any_of(stripe.members, [&](const Member& member) {
      return get_member_urgency(context, member) == Urgency::kLoss;
    });
  });
}

std::pair<std::uint32_t, std::uint32_t> get_redundancy(const Context& context,
                                                       const VolumeRecord& volume) {
  std::pair redundancy{kSlotCount, kSlotCount};
  for (const StripeRecord& stripe : volume.stripes) {
    const SlotSet slots = stripe.filter_slots([&](const Member& member) {
      return get_member_urgency(context, member) != Urgency::kLoss;
    });
    if (slots == stripe.get_layout().get_members()) continue;
    redundancy =
        std::min(redundancy, {(slots & stripe.get_layout().get_replicas()).size(), slots.size()});
  }
  return redundancy;
}

std::optional<VolumeRecord> update_candidates(const Context& context, const VolumeRecord& volume,
                                              Placer& placer, const CandidateStalls& stalls) {
  std::optional<VolumeRecord> changed;
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    const StripeRecord& stripe = volume.stripes[index];
    const VolumeRecord& current = changed ? *changed : volume;
    std::optional<StripeRecord> changed_stripe;
    if (volume.is_reader) {
      changed_stripe = follow_parent(context, volume, index);
    } else if (auto urgent = start_witness_replacement(context, current, index, placer)) {
      changed_stripe = std::move(urgent);
    } else if (auto moved = move_unsyncable_replica(context, current, index, placer,
                                                    stalls.avoided_store_ids)) {
      changed_stripe = std::move(moved);
    } else if (auto converted =
                   update_conversion(context, current, index, placer,
                                     volume.pending_copy_count && choose_slot(context, stripe),
                                     stalls.avoided_store_ids)) {
      changed_stripe = std::move(converted);
    } else if (!stripe.candidate) {
      if (!stripe.leaving_slots) {
        changed_stripe = start_replacement(context, current, index, placer,
                                           stalls.avoided_store_ids, choose_slot(context, stripe));
      }
    } else if (is_candidate_obsolete(context, volume, stripe) ||
               stalls.member_ids.contains(stripe.candidate->member.member_id)) {
      cancel_candidate(changed_stripe.emplace(stripe));
      // Such a move does not avoid its destination, so it is planned again.
      if (const std::uint32_t slot = stripe.candidate->replaced_slot;
          stripe.is_excluding(slot) && !volume.interim_allocation)
        changed_stripe->members[slot].destination.reset();
    }
    if (!changed_stripe) changed_stripe = abandon_awaited_member(context, stripe);
    if (auto updated = update_given_up_members(context, changed_stripe ? *changed_stripe : stripe))
      changed_stripe = std::move(updated);
    if (!changed_stripe) continue;
    if (!changed) changed = volume;
    changed->stripes[index] = *changed_stripe;
  }
  return changed;
}

bool add_witness_candidates(const Context& context, VolumeRecord& volume, Placer& placer) {
  bool is_changed = false;
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    if (auto stripe = start_witness_replacement(context, volume, index, placer)) {
      volume.stripes[index] = std::move(*stripe);
      is_changed = true;
    }
  }
  return is_changed;
}

bool awaits_candidate(const Context& context, const VolumeRecord& volume) {
  return !volume.is_reader && absl::c_any_of(volume.stripes, [&](const StripeRecord& stripe) {
    return !stripe.candidate && choose_slot(context, stripe);
  });
}

bool can_fill_candidate(const Context& context, const StripeRecord& stripe) {
  return context.is_reachable(stripe.candidate->member) &&
         (stripe.is_adding_copy() ? can_convert(context, stripe)
                                  : can_replace(context, stripe, stripe.candidate->replaced_slot));
}

void cancel_moves(const Context& context, VolumeRecord& volume) {
  for (StripeRecord& stripe : volume.stripes) {
    for (const std::uint32_t slot : stripe.get_layout().get_members()) {
      Member& member = stripe.members[slot];
      if (stripe.is_replacing(slot) && get_member_urgency(context, member) == Urgency::kMove)
        cancel_candidate(stripe);
      member.destination.reset();
    }
  }
}

bool has_repair_work(const Context& context, const VolumeRecord& volume) {
  if (has_waiting_reader(context, volume)) return true;
  const auto has_quorum = [&](const StripeRecord& stripe) {
    return context.has_live_majority(stripe);
  };
  if (volume.lease.needs_fencing() && absl::c_all_of(volume.stripes, has_quorum)) return true;
  return absl::c_any_of(volume.stripes, [&](const StripeRecord& stripe) {
    return can_copy(context, stripe) || can_confirm_members(context, volume, stripe) ||
           has_reader_of_restarted_replica(context, volume, stripe);
  });
}

bool can_copy(const Context& context, const StripeRecord& stripe) {
  if (stripe.candidate) return can_fill_candidate(context, stripe);
  if (stripe.leaving_slots) return can_convert(context, stripe);
  // A stale replica can rejoin while one of five members is down.
  const SlotSet live_slots = context.list_live_slots(stripe);
  const bool can_rejoin = live_slots.size() > stripe.get_layout().get_copy_count() &&
                          !(live_slots & stripe.get_quorum().get_excluded_replicas()).empty();
  return (!stripe.is_clean || needs_inspection(context.state, stripe)) &&
         !find_avoided_slot(context.state, stripe) &&
         (can_rejoin || live_slots == stripe.get_layout().get_members());
}

}  // namespace keel::controller
