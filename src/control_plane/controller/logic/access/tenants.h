#pragma once

#include "control_plane/api/access.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

inline constexpr std::size_t kTenantCountMax = 50'000;

// Both requests must have a request_id. The reply is describe_tenant.
Transaction plan_tenant_creation(const Context& context, const api::TenantRequest& request);
// A quota below the usage refuses increases, and takes nothing away.
Transaction plan_tenant_update(const Context& context, const api::TenantRequest& request);
// A tenant that does not exist counts as deleted.
Transaction plan_tenant_deletion(const Context& context, const std::string& name);

api::TenantInfo describe_tenant(const ClusterState& state, const std::string& name);
std::vector<api::TenantInfo> list_tenants(const Context& context);

// Throws Error with kInsufficientCapacity if `increase` takes the tenant above its quota. The
// transaction that applies `increase` must rewrite the admission record, so that it conflicts with
// any other increase and with a change of the quota.
void check_quota(const ClusterState& state, const std::string& tenant,
                 const api::TenantUsage& increase);

}  // namespace keel::controller
