#include "control_plane/controller/server/authenticator.h"

#include "common/config/table.h"
#include "control_plane/api/token_hash.h"

namespace keel::controller {
namespace {

api::TokenInfo read_token(const config::Table& table) {
  api::TokenInfo token{table.get_string("name")};
  token.sha256 = api::read_token_hash(table, "sha256");
  if (table.has_key("node_name")) token.node_name = table.get_string("node_name");
  if (table.has_key("host_name")) token.host_name = table.get_string("host_name");
  const std::vector<std::string> roles = table.get_strings("roles");
  try {
    for (const std::string& role : roles) token.roles.push_back(api::parse_role(role));
    api::validate_token(token);
  } catch (const Error& error) {
    table.reject_value("roles", error.what());
  }
  return token;
}

// Version 0.1.0 generated the tokens of hosts without a host_name. A cluster's only host keeps
// access to all volumes, because they are all its own.
void imply_host_names(ConfiguredTokens& tokens) {
  const auto is_generated = [](const auto& entry) {
    const api::TokenInfo& token = entry.second;
    return token.name.starts_with(api::kHostTokenPrefix) &&
           token.roles == std::vector{api::Role::kHost};
  };
  if (std::ranges::count_if(tokens, is_generated) < 2) return;
  for (auto& entry : tokens) {
    api::TokenInfo& token = entry.second;
    if (!is_generated(entry) || token.host_name) continue;
    token.host_name = token.name.substr(api::kHostTokenPrefix.size());
    token.has_implied_host = true;
  }
}

}  // namespace

ConfiguredTokens load_tokens(const std::filesystem::path& path) {
  const config::Table root = config::Table::load_file(path);
  ConfiguredTokens tokens;
  for (const config::Table& table : root.get_tables("token")) {
    const api::TokenInfo token = read_token(table);
    if (!tokens.emplace(token.sha256, token).second)
      table.reject_value("sha256", "another entry has this value");
  }
  root.reject_unknown_keys();
  imply_host_names(tokens);
  return tokens;
}

Authenticator::Authenticator(Database& database, const std::filesystem::path& tokens_file)
    : database_(database), tokens_({tokens_file}, std::bind_front(load_tokens, tokens_file)) {}

// Only hashes are compared, so the time of a lookup says nothing about a valid token.
std::optional<api::TokenInfo> Authenticator::look_up_token(std::string_view token,
                                                           TokenSource source) {
  const security::Sha256 sha256 = security::compute_sha256(token);
  if (sha256 == repair_token_info_.sha256) return repair_token_info_;
  const std::shared_ptr<const ConfiguredTokens> configured = get_configured_tokens();
  std::optional<api::TokenInfo> info;
  const auto find = [&](const ClusterState& state) {
    if (const api::TokenInfo* found = find_token(state, *configured, sha256)) info = *found;
  };
  if (source == TokenSource::kCache) {
    database_.read_cached_state(find);
  } else if (!token.empty()) {
    database_.execute_request({}, [&](const Context& context) { find(context.state); });
  }
  return info;
}

}  // namespace keel::controller
