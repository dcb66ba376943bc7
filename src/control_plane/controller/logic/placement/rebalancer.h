#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "control_plane/controller/logic/placement/move_batch.h"
#include "control_plane/controller/logic/placement/store_load.h"

namespace keel::controller {

// Decides which intact members move, and where; replacements then carry the moves out. A store
// takes part in one round of moves at a time, so each decision sees the result of the last.
class Rebalancer {
 public:
  // Call it at least once a second, with a state that is up to date.
  Transaction plan_moves(const Context& context);

 private:
  using Stores = std::span<const StoreEntry* const>;

  struct StoreHistory {
    // Each duration rises while its condition holds, up to rebalance_delay, and falls while it does
    // not.
    Duration slow_time{};
    Duration overloaded_time{};
    Duration overbooked_time{};
    Duration underused_time{};
    bool is_filling = false;
    TimePoint copy_time;  // When one of its members was last seen to move or to catch up.
  };

  void observe_copies(const Context& context);
  void observe_store(const Context& context, const StoreEntry& store, const LoadScale& scale,
                     Duration elapsed);
  bool is_settled(const Context& context, const StoreEntry& store) const;

  // Moves all members off slow devices, unless many are slow.
  void evacuate_slow_stores(const Context& context, Stores stores, MoveBatch& batch);
  // Moves the busiest members to stores whose measured demand leaves capacity for them.
  void relieve_overloads(const Context& context, Stores stores, MoveBatch& batch);
  // Moves quiet members off stores that are booked above their capacity.
  void relieve_overbookings(const Context& context, Stores stores, MoveBatch& batch);
  // Moves quiet members from the fullest stores to new or emptied ones.
  void fill_stores(const Context& context, Stores stores, const LoadScale& scale, MoveBatch& batch);

  std::optional<TimePoint> plan_time_;
  absl::flat_hash_map<StoreId, StoreHistory> histories_;
  MoveTimes move_times_;
};

}  // namespace keel::controller
