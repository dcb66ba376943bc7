#pragma once

#include <optional>
#include <string>

#include "control_plane/controller/logic/state/context.h"

// The status texts that say why a repair or a drain does not advance. Any controller can tell.

namespace keel::controller {

// Returns why the stripe does not regain its redundancy, unless it only waits for a node's return.
std::optional<std::string> describe_repair_wait(const Context& context, const VolumeRecord& volume,
                                                std::size_t stripe_index);

// Returns the members that must leave the store before a drain ends, including its orphans.
std::uint64_t count_drained_members(const ClusterState& state, const StoreEntry& store);
// Returns why one of the first few of those cannot leave.
std::optional<std::string> describe_drain_wait(const Context& context, const StoreEntry& store);

}  // namespace keel::controller
