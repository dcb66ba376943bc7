#include "control_plane/controller/logic/access/tokens.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "keel/status.h"

namespace keel::controller {
namespace {

Write make_token_write(const ClusterState& state, const TokenRecord& record) {
  return state.make_write(get_record_key(record), record);
}

std::size_t count_created_tokens(const ClusterState& state) {
  return absl::c_count_if(state.get_tokens(),
                          [](const auto& entry) { return !entry.second.is_revoked; });
}

}  // namespace

const api::TokenInfo* find_token(const ClusterState& state, const ConfiguredTokens& configured,
                                 const security::Sha256& sha256) {
  if (const auto entry = state.get_tokens().find(sha256); entry != state.get_tokens().end())
    return entry->second.is_revoked ? nullptr : &entry->second.info;
  const auto entry = configured.find(sha256);
  return entry == configured.end() ? nullptr : &entry->second;
}

bool is_revoked(const ClusterState& state, const security::Sha256& sha256) {
  const auto entry = state.get_tokens().find(sha256);
  return entry != state.get_tokens().end() && entry->second.is_revoked;
}

std::vector<api::TokenInfo> list_tokens(const ClusterState& state,
                                        const ConfiguredTokens& configured) {
  std::vector<api::TokenInfo> tokens;
  for (const auto& [sha256, record] : state.get_tokens())
    if (!record.is_revoked) tokens.push_back(record.info);
  for (const auto& [sha256, token] : configured)
    if (!state.get_tokens().contains(sha256)) tokens.push_back(token);
  std::ranges::stable_sort(tokens, {}, &api::TokenInfo::name);
  return tokens;
}

Transaction plan_token_creation(const Context& context, const ConfiguredTokens& configured,
                                const api::TokenInfo& token) {
  const ClusterState& state = context.state;
  api::validate_token(token);
  api::validate_new_name("token name", token.name);
  const api::TokenInfo* existing = find_token(state, configured, token.sha256);
  if (existing != nullptr && *existing == token) return {};
  if (existing != nullptr || is_revoked(state, token.sha256)) {
    throw Error(StatusCode::kConflict,
                fmt::format("token {} exists or was revoked; generate a new one", token.get_id()));
  }
  if (token.tenant) state.get_tenant(*token.tenant);
  if (state.get_tokens().size() >= kTokenCountMax &&
      count_created_tokens(state) >= kTokenCountMax) {
    throw Error(
        StatusCode::kInsufficientCapacity,
        fmt::format("the cluster has its maximum of {} tokens; revoke one", kTokenCountMax));
  }
  // The admission record orders it with a deletion of the tenant.
  return {make_token_write(state, {token}), state.make_admission_write()};
}

Transaction plan_token_revocation(const Context& context, const ConfiguredTokens& configured,
                                  const security::Sha256& sha256) {
  if (is_revoked(context.state, sha256)) return {};
  const api::TokenInfo* token = find_token(context.state, configured, sha256);
  if (token == nullptr)
    throw Error(StatusCode::kNotFound, "no token has this sha256; see `keel token list`");
  // The admission record orders it with a revocation of the caller's own token.
  return {make_token_write(context.state, {.info = *token, .is_revoked = true}),
          context.state.make_admission_write()};
}

}  // namespace keel::controller
