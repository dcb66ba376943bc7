#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "common/base/wake_signal.h"
#include "control_plane/controller/database/database.h"
#include "control_plane/controller/logic/repair/repair_planner.h"
#include "control_plane/controller/logic/state/election.h"

namespace keel::controller {

// The threads of each controller that take part in the election and, while the controller leads,
// plan repairs and compact etcd.
class LeaderLoop {
 public:
  // Receives RepairPlan::leases after each plan, and an empty list while not the leader.
  using LeaseCallback = std::function<void(std::vector<wire::Lease>)>;

  LeaderLoop(Database& database, WakeSignal& repair_signal, std::string name,
             Duration compaction_interval, LeaseCallback on_leases);

 private:
  // Returns whether more work may be ready at once.
  bool update_election();
  // Returns how long to wait before the next call.
  Duration advance_repairs();
  Transaction plan_leader_repairs(const Context& context, std::vector<wire::Lease>& leases);
  void compact_if_due(Revision revision);

  Database& database_;
  WakeSignal election_signal_;  // No thread notifies this signal.
  const std::string name_;
  const Duration compaction_interval_;
  const LeaseCallback on_leases_;

  Election election_;
  std::optional<RepairPlanner> planner_;
  bool claims_admission_ = false;  // The last plan wrote the admission record, and had a conflict.
                                   // // One for each term as the leader.
  std::optional<Revision> compaction_revision_;  // The revision to compact at compaction_time_.
  TimePoint compaction_time_;
  // The election has its own thread, because a repair's commit may wait for longer than
  // Election::kLeaderTimeout.
  std::jthread election_thread_;
  std::jthread repair_thread_;
};

}  // namespace keel::controller
