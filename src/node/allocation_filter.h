#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "node/shard_runner.h"

namespace keel::node {

// Chooses the replicas whose sizes a heartbeat carries: every few seconds those that have changed,
// and every few minutes all, because a controller that restarts loses what it has not yet written.
class AllocationFilter {
 public:
  explicit AllocationFilter(TimePoint now) : selection_time_(now), reset_time_(now) {}

  std::optional<std::vector<api::MemberAllocation>> select_allocations(
      std::span<const ShardReport> reports, TimePoint now);
  // Makes the next selections repeat every replica.
  void clear_sent_allocations() { sent_bytes_.clear(); }

 private:
  absl::flat_hash_map<MemberId, std::uint64_t> sent_bytes_;
  TimePoint selection_time_;
  TimePoint reset_time_;
};

}  // namespace keel::node
