#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "control_plane/api/lease.h"
#include "control_plane/controller/backup/backup_file.h"
#include "control_plane/controller/database/controller_table.h"

namespace keel::controller {

// Collects evidence that a database without a volume history has replaced a lost one. Such a
// database must get no volume, because it would then fence the holders of the lost ones. Evidence
// lasts until the controller stops, and reaches the others in its heartbeats. Thread-safe.
class LossDetector {
 public:
  // `snapshot` has the database's records, and `path` is the controller's last backup.
  void inspect_backup(const Backup& snapshot, const std::filesystem::path& path);
  // `state` must include every transaction from before the heartbeat.
  void inspect_heartbeat(const ClusterState& state, const api::Heartbeat& heartbeat);
  void inspect_reports(const ClusterState& state, std::span<const api::HolderReport> reports);

  // Both return the evidence and its remedies, or an empty string. The first returns only what this
  // controller has found.
  std::string describe_own_evidence(const ClusterState& state) const;
  std::string describe_evidence(const ClusterState& state,
                                const ControllerTable& controllers) const;

 private:
  void record_evidence(std::string_view evidence, std::string_view remedy);

  mutable std::mutex mutex_;
  std::string description_;
};

}  // namespace keel::controller
