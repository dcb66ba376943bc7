#include "node/allocation_filter.h"

#include <algorithm>
#include <random>

namespace keel::node {
namespace {

constexpr Duration kSelectionInterval = 5s;
constexpr Duration kResetInterval = 5min;
// This limit keeps the heartbeat's body below 400 KiB.
constexpr std::size_t kAllocationCountMax = 4096;

}  // namespace

std::optional<std::vector<api::MemberAllocation>> AllocationFilter::select_allocations(
    std::span<const ShardReport> reports, TimePoint now) {
  if (now - selection_time_ < kSelectionInterval) return std::nullopt;
  selection_time_ = now;
  if (now - reset_time_ >= kResetInterval) {
    reset_time_ = now;
    clear_sent_allocations();
  }
  std::vector<api::MemberAllocation> changes;
  for (const ShardReport& report : reports) {
    for (const api::MemberAllocation& allocation : report.allocations) {
      const auto sent = sent_bytes_.find(allocation.member_id);
      if (sent == sent_bytes_.end() || sent->second != allocation.allocated_bytes)
        changes.push_back(allocation);
    }
  }
  // A random subset keeps the replicas that always change from displacing the others.
  if (changes.size() > kAllocationCountMax) {
    std::ranges::shuffle(changes, std::minstd_rand(now.time_since_epoch().count()));
    changes.resize(kAllocationCountMax);
  }
  for (const api::MemberAllocation& allocation : changes)
    sent_bytes_[allocation.member_id] = allocation.allocated_bytes;
  return changes;
}

}  // namespace keel::node
