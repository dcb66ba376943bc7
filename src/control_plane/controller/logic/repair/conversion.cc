#include "control_plane/controller/logic/repair/conversion.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/repair/maintenance.h"
#include "control_plane/controller/logic/repair/replacement.h"

namespace keel::controller {
namespace {

void cancel_conversion(StripeRecord& stripe) {
  if (stripe.is_adding_copy()) stripe.candidate.reset();
  stripe.leaving_slots.reset();
  stripe.raise_membership_version();
}

// The members in the worst state leave, and among equals the last ones, as in related volumes.
SlotSet choose_leaving_slots(const Context& context, const StripeRecord& stripe) {
  const auto get_rank = [&](std::uint32_t slot) {
    const Member& member = stripe.members[slot];
    return std::tuple{!context.is_live(member), get_member_urgency(context, member),
                      is_in_maintenance(context.state.get_store(member.store_id)),
                      stripe.is_excluding(slot), slot};
  };
  return {std::ranges::max(kThreeCopies.get_replicas(), {}, get_rank),
          std::ranges::max(kThreeCopies.get_witnesses(), {}, get_rank)};
}

// An excluded replica that must move may be unable to rejoin, which the holder would wait for.
bool can_keep_member(const Context& context, const StripeRecord& stripe, std::uint32_t slot) {
  const Member& member = stripe.members[slot];
  const Urgency urgency_max = stripe.is_excluding(slot) ? Urgency::kNone : Urgency::kDrain;
  return context.is_live(member) && get_member_urgency(context, member) <= urgency_max &&
         !is_in_maintenance(context.state.get_store(member.store_id));
}

// Returns the members that would stay, and are not fit for that.
SlotSet list_unfit_slots(const Context& context, const StripeRecord& stripe,
                         SlotSet leaving_slots) {
  return (kThreeCopies.get_members() - leaving_slots).filter([&](std::uint32_t slot) {
    return !can_keep_member(context, stripe, slot);
  });
}

// One member that is given up may stay, if the leaving member with its role is given up too.
bool can_remove_members(const Context& context, const StripeRecord& stripe, SlotSet leaving_slots) {
  const SlotSet unfit_slots = list_unfit_slots(context, stripe, leaving_slots);
  if (unfit_slots.size() != 1) return unfit_slots.empty();
  const SlotSet role_slots = kThreeCopies.is_replica(unfit_slots.front())
                                 ? kThreeCopies.get_replicas()
                                 : kThreeCopies.get_witnesses();
  return ((unfit_slots | (leaving_slots & role_slots)) - stripe.filter_slots(&Member::is_given_up))
      .empty();
}

std::optional<StripeRecord> start_removal(const Context& context, StripeRecord stripe,
                                          bool may_keep_lost_member) {
  const SlotSet leaving_slots = choose_leaving_slots(context, stripe);
  if ((stripe.candidate && !leaving_slots.contains(stripe.candidate->replaced_slot)) ||
      !can_remove_members(context, stripe, leaving_slots) ||
      (!may_keep_lost_member && !list_unfit_slots(context, stripe, leaving_slots).empty())) {
    return std::nullopt;
  }
  stripe.candidate.reset();
  stripe.leaving_slots = leaving_slots;
  stripe.raise_membership_version();
  return stripe;
}

bool awaits_removal(const VolumeRecord& volume, const StripeRecord& stripe) {
  return volume.pending_copy_count == kCopyCountMin && stripe.get_layout() == kThreeCopies &&
         !stripe.leaving_slots;
}

bool can_start_addition(const Context& context, const VolumeRecord& volume,
                        const StripeRecord& stripe) {
  return volume.pending_copy_count == kCopyCountMax && stripe.get_layout() == kTwoCopies &&
         !stripe.candidate && !stripe.has_destination() && can_convert(context, stripe);
}

}  // namespace

void set_target_copy_count(VolumeRecord& volume, std::uint32_t copy_count) {
  if (!volume.pending_copy_count && volume.get_copy_count() == copy_count) return;
  volume.pending_copy_count = copy_count;
  for (StripeRecord& stripe : volume.stripes) {
    if (copy_count == kCopyCountMin ? stripe.is_adding_copy() : stripe.leaving_slots.has_value())
      cancel_conversion(stripe);
  }
  finish_conversion(volume);
}

// A third replica has every write only once it has accepted a clean view.
void finish_conversion(VolumeRecord& volume) {
  const auto is_converted = [&](const StripeRecord& stripe) {
    return stripe.get_layout().get_copy_count() == volume.pending_copy_count &&
           (stripe.get_layout() == kTwoCopies || stripe.is_clean);
  };
  if (std::ranges::all_of(volume.stripes, is_converted)) volume.pending_copy_count.reset();
}

std::optional<StripeRecord> update_conversion(const Context& context, const VolumeRecord& volume,
                                              std::size_t stripe_index, Placer& placer,
                                              bool has_replacement,
                                              const std::set<StoreId>& avoided_store_ids) {
  if (!volume.pending_copy_count) return std::nullopt;
  StripeRecord stripe = volume.stripes[stripe_index];
  if (stripe.leaving_slots ? !can_convert(context, stripe)
                           : stripe.is_adding_copy() && has_replacement) {
    cancel_conversion(stripe);
    return stripe;
  }
  if (awaits_removal(volume, stripe))
    return start_removal(context, std::move(stripe), /*may_keep_lost_member=*/false);
  if (has_replacement || !can_start_addition(context, volume, stripe)) return std::nullopt;
  std::optional<StoreId> store_id =
      placer.place_third_copy(volume, stripe_index, avoided_store_ids);
  if (!store_id && !avoided_store_ids.empty())
    store_id = placer.place_third_copy(volume, stripe_index);
  if (!store_id) return std::nullopt;
  stripe.candidate = {{context.generate_id<MemberId>(), *store_id}, kCandidateSlot};
  stripe.raise_membership_version();
  return stripe;
}

std::optional<StripeRecord> start_degraded_removal(const Context& context,
                                                   const VolumeRecord& volume,
                                                   const StripeRecord& stripe) {
  if (!awaits_removal(volume, stripe)) return std::nullopt;
  return start_removal(context, stripe, /*may_keep_lost_member=*/true);
}

bool can_convert(const Context& context, const StripeRecord& stripe) {
  if (stripe.leaving_slots) return can_remove_members(context, stripe, *stripe.leaving_slots);
  return context.list_live_slots(stripe) == stripe.get_layout().get_members() &&
         !find_avoided_slot(context.state, stripe);
}

std::optional<std::string> describe_conversion_wait(const Context& context,
                                                    const VolumeRecord& volume) {
  const auto stripe = std::ranges::find_if(volume.stripes, [&](const StripeRecord& option) {
    return can_start_addition(context, volume, option);
  });
  if (stripe == volume.stripes.end()) return std::nullopt;
  const Context trial_context = context.without_random_numbers();
  Placer placer(trial_context);
  placer.place_third_copy(volume, stripe - volume.stripes.begin());
  if (placer.get_missing_capacity().empty()) return std::nullopt;
  return fmt::format("its conversion to three copies waits for {}; add nodes, or delete volumes",
                     placer.get_missing_capacity());
}

void add_copy(StripeRecord& stripe, const Member& replica, const Member& witness) {
  stripe.members = {stripe.members[0], stripe.members[1], replica, stripe.members[2], witness};
  stripe.excluded_slots = (stripe.excluded_slots & kTwoCopies.get_replicas()) | SlotSet{2, 4};
  stripe.confirmed_generations = {};
  // The new replica may lack a snapshot that was taken after its sync.
  stripe.replicated_snapshot_id = {};
}

bool can_remove_slots(QuorumLayout layout, SlotSet slots) {
  return layout == kThreeCopies && slots.size() == 2 &&
         (slots & layout.get_replicas()).size() == 1 &&
         (slots & layout.get_witnesses()).size() == 1;
}

void remove_copy(StripeRecord& stripe, SlotSet leaving_slots) {
  SlotVector<Member> members;
  SlotSet excluded_slots = kTwoCopies.get_witnesses();
  for (const std::uint32_t slot : kThreeCopies.get_members() - leaving_slots) {
    // The holder has waited for any other replica to rejoin.
    if (stripe.members[slot].is_given_up)
      excluded_slots = {static_cast<std::uint32_t>(members.size())};
    members.push_back(stripe.members[slot]);
  }
  stripe.members = std::move(members);
  stripe.excluded_slots = excluded_slots;
  stripe.may_have_two_copies = false;
  stripe.confirmed_generations = {};
}

// The identifiers only have to be distinct within the cluster's missing members.
void reset_layout(StripeRecord& stripe, QuorumLayout layout) {
  const std::uint64_t first_id = to_integer(stripe.members.front().member_id);
  stripe.members.resize(layout.get_member_count());
  for (const std::uint32_t slot : layout.get_members())
    stripe.members[slot] = make_missing_member(MemberId{first_id + 1 + slot});
  stripe.excluded_slots = layout.get_witnesses();
  stripe.confirmed_generations = {};
  stripe.initial_generations.reset();
  stripe.candidate.reset();
  stripe.replaced_member.reset();
  stripe.leaving_slots.reset();
  stripe.may_have_two_copies = false;
}

}  // namespace keel::controller
