#include "simulation/scenario/disk_faults.h"

#include <algorithm>

#include "simulation/world/map_pages.h"

namespace keel::simulation {

bool DiskFaults::can_lose(const SimulatedNode& node, std::set<HostId> absent_hosts) const {
  const controller::ClusterState& state = cluster_.get_control_plane().get_state();
  absent_hosts.insert(node.get_host());
  for (const auto& [store_id, host] : affected_stores_) {
    // A restored database may not know a store that was lost after its backup.
    const controller::StoreEntry* store = state.find_store(store_id);
    const bool is_retired = store == nullptr || (!store->is_current && store->members.empty());
    if (!is_retired || cluster_.get_nodes()[to_integer(host)].can_repeat_loss())
      absent_hosts.insert(host);
  }
  return absent_hosts.size() < cluster_.get_options().layout.get_copy_count();
}

void DiskFaults::accept_rollbacks_after(const ControlPlane::Backup& backup) {
  for (SimulatedNode& node : cluster_.get_nodes()) node.forget_served_stores();
  std::map<StoreId, std::uint64_t> generations;
  for (const auto& [key, record] : backup.records) {
    if (const auto* const node = std::get_if<controller::NodeRecord>(&record)) {
      for (const controller::StoreRecord& store : node->stores)
        generations[store.heartbeat.store_id] = store.heartbeat.generation;
    }
  }
  std::erase_if(lost_generations_,
                [&](const auto& lost) { return lost.second >= generations[lost.first]; });
}

void DiskFaults::take_snapshots() {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (const store::Store* store = node.find_serving_store()) {
      snapshots_[node.get_host()].push_back(
          {node.draw_crash_image(context_.random), store->get_store_id(), store->get_generation()});
    }
  }
}

bool DiskFaults::wipe(SimulatedNode& node) {
  if (!lose_disk(node)) return false;
  node.wipe_disk();
  return true;
}

bool DiskFaults::roll_back(SimulatedNode& node) {
  const Snapshot* const snapshot = find_superseded_snapshot(node);
  if (snapshot == nullptr || !lose_disk(node)) return false;
  context_.trace("{}: disk rolled back to generation {}", node.get_options().name,
                 snapshot->generation);
  lost_generations_[snapshot->store_id] = snapshot->generation;
  node.replace_disk(snapshot->image);
  return true;
}

bool DiskFaults::lose_last_writes(SimulatedNode& node, const std::function<void()>& run_workload) {
  if (!claim_fault_budget(node)) return false;
  const DiskImage image = node.draw_crash_image(context_.random);
  run_workload();
  for (SimulatedNode& other : cluster_.get_nodes()) other.crash(CrashKind::kPowerLoss);
  context_.trace("{}: disk loses its last writes", node.get_options().name);
  node.replace_disk(image);
  return true;
}

bool DiskFaults::crash_for_store_fault(SimulatedNode& node) {
  if (!claim_fault_budget(node)) return false;
  node.crash(CrashKind::kKill);
  return true;
}

void DiskFaults::corrupt_blocks(SimulatedNode& node) {
  const Snapshot* const snapshot = find_superseded_snapshot(node);
  if (snapshot == nullptr || !allow_read_errors(node)) return;
  Random& random = context_.random;
  DiskImage& image = node.get_image();
  const double probability = random.draw_from({0.05, 0.2, 0.5});
  // A restart with a corrupt checkpoint loses the store, which hides what corrupt data causes.
  const bool is_data_only = random.draw_chance(0.85);
  std::array<std::byte, kBlockBytes> old_bytes;
  std::array<std::byte, kBlockBytes> bytes;
  for (const std::uint64_t block : snapshot->image.list_written_blocks()) {
    if (!random.draw_chance(is_data_only ? probability : probability / 4) ||
        block >= image.get_size_bytes() / kBlockBytes || !image.read_block(block, bytes) ||
        !snapshot->image.read_block(block, old_bytes) || bytes != old_bytes) {
      continue;
    }
    if (is_data_only && !image.has_dense_data(block)) continue;
    corrupt_block(node, block);
  }
}

void DiskFaults::corrupt_map_pages(SimulatedNode& node) {
  if (!allow_read_errors(node)) return;
  const double probability = context_.random.draw_from({0.1, 0.3, 1.0});
  for (const std::uint64_t block : list_map_pages(node.get_image())) {
    if (context_.random.draw_chance(probability)) corrupt_block(node, block);
  }
}

void DiskFaults::corrupt_block(SimulatedNode& node, std::uint64_t block) {
  Random& random = context_.random;
  context_.trace("{}: device block {} is corrupt", node.get_options().name, block);
  random.draw_chance(0.3)
      ? node.get_image().mark_unreadable(block)
      : node.get_image().flip_bit(block, random.draw_below(random.draw_from({512, 32768})));
}

bool DiskFaults::allow_read_errors(SimulatedNode& node) {
  if (!claim_fault_budget(node)) return false;
  node.record_bit_rot();
  return true;
}

const DiskFaults::Snapshot* DiskFaults::find_superseded_snapshot(const SimulatedNode& node) const {
  const auto entry = snapshots_.find(node.get_host());
  if (entry == snapshots_.end()) return nullptr;
  const controller::ClusterState& state = cluster_.get_control_plane().get_state();
  const Snapshot* result = nullptr;
  for (const Snapshot& snapshot : entry->second) {
    if (snapshot.generation < state.get_store(snapshot.store_id).record.heartbeat.generation) {
      result = &snapshot;
    }
  }
  return result;
}

std::optional<StoreId> DiskFaults::claim_fault_budget(const SimulatedNode& node) {
  const store::Store* const store = node.find_serving_store();
  if (store == nullptr || !can_lose(node)) return std::nullopt;
  affected_stores_.emplace(store->get_store_id(), node.get_host());
  return store->get_store_id();
}

bool DiskFaults::lose_disk(SimulatedNode& node) {
  const bool has_other_loss = std::ranges::any_of(
      affected_stores_, [&](const auto& affected) { return affected.second != node.get_host(); });
  const std::optional<StoreId> store_id = claim_fault_budget(node);
  if (!store_id) return false;
  lost_generations_[*store_id] = 0;
  context_.record_probe(has_other_loss ? Probe::kSecondDiskLost : Probe::kDiskLost,
                        node.get_host());
  node.crash(context_.random.draw_from({CrashKind::kKill, CrashKind::kPowerLoss}));
  return true;
}

}  // namespace keel::simulation
