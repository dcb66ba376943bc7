#include "control_plane/controller/logic/repair/pending_increases.h"

#include <absl/algorithm/container.h>

#include "control_plane/controller/logic/placement/capacity.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

bool has_candidate(const VolumeRecord& volume) {
  return absl::c_any_of(volume.stripes,
                        [](const StripeRecord& stripe) { return stripe.candidate.has_value(); });
}

// The volume's stores are booked with the increase already. Returns false if a member must leave
// its store, and no other admits it.
bool plan_first_moves(const Context& context, Placer& placer, VolumeRecord& volume) {
  const api::Allocation granted = volume.get_granted_allocation();
  const auto lacks_capacity = [&](const StoreEntry& store) {
    const Booking& booking = placer.get_booking(store);
    return has_known_capacity(store) &&
           ((granted.size_bytes < volume.size_bytes &&
             booking.get_bytes() > get_bookable_bytes(context.policy, store)) ||
            (granted.reservation_iops < volume.qos.reservation_iops &&
             booking.get_iops() > get_bookable_iops(context, store)));
  };
  const auto get_store = [&](const Member& member) -> const StoreEntry& {
    return context.state.get_store(member.get_final_store_id());
  };
  // Replicas go first, because a witness adds to a booking only if it is in the worst domain.
  for (const std::uint32_t slot : kThreeCopies.get_members()) {
    for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
      const auto& members = volume.stripes[index].members;
      if (slot < members.size() && lacks_capacity(get_store(members[slot])))
        placer.plan_move(volume, index, slot, [](const StoreEntry&) { return true; });
    }
  }
  return absl::c_none_of(volume.stripes, [&](const StripeRecord& stripe) {
    return std::ranges::any_of(stripe.members, lacks_capacity, get_store);
  });
}

void grant_increase(VolumeRecord& volume) {
  volume.interim_allocation.reset();
  volume.reissue_grants();
}

// The bookings of a stripe that is being repaired are about to change, so the increase waits.
std::optional<VolumeRecord> admit_unplanned_increase(const Context& context, VolumeRecord volume) {
  Placer placer(context);
  if (has_candidate(volume) || has_lost_member(context, volume) ||
      !plan_first_moves(context, placer, volume))
    return std::nullopt;
  if (!volume.has_destination()) grant_increase(volume);
  return volume;
}

}  // namespace

bool has_waiting_increase(const VolumeRecord& volume) {
  return volume.interim_allocation && volume.has_destination() && !has_candidate(volume);
}

std::optional<VolumeRecord> readmit_increase(const Context& context, const VolumeRecord& volume,
                                             const CandidateStalls& stalls) {
  if (has_unplanned_increase(volume)) return admit_unplanned_increase(context, volume);
  VolumeRecord readmitted = volume;
  cancel_moves(context, readmitted);
  Placer placer(context);
  try {
    placer.refit_volume(volume, readmitted);  // Frees the destinations.
  } catch (const Error&) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    for (const std::uint32_t slot : volume.stripes[index].get_layout().get_members()) {
      const Member& member = volume.stripes[index].members[slot];
      // A member's own store is booked with the increase too, until the member has left it.
      const StoreEntry& store = context.state.get_store(member.store_id);
      if (member.destination && is_overbooked(context, store, store.booking) &&
          placer.plan_move(readmitted, index, slot, [](const StoreEntry&) { return true; }) ==
              nullptr) {
        return std::nullopt;  // The status names the missing capacity.
      }
    }
  }
  if (!readmitted.has_destination()) {
    grant_increase(readmitted);
    return readmitted;
  }
  std::optional<VolumeRecord> started = update_candidates(context, readmitted, placer, stalls);
  return started && has_candidate(*started) ? started : std::nullopt;
}

}  // namespace keel::controller
