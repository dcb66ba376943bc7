#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "control_plane/security/secrets.h"

// Tokens, tenants and cluster keys. See docs/guide/security.md.
namespace keel::api {

enum class Role : std::uint8_t {
  kAdmin,   // Manages the cluster and the volumes of every tenant.
  kHost,    // Attaches volumes: those of TokenInfo::host_name, or else all.
  kNode,    // Sends a storage node's heartbeats and usage.
  kTenant,  // Manages the volumes of one tenant.
};

std::string_view to_string(Role role);
// Throws Error with kInvalidArgument.
Role parse_role(std::string_view text);
std::string format_roles(const std::vector<Role>& roles, std::string_view separator);

// `keel cluster init` names the token of a host with this prefix and the host's name.
inline constexpr std::string_view kHostTokenPrefix = "host@";

// What controllers know about a token. They never store the token itself.
struct TokenInfo {
  std::string name;  // A label for operators, which need not be unique.
  security::Sha256 sha256{};
  std::vector<Role> roles;
  // Only a kTenant token, which has no other role, has a tenant.
  std::optional<std::string> tenant;
  std::optional<std::string> node_name;  // A kNode token is valid only for this node.
  std::optional<std::string> host_name;  // With kHost alone: the host whose volumes it reaches.
  // host_name comes from the name of a generated token, so its volumes may lack assignments. This
  // field has no JSON form.
  bool has_implied_host = false;

  bool has_role(Role role) const { return std::ranges::count(roles, role) > 0; }
  std::string get_id() const { return security::format_hex(std::span{sha256}.first(8)); }
  bool operator==(const TokenInfo&) const = default;
};

// Throws Error with kInvalidArgument unless the fields are consistent.
void validate_token(const TokenInfo& token);

// Returns the token in the value of an Authorization header, or an empty string.
std::string parse_bearer_token(const std::string& authorization);

struct TokenSelector {
  security::Sha256 sha256{};
};

// Sums over a tenant's volumes.
struct TenantUsage {
  std::uint64_t volume_count = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t reservation_iops = 0;
  std::uint64_t snapshot_count = 0;
};

// The limits of TenantUsage. An absent field has no limit.
struct Quota {
  std::optional<std::uint64_t> volume_count;
  std::optional<std::uint64_t> size_bytes;
  std::optional<std::uint64_t> reservation_iops;
  std::optional<std::uint64_t> snapshot_count;

  bool operator==(const Quota&) const = default;
};

// Creates a tenant, or replaces its whole quota.
struct TenantRequest {
  std::string name;
  Quota quota;
  // A repeated request with the same value changes nothing. ControlClient chooses one if absent.
  std::optional<std::string> request_id;
  // If it is present, the request fails with kConflict unless the tenant has this quota.
  std::optional<Quota> expected_quota{};
};

struct TenantInfo {
  std::string name;
  Quota quota;
  TenantUsage usage;
};

struct KeyRotation {
  std::string cluster_key_id;  // This cluster key wraps the keys of new volumes.
  // Another cluster key still wraps the keys of these volumes.
  std::uint64_t remaining_volume_count = 0;
};

}  // namespace keel::api
