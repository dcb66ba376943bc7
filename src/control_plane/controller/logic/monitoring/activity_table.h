#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>

#include "control_plane/api/activity.h"
#include "control_plane/api/lease.h"
#include "control_plane/controller/logic/monitoring/promise_monitor.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Sums over the active volumes of one tier.
struct TierActivity {
  std::uint64_t volume_count = 0;
  std::uint64_t iops = 0;
  std::uint64_t bytes_per_second = 0;
  std::uint64_t busy_per_second = 0;
  std::array<std::uint64_t, api::kPromises.size()> missing_volume_counts{};  // By promise.
};

// The activity that lease holders have reported to this controller. It is only in memory, and has
// no entry for a volume that has been idle for long. Thread-safe.
class ActivityTable {
 public:
  // An interval and the period of a holder's reports may add up to this gap.
  static constexpr Duration kIdleTimeout = 2500ms;
  static constexpr Duration kRetention = 10min;

  // Ignores the reports of leases that have ended.
  void record_reports(const Context& context, std::span<const api::HolderReport> reports);

  api::ActivityInfo describe_volume(const Context& context, const VolumeRecord& volume) const;
  // The volumes and the totals are those that `filter` selects. Throws Error for an unknown node.
  api::ClusterActivity describe_cluster(const Context& context,
                                        const api::ActivityFilter& filter = {}) const;
  std::map<std::string, TierActivity> describe_tiers(const Context& context) const;

 private:
  struct Interval {
    TimePoint report_time;
    api::IntervalSummary summary;

    // Returns nothing if the report is older than `age_max`.
    std::optional<api::IntervalSummary> get_summary(TimePoint now, Duration age_max) const;
  };
  struct Entry {
    Interval latest;
    // The intervals that are worse than every later one, the oldest first.
    std::vector<Interval> worst_intervals;
    PromiseMonitor promises;
  };

  // Calls visitor(entry, volume) for each volume that is not idle.
  void visit_active_volumes(const Context& context, auto&& visitor) const;
  static api::ActivityInfo describe_entry(const Entry* entry, const VolumeRecord& volume,
                                          TimePoint now);

  mutable std::mutex mutex_;
  absl::flat_hash_map<VolumeId, Entry> entries_;
  TimePoint next_eviction_time_;
};

}  // namespace keel::controller
