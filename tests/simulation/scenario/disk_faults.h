#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "simulation/cluster/cluster.h"

namespace keel::simulation {

// The faults that destroy data, kept within the fault model: fewer nodes than the volumes have
// copies have lost or damaged data that some stripe may still depend on. A fault outside the model
// does nothing.
class DiskFaults {
 public:
  explicit DiskFaults(Cluster& cluster) : cluster_(cluster), context_(cluster.get_context()) {}

  // Whether every stripe would still have an intact majority without `node` and `absent_hosts`.
  bool can_lose(const SimulatedNode& node, std::set<HostId> absent_hosts = {}) const;
  bool has_damaged_any() const { return !affected_stores_.empty(); }
  // Whether a store with this identifier was wiped or rolled back.
  bool is_lost(StoreId store_id) const { return lost_generations_.contains(store_id); }
  // A restored database cannot expose a rollback to a state after its backup, so such a store may
  // stay.
  void accept_rollbacks_after(const ControlPlane::Backup& backup);

  // Remembers the disks' contents, for rollbacks and to tell which blocks are old.
  void take_snapshots();

  // Both crash the node, and return whether they did.
  bool wipe(SimulatedNode& node);
  bool roll_back(SimulatedNode& node);
  // Calls `run_workload`, and cuts the power of all nodes. `node` loses what it wrote meanwhile, as
  // it does with a damaged end of its log. Returns whether it did.
  bool lose_last_writes(SimulatedNode& node, const std::function<void()>& run_workload);
  // Crashes the node for a fault that may cost its store, and returns whether it did.
  bool crash_for_store_fault(SimulatedNode& node);
  void corrupt_blocks(SimulatedNode& node);
  void corrupt_map_pages(SimulatedNode& node);
  // Returns whether the node's device may start to return read errors.
  bool allow_read_errors(SimulatedNode& node);

 private:
  struct Snapshot {
    DiskImage image;
    StoreId store_id{};
    std::uint64_t generation = 0;
  };

  // Returns a snapshot that is older than a generation which the controller has recorded. Only the
  // other members reveal the loss of later writes.
  const Snapshot* find_superseded_snapshot(const SimulatedNode& node) const;
  std::optional<StoreId> claim_fault_budget(const SimulatedNode& node);
  bool lose_disk(SimulatedNode& node);
  void corrupt_block(SimulatedNode& node, std::uint64_t block);

  Cluster& cluster_;
  Context& context_;
  std::map<HostId, std::vector<Snapshot>> snapshots_;
  std::map<StoreId, HostId> affected_stores_;
  std::map<StoreId, std::uint64_t> lost_generations_;  // What each lost store fell back to.
};

}  // namespace keel::simulation
