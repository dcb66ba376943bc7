#include "control_plane/controller/logic/state/host_index.h"

namespace keel::controller {

void HostIndex::index_stripe(const VolumeRecord& volume, std::size_t stripe_index, bool is_added) {
  const std::string host_name{volume.get_placement_host()};
  if (host_name.empty()) return;
  HostStores& host = hosts_[host_name];
  for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot) {
    const StoreId store_id = volume.stripes[stripe_index].get_future_store_id(slot);
    if (is_added) {
      host.add_member(store_id);
    } else {
      --host.member_count;
      if (--host.member_counts[store_id] == 0) host.member_counts.erase(store_id);
    }
  }
  if (host.member_count == 0) hosts_.erase(host_name);
}

HostStores HostIndex::list_stores(const std::string& host_name) const {
  const auto entry = hosts_.find(host_name);
  return entry == hosts_.end() ? HostStores{} : entry->second;
}

}  // namespace keel::controller
