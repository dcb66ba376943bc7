#include "controller/logic/replacement.h"

#include <absl/algorithm/container.h>

#include "controller/logic/leases.h"

namespace keel::controller {
namespace {

Urgency get_member_urgency(const Context& context, const Member& member) {
  return member.is_lost ? Urgency::kLoss
                        : get_urgency(context, context.state.get_store(member.store_id));
}

// A holder replaces only the member outside its acknowledgement pair, so it needs the other two.
bool can_replace(const Context& context, const StripeRecord& stripe, std::uint32_t slot) {
  return context.is_reachable(stripe.members[(slot + 1) % wire::kMemberCount]) &&
         context.is_reachable(stripe.members[(slot + 2) % wire::kMemberCount]);
}

// Returns the slot of the member that most urgently needs a replacement, and can have one.
std::optional<std::uint32_t> choose_slot(const Context& context, const StripeRecord& stripe) {
  std::optional<std::uint32_t> best_slot;
  Urgency best_urgency = Urgency::kNone;
  for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot) {
    const Urgency urgency = get_member_urgency(context, stripe.members[slot]);
    if (urgency > best_urgency && can_replace(context, stripe, slot)) {
      best_slot = slot;
      best_urgency = urgency;
    }
  }
  return best_slot;
}

// A candidate keeps its progress through a short outage of any store.
bool is_candidate_obsolete(const Context& context, const StripeRecord& stripe) {
  const auto& [member, replaced_slot] = *stripe.candidate;
  const StoreEntry& store = context.state.get_store(member.store_id);
  if (get_member_urgency(context, member) != Urgency::kNone ||
      context.get_observed_time(store.heartbeat_time) >= context.policy.holder_timeout) {
    return true;
  }
  const Member& replaced = stripe.members[replaced_slot];
  const Urgency urgency = get_member_urgency(context, replaced);
  // After a controller's restart, a silent node's replacement_timeout starts again.
  if (urgency == Urgency::kNone) return context.is_reachable(replaced);
  const std::optional<std::uint32_t> slot = choose_slot(context, stripe);
  return slot && get_member_urgency(context, stripe.members[*slot]) > urgency;
}

}  // namespace

Urgency get_urgency(const Context& context, const StoreEntry& store) {
  const Duration silence = context.get_observed_time(store.heartbeat_time);
  if (!store.is_current || silence >= context.policy.replacement_timeout) return Urgency::kLoss;
  if (store.node_state == control::NodeState::kActive) return Urgency::kNone;
  return silence >= context.policy.node_timeout ? Urgency::kLoss : Urgency::kDrain;
}

std::optional<VolumeRecord> update_candidates(const Context& context, const VolumeRecord& volume,
                                              Placer& placer) {
  std::optional<VolumeRecord> changed;
  const auto set_candidate = [&](std::size_t index, const std::optional<Candidate>& candidate) {
    if (!changed) changed = volume;
    changed->stripes[index].candidate = candidate;
    changed->stripes[index].raise_membership_version();
  };
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    const StripeRecord& stripe = volume.stripes[index];
    if (stripe.candidate) {
      if (is_candidate_obsolete(context, stripe)) set_candidate(index, std::nullopt);
    } else if (const std::optional<std::uint32_t> slot = choose_slot(context, stripe)) {
      const bool is_urgent = get_member_urgency(context, stripe.members[*slot]) == Urgency::kLoss;
      const std::optional<StoreId> store_id =
          placer.place_replacement(changed ? *changed : volume, stripe, *slot, is_urgent);
      if (store_id)
        set_candidate(index, Candidate{{context.generate_id<MemberId>(), *store_id}, *slot});
    }
  }
  return changed;
}

bool has_repair_work(const Context& context, const VolumeRecord& volume) {
  return absl::c_any_of(volume.stripes, [&](const StripeRecord& stripe) {
    if (const auto& candidate = stripe.candidate) {
      return context.is_reachable(candidate->member) &&
             can_replace(context, stripe, candidate->replaced_slot);
    }
    return (!stripe.is_clean || needs_inspection(context.state, stripe)) &&
           absl::c_all_of(stripe.members, [&](const Member& member) {
             return context.is_reachable(member) && !member.is_lost;
           });
  });
}

}  // namespace keel::controller
