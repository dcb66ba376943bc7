#include "control_plane/controller/routes/listing_api.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "control_plane/api/protocol.h"
#include "control_plane/controller/logic/metering/usage_report.h"
#include "control_plane/controller/logic/monitoring/snapshot_page.h"
#include "control_plane/controller/logic/monitoring/status.h"

namespace keel::controller {
namespace {

PageRequest parse_page_request(const ApiRequest& request) {
  PageRequest page{.start_after = get_parameter(request, "start_after"),
                   .scope = parse_scope(request)};
  if (request.query.contains("limit") &&
      !absl::SimpleAtoi(get_parameter(request, "limit"), &page.volume_count_max)) {
    throw Error(StatusCode::kInvalidArgument, "the parameter limit must be a positive integer");
  }
  if (request.query.contains("node")) page.node_name = get_parameter(request, "node");
  return page;
}

SnapshotPageRequest parse_snapshot_page_request(const ApiRequest& request) {
  SnapshotPageRequest page{parse_page_request(request), get_parameter(request, "name")};
  page.volumes.scope = api::TenantScope::kOne;  // A SnapshotInfo does not name its tenant.
  return page;
}

}  // namespace

api::TenantScope parse_scope(const ApiRequest& request) {
  const std::string value = get_parameter(request, api::kAllTenantsParameter, "false");
  if (value == "false") return api::TenantScope::kOne;
  if (value != "true")
    throw Error(StatusCode::kInvalidArgument, "the parameter all_tenants must be true or false");
  if (request.token.has_role(api::Role::kAdmin)) return api::TenantScope::kAll;
  throw Error(StatusCode::kPermissionDenied,
              fmt::format("a listing of all tenants needs a token with the role admin, but token "
                          "\"{}\" has the role {}",
                          request.token.name, api::format_roles(request.token.roles, " and ")));
}

std::vector<Route> ListingApi::get_routes() {
  using enum api::Role;
  const auto make_route = [this](const char* path, auto parse, auto list,
                                 std::vector<api::Role> roles) {
    const auto handle_request = [this, parse, list](const ApiRequest& request) {
      const auto selection = parse(request);
      return execute_request(request, {},
                             [&](const Context& context) { return list(context, selection); });
    };
    return Route{Route::Method::kGet, path, handle_request, kListingCost, std::move(roles)};
  };
  return {
      make_route(api::kVolumesPath, parse_page_request, list_volumes, {kAdmin, kTenant, kHost}),
      make_route(api::kTenantSnapshotsPath, parse_snapshot_page_request, list_snapshot_page,
                 {kAdmin, kTenant}),
      make_route(api::kMeteredVolumesPath, parse_page_request, list_metered_volumes,
                 {kAdmin, kTenant}),
      make_route(api::kMeteredTenantsPath, parse_scope, list_metered_tenants, {kAdmin, kTenant}),
  };
}

}  // namespace keel::controller
