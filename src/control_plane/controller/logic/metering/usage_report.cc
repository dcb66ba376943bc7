#include "control_plane/controller/logic/metering/usage_report.h"

#include "common/base/geometry.h"

namespace keel::controller {
namespace {

// Only the snapshots of a predecessor count, and not the writes that the rollback has discarded.
std::uint64_t sum_allocated_bytes(const ClusterState& state, const VolumeRecord& volume) {
  std::uint64_t allocated_bytes = 0;
  for (const VolumeRecord* record : state.list_lineage(volume)) {
    for (const StripeRecord& stripe : record->stripes) {
      allocated_bytes +=
          record->is_predecessor()
              ? std::min(stripe.allocated_bytes, stripe.snapshot_block_count * kBlockBytes)
              : stripe.allocated_bytes;
    }
  }
  return allocated_bytes;
}

api::MeteredTenant meter_tenant(const ClusterState& state, const std::string& name) {
  api::MeteredTenant tenant{name};
  for (const auto& [key, record] : state.list_deleted_io(name)) tenant.io += record.totals;
  const ClusterState::VolumeMap& volumes = state.get_volumes();
  for (auto entry = volumes.lower_bound(qualify_name(name, ""));
       entry != volumes.end() && entry->second->tenant == name; ++entry) {
    const VolumeRecord& volume = *entry->second;
    tenant.io += volume.io.totals;
    if (volume.is_reader || volume.is_predecessor()) continue;
    const std::uint64_t allocated_bytes = sum_allocated_bytes(state, volume);
    ++tenant.volume_count;
    tenant.size_bytes += volume.size_bytes;
    tenant.reservation_iops += volume.qos.reservation_iops;
    tenant.allocated_bytes += allocated_bytes;
    if (volume.get_copy_count() < kCopyCountMax) continue;
    tenant.three_copy_size_bytes += volume.size_bytes;
    tenant.three_copy_allocated_bytes += allocated_bytes;
  }
  return tenant;
}

}  // namespace

api::MeteredVolumePage list_metered_volumes(const Context& context, const PageRequest& request) {
  const RecordPage records = select_volume_page(context, request);
  api::MeteredVolumePage page{.next_start_after = records.next_start_after};
  for (const VolumeRecord* volume : records.volumes) {
    page.volumes.push_back({.name = volume->name,
                            .tenant = volume->tenant,
                            .volume_id = volume->volume_id,
                            .tier = volume->tier.name,
                            .copy_count = volume->get_copy_count(),
                            .size_bytes = volume->size_bytes,
                            .reservation_iops = volume->qos.reservation_iops,
                            .allocated_bytes = sum_allocated_bytes(context.state, *volume),
                            .io = volume->io.totals});
  }
  return page;
}

std::vector<api::MeteredTenant> list_metered_tenants(const Context& context,
                                                     api::TenantScope scope) {
  if (scope == api::TenantScope::kOne)
    return {meter_tenant(context.state, std::string{context.tenant})};
  std::vector<api::MeteredTenant> tenants;
  for (const auto& [name, record] : context.state.get_tenants())
    tenants.push_back(meter_tenant(context.state, name));
  return tenants;
}

}  // namespace keel::controller
