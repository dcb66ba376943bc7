#include "control_plane/controller/logic/state/host_index.h"

namespace keel::controller {

std::string_view get_holder_host(std::string_view holder) {
  constexpr std::string_view kAgentPrefix = "agent@";
  if (holder.starts_with("pid-")) return holder.substr(holder.find('@') + 1);
  if (!holder.starts_with(kAgentPrefix)) return holder;
  return holder.substr(0, holder.rfind('/')).substr(kAgentPrefix.size());
}

void HostIndex::index_volume(const VolumeRecord& volume, bool is_added) {
  const auto index_name = [&](std::string_view name) {
    if (name.empty()) return;
    if (is_added) {
      volume_ids_.emplace(name, volume.volume_id);
    } else {
      volume_ids_.erase({std::string{name}, volume.volume_id});
    }
  };
  std::ranges::for_each(volume.host_names, index_name);
  index_name(get_holder_host(volume.lease.get_attachment_holder()));
  if (volume.lease.standby) index_name(get_holder_host(volume.lease.standby->holder));
  if (const auto& standby = volume.lease.restored_standby)
    index_name(get_holder_host(standby->holder));
}

std::set<VolumeId> HostIndex::list_volume_ids(std::string_view name) const {
  std::set<VolumeId> volume_ids;
  for (const std::string_view host_name : {name, get_holder_host(name)}) {
    for (auto entry = volume_ids_.lower_bound({std::string{host_name}, VolumeId{}});
         entry != volume_ids_.end() && entry->first == host_name; ++entry)
      volume_ids.insert(entry->second);
  }
  return volume_ids;
}

void HostIndex::index_stripe(const VolumeRecord& volume, std::size_t stripe_index, bool is_added) {
  const std::string host_name{volume.get_placement_host()};
  if (host_name.empty()) return;
  HostStores& host = hosts_[host_name];
  for (const std::uint32_t slot : volume.stripes[stripe_index].get_layout().get_members()) {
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
