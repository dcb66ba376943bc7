#pragma once

#include "data_plane/store/components.h"

namespace keel::store {

// Decides how much of each backlog the next checkpoint merges.
//
// A checkpoint that follows n deferred updates merges n * size / target entries. The backlogs'
// total size thus approaches the target, and the journal has about twice as many slots, whatever
// share of the updates replaces an entry.
class BacklogPlanner {
 public:
  explicit BacklogPlanner(Components& store) : store_(store) {}

  // Sets each backlog's quota, and adds the members whose layers may change to the next checkpoint.
  // `deferred_count` is the number of updates that the last checkpoint deferred.
  Task plan_checkpoint(CheckpointMode mode, std::uint64_t deferred_count);

 private:
  // What the backlogs add up to.
  struct Totals {
    double peak_block_count = 0;
    double waiting_peak_block_count = 0;  // Of the layers that have a base or forks.
    double base_count = 0;                // Of the layers that have forks, but no base.
    double urgent_count = 0;              // Of the urgent backlogs whose layer has no base.
  };

  std::uint64_t get_block_count_target() const;
  Task add_totals(Totals& totals);
  double get_merged_fraction(std::uint64_t deferred_count, const Totals& totals) const;

  Components& store_;
};

}  // namespace keel::store
