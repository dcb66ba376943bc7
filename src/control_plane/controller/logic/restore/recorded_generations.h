#pragma once

#include "control_plane/controller/logic/state/context.h"

// A backup and its logs lack the newest stores and the last generations, and so would accept a
// recent disk image. Nodes therefore keep the recorded generations for each other, and return them
// to a restore. See journal/bugs/restore-misses-end-of-logs.md.

namespace keel::controller {

// Includes the former stores.
std::vector<api::StoreGeneration> list_store_generations(const NodeRecord& node);

// Returns HeartbeatReply::recorded_generations.
std::optional<api::RecordedGenerations> select_recorded_generations(const Context& context,
                                                                    const std::string& node_name);

// During a restore, returns the next write that raises a store's recorded generation to the one in
// `heartbeat.recorded_generations`. A rolled-back store is then refused with its next heartbeat.
Transaction plan_recorded_generations(const Context& context, const api::Heartbeat& heartbeat);

// Returns NodeRecord::unreported_stores after the heartbeat.
std::vector<api::StoreGeneration> list_unreported_stores(const Context& context,
                                                         const api::Heartbeat& heartbeat);
// Returns whether a lost database had the store, which has not reported since.
bool is_unreported_store(const ClusterState& state, StoreId store_id);
// During a restore, returns whether nothing shows that the lost database had the store: neither the
// backup, the logs, a claim, a node's signed generations, nor the operator.
bool is_foreign_store(const Context& context, const api::Heartbeat& heartbeat, StoreId store_id);

}  // namespace keel::controller
