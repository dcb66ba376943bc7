#include "control_plane/controller/logic/access/tenants.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "control_plane/controller/logic/volume_backups/backup_catalog.h"
#include "control_plane/controller/logic/volumes/images.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

Transaction make_tenant_transaction(const ClusterState& state, const std::string& name,
                                    Record record) {
  return {state.make_write(std::string{kTenantKeyPrefix} + name, std::move(record)),
          state.make_admission_write()};
}

Transaction apply_request(const ClusterState& state, const api::TenantRequest& request,
                          TenantRecord tenant) {
  api::validate_name("request_id", request.request_id.value_or(""));
  if (absl::c_linear_search(tenant.request_ids, *request.request_id)) return {};
  if (request.expected_quota && *request.expected_quota != tenant.quota) {
    throw Error(StatusCode::kConflict,
                fmt::format("the quota of tenant \"{}\" is not expected_quota", request.name));
  }
  append_request_id(tenant.request_ids, *request.request_id);
  tenant.quota = request.quota;
  return make_tenant_transaction(state, request.name, std::move(tenant));
}

}  // namespace

Transaction plan_tenant_creation(const Context& context, const api::TenantRequest& request) {
  const ClusterState& state = context.state;
  api::validate_new_name("tenant name", request.name);
  if (request.name == kImageTenant) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("tenant name \"{}\" is reserved; choose another name", request.name));
  }
  if (state.get_tenants().contains(request.name)) {
    if (absl::c_linear_search(state.get_tenant(request.name).request_ids, request.request_id))
      return {};
    throw Error(StatusCode::kConflict,
                fmt::format("tenant \"{}\" already exists; choose another name", request.name));
  }
  if (state.get_tenants().size() >= kTenantCountMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("the cluster has its maximum of {} tenants", kTenantCountMax));
  }
  return apply_request(state, request, {});
}

Transaction plan_tenant_update(const Context& context, const api::TenantRequest& request) {
  return apply_request(context.state, request, context.state.get_tenant(request.name));
}

Transaction plan_tenant_deletion(const Context& context, const std::string& name) {
  const ClusterState& state = context.state;
  if (!state.get_tenants().contains(name)) return {};
  if (name == api::kDefaultTenant)
    throw Error(StatusCode::kInvalidArgument, "the default tenant cannot be deleted");
  const std::uint64_t volume_count = state.get_tenant_usage(name).volume_count;
  // The tenant's tokens would give access to a later tenant of the same name.
  const auto token_count = absl::c_count_if(state.get_tokens(), [&](const auto& entry) {
    return !entry.second.is_revoked && entry.second.info.tenant == name;
  });
  if (volume_count > 0 || token_count > 0) {
    throw Error(
        StatusCode::kConflict,
        fmt::format("tenant \"{}\" has {} volumes and {} tokens; delete and revoke them first",
                    name, volume_count, token_count));
  }
  if (Transaction removals = plan_tenant_job_removal(state, name); !removals.empty())
    return removals;
  Transaction transaction = make_tenant_transaction(state, name, std::monostate{});
  for (const auto& [key, record] : state.list_deleted_io(name))
    transaction.push_back(state.make_write(key, std::monostate{}));
  return transaction;
}

api::TenantInfo describe_tenant(const ClusterState& state, const std::string& name) {
  return {name, state.get_tenant(name).quota, state.get_tenant_usage(name)};
}

std::vector<api::TenantInfo> list_tenants(const Context& context) {
  std::vector<api::TenantInfo> tenants;
  for (const auto& [name, tenant] : context.state.get_tenants())
    tenants.push_back(describe_tenant(context.state, name));
  return tenants;
}

void check_quota(const ClusterState& state, const std::string& tenant,
                 const api::TenantUsage& increase) {
  const api::Quota& quota = state.get_tenant(tenant).quota;
  const api::TenantUsage usage = state.get_tenant_usage(tenant);
  using api::TenantUsage;
  const auto check_limit = [&](std::string_view name, std::optional<std::uint64_t> limit,
                               std::uint64_t TenantUsage::*field) {
    if (!limit || increase.*field == 0 || usage.*field + increase.*field <= *limit) return;
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("tenant \"{}\" has a quota of {}={}, uses {} and needs {} more; free "
                            "some, or have the quota raised with `keel tenant update`",
                            tenant, name, *limit, usage.*field, increase.*field));
  };
  check_limit("volume_count", quota.volume_count, &TenantUsage::volume_count);
  check_limit("size_bytes", quota.size_bytes, &TenantUsage::size_bytes);
  check_limit("reservation_iops", quota.reservation_iops, &TenantUsage::reservation_iops);
  check_limit("snapshot_count", quota.snapshot_count, &TenantUsage::snapshot_count);
}

}  // namespace keel::controller
