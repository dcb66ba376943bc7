#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "control_plane/controller/logic/placement/capacity.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// No family is divided in order to relieve a store whose get_booked_share is at most this.
inline constexpr double kFamilyBookedShareMax = 0.5;

// Chooses stores for the members of one transaction, and books each choice for the later ones.
//
// A member that leaves its store goes to one where its family already has a member of that stripe
// and role, if any admits it. A replica shares its blocks there. Witnesses stay together too,
// because each excludes its failure domain for its stripe's replicas.
//
// Otherwise a member goes to a store that its volume's compute host already uses, once that host
// has enough stores and if any of them admits it. See journal/host-locality.md.
class Placer {
 public:
  explicit Placer(const Context& context);

  // Fills in the members of all stripes, each in its own failure domain. Throws Error with
  // kInsufficientCapacity and the numbers of the closest store if admission refuses, and with kBusy
  // if it must wait for a deletion.
  void place_volume(VolumeRecord& volume);

  // Gives a volume without data new members on the stores of its host. Throws like place_volume.
  void relocate_volume(VolumeRecord& volume);

  // Admits a clone whose members are on its parent's stores, and gives it other witnesses if those
  // stores are filling up, or without `groups_witnesses`. If the stores lack the IOPS, the clone
  // starts without its reservation and moves. Throws like place_volume.
  void place_clone(VolumeRecord& clone, bool groups_witnesses = true);
  // Afterwards a store's IOPS count as exceeded even if the transaction does not raise them. The
  // stores of a volume with a pending increase are already booked with that increase.
  void disallow_existing_excess() { allows_existing_excess_ = false; }

  // Throws like place_volume unless the stores admit the snapshot that `volume` adds to `previous`.
  void admit_snapshot(const VolumeRecord& previous, const VolumeRecord& volume);

  // Books `volume` instead of `previous`, and gives destinations to as many members as must leave
  // their stores for that. Throws like place_volume.
  void refit_volume(const VolumeRecord& previous, VolumeRecord& volume);

  // Books `volume` instead of `previous`, whether or not it fits.
  void rebook_volume(const VolumeRecord& previous, const VolumeRecord& volume);
  // Throws like place_volume unless each stripe of `volume`, which is booked, can have three
  // copies.
  void admit_third_copies(VolumeRecord volume);
  // Returns a store for a third replica of a stripe with two copies, or nothing if the stripe does
  // not fit with three or if the copy must wait.
  std::optional<StoreId> place_third_copy(const VolumeRecord& volume, std::size_t stripe_index,
                                          const std::set<StoreId>& excluded_store_ids = {});

  // Returns a store for a member that replaces the one in `slot`, or nothing if none has the
  // capacity now. An urgent replacement restores redundancy, and exceeds a store's IOPS if it must.
  std::optional<StoreId> place_replacement(const VolumeRecord& volume, std::size_t stripe_index,
                                           std::uint32_t slot, bool is_urgent,
                                           const std::set<StoreId>& excluded_store_ids = {});
  // Returns what all stores lacked in the last place_replacement or place_third_copy. It is empty
  // if that succeeded, or if its copy only has to wait for others.
  std::string_view get_missing_capacity() const { return missing_capacity_; }

  // Gives the member in `slot` the best destination that admits it and that `is_eligible` accepts,
  // and returns it, or null. Later choices see the member only there.
  const StoreEntry* plan_move(VolumeRecord& volume, std::size_t stripe_index, std::uint32_t slot,
                              absl::FunctionRef<bool(const StoreEntry&)> is_eligible,
                              bool may_exceed_iops = false);
  // Returns the destination of the member in `slot`, or nothing if its copy must wait.
  std::optional<StoreId> start_move(const StripeRecord& stripe, std::uint32_t slot);

  // Returns whether the stores of the stripe's other members have room for what they must take over
  // if the failure domain of `store`, as that of the member in `slot`, fails.
  bool is_failover_admitted(const VolumeRecord& volume, const StripeRecord& stripe,
                            std::uint32_t slot, const StoreEntry& store,
                            bool may_exceed_iops = false);

  // Returns the store's booking with the effect of the choices so far.
  const Booking& get_booking(const StoreEntry& store) {
    return get_target(store.get_id()).get_booking();
  }
  // Returns the family's stores, including those chosen so far.
  const FamilyStores& get_family_stores(const FamilyKey& key) { return load_family_stores(key); }
  // Returns the stores of the volume's host, including those chosen so far, or null if it has none.
  const HostStores* get_host_stores(const VolumeRecord& volume) {
    const Host* host = load_host(volume);
    return host == nullptr ? nullptr : &host->stores;
  }

 private:
  // A store, with the effect of this transaction's choices.
  struct Target {
    const StoreEntry* store = nullptr;
    std::optional<Booking> changed_booking;
    std::uint32_t incoming_rebuild_count = 0;
    std::uint32_t outgoing_rebuild_count = 0;
    std::vector<const StoreEntry*> added_partners{};  // One for each stripe.

    // Return how many copies the store would send if `other`, or its whole node, were lost.
    std::uint64_t count_partners(const StoreEntry& other) const;
    std::uint64_t count_node_partners(const StoreEntry& other) const;
    const Booking& get_booking() const {
      return changed_booking ? *changed_booking : store->booking;
    }
    Booking& change_booking() {
      return changed_booking ? *changed_booking : changed_booking.emplace(store->booking);
    }
  };
  // The stores of a compute host, with the effect of this transaction's choices.
  struct Host {
    HostStores stores;
    std::vector<Target*> active_targets;
    std::size_t next_index = 0;
  };
  // Where one volume's members with one role are.
  struct Spread {
    absl::flat_hash_map<const StoreEntry*, std::uint32_t> store_counts;
    absl::flat_hash_map<DomainId, std::uint32_t> domain_counts;

    void add_member(const StoreEntry& store) {
      ++store_counts[&store];
      ++domain_counts[store.domain_id];
    }
  };
  struct Search;

  // Adds the member to `spread`.
  void place_member(VolumeRecord& volume, StripeRecord& stripe, std::uint32_t slot, Spread& spread);
  // Returns an earlier replica of a new stripe whose store lacks the IOPS for a failover if the
  // member in `slot` goes to `store`.
  std::optional<std::uint32_t> find_exceeded_replica(const VolumeRecord& volume,
                                                     const StripeRecord& stripe, std::uint32_t slot,
                                                     const StoreEntry& store);
  void place_clone_witness(VolumeRecord& clone, std::size_t stripe_index, std::uint32_t slot,
                           bool is_grouped);
  void move_excess_members(VolumeRecord& volume);
  // Books the stripe with three copies and returns it. The new replica's store satisfies
  // `is_ready`.
  std::optional<StripeRecord> book_third_copy(const VolumeRecord& volume, std::size_t stripe_index,
                                              absl::FunctionRef<bool(const Target&)> is_ready);
  Search start_search(const VolumeRecord& volume, const StripeRecord& stripe, std::uint32_t slot);
  // The same without the volume's other members.
  Search start_stripe_search(const VolumeRecord& volume, const StripeRecord& stripe,
                             std::uint32_t slot);
  // Records that `target` gets the member of `search`.
  void add_choice(const Search& search, Target& target);
  // Returns the best target that `is_eligible` accepts, outside the excluded failure domains.
  Target* find_target(const Search& search, absl::FunctionRef<bool(const Target&)> is_eligible);
  // The same among the host's stores. Returns null if the host is to get a further store.
  Target* find_host_target(const Search& search,
                           absl::FunctionRef<bool(const Target&)> is_eligible);
  // The same among at most `target_count` results of `get_next_target`, which may return null.
  Target* compare_targets(const Search& search, std::size_t target_count,
                          absl::FunctionRef<Target*()> get_next_target,
                          absl::FunctionRef<bool(const Target&)> is_eligible);
  // The same among the family's stores.
  Target* find_family_target(const Search& search, const FamilyKey& key,
                             absl::FunctionRef<bool(const Target&)> is_eligible);
  FamilyStores& load_family_stores(const FamilyKey& key);
  void add_family_store(const FamilyKey& key, const Target& target);
  // Returns null if the volume has no host.
  Host* load_host(const VolumeRecord& volume);
  bool is_active(const StoreEntry& store) const;
  // Returns the next active store in a random, cyclic order, or null if there is none.
  Target* draw_target();
  Target& get_target(StoreId store_id);
  bool has_free_iops(const Target& target, const Demand& demand) const;
  bool has_free_bytes(const Target& target, const Demand& demand, std::uint64_t freed_bytes) const;
  // Returns the failover space of the store's witnesses that no rebuild will free, because their
  // lost replicas do not fit the other stores together.
  std::uint64_t sum_retained_witness_bytes(const StoreEntry& store);
  // Calls visitor(target, demand) for each other member that gains a failover load if the member in
  // `slot` goes to `store`. `demand` has only the added domain.
  void visit_added_failovers(const VolumeRecord& volume, const StripeRecord& stripe,
                             std::uint32_t slot, const StoreEntry& store,
                             absl::FunctionRef<void(Target&, const Demand&)> visitor);
  // Returns whether this transaction raises a booking of the store above its capacity.
  bool exceeds_iops(const Target& target) const;
  bool exceeds_bytes(const Target& target) const;
  // Returns whether the limits on concurrent rebuilds allow the member in `slot` to be copied to
  // `target`.
  bool can_send_copy(const StripeRecord& stripe, std::uint32_t slot);
  bool can_receive_copy(const StripeRecord& stripe, std::uint32_t slot, const Target& target) const;
  StoreId count_copy(const StripeRecord& stripe, std::uint32_t slot, Target& target);
  void book_stripes(const VolumeRecord& volume, std::span<const StripeRecord> stripes,
                    void (Booking::*change)(const Demand&));

  // Throws Error with kBusy if the volume needs space that one of its stores is still freeing.
  void require_reclaimed_space(const VolumeRecord& volume);
  // Throws unless the volume's stores have the space that this transaction books for `purpose`.
  void require_space(const VolumeRecord& volume, std::string_view purpose);

  [[noreturn]] void refuse_member(const VolumeRecord& volume, const StripeRecord& stripe,
                                  std::uint32_t slot, const Search& search);
  // Names the resource that `needed`, the booking that the store would have, exceeds.
  [[noreturn]] void refuse_booking(const VolumeRecord& volume, const StoreEntry& store,
                                   const Booking& current, const Booking& needed,
                                   std::string_view store_description) const;

  const Context& context_;
  std::mt19937_64 random_;
  absl::node_hash_map<StoreId, Target> targets_;
  std::map<FamilyKey, FamilyStores> family_stores_;
  std::map<std::string, Host, std::less<>> hosts_;
  std::vector<StoreId> undrawn_store_ids_;
  std::vector<Target*> drawn_targets_;
  std::size_t next_index_ = 0;
  std::string_view missing_capacity_;
  bool allows_existing_excess_ = true;
};

}  // namespace keel::controller
