#include "control_plane/controller/database/loss_detector.h"

#include <fmt/format.h>

namespace keel::controller {

void LossDetector::inspect_backup(const Backup& snapshot, const std::filesystem::path& path) {
  if (snapshot.lacks_history_of_file(path))
    record_evidence(fmt::format("the database of {} has", path.native()), "move that file away");
}

void LossDetector::inspect_heartbeat(const ClusterState& state, const api::Heartbeat& heartbeat) {
  if (state.has_volume_history()) return;
  for (const api::StoreHeartbeat& store : heartbeat.stores) {
    if (store.reconciled_revision == Revision{} || state.find_store(store.store_id) != nullptr)
      continue;
    record_evidence(fmt::format("node \"{}\" has a store of another database", heartbeat.node_name),
                    "empty that node's devices");
  }
}

void LossDetector::inspect_reports(const ClusterState& state,
                                   std::span<const api::HolderReport> reports) {
  if (state.has_volume_history()) return;
  for (const api::HolderReport& report : reports) {
    if (report.grants_revision == Revision{}) continue;
    record_evidence(fmt::format("a client holds the volume with volume_id={}",
                                api::format_volume_id(report.report.volume_id)),
                    "stop that client");
  }
}

std::string LossDetector::describe_own_evidence(const ClusterState& state) const {
  if (state.has_volume_history()) return {};
  const std::scoped_lock lock(mutex_);
  return description_;
}

std::string LossDetector::describe_evidence(const ClusterState& state,
                                            const ControllerTable& controllers) const {
  if (state.has_volume_history()) return {};
  if (std::string description = describe_own_evidence(state); !description.empty())
    return description;
  for (const auto& [name, entry] : controllers.get_entries()) {
    if (!entry.heartbeat.loss_evidence.empty())
      return fmt::format("controller \"{}\": {}", name, entry.heartbeat.loss_evidence);
  }
  return {};
}

void LossDetector::record_evidence(std::string_view evidence, std::string_view remedy) {
  const std::scoped_lock lock(mutex_);
  if (!description_.empty()) return;
  description_ = fmt::format(
      "etcd may have lost its data, because it has never had a volume, but {}; run `keel "
      "controller "
      "restore` or, to start a new cluster, {} and restart the controllers",
      evidence, remedy);
}

}  // namespace keel::controller
