#pragma once

#include <string>

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Elects the controller that repairs and compacts. The leader rewrites the leader record
// periodically, and another controller takes it over when it has not changed for kLeaderTimeout.
// It uses no etcd lease, and no safety property depends on there being only one leader.
class Election {
 public:
  static constexpr Duration kRenewalInterval = 1s;
  static constexpr Duration kLeaderTimeout = 3s;

  // A controller that restarts under the same `name` continues as the leader.
  explicit Election(std::string name) : name_(std::move(name)) {}

  // Call it more often than kRenewalInterval, with a state that is up to date.
  Transaction plan_election(const Context& context);
  bool is_leader(const ClusterState& state) const;

 private:
  std::string name_;
  Revision record_revision_{};
  TimePoint record_time_;  // When record_revision_ was first seen.
};

}  // namespace keel::controller
