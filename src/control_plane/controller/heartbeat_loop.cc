#include "control_plane/controller/heartbeat_loop.h"

#include <fmt/format.h>

#include "common/logging/log.h"
#include "control_plane/controller/logic/access/volume_keys.h"

namespace keel::controller {
namespace {

constexpr Duration kHeartbeatInterval = 1s;

ControllerHeartbeat build_heartbeat(Database& database, AuditLog& audit_log) {
  const auto keys = database.get_cluster_keys_file().get_stored_keys();
  ControllerHeartbeat heartbeat{security::format_hex(keys->get_newest_id())};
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

void send_heartbeats(const std::stop_token& stop, Database& database, AuditLog& audit_log,
                     const std::string& name) {
  ControllerHeartbeat previous;
  while (!stop.stop_requested()) {
    // This order makes a recent heartbeat prove a recent probe.
    database.get_etcd_monitor().probe_members();
    try {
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
