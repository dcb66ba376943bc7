#pragma once

#include <map>

#include "control_plane/api/access.h"
#include "control_plane/controller/logic/state/context.h"

// A token is valid if the controller's tokens_file or a record lists it, unless a record revokes
// it.
namespace keel::controller {

inline constexpr std::size_t kTokenCountMax = 100'000;

// The contents of a tokens_file.
using ConfiguredTokens = std::map<security::Sha256, api::TokenInfo>;

// Returns null unless the token is valid.
const api::TokenInfo* find_token(const ClusterState& state, const ConfiguredTokens& configured,
                                 const security::Sha256& sha256);
bool is_revoked(const ClusterState& state, const security::Sha256& sha256);
// Returns the valid tokens, by name.
std::vector<api::TokenInfo> list_tokens(const ClusterState& state,
                                        const ConfiguredTokens& configured);

Transaction plan_token_creation(const Context& context, const ConfiguredTokens& configured,
                                const api::TokenInfo& token);
Transaction plan_token_revocation(const Context& context, const ConfiguredTokens& configured,
                                  const security::Sha256& sha256);

}  // namespace keel::controller
