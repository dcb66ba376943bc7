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

}  // namespace

bool has_waiting_increase(const VolumeRecord& volume) {
  return volume.interim_allocation && volume.has_destination() && !has_candidate(volume);
}

std::optional<VolumeRecord> readmit_increase(const Context& context, const VolumeRecord& volume,
                                             const CandidateStalls& stalls) {
  VolumeRecord readmitted = volume;
  cancel_moves(context, readmitted);
  Placer placer(context);
  try {
    placer.refit_volume(volume, readmitted);  // Frees the destinations.
  } catch (const Error&) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    for (const std::uint32_t slot : volume.get_layout().get_members()) {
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
    readmitted.interim_allocation.reset();
    readmitted.reissue_grants();
    return readmitted;
  }
  std::optional<VolumeRecord> started = update_candidates(context, readmitted, placer, stalls);
  return started && has_candidate(*started) ? started : std::nullopt;
}

}  // namespace keel::controller
