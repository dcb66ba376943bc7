#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <set>

#include "control_plane/controller/logic/state/policy.h"
#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

// The stores that have members of one compute host's volumes. A member that is being replaced or
// moved counts only where it is going.
struct HostStores {
  absl::btree_map<StoreId, std::uint32_t> member_counts;
  std::uint64_t member_count = 0;

  void add_member(StoreId store_id) {
    ++member_counts[store_id];
    ++member_count;
  }
  // Placement exceeds the result only for capacity or balance.
  std::uint64_t get_store_count_max(const Policy& policy) const {
    // With more members on a store, a few hosts would decide its load.
    constexpr std::uint64_t kStoreMemberCountMax = 96;
    return std::max<std::uint64_t>(policy.stores_per_host, member_count / kStoreMemberCountMax);
  }
  double get_mean_member_count() const { return 1.0 * member_count / member_counts.size(); }
};

// Returns the part NAME of an agent's holder, "agent@NAME/AGENT_ID", or of the library's,
// "pid-NUMBER@NAME". Returns any other `holder` whole.
std::string_view get_holder_host(std::string_view holder);

// The volumes of each compute host, and where their members are.
class HostIndex {
 public:
  void index_volume(const VolumeRecord& volume, bool is_added);
  // Includes all volumes that are assigned to `name`, or whose holder or its host has that name.
  std::set<VolumeId> list_volume_ids(std::string_view name) const;

  // A stripe counts for VolumeRecord::get_placement_host.
  void index_stripe(const VolumeRecord& volume, std::size_t stripe_index, bool is_added);
  HostStores list_stores(const std::string& host_name) const;

 private:
  std::set<std::pair<std::string, VolumeId>> volume_ids_;  // With a host's name.
  absl::flat_hash_map<std::string, HostStores> hosts_;
};

}  // namespace keel::controller
