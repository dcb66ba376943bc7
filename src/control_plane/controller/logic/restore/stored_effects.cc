#include "control_plane/controller/logic/restore/stored_effects.h"

namespace keel::controller {
namespace {

// In each heartbeat_interval, about this many nodes at most repeat their heartbeats.
constexpr std::uint64_t kRepetitionCountMax = 16;

}  // namespace

bool is_effect_stored(const Context& context, Revision effect_revision) {
  // select_effect_revision sends none in either case.
  if (effect_revision == Revision{} || !context.state.has_volume_history()) return true;
  std::optional<std::string_view> stored_domain;
  for (const auto& [name, node] : context.state.get_nodes()) {
    const NodeRecord& record = node.record;
    if (record.state == api::NodeState::kRemoved || record.effect_revision < effect_revision)
      continue;
    if (stored_domain && stored_domain != record.failure_domain) return true;
    stored_domain = record.failure_domain;
  }
  return std::ranges::none_of(context.state.get_nodes(), [&](const auto& entry) {
    const NodeRecord& record = entry.second.record;
    return record.state != api::NodeState::kRemoved && record.effect_revision &&
           stored_domain != record.failure_domain && !context.is_down(entry.second);
  });
}

bool needs_repetition(const Context& context, const api::Heartbeat& heartbeat,
                      Revision effect_revision) {
  const std::uint64_t period = context.state.get_nodes().size() / kRepetitionCountMax + 1;
  return heartbeat.effect_revision < effect_revision &&
         (heartbeat.instance_id + heartbeat.heartbeat_number) % period == 0 &&
         !is_effect_stored(context, effect_revision);
}

Transaction plan_repeated_heartbeat(const ClusterState& state, const api::Heartbeat& heartbeat) {
  const NodeRecord& previous = state.get_node(heartbeat.node_name).record;
  if (previous.heartbeat_number != heartbeat.heartbeat_number ||
      previous.effect_revision >= heartbeat.effect_revision)
    return {};
  NodeRecord record = previous;
  record.effect_revision = heartbeat.effect_revision;
  return {state.make_write(std::move(record))};
}

}  // namespace keel::controller
