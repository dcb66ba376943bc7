#include "controller/logic/placement.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <tuple>

#include "config/units.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// A search takes the best of this many eligible stores in a random order, so its cost does not grow
// with the fleet. It visits all stores before it gives up.
constexpr std::size_t kSampleStoreCount = 128;

std::uint64_t get_recovery_iops(const Policy& policy, const StoreEntry& store) {
  return get_recovery_budget(policy, store.record.heartbeat.capacity_iops).reservation_iops;
}

// Returns how much adding `amount` raises the square of a resource's utilization. Minimizing the
// sum over IOPS and bytes balances both, and weights each by how much of it the member needs.
double get_marginal_cost(std::uint64_t booked, std::uint64_t amount, double capacity) {
  return (2.0 * booked + amount) * amount / (capacity * capacity);
}

}  // namespace

std::uint64_t get_booked_iops(const Policy& policy, const StoreEntry& store) {
  return store.booking.get_iops() + get_recovery_iops(policy, store);
}

// The constraints and preferences for one member.
struct Placer::Search {
  Demand demand;
  std::vector<std::string_view> excluded_domains;
  // The volume's other members of the same role.
  absl::flat_hash_map<const StoreEntry*, std::uint32_t> store_member_counts;
  absl::flat_hash_map<std::string_view, std::uint32_t> domain_member_counts;

  // Lower is better: spread the volume, then balance the load, then the member counts.
  auto get_rank(const Target& target, const Policy& policy) const {
    const auto get_count = [](const auto& counts, const auto& key) {
      const auto entry = counts.find(key);
      return entry == counts.end() ? 0 : entry->second;
    };
    const Booking& booking = target.get_booking();
    const control::StoreHeartbeat& capacity = target.store->record.heartbeat;
    const std::uint64_t iops =
        demand.is_witness ? booking.get_witness_iops(demand) : booking.get_base_iops();
    const double cost = get_marginal_cost(iops, demand.base_iops, capacity.capacity_iops) +
                        get_marginal_cost(booking.get_bytes(), demand.bytes,
                                          capacity.capacity_bytes * policy.space_overcommit);
    return std::tuple{
        get_count(store_member_counts, target.store),
        get_count(domain_member_counts, std::string_view{target.store->failure_domain}), cost,
        demand.is_witness ? booking.get_witness_count() : booking.get_bytes()};
  }
};

Placer::Placer(const Context& context)
    : context_(context),
      random_(context.generate_random()),
      undrawn_store_ids_(context.state.get_store_ids()) {}

void Placer::place_volume(VolumeRecord& volume) {
  for (StripeRecord& stripe : volume.stripes) {
    for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot) {
      const Search search = start_search(volume, stripe, slot);
      Target* target = find_target(search, [&](const Target& option) {
        return has_free_iops(option, search.demand) && has_free_bytes(option, search.demand, 0);
      });
      if (target == nullptr) refuse_volume(volume, search);
      book_demand(*target, search.demand);
      stripe.members[slot] = {context_.generate_id<MemberId>(),
                              target->store->record.heartbeat.store_id};
    }
  }
}

std::optional<StoreId> Placer::place_replacement(const VolumeRecord& volume,
                                                 const StripeRecord& stripe, std::uint32_t slot,
                                                 bool is_urgent) {
  const std::uint32_t rebuild_count_max = context_.policy.rebuilds_per_store;
  const bool is_rebuild = slot != wire::kWitnessSlot;
  const StoreId source_id = is_rebuild ? stripe.members[1 - slot].store_id : StoreId{};
  if (is_rebuild && context_.state.get_store(source_id).outgoing_rebuild_count +
                            added_source_counts_[source_id] >=
                        rebuild_count_max) {
    return std::nullopt;
  }

  const Search search = start_search(volume, stripe, slot);
  const StoreEntry* replaced_store = &context_.state.get_store(stripe.members[slot].store_id);
  const auto has_space = [&](const Target& option) {
    return has_free_bytes(option, search.demand,
                          option.store == replaced_store ? search.demand.bytes : 0);
  };
  const auto is_admitted = [&](const Target& option) {
    return has_space(option) && has_free_iops(option, search.demand);
  };
  const bool may_exceed_iops = is_urgent && find_target(search, is_admitted) == nullptr;
  Target* target = find_target(search, [&](const Target& option) {
    const std::uint32_t rebuild_count =
        option.store->incoming_rebuild_count + option.added_rebuild_count;
    return (!is_rebuild || rebuild_count < rebuild_count_max) &&
           (may_exceed_iops ? has_space(option) : is_admitted(option));
  });
  if (target == nullptr) return std::nullopt;

  book_demand(*target, search.demand);
  if (is_rebuild) {
    ++target->added_rebuild_count;
    ++added_source_counts_[source_id];
  }
  return target->store->record.heartbeat.store_id;
}

Placer::Search Placer::start_search(const VolumeRecord& volume, const StripeRecord& stripe,
                                    std::uint32_t slot) const {
  const ClusterState& state = context_.state;
  Search search{.demand = state.get_member_demand(volume, stripe, slot)};
  for (std::uint32_t other_slot = 0; other_slot < wire::kMemberCount; ++other_slot) {
    const StoreEntry* store = state.find_store(stripe.members[other_slot].store_id);
    if (store != nullptr && other_slot != slot)
      search.excluded_domains.emplace_back(store->failure_domain);
  }
  for (const StripeRecord& other_stripe : volume.stripes) {
    visit_members(other_stripe, [&](const Member& member, std::uint32_t other_slot) {
      const StoreEntry* store = state.find_store(member.store_id);
      if (store == nullptr || !store->is_current) return;
      if ((other_slot == wire::kWitnessSlot) != search.demand.is_witness) return;
      ++search.store_member_counts[store];
      ++search.domain_member_counts[store->failure_domain];
    });
  }
  return search;
}

Placer::Target* Placer::find_target(const Search& search,
                                    const std::function<bool(const Target&)>& is_eligible) {
  Target* best = nullptr;
  std::size_t eligible_count = 0;
  std::size_t tie_count = 0;
  decltype(search.get_rank(*best, context_.policy)) best_rank;
  for (std::size_t index = 0; eligible_count < kSampleStoreCount; ++index) {
    Target* target = draw_target(index);
    if (target == nullptr) break;
    const auto& domains = search.excluded_domains;
    if (std::count(domains.begin(), domains.end(), target->store->failure_domain) > 0) continue;
    if (!is_eligible(*target)) continue;
    ++eligible_count;
    const auto rank = search.get_rank(*target, context_.policy);
    if (best == nullptr || rank < best_rank) tie_count = 0;
    // Random ties vary the pairs of replicas, which spreads rebuild sources and witness load.
    if ((tie_count == 0 || rank == best_rank) && random_() % ++tie_count == 0) {
      best = target;
      best_rank = rank;
    }
  }
  return best;
}

Placer::Target* Placer::draw_target(std::size_t index) {
  while (index >= targets_.size() && !undrawn_store_ids_.empty()) {
    std::swap(undrawn_store_ids_[random_() % undrawn_store_ids_.size()], undrawn_store_ids_.back());
    const StoreEntry& store = context_.state.get_store(undrawn_store_ids_.back());
    undrawn_store_ids_.pop_back();
    if (context_.is_up(store) && store.node_state == control::NodeState::kActive)
      targets_.push_back({.store = &store});
  }
  return index < targets_.size() ? &targets_[index] : nullptr;
}

bool Placer::has_free_iops(const Target& target, const Demand& demand) const {
  return demand.base_iops == 0 || target.get_booking().get_iops(demand) +
                                          get_recovery_iops(context_.policy, *target.store) <=
                                      target.store->record.heartbeat.capacity_iops;
}

bool Placer::has_free_bytes(const Target& target, const Demand& demand,
                            std::uint64_t freed_bytes) const {
  return demand.bytes == 0 ||
         target.get_booking().get_bytes() - freed_bytes + demand.bytes <=
             target.store->record.heartbeat.capacity_bytes * context_.policy.space_overcommit;
}

void Placer::book_demand(Target& target, const Demand& demand) {
  if (!target.changed_booking) target.changed_booking = target.store->booking;
  target.changed_booking->add_demand(demand);
}

void Placer::refuse_volume(const VolumeRecord& volume, const Search& search) {
  const Demand& demand = search.demand;
  const Target* target =
      find_target(search, [&](const Target& option) { return has_free_bytes(option, demand, 0); });
  const bool has_space = target != nullptr;
  if (!has_space) target = find_target(search, [](const Target&) { return true; });

  std::string reason;
  if (target == nullptr) {
    reason = fmt::format(
        "a stripe needs 3 failure domains with an active node that is up, and the cluster has {}; "
        "start or add nodes",
        search.excluded_domains.size());
  } else {
    const StoreEntry& store = *target->store;
    const control::StoreHeartbeat& capacity = store.record.heartbeat;
    const Booking& booking = target->get_booking();
    const std::string shard = fmt::format("shard {} of node \"{}\", the best eligible one",
                                          store.shard_index, store.node_name);
    const std::uint64_t recovery_iops = get_recovery_iops(context_.policy, store);
    reason =
        has_space
            ? fmt::format(
                  "reservation_iops={} over {} stripes would raise the booked IOPS of {}, from "
                  "{} to {}, above its capacity of {}; lower the reservation or add nodes",
                  volume.qos.reservation_iops, volume.stripes.size(), shard,
                  booking.get_iops() + recovery_iops, booking.get_iops(demand) + recovery_iops,
                  capacity.capacity_iops)
            : fmt::format(
                  "a replica needs {}, and {}, has booked {} of {} with space_overcommit={}; "
                  "lower the size, delete volumes or add nodes",
                  config::format_size(demand.bytes), shard,
                  config::format_size(booking.get_bytes()),
                  config::format_size(capacity.capacity_bytes), context_.policy.space_overcommit);
  }
  throw Error(StatusCode::kInsufficientCapacity,
              fmt::format("insufficient capacity for volume \"{}\": {}", volume.name, reason));
}

}  // namespace keel::controller
