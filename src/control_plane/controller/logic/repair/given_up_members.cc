#include "control_plane/controller/logic/repair/given_up_members.h"

namespace keel::controller {
namespace {

// A shorter replacement_timeout only starts rebuilds early, which is reversible.
constexpr Duration kGiveUpTimeoutMin = 1min;

// A delayed heartbeat of an earlier process lacks the later stores. Only a process that runs can
// reach the generation that the controller has issued to it.
bool has_listed_all_stores(const NodeRecord& node) {
  return node.offline_shards.empty() &&
         std::ranges::all_of(node.stores, [](const StoreRecord& store) {
           return store.heartbeat.generation >= store.first_generation;
         });
}

bool is_given_up(const Context& context, const Member& member) {
  if (member.is_lost) return true;
  const StoreEntry& store = context.state.get_store(member.store_id);
  if (context.is_up(store)) return false;
  // The observed time starts again when a controller does.
  if (member.is_given_up || store.node_state == api::NodeState::kRemoved) return true;
  // The store was formatted or removed from the configuration, unless an offline shard may have it.
  const NodeEntry* const node = context.state.find_node(store.node_name);
  if (!store.is_current && node != nullptr && has_listed_all_stores(node->record)) return true;
  return context.has_timed_out(store.heartbeat_time,
                               std::max(context.policy.replacement_timeout, kGiveUpTimeoutMin));
}

}  // namespace

std::optional<StripeRecord> update_given_up_members(const Context& context,
                                                    const StripeRecord& stripe) {
  const auto is_up_to_date = [&](const Member& member) {
    return member.is_given_up == is_given_up(context, member);
  };
  if (std::ranges::all_of(stripe.members, is_up_to_date)) return std::nullopt;
  StripeRecord changed = stripe;
  for (Member& member : changed.members) member.is_given_up = is_given_up(context, member);
  changed.grant_revision = kCommitRevision;
  return changed;
}

}  // namespace keel::controller
