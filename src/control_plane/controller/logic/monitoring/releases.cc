#include "control_plane/controller/logic/monitoring/releases.h"

#include <fmt/format.h>

#include <map>

#include "keel/status.h"

namespace keel::controller {
namespace {

std::string format_daemon(const Daemon& daemon) {
  constexpr auto kKindNames = std::to_array<std::string_view>({"controller", "node", "holder"});
  return fmt::format("{} \"{}\" ({}{})", kKindNames.at(to_integer(daemon.kind)), daemon.name,
                     daemon.release.version, daemon.is_down ? ", down" : "");
}

FeatureLevel get_highest_level(std::span<const Daemon> daemons) {
  FeatureLevel level = get_release().highest_level;
  for (const Daemon& daemon : daemons) level = std::max(level, daemon.release.highest_level);
  return level;
}

}  // namespace

std::vector<Daemon> list_nodes_and_holders(const Context& context) {
  std::vector<Daemon> daemons;
  for (const auto& [name, node] : context.state.get_nodes()) {
    if (node.record.state != api::NodeState::kRemoved)
      daemons.push_back({Daemon::Kind::kNode, name, node.record.release, context.is_down(node)});
  }
  for (const auto& [entry, volume_count] : context.state.get_holder_releases())
    daemons.push_back({Daemon::Kind::kHolder, entry.holder, entry.release});
  // A restore recreates attachments without their release. They work at the present level.
  for (Daemon& daemon : daemons) {
    if (daemon.release == Release{})
      daemon.release.lowest_level = daemon.release.highest_level =
          context.state.get_feature_level();
  }
  return daemons;
}

std::vector<api::ReleaseCount> count_releases(std::span<const Daemon> daemons) {
  std::map<Release, api::ReleaseCount> counts_by_release;
  for (const Daemon& daemon : daemons) {
    api::ReleaseCount& count = counts_by_release[daemon.release];
    count.release = daemon.release;
    count.controller_count += daemon.kind == Daemon::Kind::kController;
    count.node_count += daemon.kind == Daemon::Kind::kNode;
    count.holder_count += daemon.kind == Daemon::Kind::kHolder;
  }
  std::vector<api::ReleaseCount> counts;
  counts.reserve(counts_by_release.size());
  for (auto& [release, count] : counts_by_release) counts.push_back(std::move(count));
  return counts;
}

std::optional<std::string> describe_unsupported_level(std::span<const Daemon> daemons,
                                                      FeatureLevel level) {
  constexpr std::size_t kNameCountMax = 20;
  std::vector<std::string> names;
  std::size_t daemon_count = 0;
  for (const Daemon& daemon : daemons) {
    if (!daemon.release.supports_level(level) && ++daemon_count <= kNameCountMax)
      names.push_back(format_daemon(daemon));
  }
  if (names.empty()) return std::nullopt;
  if (daemon_count > kNameCountMax)
    names.push_back(fmt::format("and {} more", daemon_count - kNameCountMax));
  return fmt::format("feature level {} is not supported by {}", level, fmt::join(names, ", "));
}

Transaction plan_upgrade(const ClusterState& state, std::vector<Daemon> daemons,
                         const api::UpgradeRequest& request) {
  if (request.ignores_down_daemons)
    std::erase_if(daemons, [](const Daemon& daemon) { return daemon.is_down; });
  const FeatureLevel level = request.feature_level.value_or(get_highest_level(daemons));
  if (level < state.get_feature_level()) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the cluster has feature level {}, which cannot be lowered to {}",
                            state.get_feature_level(), level));
  }
  if (level == state.get_feature_level()) return {};
  if (const auto problem = describe_unsupported_level(daemons, level))
    throw Error(StatusCode::kConflict, *problem + "; upgrade, remove or release each of them");
  // This controller may have yet to write its first heartbeat.
  api::check_release("this controller", get_release(), level);
  return {state.make_write(kFeatureLevelKey, FeatureLevelRecord{level})};
}

}  // namespace keel::controller
