#pragma once

#include <functional>
#include <list>

#include "simulation/cluster/disk_checker.h"
#include "simulation/scenario/workload.h"

namespace keel::simulation {

// Takes, clones, rolls back to and deletes snapshots at random. It reads each snapshot from
// recovered disks, and checks that it is crash-consistent and never changes. The history of a clone
// or of a rolled-back volume starts with its contents. Some snapshots form groups.
class SnapshotWorkload {
 public:
  SnapshotWorkload(Cluster& cluster, const Scenario& scenario, Workload& workload,
                   DiskChecker& disk_checker, std::function<void(TrackedVolume&)> on_clone)
      : cluster_(cluster),
        context_(cluster.get_context()),
        scenario_(scenario),
        workload_(workload),
        disk_checker_(disk_checker),
        on_clone_(std::move(on_clone)) {}

  void start();
  void stop();
  // Returns the reader of a random snapshot whose registers are all known, or else null.
  TrackedVolume* choose_reader();
  // Requires clean volumes. Both replicas must have each snapshot intact, and no deleted one.
  // Returns false after a violation.
  bool check_redundancy();

 private:
  struct TrackedSnapshot {
    TrackedVolume& volume;
    SnapshotId snapshot_id{};
    std::uint64_t request_time = 0;                  // See HistoryChecker::get_time.
    std::optional<std::uint64_t> completion_time{};  // An upper bound.
    SnapshotContents contents{};
  };

  struct TrackedGroup {
    SnapshotGroupId group_id{};
    std::size_t member_count = 0;
    bool is_complete = false;
  };

  void run_action();
  TrackedSnapshot& draw_snapshot();
  void create_snapshot();
  void clone_snapshot(TrackedSnapshot& snapshot);
  void start_clone(TrackedVolume& clone, const TrackedSnapshot& snapshot);
  // These four are in group_workload.cc.
  void create_group();
  void load_group(SnapshotGroupId group_id, int burst_count);
  // Checks the groups that have just completed or failed, and forgets those that are not whole.
  void update_groups();
  void check_group(const std::vector<const controller::SnapshotRecord*>& members);
  // These two are in rollback_workload.cc.
  void start_rollback(const TrackedSnapshot& snapshot);
  void try_rollback(const TrackedVolume& owner, SnapshotId snapshot_id, int attempt_count);
  void delete_snapshot(TrackedSnapshot& snapshot);
  // Checks the snapshots that have just completed, and forgets the deleted ones.
  void update_snapshots();
  const controller::SnapshotRecord* find_record(const TrackedSnapshot& snapshot) const;
  // Returns the lowest number of readable copies of any register.
  std::size_t check_copies(TrackedSnapshot& snapshot);
  bool has_deleted_snapshot(const SimulatedNode& node) const;

  Cluster& cluster_;
  Context& context_;
  const Scenario& scenario_;
  Workload& workload_;
  DiskChecker& disk_checker_;
  std::function<void(TrackedVolume&)> on_clone_;
  std::list<TrackedSnapshot> snapshots_;
  std::list<TrackedGroup> groups_;
  std::uint32_t request_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace keel::simulation
