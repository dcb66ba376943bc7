#include "control_plane/api/access.h"

#include <absl/strings/match.h>

#include "control_plane/api/json_fields.h"
#include "keel/status.h"

namespace keel::api {

KEEL_JSON_FIELDS(TokenSelector, sha256);
KEEL_JSON_FIELDS(TenantUsage, volume_count, size_bytes, reservation_iops, snapshot_count);
KEEL_JSON_FIELDS(TenantRequest, name, quota, request_id, expected_quota);
KEEL_JSON_FIELDS(TenantInfo, name, quota, usage);
KEEL_JSON_FIELDS(KeyRotation, cluster_key_id, remaining_volume_count);

template <>
inline constexpr bool kRejectsUnknownKeys<TenantRequest> = true;

KEEL_JSON_INSTANTIATE(TokenInfo);
KEEL_JSON_INSTANTIATE(std::vector<TokenInfo>);
KEEL_JSON_INSTANTIATE(TokenSelector);
KEEL_JSON_INSTANTIATE(TenantRequest);
KEEL_JSON_INSTANTIATE(TenantInfo);
KEEL_JSON_INSTANTIATE(std::vector<TenantInfo>);
KEEL_JSON_INSTANTIATE(KeyRotation);

std::string_view to_string(Role role) { return JsonEnumerators<Role>::kNames.at(to_integer(role)); }

Role parse_role(std::string_view text) {
  const auto& names = JsonEnumerators<Role>::kNames;
  const auto* const name = std::ranges::find(names, text);
  if (name != names.end()) return static_cast<Role>(name - names.begin());
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("unknown role {:?}; expected one of {}", text, fmt::join(names, ", ")));
}

std::string format_roles(const std::vector<Role>& roles, std::string_view separator) {
  std::vector<std::string_view> names(roles.size());
  std::ranges::transform(roles, names.begin(), [](Role role) { return to_string(role); });
  return fmt::to_string(fmt::join(names, separator));
}

std::string parse_bearer_token(const std::string& authorization) {
  constexpr absl::string_view kScheme = "Bearer ";
  return absl::StartsWithIgnoreCase(authorization, kScheme) ? authorization.substr(kScheme.size())
                                                            : "";
}

void validate_token(const TokenInfo& token) {
  const auto require = [](bool condition, const char* message) {
    if (!condition) throw Error(StatusCode::kInvalidArgument, message);
  };
  validate_name("token name", token.name);
  if (token.tenant) validate_name("tenant name", *token.tenant);
  if (token.node_name) validate_name("node name", *token.node_name);
  if (token.host_name) validate_name("host name", *token.host_name);
  require(token.sha256 != security::Sha256{} && token.sha256 != security::compute_sha256(""),
          "sha256 must be the hash of a token that is not empty");
  require(!token.roles.empty() && token.roles.size() < JsonEnumerators<Role>::kNames.size(),
          "a token needs 1 to 3 roles");
  require(token.has_role(Role::kTenant) == token.tenant.has_value(),
          "a token names a tenant if and only if it has the role tenant");
  require(!token.tenant || token.roles.size() == 1, "the role tenant excludes other roles");
  require(!token.node_name || token.has_role(Role::kNode),
          "a token that names a node needs the role node");
  require(!token.host_name || token.roles == std::vector{Role::kHost},
          "a token that names a host has the role host and no other");
}

}  // namespace keel::api
