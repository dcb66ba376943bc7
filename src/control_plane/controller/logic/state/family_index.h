#pragma once

#include <absl/container/btree_map.h>

#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

// Names the members of one stripe and role in all volumes that descend from one volume. Such
// replicas share their common blocks within a store, so each store that has any needs one copy.
struct FamilyKey {
  VolumeId family_id{};
  std::size_t stripe_index = 0;
  bool is_witness = false;

  auto operator<=>(const FamilyKey&) const = default;
};

inline FamilyKey make_family_key(const VolumeRecord& volume, std::size_t stripe_index,
                                 std::uint32_t slot) {
  return {volume.get_family_id(), stripe_index,
          volume.stripes[stripe_index].get_layout().is_witness(slot)};
}

// The member count of each store that has any. A member that is being replaced or moved counts only
// where it is going.
using FamilyStores = absl::btree_map<StoreId, std::uint32_t>;

// Where the members of each family are.
class FamilyIndex {
 public:
  // The index has entries only for clones.
  void index_stripe(const VolumeRecord& volume, std::size_t stripe_index, bool is_added);
  // `first_ancestor` is null if it has been deleted. The result is empty if no clone exists.
  FamilyStores list_stores(const FamilyKey& key, const VolumeRecord* first_ancestor) const;

 private:
  absl::btree_map<FamilyKey, FamilyStores> clone_stores_;
};

}  // namespace keel::controller
