#include "control_plane/controller/routes/access_api.h"

#include "control_plane/api/protocol.h"
#include "control_plane/controller/logic/access/assignments.h"
#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/access/volume_keys.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/volumes/volumes.h"

namespace keel::controller {
namespace {

// Five transactions, which fit the time of a request also on a slow disk.
constexpr std::size_t kRewrapVolumeCountMax = 5 * kTransactionVolumeCountMax;

}  // namespace

std::vector<Route> AccessApi::get_routes() {
  using enum Route::Method;
  using enum api::Role;
  using namespace api;
  return {
      {kPost, kTokensPath, std::bind_front(&AccessApi::create_token, this)},
      {kGet, kTokensPath, std::bind_front(&AccessApi::show_tokens, this), kListingCost},
      {kGet, kTokenPath, std::bind_front(&AccessApi::show_own_token, this), kDefaultCost,
       get_all_roles()},
      {kPost, kRevokePath, std::bind_front(&AccessApi::revoke_token, this)},
      {kPost, kTenantsPath, std::bind_front(&AccessApi::change_tenant, this, plan_tenant_creation)},
      {kGet, kTenantsPath,
       [this](const ApiRequest& request) { return execute_request(request, {}, list_tenants); },
       kListingCost},
      {kGet,
       kTenantPath,
       std::bind_front(&AccessApi::show_tenant, this),
       kDefaultCost,
       {kAdmin, kTenant}},
      {kPost, kTenantUpdatePath,
       std::bind_front(&AccessApi::change_tenant, this, plan_tenant_update)},
      {kDelete, kTenantPath, std::bind_front(&AccessApi::delete_tenant, this)},
      {kPost, kAssignPath, std::bind_front(&AccessApi::change_assignment, this, true)},
      {kPost, kUnassignPath, std::bind_front(&AccessApi::change_assignment, this, false)},
      {kPost, kRotateKeyPath, std::bind_front(&AccessApi::rotate_cluster_key, this), kListingCost},
      {kDelete, kControllerPath, std::bind_front(&AccessApi::remove_controller, this)},
  };
}

std::string AccessApi::create_token(const ApiRequest& request) {
  const auto token = api::decode_json<api::TokenInfo>(request.body);
  const auto configured = authenticator_.get_configured_tokens();
  return execute_plan(request, [&](const Context& context) {
    return plan_token_creation(context, *configured, token);
  });
}

std::string AccessApi::show_tokens(const ApiRequest& request) {
  const auto configured = authenticator_.get_configured_tokens();
  return execute_request(
      request, {}, [&](const Context& context) { return list_tokens(context.state, *configured); });
}

std::string AccessApi::show_own_token(const ApiRequest& request) {
  return execute_request(request, {}, [&](const Context&) { return request.token; });
}

std::string AccessApi::revoke_token(const ApiRequest& request) {
  const security::Sha256 sha256 = api::decode_json<api::TokenSelector>(request.body).sha256;
  if (sha256 == request.token.sha256) {
    throw Error(StatusCode::kConflict,
                "a token cannot revoke itself; create another with the role admin, and use that");
  }
  const auto configured = authenticator_.get_configured_tokens();
  std::string reply = execute_plan(
      request,
      [&](const Context& context) { return plan_token_revocation(context, *configured, sha256); },
      [&](const Context& context) {
        request.audit_object = context.state.get_tokens().at(sha256).info.name;
      });
  Database::wait_for_other_caches();
  wait_until_effects_stored(request);
  return reply;
}

std::string AccessApi::change_tenant(TenantPlanner plan, const ApiRequest& request) {
  const auto change = decode_identified_request<api::TenantRequest>(request);
  return execute_request(
      request, [&](const Context& context) { return plan(context, change); },
      [&](const Context& context) { return describe_tenant(context.state, change.name); });
}

std::string AccessApi::show_tenant(const ApiRequest& request) {
  return execute_request(request, {}, [&](const Context& context) {
    return describe_tenant(context.state, request.tenant);
  });
}

std::string AccessApi::delete_tenant(const ApiRequest& request) {
  const std::string name = get_parameter(request, "name");
  api::validate_name("tenant name", name);
  return execute_plan(request,
                      [&](const Context& context) { return plan_tenant_deletion(context, name); });
}

std::string AccessApi::change_assignment(bool is_assigned, const ApiRequest& request) {
  const auto change = decode_identified_request<api::AssignmentRequest>(request);
  std::string reply = execute_request(
      request,
      [&](const Context& context) { return plan_assignment(context, change, is_assigned); },
      [&](const Context& context) {
        const VolumeRecord& volume = select_volume(context, "", change.volume_id);
        request.audit_object = volume.name;
        return describe_volume(context, volume);
      });
  if (!is_assigned) wait_until_effects_stored(request);
  return reply;
}

std::string AccessApi::remove_controller(const ApiRequest& request) {
  const std::string name = get_parameter(request, "name");
  api::validate_name("controller name", name);
  std::string reply = execute_plan(request, {}, [&](const Context&) {
    if (database_.get_controllers().get_entries().contains(name)) return;
    throw Error(StatusCode::kNotFound,
                fmt::format("controller \"{}\" does not exist; see `keel cluster status`", name));
  });
  database_.write_heartbeat(name, std::nullopt);
  return reply;
}

std::string AccessApi::rotate_cluster_key(const ApiRequest& request) {
  std::vector<VolumeId> volume_ids;
  execute_plan(request, {},
               [&](const Context& context) { volume_ids = find_volumes_to_rewrap(context); });
  volume_ids.resize(std::min(volume_ids.size(), kRewrapVolumeCountMax));
  std::string reply = execute_request(
      request,
      [&](const Context& context) {
        database_.get_controllers().check_newest_key(context);
        return plan_key_rotation(context, volume_ids);
      },
      describe_key_rotation);
  wait_until_effects_stored(request);
  return reply;
}

}  // namespace keel::controller
