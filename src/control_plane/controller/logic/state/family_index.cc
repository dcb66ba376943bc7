#include "control_plane/controller/logic/state/family_index.h"

namespace keel::controller {

void FamilyIndex::index_stripe(const VolumeRecord& volume, std::size_t stripe_index,
                               bool is_added) {
  if (!volume.origin || volume.is_reader) return;
  for (const std::uint32_t slot : volume.stripes[stripe_index].get_layout().get_members()) {
    const FamilyKey key = make_family_key(volume, stripe_index, slot);
    const StoreId store_id = volume.stripes[stripe_index].get_future_store_id(slot);
    FamilyStores& stores = clone_stores_[key];
    if (is_added) {
      ++stores[store_id];
    } else if (--stores[store_id] == 0) {
      stores.erase(store_id);
    }
    if (stores.empty()) clone_stores_.erase(key);
  }
}

FamilyStores FamilyIndex::list_stores(const FamilyKey& key,
                                      const VolumeRecord* first_ancestor) const {
  const auto entry = clone_stores_.find(key);
  if (entry == clone_stores_.end()) return {};
  FamilyStores stores = entry->second;
  if (first_ancestor == nullptr) return stores;
  for (const std::uint32_t slot :
       first_ancestor->stripes[key.stripe_index].get_layout().get_members()) {
    if (make_family_key(*first_ancestor, key.stripe_index, slot) == key)
      ++stores[first_ancestor->stripes[key.stripe_index].get_future_store_id(slot)];
  }
  return stores;
}

}  // namespace keel::controller
