#include "data_plane/store/backlog_planner.h"

#include <algorithm>

namespace keel::store {
namespace {

// The following are entries for each page of StoreOptions::journal_threshold.
constexpr std::uint64_t kTargetFactorMin = 64;
constexpr double kIdleFactor = 16;

}  // namespace

// The page demand stands for the leaves that do not exist yet. It includes those of the backlogs,
// so its weight must be small for the target to converge.
std::uint64_t BacklogPlanner::get_block_count_target() const {
  const Allocator& allocator = store_.allocator;
  const StoreUsage usage = allocator.get_usage();
  const std::uint64_t count =
      std::min(kBacklogEntryCountPerPage *
                   (allocator.get_map_page_count() + allocator.get_page_demand() / 8),
               get_backlog_entry_count_max(usage.capacity_block_count - usage.free_block_count,
                                           store_.io_queue.get_block_count_limit()));
  return std::min(std::max(count, kTargetFactorMin * store_.journal_threshold),
                  usage.free_block_count / kFreeBlocksPerBacklogEntry + 1);
}

Task BacklogPlanner::add_totals(Totals& totals) {
  for (const auto& [id, layer] : store_.backlogs.layers) {
    Backlog& backlog = *layer->get_backlog();
    backlog.peak_block_count = std::max(backlog.peak_block_count, backlog.get_block_count());
    const auto peak_count = static_cast<double>(backlog.peak_block_count);
    totals.peak_block_count += peak_count;
    if (layer->get_base() != nullptr || layer->has_forks())
      totals.waiting_peak_block_count += peak_count;
    if (layer->get_base() == nullptr && layer->has_forks()) ++totals.base_count;
    if (layer->get_base() == nullptr && backlog.is_urgent) ++totals.urgent_count;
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
  const double urgent_credit = static_cast<double>(store_.member_context.urgent_entry_count) /
                               std::max(totals.urgent_count, 1.0);

  for (const auto& [id, layer] : store_.backlogs.layers) {
    Backlog& backlog = *layer->get_backlog();
    const bool has_base = layer->get_base() != nullptr;
    if (!has_base && layer->has_forks()) {
      backlog.credit += base_credit;
    } else if (!has_base) {
      backlog.credit += fraction * static_cast<double>(backlog.peak_block_count) + idle_credit;
    }
    if (!has_base && backlog.is_urgent) backlog.credit += urgent_credit;
    // Each merge also rewrites the path to the root, which many leaves should share.
    const auto credit = static_cast<std::uint64_t>(backlog.credit);
    backlog.quota =
        credit >= std::min(backlog.get_block_count(), store_.journal_threshold) ? credit : 0;
    backlog.credit -= static_cast<double>(backlog.quota);

    const bool may_change =
        backlog.quota > 0 || has_base || layer->has_forks() || mode == CheckpointMode::kComplete;
    if (may_change && !backlog.is_deleted) {
      if (Member* const member = store_.directory.find_member(layer->member_id))
        member->prepare_mutation();
    }
    co_await store_.runner.charge(kLookupCost);
  }
}

}  // namespace keel::store
