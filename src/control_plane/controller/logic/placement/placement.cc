#include "control_plane/controller/logic/placement/placement.h"

#include <fmt/format.h>

#include <cmath>
#include <tuple>

#include "common/base/geometry.h"
#include "common/config/units.h"
#include "control_plane/controller/logic/repair/conversion.h"
#include "control_plane/controller/logic/repair/full_members.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// A search compares all stores of a small cluster. In a larger one it takes the best of the next
// few stores in a random order, so its cost does not grow with the fleet, and visits all
// of them before it gives up. See journal/controller-scale.md.
constexpr std::size_t kSmallClusterStoreCount = 128;
constexpr std::size_t kSampleStoreCount = 8;
// The sample grows to this size while its best store would repeat a pair of replicas.
constexpr std::size_t kExtendedSampleStoreCount = 24;

struct Resource {
  std::uint64_t booked = 0;
  std::uint64_t amount = 0;  // What the member adds.
  double capacity = 0;
};

// Returns the mean utilization of the resources with half of the member, weighted by the share of
// each that the member needs. Choosing the lowest balances both in proportion to the capacities, as
// the rebalancer does. See journal/host-locality.md.
double get_weighted_utilization(std::initializer_list<Resource> resources) {
  double utilization_sum = 0;
  double weight_sum = 0;
  for (const auto& [booked, amount, capacity] : resources) {
    utilization_sum += (booked + amount / 2.0) * amount / (capacity * capacity);
    weight_sum += amount / capacity;
  }
  return weight_sum > 0 ? utilization_sum / weight_sum : 0;
}

template <typename Map>
std::uint64_t get_count(const Map& counts, const typename Map::key_type& key) {
  const auto entry = counts.find(key);
  return entry == counts.end() ? 0 : entry->second;
}

// Returns `store`, and the other stores of its node that must be rebuilt too.
std::vector<StoreId> list_lost_stores(const Context& context, const StoreEntry& store) {
  std::vector<StoreId> store_ids{store.get_id()};
  const NodeEntry* const node = context.state.find_node(store.node_name);
  if (node == nullptr) return store_ids;
  for (const auto* records : {&node->record.stores, &node->record.former_stores}) {
    for (const StoreRecord& record : *records) {
      const StoreEntry& other = context.state.get_store(record.heartbeat.store_id);
      if (&other != &store && get_urgency(context, other) == Urgency::kLoss)
        store_ids.push_back(other.get_id());
    }
  }
  return store_ids;
}

bool is_large_cluster(const ClusterState& state) {
  return state.get_store_ids().size() > kSmallClusterStoreCount;
}

// The replicas of a new stripe are chosen before the domains of the later ones are known. Returns
// the demand of the one in `slot` if the next is on `next_replica`.
Demand get_earlier_replica_demand(const ClusterState& state, const VolumeRecord& volume,
                                  const StripeRecord& stripe, std::uint32_t slot,
                                  const StoreEntry& next_replica) {
  Demand demand = state.get_member_demand(volume, stripe, slot);
  demand.replica_domains.push_back(next_replica.domain_id);
  return demand;
}

// Right after a controller or etcd has started, nodes that are running may not be up yet, and a new
// node is up before it has formatted its stores. The client's retry then gets a definite answer.
void require_known_capacity(const Context& context) {
  for (const auto& [name, node] : context.state.get_nodes()) {
    if (node.record.state != api::NodeState::kActive || context.is_down(node)) continue;
    const auto is_awaited = [&](const StoreRecord& record) {
      const StoreEntry& store = context.state.get_store(record.heartbeat.store_id);
      return !context.is_up(store) && !context.is_down(store);
    };
    if (!context.is_up(node) || std::ranges::any_of(node.record.stores, is_awaited)) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("the controller is waiting for a heartbeat of node \"{}\"", name));
    }
    if (std::ranges::count(node.record.offline_shards, api::OfflineCause::kBlank,
                           &api::OfflineShard::cause) > 0) {
      throw Error(StatusCode::kBusy,
                  fmt::format("node \"{}\" is still formatting and calibrating a new store; retry "
                              "after `keel cluster status --wait-healthy`",
                              name));
    }
  }
}

[[noreturn]] void refuse_volume(const Context& context, const VolumeRecord& volume,
                                std::string_view reason) {
  require_known_capacity(context);
  throw Error(StatusCode::kInsufficientCapacity,
              fmt::format("insufficient capacity for volume \"{}\": {}{}", volume.name, reason,
                          context.state.get_orphans().get_records().empty()
                              ? ""
                              : "; orphans take space too, until `keel cluster discard-orphans`"));
}

}  // namespace

std::uint64_t Placer::Target::count_partners(const StoreEntry& other) const {
  return store->partner_counts.get_count(other.get_id()) +
         std::ranges::count(added_partners, &other);
}

std::uint64_t Placer::Target::count_node_partners(const StoreEntry& other) const {
  return store->partner_counts.get_count(other.node_hash) +
         std::ranges::count(added_partners, other.node_hash, &StoreEntry::node_hash);
}

// The constraints and preferences for one member.
struct Placer::Search {
  Demand demand;
  Host* host = nullptr;
  DomainList excluded_domains;
  Spread spread;  // Of the volume's other members with the same role.
  // A store with up to this many of those may be chosen to avoid a repeated pair of replicas. A
  // volume with many stripes needs no even spread for its throughput.
  std::uint64_t member_count_max = 0;
  // For a replica: the stores of the stripe's other replicas.
  boost::container::static_vector<Target*, kCopyCountMax> partners;
  std::size_t store_count = 0;  // Of the cluster.
  // In a large cluster, for the rebuild of a lost replica: the stores that were lost with it.
  std::vector<StoreId> lost_store_ids;

  // Returns how many other copies would share a source with this stripe's after the loss of one
  // store, and how many beyond the first after the loss of a node. Most nodes share one anyway.
  std::uint64_t count_shared_stripes(const Target& target) const {
    if (store_count <= kSmallClusterStoreCount) return 0;
    std::uint64_t count = 0;
    for (const Target* partner : partners) {
      const std::uint64_t node_count =
          std::max({std::uint64_t{1}, partner->count_node_partners(*target.store),
                    target.count_node_partners(*partner->store)});
      count = std::max(count, partner->count_partners(*target.store) + node_count - 1);
    }
    return count;
  }
  // In a small cluster, the least utilized stores would form the same pairs in every round, and one
  // store would take all reads and syncs of a failed one. So a store that shares more than the mean
  // with a partner counts as if it had the returned number of further members, below 1.5. See
  // journal/bugs/paired-nodes.md.
  double get_pairing_penalty(const Target& target) const {
    if (store_count > kSmallClusterStoreCount) return 0;
    double excess_count = 0;
    for (const Target* partner : partners) {
      const StoreEntry& store = *partner->store;
      const double total_count = store.booking.get_replica_count() + partner->added_partners.size();
      excess_count = std::max(
          excess_count, partner->count_partners(*target.store) - total_count / (store_count - 1));
    }
    return 1.5 * excess_count / (excess_count + 1);
  }
  // Returns the copies that share the store's recovery budget, including those that it has yet to
  // send.
  std::uint64_t count_copies(const Target& target) const {
    if (lost_store_ids.empty()) return 0;
    std::uint64_t source_count = 0;
    for (const StoreId store_id : lost_store_ids)
      source_count += target.store->partner_counts.get_count(store_id);
    return target.incoming_rebuild_count +
           std::max<std::uint64_t>(target.outgoing_rebuild_count, source_count);
  }

  bool excludes(const StoreEntry& store) const {
    return std::count(excluded_domains.begin(), excluded_domains.end(), store.domain_id) > 0;
  }

  // Lower is better: avoid a failed or slow device and a queue of copies, then spread the volume
  // and the sources of a later rebuild.
  auto get_spread_rank(const Target& target) const {
    const std::uint64_t member_count = get_count(spread.store_counts, target.store);
    return std::tuple{target.store->failure_count > 0,
                      target.store->record.heartbeat.has_slow_device,
                      count_copies(target),
                      member_count > member_count_max,
                      count_shared_stripes(target),
                      member_count,
                      get_count(spread.domain_counts, target.store->domain_id)};
  }
  // Among equals, balance the load, and then the member counts.
  std::pair<double, std::uint64_t> get_load_rank(const Target& target, const Policy& policy) const {
    const Booking& booking = target.get_booking();
    const api::StoreHeartbeat& capacity = target.store->record.heartbeat;
    const double penalty = get_pairing_penalty(target);
    const std::uint64_t iops =
        demand.is_witness ? booking.get_failover_iops(demand)
                          : booking.get_base_iops() + std::llround(penalty * demand.base_iops);
    const std::uint64_t bytes =
        demand.is_witness ? booking.get_witness_bytes(demand)
                          : booking.get_replica_bytes() + std::llround(penalty * demand.bytes);
    const double cost = get_weighted_utilization(
        {{iops, demand.base_iops, static_cast<double>(capacity.capacity_iops)},
         {bytes, demand.is_witness ? demand.failover_bytes : demand.bytes,
          capacity.capacity_bytes * policy.space_overcommit}});
    return {cost, demand.is_witness ? booking.get_witness_count() : booking.get_replica_bytes()};
  }
  auto get_rank(const Target& target, const Policy& policy) const {
    return std::pair{get_spread_rank(target), get_load_rank(target, policy)};
  }
};

Placer::Placer(const Context& context)
    : context_(context),
      random_(context.generate_random()),
      undrawn_store_ids_(context.state.get_store_ids()) {}

void Placer::place_volume(VolumeRecord& volume) {
  Spread replicas;
  Spread witnesses;
  for (StripeRecord& stripe : volume.stripes) {
    for (const std::uint32_t slot : stripe.get_layout().get_members())
      place_member(volume, stripe, slot,
                   stripe.get_layout().is_witness(slot) ? witnesses : replicas);
    book_stripes(volume, {&stripe, 1}, &Booking::add_demand);
  }
  require_reclaimed_space(volume);
}

void Placer::relocate_volume(VolumeRecord& volume) {
  book_stripes(volume, volume.stripes, &Booking::remove_demand);
  for (StripeRecord& stripe : volume.stripes) {
    const std::uint64_t membership_version = stripe.membership_version;
    stripe = make_stripe(stripe.get_layout());
    stripe.membership_version = membership_version;
    stripe.raise_membership_version();
  }
  place_volume(volume);
}

void Placer::place_member(VolumeRecord& volume, StripeRecord& stripe, std::uint32_t slot,
                          Spread& spread) {
  Search search = start_stripe_search(volume, stripe, slot);
  search.spread = std::move(spread);
  Target* target = find_target(search, [&](const Target& option) {
    return has_free_iops(option, search.demand) && has_free_bytes(option, search.demand, 0) &&
           !find_exceeded_replica(volume, stripe, slot, *option.store);
  });
  if (target == nullptr) refuse_member(volume, stripe, slot, search);
  add_choice(search, *target);
  spread = std::move(search.spread);
  spread.add_member(*target->store);
  stripe.members[slot] = {context_.generate_id<MemberId>(), target->store->get_id()};
}

std::optional<std::uint32_t> Placer::find_exceeded_replica(const VolumeRecord& volume,
                                                           const StripeRecord& stripe,
                                                           std::uint32_t slot,
                                                           const StoreEntry& store) {
  if (stripe.get_layout().is_witness(slot)) return std::nullopt;
  for (std::uint32_t earlier_slot = 0; earlier_slot < slot; ++earlier_slot) {
    if (!has_free_iops(
            get_target(stripe.members[earlier_slot].store_id),
            get_earlier_replica_demand(context_.state, volume, stripe, earlier_slot, store)))
      return earlier_slot;
  }
  return std::nullopt;
}

void Placer::place_clone_witness(VolumeRecord& clone, std::size_t stripe_index, std::uint32_t slot,
                                 bool is_grouped) {
  StripeRecord& stripe = clone.stripes[stripe_index];
  Member& member = stripe.members[slot];
  const Search search = start_search(clone, stripe, slot);
  const auto is_admitted = [&](const Target& option) {
    return has_free_iops(option, search.demand) && has_free_bytes(option, search.demand, 0);
  };
  const FamilyKey family_key = make_family_key(clone, stripe_index, slot);
  load_family_stores(family_key).try_emplace(member.store_id);
  const Target* witness = find_family_target(search, family_key, [&](const Target& option) {
    return is_grouped && is_admitted(option) &&
           get_booked_share(context_, *option.store, option.get_booking()) <= kFamilyBookedShareMax;
  });
  if (witness == nullptr) witness = find_target(search, is_admitted);
  if (witness != nullptr) member = {member.member_id, witness->store->get_id()};
}

void Placer::place_clone(VolumeRecord& clone, bool groups_witnesses) {
  for (std::size_t index = 0; index < clone.stripes.size(); ++index) {
    for (const std::uint32_t slot : clone.stripes[index].get_layout().get_witnesses())
      place_clone_witness(clone, index, slot, groups_witnesses);
    book_stripes(clone, {&clone.stripes[index], 1}, &Booking::add_demand);
  }
  require_space(clone, "a clone starts on its parent's shards, and");
  move_excess_members(clone);
  require_reclaimed_space(clone);
  if (clone.has_destination()) clone.interim_allocation = {.size_bytes = clone.size_bytes};
}

void Placer::admit_snapshot(const VolumeRecord& previous, const VolumeRecord& volume) {
  rebook_volume(previous, volume);
  require_space(volume, "a snapshot books the volume's size until it is taken, and");
  require_reclaimed_space(volume);
}

void Placer::require_reclaimed_space(const VolumeRecord& volume) {
  for (const StripeRecord& stripe : volume.stripes) {
    for (const std::uint32_t slot : stripe.get_layout().get_members()) {
      const Target& target = get_target(stripe.members[slot].store_id);
      const StoreEntry& store = *target.store;
      // The witnesses of a silent store need their failover space only after a second failure.
      const bool counts_witnesses = context_.is_up(store);
      if (stripe.get_layout().is_witness(slot) && !counts_witnesses) continue;
      const auto get_bytes = [&](const Booking& booking) {
        return counts_witnesses ? booking.get_bytes() : booking.get_base_bytes();
      };
      const std::uint64_t bytes = get_bytes(target.get_booking());
      const std::uint64_t released_bytes =
          store.released_space.get_bytes(context_.now) +
          (counts_witnesses ? store.released_witness_space.get_bytes(context_.now) : 0);
      if (has_known_capacity(store) && released_bytes > 0 && bytes > get_bytes(store.booking) &&
          bytes + released_bytes > get_bookable_bytes(context_.policy, store)) {
        throw Error(StatusCode::kBusy,
                    fmt::format("volume \"{}\" needs space that node \"{}\" is "
                                "still freeing after a deletion; retry{}",
                                volume.name, store.node_name,
                                context_.is_up(store) ? "" : " when that node is up"));
      }
    }
  }
}

void Placer::require_space(const VolumeRecord& volume, std::string_view purpose) {
  for (const StripeRecord& stripe : volume.stripes) {
    context_.state.visit_demands(volume, stripe, [&](StoreId store_id, const Demand&) {
      const Target& target = get_target(store_id);
      if (!has_known_capacity(*target.store) || !exceeds_bytes(target)) return;
      using config::format_size;
      refuse_volume(
          context_, volume,
          fmt::format("{} would raise the booked space of shard {} of node \"{}\" from {} to {}, "
                      "above its limit of {}; delete snapshots or volumes, or add nodes",
                      purpose, target.store->shard_index, target.store->node_name,
                      format_size(target.store->booking.get_bytes()),
                      format_size(target.get_booking().get_bytes()),
                      format_size(get_bookable_bytes(context_.policy, *target.store))));
    });
  }
}

void Placer::rebook_volume(const VolumeRecord& previous, const VolumeRecord& volume) {
  book_stripes(previous, previous.stripes, &Booking::remove_demand);
  book_stripes(volume, volume.stripes, &Booking::add_demand);
}

void Placer::refit_volume(const VolumeRecord& previous, VolumeRecord& volume) {
  rebook_volume(previous, volume);
  move_excess_members(volume);
  require_reclaimed_space(volume);
}

void Placer::move_excess_members(VolumeRecord& volume) {
  const auto is_exceeded = [&](const Target& target) {
    return has_known_capacity(*target.store) && (exceeds_iops(target) || exceeds_bytes(target));
  };
  // Replicas go first, because a witness adds to a booking only if it is in the worst domain.
  for (const std::uint32_t slot : kThreeCopies.get_members()) {
    for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
      const StripeRecord& stripe = volume.stripes[index];
      if (slot < stripe.members.size() && !stripe.candidate &&
          is_exceeded(get_target(stripe.members[slot].store_id)))
        plan_move(volume, index, slot, [](const StoreEntry&) { return true; });
    }
  }
  for (const StripeRecord& stripe : volume.stripes) {
    visit_members(stripe, [&](const Member& member, std::uint32_t) {
      const Target& target = get_target(member.get_final_store_id());
      if (!is_exceeded(target)) return;
      refuse_booking(volume, *target.store, target.store->booking, target.get_booking(),
                     "whose members no other shard can take");
    });
  }
}

void Placer::admit_third_copies(VolumeRecord volume) {
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    StripeRecord& stripe = volume.stripes[index];
    if (stripe.get_layout() == kThreeCopies) continue;
    const auto converted = book_third_copy(volume, index, [](const Target&) { return true; });
    if (!converted) {
      refuse_volume(context_, volume,
                    fmt::format("copy_count=3 needs {}; add nodes", missing_capacity_));
    }
    stripe = *converted;
  }
}

std::optional<StoreId> Placer::place_third_copy(const VolumeRecord& volume,
                                                std::size_t stripe_index,
                                                const std::set<StoreId>& excluded_store_ids) {
  constexpr std::uint32_t kSlot = kCopyCountMin;
  missing_capacity_ = {};
  if (!can_send_copy(volume.stripes[stripe_index], kCandidateSlot)) return std::nullopt;
  const auto converted = book_third_copy(volume, stripe_index, [&](const Target& option) {
    return !excluded_store_ids.contains(option.store->get_id()) &&
           option.incoming_rebuild_count < context_.policy.rebuilds_per_store;
  });
  if (!converted) return std::nullopt;
  return count_copy(*converted, kSlot, get_target(converted->members[kSlot].store_id));
}

std::optional<StripeRecord> Placer::book_third_copy(
    const VolumeRecord& volume, std::size_t stripe_index,
    absl::FunctionRef<bool(const Target&)> is_ready) {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  StripeRecord converted = stripe;
  converted.candidate.reset();
  for (Member& member : converted.members) member = {member.member_id, member.get_final_store_id()};
  add_copy(converted, {}, {});
  for (const std::uint32_t slot :
       converted.filter_slots([](const Member& member) { return member == Member{}; })) {
    const Search search = start_search(volume, converted, slot);
    const auto is_admitted = [&](const Target& option) {
      return has_free_iops(option, search.demand) && has_free_bytes(option, search.demand, 0) &&
             has_space_for_copy(context_.state, *option.store, volume, converted, slot,
                                option.incoming_rebuild_count);
    };
    const auto is_eligible = [&](const Target& option) {
      return is_admitted(option) && (search.demand.is_witness || is_ready(option));
    };
    const FamilyKey family_key{volume.get_family_id(), stripe_index, search.demand.is_witness};
    Target* target = find_family_target(search, family_key, is_eligible);
    if (target == nullptr) target = find_target(search, is_eligible);
    if (target == nullptr) {
      if (find_target(search, [](const Target&) { return true; }) == nullptr) {
        missing_capacity_ = "5 failure domains with an active node that is up";
      } else if (find_target(search, is_admitted) == nullptr) {
        missing_capacity_ = "a shard with unbooked space and IOPS";
      }
      return std::nullopt;
    }
    add_family_store(family_key, *target);
    converted.members[slot].store_id = target->store->get_id();
  }
  // The present members book a second failure from now on.
  book_stripes(volume, {&stripe, 1}, &Booking::remove_demand);
  book_stripes(volume, {&converted, 1}, &Booking::add_demand);
  const auto is_exceeded = [&](const Member& member) {
    const Target& target = get_target(member.store_id);
    return has_known_capacity(*target.store) && (exceeds_iops(target) || exceeds_bytes(target));
  };
  if (std::ranges::none_of(converted.members, is_exceeded)) return converted;
  book_stripes(volume, {&converted, 1}, &Booking::remove_demand);
  book_stripes(volume, {&stripe, 1}, &Booking::add_demand);
  missing_capacity_ = "room for a second failure on the shards of its present members";
  return std::nullopt;
}

const StoreEntry* Placer::plan_move(VolumeRecord& volume, std::size_t stripe_index,
                                    std::uint32_t slot,
                                    absl::FunctionRef<bool(const StoreEntry&)> is_eligible,
                                    bool may_exceed_iops) {
  StripeRecord& stripe = volume.stripes[stripe_index];
  // The moves of a stripe are made in an order that keeps its failure domains distinct.
  StripeRecord final_stripe = stripe;
  for (Member& member : final_stripe.members) member.store_id = member.get_final_store_id();
  const Search search = start_search(volume, final_stripe, slot);
  Target& source = get_target(stripe.members[slot].store_id);
  const auto is_admitted = [&](const Target& option) {
    return &option != &source && is_eligible(*option.store) &&
           has_free_bytes(option, search.demand, 0) &&
           has_space_for_copy(context_.state, *option.store, volume, stripe, slot) &&
           (may_exceed_iops || has_free_iops(option, search.demand));
  };
  const FamilyKey family_key = make_family_key(volume, stripe_index, slot);
  Target* target = find_family_target(search, family_key, is_admitted);
  if (target == nullptr) target = find_target(search, is_admitted);
  if (target == nullptr) return nullptr;
  add_family_store(family_key, *target);
  add_choice(search, *target);

  // The other members' demands name this member's domain.
  const auto book_final_members = [&](void (Booking::*change)(const Demand&)) {
    for (const std::uint32_t index : stripe.get_layout().get_members()) {
      Booking& booking = get_target(stripe.members[index].get_final_store_id()).change_booking();
      (booking.*change)(context_.state.get_member_demand(volume, stripe, index));
    }
  };
  book_final_members(&Booking::remove_demand);
  stripe.members[slot].destination = target->store->get_id();
  book_final_members(&Booking::add_demand);
  return target->store;
}

std::optional<StoreId> Placer::start_move(const StripeRecord& stripe, std::uint32_t slot) {
  Target& target = get_target(stripe.members[slot].get_final_store_id());
  if (!context_.is_up(*target.store) || !can_send_copy(stripe, slot) ||
      !can_receive_copy(stripe, slot, target))
    return std::nullopt;
  return count_copy(stripe, slot, target);
}

std::optional<StoreId> Placer::place_replacement(const VolumeRecord& volume,
                                                 std::size_t stripe_index, std::uint32_t slot,
                                                 bool is_urgent,
                                                 const std::set<StoreId>& excluded_store_ids) {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  missing_capacity_ = {};
  if (!can_send_copy(stripe, slot)) return std::nullopt;
  Search search = start_search(volume, stripe, slot);
  const StoreEntry* replaced_store = &context_.state.get_store(stripe.members[slot].store_id);
  if (is_urgent && !search.demand.is_witness && is_large_cluster(context_.state))
    search.lost_store_ids = list_lost_stores(context_, *replaced_store);
  const auto is_booked = [&](const Target& option) {
    return option.store->get_id() == stripe.members[slot].destination;
  };
  const auto get_freed_bytes = [&](const Target& option) {
    return option.store == replaced_store ? search.demand.bytes : 0;
  };
  const auto fits_copy = [&](const Target& option) {
    return has_space_for_copy(context_.state, *option.store, volume, stripe, slot);
  };
  const auto is_admitted = [&](const Target& option) {
    if (!fits_copy(option)) return false;
    return is_booked(option) || (has_free_bytes(option, search.demand, get_freed_bytes(option)) &&
                                 has_free_iops(option, search.demand) &&
                                 is_failover_admitted(volume, stripe, slot, *option.store));
  };
  // A rebuild may take what leaving members never use, unless its volume has a pending increase,
  // whose moves this transaction may have cancelled.
  const auto get_needed_bytes = [&](const Target& option) {
    return option.get_booking().get_base_bytes() + search.demand.bytes - get_freed_bytes(option) -
           (volume.interim_allocation ? 0 : option.store->leaving_pending_bytes);
  };
  // A second copy matters more than the space that is booked for the witnesses of another outage.
  const auto has_space = [&](const Target& option) {
    return get_needed_bytes(option) <= get_rebuildable_bytes(context_.policy, *option.store);
  };
  // The witnesses of this outage may need their space now. Each completed copy frees one of them,
  // so a store gives that space to only one copy at a time.
  const auto spares_witnesses = [&](const Target& option) {
    return get_needed_bytes(option) + option.get_booking().get_witness_bytes(
                                          {.replica_domains = {replaced_store->domain_id}}) <=
           get_rebuildable_bytes(context_.policy, *option.store);
  };
  const bool may_overbook = is_urgent && find_target(search, is_admitted) == nullptr;
  const auto has_capacity = [&](const Target& option) {
    if (excluded_store_ids.contains(option.store->get_id())) return false;
    if (!may_overbook) return is_admitted(option);
    // A store with a running copy is not ready for this one unless it spares its witnesses, so the
    // search of its members can wait.
    return has_space(option) && fits_copy(option) &&
           (stripe.get_layout().is_witness(slot) || option.incoming_rebuild_count > 0 ||
            spares_witnesses(option) ||
            get_needed_bytes(option) + sum_retained_witness_bytes(*option.store) <=
                get_rebuildable_bytes(context_.policy, *option.store));
  };
  const auto is_ready = [&](const Target& option) {
    return can_receive_copy(stripe, slot, option) && has_capacity(option) &&
           has_space_for_copy(context_.state, *option.store, volume, stripe, slot,
                              option.incoming_rebuild_count) &&
           (!may_overbook || stripe.get_layout().is_witness(slot) ||
            option.incoming_rebuild_count == 0 || spares_witnesses(option));
  };
  const FamilyKey family_key = make_family_key(volume, stripe_index, slot);
  // The member waits for a store of its family or its host that is only busy with other copies. But
  // a lost replica goes beyond its host's stores if another store can copy it at its full rate.
  const auto choose_target = [&]() -> Target* {
    if (find_family_target(search, family_key, has_capacity) != nullptr)
      return find_family_target(search, family_key, is_ready);
    const auto is_idle = [&](const Target& option) {
      return search.count_copies(option) == 0 && is_ready(option);
    };
    if (Target* idle = search.lost_store_ids.empty() ? nullptr : find_target(search, is_idle))
      return idle;
    return find_host_target(search, has_capacity) != nullptr ? find_host_target(search, is_ready)
                                                             : find_target(search, is_ready);
  };
  Target* const target = choose_target();
  if (target == nullptr) {
    const auto lacks_only_iops = [&](const Target& option) {
      return has_free_bytes(option, search.demand, get_freed_bytes(option)) && fits_copy(option) &&
             is_failover_admitted(volume, stripe, slot, *option.store, /*may_exceed_iops=*/true);
    };
    if (find_target(search, has_capacity) != nullptr) return std::nullopt;
    if (find_target(search, [](const Target&) { return true; }) == nullptr) {
      missing_capacity_ = stripe.get_layout() == kTwoCopies
                              ? "an active shard in a third failure domain"
                              : "an active shard in a fifth failure domain";
    } else {
      missing_capacity_ = find_target(search, lacks_only_iops) != nullptr
                              ? "a shard with unbooked IOPS"
                              : "a shard with unbooked space";
    }
    return std::nullopt;
  }
  add_family_store(family_key, *target);
  add_choice(search, *target);
  if (!is_booked(*target)) target->change_booking().add_demand(search.demand);
  visit_added_failovers(volume, stripe, slot, *target->store,
                        [](Target& other, const Demand& demand) {
                          other.change_booking().add_failover_loads(demand);
                        });
  return count_copy(stripe, slot, *target);
}

std::uint64_t Placer::sum_retained_witness_bytes(const StoreEntry& store) {
  const ClusterState& state = context_.state;
  std::map<StoreId, std::uint64_t> planned_bytes;
  const auto plan_rebuild = [&](const VolumeRecord& volume, const StripeRecord& stripe,
                                std::uint32_t slot) {
    const SlotSet other_slots = stripe.get_layout().get_members().without(slot);
    const std::uint64_t replica_bytes = get_demand(volume, stripe, slot).bytes;
    for (const StoreId store_id : state.get_store_ids()) {
      const StoreEntry& option = state.get_store(store_id);
      const auto is_in_domain = [&](std::uint32_t other_slot) {
        return state.get_store(stripe.members[other_slot].store_id).domain_id == option.domain_id;
      };
      if (!is_active(option) || std::ranges::any_of(other_slots, is_in_domain)) continue;
      // A lost member's own store has booked it already.
      if (store_id == stripe.members[slot].store_id) return true;
      if (get_booking(option).get_base_bytes() + planned_bytes[store_id] + replica_bytes <=
              get_rebuildable_bytes(context_.policy, option) &&
          has_space_for_copy(state, option, volume, stripe, slot)) {
        planned_bytes[store_id] += replica_bytes;
        return true;
      }
    }
    return false;
  };
  std::uint64_t retained_bytes = 0;
  for (const auto& [member_id, record] : store.members) {
    const VolumeRecord& volume = *state.find_volume(record.volume_id);
    const StripeRecord& stripe = volume.stripes[record.stripe_index];
    const QuorumLayout layout = stripe.get_layout();
    const std::optional<std::uint32_t> witness_slot = stripe.find_slot(member_id);
    if (!witness_slot || !layout.is_witness(*witness_slot)) continue;
    const SlotSet lost_slots = layout.get_replicas().filter([&](std::uint32_t slot) {
      return get_member_urgency(context_, stripe.members[slot]) == Urgency::kLoss;
    });
    if (lost_slots == layout.get_replicas()) continue;  // The witness takes no writes.
    const auto is_rebuildable = [&](std::uint32_t slot) {
      return stripe.is_replacing(slot) || plan_rebuild(volume, stripe, slot);
    };
    if (!std::ranges::all_of(lost_slots, is_rebuildable))
      retained_bytes += get_demand(volume, stripe, *witness_slot).failover_bytes;
  }
  return retained_bytes;
}

void Placer::visit_added_failovers(const VolumeRecord& volume, const StripeRecord& stripe,
                                   std::uint32_t slot, const StoreEntry& store,
                                   absl::FunctionRef<void(Target&, const Demand&)> visitor) {
  if (stripe.get_layout().is_witness(slot)) return;
  for (const std::uint32_t other_slot : stripe.get_layout().get_members().without(slot)) {
    Demand demand = context_.state.get_member_demand(volume, stripe, other_slot);
    if (std::ranges::count(demand.replica_domains, store.domain_id) > 0) continue;
    demand.replica_domains = {store.domain_id};
    demand.is_booked = true;
    visitor(get_target(stripe.members[other_slot].get_final_store_id()), demand);
  }
}

bool Placer::is_failover_admitted(const VolumeRecord& volume, const StripeRecord& stripe,
                                  std::uint32_t slot, const StoreEntry& store,
                                  bool may_exceed_iops) {
  bool is_admitted = true;
  visit_added_failovers(volume, stripe, slot, store, [&](Target& other, const Demand& demand) {
    if (!is_active(*other.store)) return;  // Its member will be replaced too.
    const Booking& booking = other.get_booking();
    is_admitted &=
        booking.get_bytes_with_failover(demand) <=
        std::max<double>(booking.get_bytes(), get_bookable_bytes(context_.policy, *other.store));
    is_admitted &= may_exceed_iops ||
                   booking.get_iops_with_failover(demand) <=
                       std::max(booking.get_iops(), get_bookable_iops(context_, *other.store));
  });
  return is_admitted;
}

Placer::Search Placer::start_search(const VolumeRecord& volume, const StripeRecord& stripe,
                                    std::uint32_t slot) {
  Search search = start_stripe_search(volume, stripe, slot);
  for (const StripeRecord& other_stripe : volume.stripes) {
    visit_members(other_stripe, [&](const Member& member, std::uint32_t other_slot) {
      if (other_stripe.get_layout().is_witness(other_slot) != search.demand.is_witness) return;
      const StoreEntry* store = context_.state.find_store(member.get_final_store_id());
      if (store != nullptr && store->is_current) search.spread.add_member(*store);
    });
  }
  return search;
}

Placer::Search Placer::start_stripe_search(const VolumeRecord& volume, const StripeRecord& stripe,
                                           std::uint32_t slot) {
  Search search{.demand = context_.state.get_member_demand(volume, stripe, slot),
                .host = load_host(volume),
                .member_count_max = volume.stripes.size() / 8,
                .store_count = context_.state.get_store_ids().size()};
  for (const std::uint32_t other_slot : stripe.get_layout().get_members().without(slot)) {
    if (stripe.members[other_slot].store_id == StoreId{}) continue;
    Target& other = get_target(stripe.members[other_slot].store_id);
    search.excluded_domains.emplace_back(other.store->domain_id);
    if (!search.demand.is_witness && stripe.get_layout().is_replica(other_slot))
      search.partners.push_back(&other);
  }
  return search;
}

Placer::Target* Placer::find_target(const Search& search,
                                    absl::FunctionRef<bool(const Target&)> is_eligible) {
  if (Target* target = find_host_target(search, is_eligible)) return target;
  return compare_targets(
      search, drawn_targets_.size() + undrawn_store_ids_.size(), [this] { return draw_target(); },
      is_eligible);
}

Placer::Target* Placer::find_host_target(const Search& search,
                                         absl::FunctionRef<bool(const Target&)> is_eligible) {
  if (search.host == nullptr) return nullptr;
  Host& host = *search.host;
  const std::size_t target_count = host.active_targets.size();
  if (target_count < host.stores.get_store_count_max(context_.policy)) return nullptr;
  return compare_targets(
      search, target_count, [&] { return host.active_targets[host.next_index++ % target_count]; },
      is_eligible);
}

Placer::Target* Placer::compare_targets(const Search& search, std::size_t target_count,
                                        absl::FunctionRef<Target*()> get_next_target,
                                        absl::FunctionRef<bool(const Target&)> is_eligible) {
  Target* best = nullptr;
  std::size_t compared_count = 0;
  std::size_t tie_count = 0;
  decltype(search.get_rank(*best, context_.policy)) best_rank;
  const std::size_t store_count = context_.state.get_store_ids().size();
  std::size_t sample_count =
      store_count <= kSmallClusterStoreCount ? store_count : kSampleStoreCount;
  for (std::size_t count = 0; compared_count < sample_count && count < target_count; ++count) {
    Target* target = get_next_target();
    if (target == nullptr) break;
    if (search.excludes(*target->store)) continue;
    // The load and admission cost several cache misses each, so they are skipped for a store that
    // cannot be the best.
    decltype(best_rank) rank{search.get_spread_rank(*target), {}};
    if (best == nullptr || rank.first <= best_rank.first)
      rank.second = search.get_load_rank(*target, context_.policy);
    if ((best == nullptr || rank <= best_rank) && !is_eligible(*target)) continue;
    ++compared_count;
    if (best == nullptr || rank < best_rank) tie_count = 0;
    // Random ties vary the pairs of replicas, which spreads rebuild sources and witness load.
    if ((tie_count == 0 || rank == best_rank) && random_() % ++tie_count == 0) {
      best = target;
      best_rank = rank;
    }
    if (compared_count == sample_count && sample_count < kExtendedSampleStoreCount &&
        search.count_shared_stripes(*best) > 0)
      sample_count += kSampleStoreCount;
  }
  return best;
}

Placer::Target* Placer::find_family_target(const Search& search, const FamilyKey& key,
                                           absl::FunctionRef<bool(const Target&)> is_eligible) {
  Target* best = nullptr;
  for (const auto& [store_id, member_count] : load_family_stores(key)) {
    Target& target = get_target(store_id);
    if (!is_active(*target.store) || search.excludes(*target.store) || !is_eligible(target))
      continue;
    if (best == nullptr ||
        search.get_rank(target, context_.policy) < search.get_rank(*best, context_.policy))
      best = &target;
  }
  return best;
}

FamilyStores& Placer::load_family_stores(const FamilyKey& key) {
  const auto [entry, is_new] = family_stores_.try_emplace(key);
  if (is_new) entry->second = context_.state.list_family_stores(key);
  return entry->second;
}

// A volume without clones has no stores to prefer.
void Placer::add_family_store(const FamilyKey& key, const Target& target) {
  FamilyStores& stores = load_family_stores(key);
  if (!stores.empty()) stores.try_emplace(target.store->get_id());
}

Placer::Host* Placer::load_host(const VolumeRecord& volume) {
  const std::string_view host_name = volume.get_placement_host();
  if (host_name.empty()) return nullptr;
  const auto [entry, is_new] = hosts_.try_emplace(std::string{host_name});
  Host& host = entry->second;
  if (!is_new) return &host;
  host.stores = context_.state.list_host_stores(entry->first);
  for (const auto& [store_id, member_count] : host.stores.member_counts)
    if (Target& target = get_target(store_id); is_active(*target.store))
      host.active_targets.push_back(&target);
  std::ranges::shuffle(host.active_targets, random_);
  return &host;
}

void Placer::add_choice(const Search& search, Target& target) {
  for (Target* partner : search.partners) {
    target.added_partners.push_back(partner->store);
    partner->added_partners.push_back(target.store);
  }
  if (search.host == nullptr) return;
  HostStores& stores = search.host->stores;
  if (!stores.member_counts.contains(target.store->get_id()))
    search.host->active_targets.push_back(&target);
  stores.add_member(target.store->get_id());
}

bool Placer::is_active(const StoreEntry& store) const {
  return context_.is_up(store) && store.node_state == api::NodeState::kActive &&
         !store.record.is_returning && !store.has_failing_device();
}

Placer::Target* Placer::draw_target() {
  while (next_index_ >= drawn_targets_.size() && !undrawn_store_ids_.empty()) {
    std::swap(undrawn_store_ids_[random_() % undrawn_store_ids_.size()], undrawn_store_ids_.back());
    const StoreEntry& store = context_.state.get_store(undrawn_store_ids_.back());
    undrawn_store_ids_.pop_back();
    if (is_active(store)) drawn_targets_.push_back(&get_target(store.get_id()));
  }
  return drawn_targets_.empty() ? nullptr : drawn_targets_[next_index_++ % drawn_targets_.size()];
}

Placer::Target& Placer::get_target(StoreId store_id) {
  const auto [entry, is_new] = targets_.try_emplace(store_id);
  if (is_new) {
    const StoreEntry& store = context_.state.get_store(store_id);
    entry->second = {&store, std::nullopt, store.incoming_rebuild_count,
                     store.outgoing_rebuild_count};
  }
  return entry->second;
}

bool Placer::has_free_iops(const Target& target, const Demand& demand) const {
  return demand.base_iops == 0 ||
         target.get_booking().get_iops(demand) <= get_bookable_iops(context_, *target.store);
}

bool Placer::has_free_bytes(const Target& target, const Demand& demand,
                            std::uint64_t freed_bytes) const {
  return target.get_booking().get_bytes(demand) - freed_bytes <=
         get_bookable_bytes(context_.policy, *target.store);
}

bool Placer::exceeds_iops(const Target& target) const {
  return target.get_booking().get_iops() >
         std::max(allows_existing_excess_ ? target.store->booking.get_iops() : 0,
                  get_bookable_iops(context_, *target.store));
}

bool Placer::exceeds_bytes(const Target& target) const {
  const std::uint64_t bytes = target.get_booking().get_bytes();
  return bytes > target.store->booking.get_bytes() &&
         bytes > get_bookable_bytes(context_.policy, *target.store);
}

bool Placer::can_send_copy(const StripeRecord& stripe, std::uint32_t slot) {
  return stripe.get_layout().is_witness(slot) ||
         get_target(stripe.members[stripe.get_source_slot(slot)].store_id).outgoing_rebuild_count <
             context_.policy.rebuilds_per_store;
}

bool Placer::can_receive_copy(const StripeRecord& stripe, std::uint32_t slot,
                              const Target& target) const {
  return stripe.get_layout().is_witness(slot) ||
         target.incoming_rebuild_count < context_.policy.rebuilds_per_store;
}

StoreId Placer::count_copy(const StripeRecord& stripe, std::uint32_t slot, Target& target) {
  if (stripe.get_layout().is_replica(slot)) {
    ++target.incoming_rebuild_count;
    ++get_target(stripe.members[stripe.get_source_slot(slot)].store_id).outgoing_rebuild_count;
  }
  return target.store->get_id();
}

void Placer::book_stripes(const VolumeRecord& volume, std::span<const StripeRecord> stripes,
                          void (Booking::*change)(const Demand&)) {
  for (const StripeRecord& stripe : stripes) {
    context_.state.visit_demands(volume, stripe, [&](StoreId store_id, const Demand& demand) {
      (get_target(store_id).change_booking().*change)(demand);
    });
  }
}

void Placer::refuse_member(const VolumeRecord& volume, const StripeRecord& stripe,
                           std::uint32_t slot, const Search& search) {
  const Target* target = find_target(
      search, [&](const Target& option) { return has_free_bytes(option, search.demand, 0); });
  if (target == nullptr) target = find_target(search, [](const Target&) { return true; });
  if (target == nullptr) {
    refuse_volume(
        context_, volume,
        fmt::format("a stripe needs {} failure domains with an active node that is up, and "
                    "the cluster has {}; start or add nodes",
                    stripe.members.size(), search.excluded_domains.size()));
  }
  Demand demand = search.demand;
  if (const auto exceeded_slot = find_exceeded_replica(volume, stripe, slot, *target->store);
      exceeded_slot && has_free_iops(*target, demand) && has_free_bytes(*target, demand, 0)) {
    demand =
        get_earlier_replica_demand(context_.state, volume, stripe, *exceeded_slot, *target->store);
    target = &get_target(stripe.members[*exceeded_slot].store_id);
  }
  Booking needed = target->get_booking();
  needed.add_demand(demand);
  refuse_booking(volume, *target->store, target->get_booking(), needed, "the best eligible one");
}

void Placer::refuse_booking(const VolumeRecord& volume, const StoreEntry& store,
                            const Booking& current, const Booking& needed,
                            std::string_view store_description) const {
  const Policy& policy = context_.policy;
  const std::string shard = fmt::format("shard {} of node \"{}\", {}", store.shard_index,
                                        store.node_name, store_description);
  const double bookable_bytes = get_bookable_bytes(policy, store);
  if (needed.get_bytes() > current.get_bytes() && needed.get_bytes() > bookable_bytes) {
    using config::format_size;
    refuse_volume(
        context_, volume,
        fmt::format("a size of {} with stripe_count={} would raise the booked space of {}, from "
                    "{} to {}, above its limit of {} with space_overcommit={}; lower the "
                    "size, delete volumes or add nodes",
                    format_size(volume.size_bytes), volume.stripes.size(), shard,
                    format_size(current.get_bytes()), format_size(needed.get_bytes()),
                    format_size(bookable_bytes), policy.space_overcommit));
  }
  const std::uint64_t recovery_iops = get_recovery_iops(context_, store);
  refuse_volume(
      context_, volume,
      fmt::format(
          "reservation_iops={} with stripe_count={} would raise the booked IOPS of {}, from "
          "{} to {}, above its capacity of {}; lower the reservation or add nodes",
          volume.qos.reservation_iops, volume.stripes.size(), shard,
          current.get_iops() + recovery_iops, needed.get_iops() + recovery_iops,
          store.record.heartbeat.capacity_iops));
}

}  // namespace keel::controller
