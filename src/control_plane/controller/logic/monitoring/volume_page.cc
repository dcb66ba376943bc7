#include "control_plane/controller/logic/monitoring/volume_page.h"

#include <fmt/format.h>

#include "keel/status.h"

namespace keel::controller {

bool is_on_node(const ClusterState& state, const VolumeRecord& volume, std::string_view node_name,
                bool counts_witnesses) {
  bool has_member = false;
  for (const StripeRecord& stripe : volume.stripes) {
    visit_members(stripe, [&](const Member& member, std::uint32_t slot) {
      has_member |= (counts_witnesses || !stripe.get_layout().is_witness(slot)) &&
                    state.get_store(member.store_id).node_name == node_name;
    });
  }
  return has_member;
}

RecordPage select_volume_page(const Context& context, const PageRequest& request) {
  if (request.volume_count_max == 0 || request.volume_count_max > api::kPageVolumeCountMax) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("limit={} is out of range; expected 1 to {}", request.volume_count_max,
                            api::kPageVolumeCountMax));
  }
  const bool has_all_tenants = request.scope == api::TenantScope::kAll;
  const ClusterState::VolumeMap& volumes = context.state.get_volumes();
  auto entry = volumes.upper_bound(
      has_all_tenants ? request.start_after : qualify_name(context.tenant, request.start_after));
  const auto has_entry = [&] {
    return entry != volumes.end() && (has_all_tenants || entry->second->tenant == context.tenant);
  };
  RecordPage page;
  for (; has_entry() && page.volumes.size() < request.volume_count_max; ++entry)
    if (!entry->second->is_reader && !entry->second->is_predecessor() && !entry->second->image &&
        context.is_visible(*entry->second))
      page.volumes.push_back(entry->second.get());
  if (has_entry()) {
    const VolumeRecord& last = *page.volumes.back();
    page.next_start_after = has_all_tenants ? qualify_name(last.tenant, last.name) : last.name;
  }
  // Filtering afterwards bounds the work of one request.
  if (request.node_name) {
    context.state.get_node(*request.node_name);
    std::erase_if(page.volumes, [&](const VolumeRecord* volume) {
      return !is_on_node(context.state, *volume, *request.node_name, /*counts_witnesses=*/true);
    });
  }
  return page;
}

}  // namespace keel::controller
