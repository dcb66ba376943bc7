#include "control_plane/controller/logic/state/needed_orphans.h"

#include <algorithm>

namespace keel::controller {

std::size_t count_needed_orphans(const ClusterState& state, StoreId store_id) {
  std::size_t count = 0;
  state.get_orphans().visit_store_members(store_id, [&](const MemberRecord& orphan) {
    const VolumeRecord* volume = state.find_volume(orphan.volume_id);
    if (volume == nullptr || volume->provenance != Provenance::kVerified ||
        orphan.stripe_index >= volume->stripes.size() ||
        std::ranges::count(volume->stripes[orphan.stripe_index].members, false, &Member::is_lost) <
            volume->stripes[orphan.stripe_index].get_layout().get_copy_count()) {
      ++count;
    }
  });
  return count;
}

}  // namespace keel::controller
