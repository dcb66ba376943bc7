#pragma once

#include <string>

#include "control_plane/controller/logic/state/cluster_state.h"

// Keeps an attempt that its client has abandoned from committing after the command's result.
//
// A command's identifier selects one of a fixed number of keys. Each repetition first writes a
// TombstoneRecord there, and every commit of an attempt requires that the key is unchanged since
// its plan. A tombstone lasts until that of another command replaces it, whose revision then fences
// all attempts that have started earlier. So the keys are never deleted.
// See journal/bugs/late-request-takes-effect.md.

namespace keel::controller {

struct Attempt {
  std::string command_id;
  std::uint32_t number = 1;
  std::string tombstone_key;
  // The revision of the controller's cache before it asked for the request's body. The client's
  // next repetition, and so its tombstone, follows that.
  Revision start_revision{};
};

// The commands of a tenant share no key with those of other tenants, hosts or administrators.
std::string get_tombstone_key(const api::TokenInfo& token, std::string_view command_id);

// Throws Error with kUnavailable if a later attempt of the command may have started.
void check_attempt(const ClusterState& state, const Attempt& attempt);

// Adds what must hold at the commit to a nonempty `transaction`. Throws as check_attempt does.
void add_attempt_condition(const ClusterState& state, const Attempt& attempt,
                           Transaction& transaction);

// Ends the earlier attempts of the command. Throws as check_attempt does.
Transaction plan_tombstone(const ClusterState& state, const Attempt& attempt);

}  // namespace keel::controller
