#pragma once

#include <deque>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "controller/logic/context.h"

namespace keel::controller {

// Returns the IOPS that admission has booked on a store, the recovery reservation included.
std::uint64_t get_booked_iops(const Policy& policy, const StoreEntry& store);

// Chooses stores for the members of one transaction, and books each choice for the later ones.
class Placer {
 public:
  explicit Placer(const Context& context);

  // Fills in the members of all stripes, in three failure domains each. Throws Error with
  // kInsufficientCapacity and the numbers of the closest store if admission refuses.
  void place_volume(VolumeRecord& volume);

  // Returns a store for a member that replaces the one in `slot`, or nothing if none has the
  // capacity now. An urgent replacement restores redundancy, and exceeds a store's IOPS if it must.
  std::optional<StoreId> place_replacement(const VolumeRecord& volume, const StripeRecord& stripe,
                                           std::uint32_t slot, bool is_urgent);

 private:
  // A store that may receive members, with the effect of this transaction's choices.
  struct Target {
    const StoreEntry* store = nullptr;
    std::optional<Booking> changed_booking;
    std::uint32_t added_rebuild_count = 0;

    const Booking& get_booking() const {
      return changed_booking ? *changed_booking : store->booking;
    }
  };
  struct Search;

  Search start_search(const VolumeRecord& volume, const StripeRecord& stripe,
                      std::uint32_t slot) const;
  // Returns the best target that `is_eligible` accepts, outside the excluded failure domains.
  Target* find_target(const Search& search, const std::function<bool(const Target&)>& is_eligible);
  // Returns the target at `index` of a random order of all of them, or null past the last.
  Target* draw_target(std::size_t index);
  bool has_free_iops(const Target& target, const Demand& demand) const;
  bool has_free_bytes(const Target& target, const Demand& demand, std::uint64_t freed_bytes) const;
  void book_demand(Target& target, const Demand& demand);
  [[noreturn]] void refuse_volume(const VolumeRecord& volume, const Search& search);

  const Context& context_;
  std::mt19937_64 random_;
  std::vector<StoreId> undrawn_store_ids_;
  std::deque<Target> targets_;
  std::map<StoreId, std::uint32_t> added_source_counts_;
};

}  // namespace keel::controller
