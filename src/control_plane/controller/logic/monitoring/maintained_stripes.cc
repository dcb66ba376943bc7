#include "control_plane/controller/logic/monitoring/maintained_stripes.h"

#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/repair/maintenance.h"

namespace keel::controller {

std::uint64_t count_maintained_stripes(const Context& context) {
  const ClusterState& state = context.state;
  std::set<VolumeId> volume_ids;
  for (const StoreId store_id : state.get_store_ids()) {
    const StoreEntry& store = state.get_store(store_id);
    if (is_in_maintenance(store))
      for (const auto& [member_id, record] : store.members) volume_ids.insert(record.volume_id);
  }
  std::uint64_t stripe_count = 0;
  for (const VolumeId volume_id : volume_ids) {
    const VolumeRecord& volume = *state.find_volume(volume_id);
    const api::VolumeInfo info = describe_volume(context, volume);
    for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
      const StripeRecord& stripe = volume.stripes[index];
      const auto is_explained = [&](const Member& member) {
        return context.is_live(member) || is_in_maintenance(state.get_store(member.store_id));
      };
      stripe_count += info.stripes[index].health == api::Health::kDegraded &&
                      find_avoided_slot(state, stripe) && !needs_inspection(state, stripe) &&
                      std::ranges::all_of(stripe.members, is_explained);
    }
  }
  return stripe_count;
}

}  // namespace keel::controller
