#pragma once

#include "controller/logic/context.h"

namespace keel::controller {

// Returns the settings of the last update, and before the first, those of the policy.
control::RecoverySettings get_recovery_settings(const Context& context);
node::RecoveryBudget get_recovery_budget(const Context& context, std::uint64_t capacity_iops);

// Throws Error with kInsufficientCapacity if a higher reservation does not fit on every shard.
Transaction plan_recovery_update(const Context& context,
                                 const control::UpdateRecoveryRequest& request);

}  // namespace keel::controller
