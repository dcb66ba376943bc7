#include "data_plane/store/backlog_planner.h"

#include <algorithm>

namespace keel::store {
namespace {

// A leaf is merged with twice as many updates. See journal/store-format-3.md.
constexpr std::uint64_t kEntryCountPerMapPage = 3;
// Bounds the memory and the recovery time if the maps are sparse, or have many snapshots.
constexpr std::uint64_t kDeviceBlocksPerEntry = 96;
// The following are entries for each page of StoreOptions::journal_threshold.
constexpr std::uint64_t kTargetFactorMin = 64;
constexpr double kIdleFactor = 16;
constexpr double kUrgentFactor = 64;

}  // namespace

// Each entry may keep a replaced block from being freed.
std::uint64_t BacklogPlanner::get_block_count_target() const {
  const Allocator& allocator = store_.allocator;
  const std::uint64_t count = std::min(
      kEntryCountPerMapPage * (allocator.get_map_page_count() + allocator.get_page_demand() / 8),
      store_.io_queue.get_block_count_limit() / kDeviceBlocksPerEntry);
  return std::min(std::max(count, kTargetFactorMin * store_.journal_threshold),
                  allocator.get_usage().free_block_count / 16 + 1);
}

Task BacklogPlanner::add_totals(Totals& totals) {
  for (const auto& [id, layer] : store_.backlogs.layers) {
    Backlog& backlog = *layer->get_backlog();
    backlog.peak_block_count = std::max(backlog.peak_block_count, backlog.get_block_count());
    const auto peak_count = static_cast<double>(backlog.peak_block_count);
    totals.peak_block_count += peak_count;
    if (layer->get_base() != nullptr || layer->has_forks())
      totals.waiting_peak_block_count += peak_count;
    if (layer->get_base() == nullptr && layer->has_forks()) {
      ++totals.base_count;
      totals.urgent_base_count += backlog.is_urgent ? 1 : 0;
    }
    co_await store_.runner.charge(4 * kItemCost);
  }
}

// The fraction applies to a backlog's peak size, so that one without new updates also ends its
// pass.
double BacklogPlanner::get_merged_fraction(std::uint64_t deferred_count,
                                           const Totals& totals) const {
  const Journal& journal = store_.backlogs.journal;
  // Each run counts with at least this many slots, which bounds their number.
  const std::uint64_t slot_count_min = store_.journal_threshold / 4 + 1;
  const auto update_count = static_cast<double>(std::max(deferred_count, slot_count_min));
  const std::uint64_t target = get_block_count_target();
  const double balanced_fraction = update_count / std::max(totals.peak_block_count, 1.0);
  const double fraction = update_count / static_cast<double>(target);

  // A pass ends only if it outruns the updates that arrive just ahead of it.
  const std::uint64_t run_count = journal.runs.size() - 1;
  const std::uint64_t slot_count =
      (journal.page_count - 2 * run_count) * kJournalSlotCount + run_count * slot_count_min;
  return std::clamp(fraction, slot_count > 3 * target ? 2 * balanced_fraction : 0,
                    4 * balanced_fraction);
}

Task BacklogPlanner::plan_checkpoint(CheckpointMode mode, std::uint64_t deferred_count) {
  if (store_.backlogs.layers.empty()) co_return;
  Totals totals;
  co_await add_totals(totals);
  const double fraction = get_merged_fraction(deferred_count, totals);
  const auto threshold = static_cast<double>(store_.journal_threshold);
  const double idle_credit =
      mode != CheckpointMode::kIdle
          ? 0
          : kIdleFactor * threshold / static_cast<double>(store_.backlogs.layers.size());
  // A layer with a base has no tree to merge into, so the bases get its share.
  const double base_credit =
      std::max(fraction * totals.waiting_peak_block_count, kIdleFactor * threshold) /
      std::max(totals.base_count, 1.0);
  const double urgent_credit = kUrgentFactor * threshold / std::max(totals.urgent_base_count, 1.0);

  for (const auto& [id, layer] : store_.backlogs.layers) {
    Backlog& backlog = *layer->get_backlog();
    const bool has_base = layer->get_base() != nullptr;
    if (!has_base && layer->has_forks()) {
      backlog.credit += base_credit + (backlog.is_urgent ? urgent_credit : 0);
    } else if (!has_base) {
      backlog.credit += fraction * static_cast<double>(backlog.peak_block_count) + idle_credit;
    }
    // Each merge also rewrites the path to the root, which many leaves should share.
    const auto credit = static_cast<std::uint64_t>(backlog.credit);
    backlog.quota =
        credit >= std::min(backlog.get_block_count(), store_.journal_threshold) ? credit : 0;
    backlog.credit -= static_cast<double>(backlog.quota);

    const bool may_change =
        backlog.quota > 0 || has_base || layer->has_forks() || mode == CheckpointMode::kComplete;
    if (may_change && !backlog.is_deleted) {
      if (Member* const member = store_.directory.find_member(backlog.member_id))
        member->prepare_mutation();
    }
    co_await store_.runner.charge(kLookupCost);
  }
}

}  // namespace keel::store
