#include "control_plane/controller/control_plane_status.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/volume_backups/backup_status.h"
#include "control_plane/controller/unix_time.h"

namespace keel::controller {
namespace {

std::vector<std::string> list_problems(Database& database, const Context& context) {
  std::vector<std::string> problems;
  const std::vector<EtcdMemberHealth> members = database.get_etcd_monitor().get_members();
  if (std::ranges::any_of(members, &EtcdMemberHealth::reports_no_space))
    problems.emplace_back("etcd has the alarm NOSPACE, and accepts no change");
  for (const EtcdMemberHealth& member : members)
    if (member.error)
      problems.push_back(fmt::format("etcd member \"{}\" is down: {}", member.name, *member.error));
  for (const auto& [name, entry] : database.get_controllers().get_entries()) {
    if (entry.is_down(context)) problems.push_back(fmt::format("controller \"{}\" is down", name));
    for (const std::string& problem : entry.heartbeat.problems)
      problems.push_back(fmt::format("controller \"{}\": {}", name, problem));
  }
  return problems;
}

}  // namespace

std::vector<Daemon> list_daemons(Database& database, const Context& context) {
  std::vector<Daemon> daemons;
  for (const auto& [name, entry] : database.get_controllers().get_entries()) {
    daemons.push_back(
        {Daemon::Kind::kController, name, entry.heartbeat.release, entry.is_down(context)});
  }
  std::ranges::move(list_nodes_and_holders(context), std::back_inserter(daemons));
  return daemons;
}

api::ClusterStatus get_status_with_control_plane(Database& database, const Context& context) {
  api::ClusterStatus status = get_cluster_status(context);
  // The control plane's problems come first, because they may cause the other problems.
  const std::vector<std::string> problems = list_problems(database, context);
  status.problems.insert(status.problems.begin(), problems.begin(), problems.end());
  const std::vector<Daemon> daemons = list_daemons(database, context);
  status.feature_level = context.state.get_feature_level();
  status.releases = count_releases(daemons);
  if (const auto problem = describe_unsupported_level(daemons, status.feature_level))
    status.problems.insert(status.problems.begin(), *problem);
  status.backup_problems = get_backup_status(context, get_unix_time_ms()).problems;
  status.is_healthy = status.problems.empty();
  for (const auto& [name, entry] : database.get_controllers().get_entries())
    status.heartbeat_revision = std::min(status.heartbeat_revision, entry.revision);
  return status;
}

}  // namespace keel::controller
