#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "control_plane/controller/logic/placement/placement.h"

namespace keel::controller {

// Names a position in a stripe, which outlives the members that hold it.
struct SlotKey {
  VolumeId volume_id{};
  std::uint32_t stripe_index = 0;
  std::uint32_t slot = 0;

  auto operator<=>(const SlotKey&) const = default;
};

struct PlannedMove {
  TimePoint time;
  MemberId member_id{};  // While it is still in the slot, the move has not happened.
};

using MoveTimes = std::map<SlotKey, PlannedMove>;

// The moves of one transaction. It moves only members of intact stripes, never to a slow device,
// and bounds the moves of each store and its own work.
class MoveBatch {
 public:
  // Slots in `move_times` are not moved. The batch adds those that it moves.
  MoveBatch(const Context& context, MoveTimes& move_times)
      : context_(context), move_times_(move_times), placer_(context) {}

  bool is_full() const;
  bool is_full(const StoreEntry& store) const;
  bool has_moved(const StoreEntry& store) const { return move_counts_.contains(&store); }
  const Booking& get_booking(const StoreEntry& store) { return placer_.get_booking(store); }
  const FamilyStores& get_family_stores(const FamilyKey& key) {
    return placer_.get_family_stores(key);
  }
  const HostStores* get_host_stores(const VolumeRecord& volume) {
    return placer_.get_host_stores(volume);
  }

  // Returns the member's destination, or null if it stays. See Placer::plan_move.
  const StoreEntry* move_member(const StoreEntry& source, MemberId member_id,
                                absl::FunctionRef<bool(const StoreEntry&)> is_eligible,
                                bool may_exceed_iops = false);

  Transaction build_transaction() const;

 private:
  bool is_movable(const VolumeRecord& volume, const StripeRecord& stripe, std::uint32_t slot) const;

  const Context& context_;
  MoveTimes& move_times_;
  Placer placer_;
  std::map<VolumeId, VolumeRecord> changed_volumes_;
  absl::flat_hash_map<const StoreEntry*, std::uint32_t> move_counts_;  // In either direction.
  std::size_t search_count_ = 0;
};

}  // namespace keel::controller
