#include "control_plane/controller/heartbeat_loop.h"

#include <fmt/format.h>

#include "common/logging/log.h"
#include "control_plane/controller/backup/audit_replay.h"
#include "control_plane/controller/logic/access/volume_keys.h"
#include "control_plane/controller/logic/restore/log_end.h"

namespace keel::controller {
namespace {

constexpr Duration kHeartbeatInterval = 1s;

ControllerHeartbeat build_heartbeat(Database& database, AuditLog& audit_log) {
  const auto keys = database.get_cluster_keys_file().get_stored_keys();
  ControllerHeartbeat heartbeat{.newest_key_id = security::format_hex(keys->get_newest_id()),
                                .release = get_release()};
  database.read_recent_state([&](const Context& context) {
    for (const security::ClusterKeyId id : list_missing_key_ids(context.state, *keys)) {
      heartbeat.problems.push_back(
          fmt::format("its cluster_keys_file lacks the cluster key {}", security::format_hex(id)));
    }
    heartbeat.loss_evidence = database.get_loss_detector().describe_own_evidence(context.state);
  });
  if (!heartbeat.loss_evidence.empty()) heartbeat.problems.push_back(heartbeat.loss_evidence);
  if (const std::optional<std::string> error = database.get_backup().get_error())
    heartbeat.problems.push_back("its backup_directory is out of date: " + *error);
  if (const std::optional<std::string> error = database.get_effect_log().get_error())
    heartbeat.problems.push_back("its effect log is out of date: " + *error);
  if (const std::optional<std::string> error = audit_log.write_pending_lines())
    heartbeat.problems.push_back("its audit_log is out of date: " + *error);
  return heartbeat;
}

// Throws Error if etcd is unavailable. Returns whether a restore needs logs that this controller
// does not have.
bool report_log_end(Database& database, const std::string& name) {
  bool is_needed = false;
  database.read_recent_state(
      [&](const Context& context) { is_needed = needs_log_end(context.state, name); });
  if (!is_needed) return false;
  const EffectLog& effect_log = database.get_effect_log();
  std::optional<LogEnd> log_end;
  try {
    log_end = read_log_end(effect_log.get_audit_log_path(), effect_log.get_database_id());
  } catch (const Error& error) {
    logging::log_error("cannot read the controller's own logs", {{"error", error.what()}});
  }
  if (!log_end) return true;
  database.execute_request(
      [&](const Context& context) { return plan_log_end(context.state, name, *log_end); }, {});
  return false;
}

void send_heartbeats(const std::stop_token& stop, Database& database, AuditLog& audit_log,
                     const std::string& name) {
  ControllerHeartbeat previous;
  bool lacks_own_logs = false;
  while (!stop.stop_requested()) {
    // This order makes a recent heartbeat prove a recent probe.
    database.get_etcd_monitor().probe_members();
    try {
      if (!lacks_own_logs) lacks_own_logs = report_log_end(database, name);
      const ControllerHeartbeat heartbeat = build_heartbeat(database, audit_log);
      if (std::exchange(previous, heartbeat) != heartbeat) {
        for (const std::string& problem : heartbeat.problems)
          logging::log_error("the controller has a problem", {{"problem", problem}});
      }
      database.write_heartbeat(name, encode_heartbeat(heartbeat));
    } catch (const Error& error) {
      // LeaderLoop already warns that etcd is unavailable.
      logging::log_debug("the heartbeat failed", {{"error", error.what()}});
    }
    WakeSignal{}.wait_for(stop, kHeartbeatInterval);
  }
}

}  // namespace

HeartbeatLoop::HeartbeatLoop(Database& database, AuditLog& audit_log, std::string name)
    : thread_(send_heartbeats, std::ref(database), std::ref(audit_log), std::move(name)) {}

}  // namespace keel::controller
