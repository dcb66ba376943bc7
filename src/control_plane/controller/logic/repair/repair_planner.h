#pragma once

#include <map>
#include <string>
#include <vector>

#include "control_plane/controller/logic/placement/rebalancer.h"
#include "control_plane/controller/logic/repair/stall_tracker.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

struct RepairPlan {
  // If it is not empty, plan again as soon as the state has caught up.
  Transaction transaction;
  // The leases that the controller must run a client engine for. It detaches the others. A lease
  // that a plan has omitted never appears in a later one.
  std::vector<wire::Lease> leases;
};

// The leader's state machine: it orders replacements and moves, and takes the lease of volumes that
// have repair work or a pending snapshot, and no holder for it. Every change is conditional, so a
// former leader that keeps planning wastes work but is not unsafe.
class RepairPlanner {
 public:
  // `holder` must be unique to this object, because a lease epoch can be used only once.
  explicit RepairPlanner(std::string holder) : holder_(std::move(holder)) {}

  // Call it a few times a second, with a state that is up to date.
  RepairPlan plan_repairs(const Context& context);
  // Records that the last plan's transaction has failed. The next plan leaves out the volumes that
  // others have changed, so that one which changes constantly does not fail every transaction.
  void record_conflict() { has_conflict_ = true; }

 private:
  // What the planner has seen of one volume's lease, and since when.
  struct Observation {
    LeaseEpoch epoch{};
    HolderKind holder_kind = HolderKind::kNone;
    Revision confirmed_revision{};
    bool is_report_requested = false;
    bool has_work = false;
    bool is_handover_requested = false;

    bool operator==(const Observation&) const = default;
  };
  struct Progress {
    Observation observation;
    TimePoint since;
    bool is_stopped = false;  // A plan has omitted this planner's lease of observation.epoch.
    // The last snapshot that was seen pending, since when, and under which lease epoch at the end.
    SnapshotId snapshot_id{};
    TimePoint snapshot_time;
    LeaseEpoch snapshot_epoch{};
    // Since when the source of a live migration has waited for a destination without its shards.
    std::optional<TimePoint> partition_time{};
  };

  // Returns the volumes that are held for repair or have a pending snapshot, and the next ones of
  // the pass.
  std::vector<VolumeId> select_volumes(const Context& context);
  // Puts the volumes that have never stalled first, and among them those with a lost member.
  void sort_by_priority(const Context& context, std::vector<VolumeId>& volume_ids) const;
  bool is_contended(const ClusterState& state, const VolumeRecord& volume) const;
  bool is_own_lease(const LeaseRecord& lease) const;
  Progress update_progress(const Context& context, const VolumeRecord& volume) const;
  // Each returns the changed volume, if any.
  std::optional<VolumeRecord> plan_own_lease(const Context& context, const VolumeRecord& volume,
                                             Progress& progress) const;
  std::optional<VolumeRecord> plan_takeover(const Context& context, const VolumeRecord& volume,
                                            const Progress& progress) const;
  Transaction plan_candidates(const Context& context);

  std::string holder_;
  std::map<VolumeId, Progress> progress_;
  // A pass over the volumes that may need work takes several plans after a large failure.
  std::set<VolumeId> unvisited_volume_ids_;
  std::size_t pass_volume_count_ = 0;
  StallTracker stalls_;
  std::size_t readmission_count_ = 0;  // A plan admits one waiting increase again, in turn.
  std::map<std::string, Revision> expected_revisions_;  // Of the last transaction, by key.
  bool has_conflict_ = false;
  bool has_skipped_candidates_ = false;  // In the previous plan.
  Rebalancer rebalancer_;
};

}  // namespace keel::controller
