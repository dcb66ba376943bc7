#include "control_plane/controller/server/route.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "control_plane/api/protocol.h"
#include "control_plane/api/volume.h"

namespace keel::controller {

std::string get_parameter(const Query& query, const std::string& name,
                          const std::string& fallback) {
  const auto entry = query.find(name);
  return entry == query.end() ? fallback : entry->second;
}

std::uint64_t get_integer_parameter(const ApiRequest& request, const std::string& name,
                                    std::uint64_t maximum) {
  std::uint64_t value = 0;
  if (absl::SimpleAtoi(get_parameter(request, name), &value) && value <= maximum) return value;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("the parameter {} must be an integer from 0 to {}", name, maximum));
}

VolumeId get_volume_id_parameter(const ApiRequest& request) {
  std::uint64_t value = 0;
  if (absl::SimpleHexAtoi(get_parameter(request, "volume_id"), &value)) return VolumeId{value};
  throw Error(StatusCode::kInvalidArgument,
              "the parameter volume_id must be 16 hexadecimal digits");
}

std::string authorize_request(const Route& route, const api::TokenInfo& token, const Query& query) {
  if (std::ranges::find_first_of(route.roles, token.roles) == route.roles.end()) {
    throw Error(StatusCode::kPermissionDenied,
                fmt::format("{} needs a token with the role {}, but token \"{}\" has the role {}",
                            route.path, api::format_roles(route.roles, " or "), token.name,
                            api::format_roles(token.roles, " and ")));
  }
  std::string tenant =
      get_parameter(query, api::kTenantParameter, token.tenant.value_or(api::kDefaultTenant));
  if (token.tenant && tenant != *token.tenant) {
    throw Error(StatusCode::kPermissionDenied,
                fmt::format("token \"{}\" is limited to tenant \"{}\"; do not name another tenant",
                            token.name, *token.tenant));
  }
  return tenant;
}

}  // namespace keel::controller
