#pragma once

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Returns the settings of the last update, and before the first, those of the policy.
api::RecoverySettings get_recovery_settings(const Context& context);
RecoveryBudget get_recovery_budget(const Context& context, std::uint64_t capacity_iops);

// Throws Error with kInsufficientCapacity if a higher reservation does not fit on every shard.
Transaction plan_recovery_update(const Context& context, const api::UpdateRecoveryRequest& request);

}  // namespace keel::controller
