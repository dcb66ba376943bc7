#include "control_plane/controller/logic/restore/log_end.h"

#include <fmt/format.h>

#include "keel/status.h"

namespace keel::controller {
namespace {

bool compares_log_ends(const RestoreRecord& restore) {
  return restore.phase == api::RestorePhase::kCollecting && restore.complete_revision;
}

std::string describe_later_change(std::string_view subject, Revision revision,
                                  const RestoreRecord& restore) {
  return fmt::format(
      "{} knows of a change at revision {}, but the backup and the audit logs end at revision {}",
      subject, to_integer(revision), to_integer(restore.complete_revision.value()));
}

std::optional<std::string> find_log_problem(const RestoreRecord& restore,
                                            const ControllerLog& log) {
  if (log.controller_name.empty()) return "no controller has its own logs from before the restore";
  const std::string subject = fmt::format("controller \"{}\"", log.controller_name);
  if (!log.end) {
    return subject +
           " has not started with its own logs, which may have later changes than their copies";
  }
  if (log.end->revision > restore.complete_revision)
    return describe_later_change(subject, log.end->revision, restore);
  if (log.end->request_time_us &&
      std::ranges::count(restore.request_log_end_times_us, *log.end->request_time_us) == 0)
    return subject + " has an audit log whose last line the restore has not read";
  return std::nullopt;
}

}  // namespace

bool needs_log_end(const ClusterState& state, const std::string& controller_name) {
  const RestoreRecord& restore = state.get_restore();
  return compares_log_ends(restore) &&
         std::ranges::none_of(restore.controller_logs, [&](const ControllerLog& log) {
           return log.controller_name == controller_name && log.end;
         });
}

Transaction plan_log_end(const ClusterState& state, const std::string& controller_name,
                         const LogEnd& log_end) {
  if (!needs_log_end(state, controller_name)) return {};
  RestoreRecord restore = state.get_restore();
  std::erase_if(restore.controller_logs, [&](const ControllerLog& log) {
    return log.controller_name == controller_name || log.controller_name.empty();
  });
  restore.controller_logs.push_back({controller_name, log_end});
  return {state.make_write(kRestoreKey, restore)};
}

bool has_all_log_ends(const ClusterState& state) {
  const RestoreRecord& restore = state.get_restore();
  return !compares_log_ends(restore) ||
         std::ranges::all_of(restore.controller_logs,
                             [](const ControllerLog& log) { return log.end.has_value(); });
}

std::vector<std::string> list_log_problems(const ClusterState& state) {
  const RestoreRecord& restore = state.get_restore();
  std::vector<std::string> problems;
  if (!compares_log_ends(restore)) return problems;
  for (const auto& [name, node] : state.get_nodes()) {
    const Revision revision = node.record.effect_revision.value_or(Revision{});
    if (revision <= restore.complete_revision) continue;
    problems.push_back(describe_later_change(fmt::format("node \"{}\"", name), revision, restore));
    break;
  }
  for (const ControllerLog& log : restore.controller_logs)
    if (auto problem = find_log_problem(restore, log)) problems.push_back(*std::move(problem));
  return problems;
}

void check_log_end(const ClusterState& state) {
  const std::vector<std::string> problems = list_log_problems(state);
  if (problems.empty()) return;
  throw Error(StatusCode::kConflict,
              fmt::format("{}; start every controller, restore again with --force and a newer "
                          "backup or newer logs, or accept the loss with --allow-incomplete-logs",
                          fmt::join(problems, "; ")));
}

}  // namespace keel::controller
