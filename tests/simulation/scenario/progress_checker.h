#pragma once

#include "simulation/cluster/disk_checker.h"
#include "simulation/scenario/disk_faults.h"

namespace keel::simulation {

// Checks that a cluster recovers once its faults have stopped. Each function returns false after a
// violation.
class ProgressChecker {
 public:
  ProgressChecker(Cluster& cluster, DiskChecker& disk_checker, DiskFaults& disk_faults)
      : cluster_(cluster),
        context_(cluster.get_context()),
        disk_checker_(disk_checker),
        disk_faults_(disk_faults) {}

  // Every request completes, and every volume can be read and written.
  bool check_service();
  // All registers of `volume` can be read.
  bool check_reads(TrackedVolume& volume);
  // Every move finishes or is cancelled, unless the cluster has lost the capacity for it.
  bool check_moves();
  // Every stripe returns to three intact members on active nodes, with
  // identical replicas and an empty witness.
  bool check_redundancy();

 private:
  // Returns the volume's current holder, or null after starting an attach if none is under way.
  LeaseSession* find_or_attach_holder(TrackedVolume& volume);
  // Repeats the request until it succeeds.
  bool execute_request(TrackedVolume& volume, const RequestSpecification& request);
  void resume_standby_of_unknown_holder(TrackedVolume& volume);
  bool has_reported_state(TrackedVolume& volume);
  bool is_idle() const;
  bool is_redundant(const TrackedVolume& volume) const;
  bool is_member_settled(const controller::Member& member, bool is_witness) const;

  Cluster& cluster_;
  Context& context_;
  DiskChecker& disk_checker_;
  DiskFaults& disk_faults_;
};

}  // namespace keel::simulation
