#pragma once

#include "control_plane/api/cluster.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

inline constexpr std::size_t kNodeCountMax = 10'000;

// Records the heartbeat, unless it is a duplicate or one of its stores is refused.
Transaction plan_heartbeat(const Context& context, const api::Heartbeat& heartbeat);
api::HeartbeatReply build_heartbeat_reply(const Context& context, const api::Heartbeat& heartbeat);

// Drains, activates or removes a node, or starts its maintenance. The reply is describe_node.
Transaction plan_node_state(const Context& context, const std::string& node_name,
                            api::NodeState node_state);
// Drains or activates single shards. A drain belongs to the shard's store, so it outlasts restarts
// and changes of the node's state. A new store of the shard inherits it.
Transaction plan_shard_state(const Context& context, const std::string& node_name,
                             std::span<const std::uint32_t> shard_indexes,
                             api::NodeState shard_state);

}  // namespace keel::controller
