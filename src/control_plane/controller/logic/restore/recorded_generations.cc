#include "control_plane/controller/logic/restore/recorded_generations.h"

#include <openssl/crypto.h>

namespace keel::controller {
namespace {

using api::StoreGeneration;

// A node gets its own generations, and those of the nodes that follow it by name.
constexpr std::size_t kSelectedNodeCount = 3;

// No node's name contains a tab, so the result is no node's key.
wire::Digest sign_generations(const Context& context,
                              std::span<const StoreGeneration> generations) {
  std::string message = "\tgenerations";
  for (const auto& [store_id, generation] : generations)
    fmt::format_to(std::back_inserter(message), " {} {}", to_integer(store_id), generation);
  return wire::derive_node_key(context.cluster_secret, message);
}

// Returns the heartbeat's generations if a restore needs them, and this cluster has signed them.
std::span<const StoreGeneration> get_returned_generations(const Context& context,
                                                          const api::Heartbeat& heartbeat) {
  if (!context.state.is_restoring() || !heartbeat.recorded_generations) return {};
  const auto& [generations, signature] = *heartbeat.recorded_generations;
  const wire::Digest expected = sign_generations(context, generations);
  if (CRYPTO_memcmp(expected.data(), signature.data(), expected.size()) != 0) return {};
  return generations;
}

// A holder's claim can name a store before its node has.
bool has_node(const StoreEntry* store) { return store != nullptr && !store->node_name.empty(); }

bool is_behind(const StoreRecord& store, std::uint64_t generation) {
  return store.restored_generation.value_or(store.heartbeat.generation) < generation;
}

void raise_generation(std::span<const StoreGeneration> generations, StoreRecord& store) {
  for (const auto& [store_id, generation] : generations) {
    if (store_id != store.heartbeat.store_id || !is_behind(store, generation)) continue;
    // The rolled-back store must stay below the result with any generation that it was issued.
    const bool has_reported = std::exchange(store.restored_generation, std::nullopt).has_value();
    store.heartbeat.generation =
        std::max(generation, has_reported ? store.get_next_generation() + 1 : 0);
  }
}

}  // namespace

std::vector<StoreGeneration> list_store_generations(const NodeRecord& node) {
  std::vector<StoreGeneration> generations;
  for (const auto* stores : {&node.stores, &node.former_stores})
    for (const StoreRecord& store : *stores)
      generations.push_back({store.heartbeat.store_id, store.heartbeat.generation});
  return generations;
}

std::optional<api::RecordedGenerations> select_recorded_generations(const Context& context,
                                                                    const std::string& node_name) {
  const ClusterState& state = context.state;
  const auto& nodes = state.get_nodes();
  const auto first_entry = nodes.find(node_name);
  // The node must keep those of a lost database until its restore has finished.
  if (state.is_restoring() || !state.has_volume_history() || first_entry == nodes.end())
    return std::nullopt;
  std::vector<StoreGeneration> generations = first_entry->second.record.unreported_stores;
  std::size_t node_count = 0;
  auto entry = first_entry;
  do {
    const NodeRecord& node = entry->second.record;
    // A restore refuses a store that nothing names, so even a removed node gets its own.
    if (node.state != api::NodeState::kRemoved || entry == first_entry) {
      std::ranges::copy(list_store_generations(node), std::back_inserter(generations));
      ++node_count;
    }
    if (++entry == nodes.end()) entry = nodes.begin();
  } while (entry != first_entry && node_count < kSelectedNodeCount);
  return api::RecordedGenerations{generations, sign_generations(context, generations)};
}

Transaction plan_recorded_generations(const Context& context, const api::Heartbeat& heartbeat) {
  const ClusterState& state = context.state;
  const std::span<const StoreGeneration> generations = get_returned_generations(context, heartbeat);
  for (const auto& [store_id, generation] : generations) {
    const StoreEntry* store = state.find_store(store_id);
    if (!has_node(store) || !is_behind(store->record, generation)) continue;
    NodeRecord node = state.get_node(store->node_name).record;
    const std::vector<StoreGeneration> previous_generations = list_store_generations(node);
    for (auto* stores : {&node.stores, &node.former_stores})
      for (StoreRecord& record : *stores) raise_generation(generations, record);
    // A node's record omits its oldest former stores.
    if (list_store_generations(node) != previous_generations)
      return {state.make_write(std::move(node))};
  }
  return {};
}

std::vector<StoreGeneration> list_unreported_stores(const Context& context,
                                                    const api::Heartbeat& heartbeat) {
  const NodeEntry* node = context.state.find_node(heartbeat.node_name);
  std::vector<StoreGeneration> stores;
  if (node != nullptr) stores = node->record.unreported_stores;
  for (const StoreGeneration& store : get_returned_generations(context, heartbeat))
    if (std::ranges::count(stores, store) == 0) stores.push_back(store);
  std::erase_if(stores, [&](const StoreGeneration& store) {
    return has_node(context.state.find_store(store.store_id));
  });
  return stores;
}

bool is_unreported_store(const ClusterState& state, StoreId store_id) {
  if (std::ranges::count(state.get_restore().added_store_ids, store_id) > 0) return true;
  return std::ranges::any_of(state.get_nodes(), [&](const auto& entry) {
    return std::ranges::count(entry.second.record.unreported_stores, store_id,
                              &StoreGeneration::store_id) > 0;
  });
}

bool is_foreign_store(const Context& context, const api::Heartbeat& heartbeat, StoreId store_id) {
  return context.state.find_store(store_id) == nullptr &&
         !is_unreported_store(context.state, store_id) &&
         std::ranges::count(get_returned_generations(context, heartbeat), store_id,
                            &StoreGeneration::store_id) == 0;
}

}  // namespace keel::controller
