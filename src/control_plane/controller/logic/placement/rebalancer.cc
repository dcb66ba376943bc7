#include "control_plane/controller/logic/placement/rebalancer.h"

#include <absl/algorithm/container.h>

#include <cmath>

#include "control_plane/controller/logic/repair/maintenance.h"
#include "control_plane/controller/logic/state/store_filter.h"
#include "control_plane/controller/logic/volumes/clones.h"

namespace keel::controller {
namespace {

constexpr Duration kPlanInterval = 500ms;
// A longer gap between plans says nothing about the stores.
constexpr Duration kObservedIntervalMax = 2s;
// After a copy, a store's heartbeat shows its new demand within this time.
constexpr Duration kSettlingTime = 2500ms;
// Bounds the copying that a volume can cause by moving its skew.
constexpr Duration kMoveIntervalMin = 10min;

// The share of a store's delivered rate up to which its reservations hold in every second.
constexpr double kSafeDemandShare = 0.8;

// If more stores are slow, the cause is common to them, and the rest could not take their load.
constexpr double kSlowStoreShareMax = 0.25;

// A store starts to fill when all its loads are below this, and continues until they are even.
constexpr double kUnderusedLoad = 0.8;
// With this fraction of a member moved, its source must still be the fuller store. Any value above
// one half reduces the sum of the squared loads, so no sequence of moves repeats.
constexpr double kMovedFraction = 0.75;
// While a store fills, its IOPS or its bytes may lead the other by about this much load.
constexpr double kLoadLeadMax = 0.02;
// One plan compares this many of the fullest stores with this many of the emptiest.
constexpr std::size_t kComparedStoreCountMax = 64;
constexpr std::size_t kSampleMemberCount = 32;

struct SampledMember {
  MemberId member_id;
  Demand demand;
  FamilyKey family_key;
};

// Omits the members that carry so much demand that they could overload their destination.
std::vector<SampledMember> sample_low_demand_members(const Context& context,
                                                     const StoreEntry& store) {
  const api::StoreHeartbeat& heartbeat = store.record.heartbeat;
  std::vector<SampledMember> members;
  // Identifiers are random, so neighbors in their order are a random sample.
  auto entry = store.members.lower_bound(context.generate_id<MemberId>());
  for (std::size_t count = std::min(store.members.size(), kSampleMemberCount); count > 0; --count) {
    if (entry == store.members.end()) entry = store.members.begin();
    const MemberId member_id = entry->first;
    const MemberEntry& member = (entry++)->second;
    const auto is_busy = [&](const MemberDemand& busy) {
      return busy.member_id == member_id && busy.demand_iops > heartbeat.capacity_iops / 20;
    };
    if (absl::c_any_of(heartbeat.demand.busiest_members, is_busy)) continue;
    const VolumeRecord& volume = *context.state.find_volume(member.volume_id);
    const std::uint32_t slot =
        member.role == MemberRole::kWitness
            ? volume.stripes[member.stripe_index].get_layout().get_witnesses().front()
            : 0;
    members.push_back({member_id, get_demand(volume, volume.stripes[member.stripe_index], slot),
                       make_family_key(volume, member.stripe_index, slot)});
  }
  return members;
}

void move_witnesses_last(std::vector<SampledMember>& members) {
  std::stable_partition(members.begin(), members.end(),
                        [](const SampledMember& member) { return !member.demand.is_witness; });
}

// Returns whether one more store leaves the family within 1.5 times the stores that it needs.
bool may_add_store(const Context& context, const FamilyKey& key, const FamilyStores& stores) {
  double filled_store_count = 0;
  for (const auto& [store_id, member_count] : stores) {
    const StoreEntry& store = context.state.get_store(store_id);
    const std::uint64_t booked_count =
        store.booking.get_replica_count() + store.booking.get_witness_count();
    if (member_count > 0 && store.is_current)
      filled_store_count +=
          get_booked_share(context, store, store.booking) * member_count / booked_count;
  }
  const double needed_count = std::max(std::ceil(filled_store_count), key.is_witness ? 1.0 : 2.0);
  return stores.size() + 1 <= 1.5 * needed_count;
}

// Returns whether a further member on the store fits the host's present distribution.
bool fits_host(const Policy& policy, const HostStores& host, const StoreEntry& store) {
  const auto entry = host.member_counts.find(store.get_id());
  return host.member_counts.size() < host.get_store_count_max(policy) ||
         (entry != host.member_counts.end() && entry->second < host.get_mean_member_count());
}

// Moves the member to one of `receivers`, which is sorted, if that evens the loads. A receiver
// takes only the members of its present hosts, and only those that keep its own loads even. With
// `is_fallback` it takes any, but only one further host.
bool try_fill_move(const Context& context, const LoadScale& scale, MoveBatch& batch,
                   const StoreEntry& source, const SampledMember& member,
                   std::span<const StoreEntry* const> receivers, bool is_fallback) {
  const VolumeRecord& volume =
      *context.state.find_volume(source.members.at(member.member_id).volume_id);
  // Dividing a family duplicates its shared blocks: at once for replicas, and at their next
  // rebuild for witnesses. That pays only where new clones, which start on their parent's stores,
  // could soon be refused.
  const bool is_sharing = shares_blocks(context.state, volume);
  if (is_sharing &&
      get_booked_share(context, source, batch.get_booking(source)) <= kFamilyBookedShareMax)
    return false;
  const FamilyStores& family_stores = batch.get_family_stores(member.family_key);
  const bool may_spread = !is_sharing || may_add_store(context, member.family_key, family_stores);
  const HostStores* host = batch.get_host_stores(volume);
  const auto get_load = [&](const StoreEntry& store, double fraction) {
    return scale.get_weighted_load(store, batch.get_booking(store), member.demand, fraction);
  };
  const auto evens_loads = [&](const StoreEntry& store, double member_count) {
    const double fraction = kMovedFraction * member_count;
    return get_load(store, fraction) < get_load(source, -fraction);
  };
  const auto accepts_host = [&](const StoreEntry& store) {
    // A further store is not worth its connection unless it can take the host's usual share.
    return host == nullptr || fits_host(context.policy, *host, store) ||
           (is_fallback && !batch.has_moved(store) &&
            evens_loads(store, host->get_mean_member_count()));
  };
  const auto accepts_demand = [&](const StoreEntry& store) {
    return is_fallback || member.demand.is_witness ||
           get_load(store, 0) <=
               scale.get_lower_replica_load(store, batch.get_booking(store)) + kLoadLeadMax;
  };
  const auto is_eligible = [&](const StoreEntry& store) {
    return absl::c_binary_search(receivers, &store) && accepts_host(store) &&
           (may_spread || family_stores.contains(store.get_id())) && !batch.is_full(store) &&
           !is_overloaded(store) && accepts_demand(store) && get_load(store, 0.5) < 1 &&
           evens_loads(store, 1);
  };
  return absl::c_any_of(receivers, [&](const StoreEntry* store) { return is_eligible(*store); }) &&
         batch.move_member(source, member.member_id, is_eligible) != nullptr;
}

}  // namespace

Transaction Rebalancer::plan_moves(const Context& context) {
  if (!context.policy.is_rebalancing || (plan_time_ && context.now < *plan_time_ + kPlanInterval))
    return {};
  const Duration elapsed =
      std::min(context.now - plan_time_.value_or(context.now), kObservedIntervalMax);
  plan_time_ = context.now;
  std::erase_if(move_times_, [&](const auto& entry) {
    return context.now - entry.second.time >= kMoveIntervalMin;
  });

  std::vector<const StoreEntry*> stores;
  for (const StoreId store_id : context.state.get_store_ids()) {
    const StoreEntry& store = context.state.get_store(store_id);
    if (context.is_up(store) && store.node_state == api::NodeState::kActive)
      stores.push_back(&store);
  }
  const LoadScale scale{stores};
  observe_copies(context);
  for (const StoreEntry* store : stores) observe_store(context, *store, scale, elapsed);
  const auto slow_count = std::ranges::count_if(
      stores, [](const StoreEntry* store) { return store->record.heartbeat.has_slow_device; });
  if (slow_count > kSlowStoreShareMax * stores.size())
    for (const StoreEntry* store : stores) histories_[store->get_id()].slow_time = {};
  std::erase_if(stores, [&](const StoreEntry* store) { return !is_settled(context, *store); });

  MoveBatch batch{context, move_times_};
  evacuate_slow_stores(context, stores, batch);
  relieve_overloads(context, stores, batch);
  relieve_overbookings(context, stores, batch);
  fill_stores(context, stores, scale, batch);
  // The transaction may be lost, so a store with a move keeps its times, and is planned again as
  // soon as it has settled.
  for (const StoreEntry* store : stores) {
    StoreHistory& history = histories_[store->get_id()];
    if (batch.has_moved(*store)) {
      history.copy_time = context.now;
      if (is_overbooked(context, *store, batch.get_booking(*store)))
        history.overbooked_time = context.policy.rebalance_delay;
    }
  }
  return batch.build_transaction();
}

void Rebalancer::observe_copies(const Context& context) {
  // A holder may leave a slow member out, and leaves out one that is in maintenance.
  const StoreFilter excluded_stores{context.state, [&](const StoreEntry& store) {
                                      return !context.is_up(store) ||
                                             store.record.heartbeat.has_slow_device ||
                                             is_in_maintenance(store);
                                    }};
  for (const VolumeId volume_id : context.state.get_unsettled_volume_ids()) {
    for (const StripeRecord& stripe : context.state.find_volume(volume_id)->stripes) {
      const bool is_syncing =
          stripe.is_repairing() || (!stripe.is_clean && !excluded_stores.has_member(stripe));
      visit_members(stripe, [&](const Member& member, std::uint32_t) {
        if (is_syncing || member.destination) histories_[member.store_id].copy_time = context.now;
        if (member.destination) histories_[*member.destination].copy_time = context.now;
      });
    }
  }
}

void Rebalancer::observe_store(const Context& context, const StoreEntry& store,
                               const LoadScale& scale, Duration elapsed) {
  const Duration delay = context.policy.rebalance_delay;
  const auto accumulate_time = [&](Duration& time, bool is_holding) {
    time = std::clamp(is_holding ? time + elapsed : time - elapsed, Duration{}, delay);
  };
  StoreHistory& history = histories_[store.get_id()];
  const bool is_slow = store.record.heartbeat.has_slow_device;
  accumulate_time(history.slow_time, is_slow);
  accumulate_time(history.overloaded_time, is_overloaded(store));
  accumulate_time(history.overbooked_time, is_overbooked(context, store, store.booking));
  accumulate_time(history.underused_time,
                  !is_slow && store.failure_count == 0 &&
                      scale.get_highest_load(store, store.booking) < kUnderusedLoad);
  history.is_filling |= history.underused_time == delay;
}

bool Rebalancer::is_settled(const Context& context, const StoreEntry& store) const {
  return context.now - histories_.at(store.get_id()).copy_time >= kSettlingTime;
}

void Rebalancer::evacuate_slow_stores(const Context& context, Stores stores, MoveBatch& batch) {
  const auto is_eligible = [&](const StoreEntry& store) {
    return is_settled(context, store) && !is_overloaded(store);
  };
  for (const StoreEntry* source : stores) {
    Duration& slow_time = histories_[source->get_id()].slow_time;
    if (!source->record.heartbeat.has_slow_device || slow_time < context.policy.rebalance_delay ||
        batch.is_full())
      continue;
    for (const MemberDemand& member : source->record.heartbeat.demand.busiest_members)
      batch.move_member(*source, member.member_id, is_eligible);
    // Witnesses have no load, so they go last.
    std::vector<SampledMember> members = sample_low_demand_members(context, *source);
    move_witnesses_last(members);
    for (const SampledMember& member : members)
      batch.move_member(*source, member.member_id, is_eligible);
    if (!batch.has_moved(*source)) slow_time = {};
  }
}

void Rebalancer::relieve_overloads(const Context& context, Stores stores, MoveBatch& batch) {
  const Policy& policy = context.policy;
  absl::flat_hash_map<const StoreEntry*, std::uint64_t> added_iops;
  for (const StoreEntry* source : stores) {
    Duration& overloaded_time = histories_[source->get_id()].overloaded_time;
    if (overloaded_time < policy.rebalance_delay || batch.is_full()) continue;
    const ReservedDemand& demand = source->record.heartbeat.demand;
    // The saturated source shows how much of its capacity a store delivers for this traffic.
    const double utilization_max =
        std::min<double>(0.95 * demand.served_iops, get_bookable_iops(context, *source)) /
        source->record.heartbeat.capacity_iops;
    const double safe_utilization = kSafeDemandShare * utilization_max;
    std::uint64_t moved_iops = 0;
    for (const MemberDemand& member : demand.busiest_members) {
      const auto try_move = [&](double utilization_limit, bool may_exceed_iops) {
        const auto is_eligible = [&](const StoreEntry& store) {
          const api::StoreHeartbeat& heartbeat = store.record.heartbeat;
          return is_settled(context, store) && !is_overloaded(store) &&
                 !is_overbooked(context, store, batch.get_booking(store)) &&
                 heartbeat.demand.demand_iops + added_iops[&store] + member.demand_iops <=
                     utilization_limit * heartbeat.capacity_iops;
        };
        const StoreEntry* destination =
            batch.move_member(*source, member.member_id, is_eligible, may_exceed_iops);
        if (destination != nullptr) added_iops[destination] += member.demand_iops;
        return destination != nullptr;
      };
      // In a fully booked cluster the move is half of an exchange: the destination is overbooked
      // until relieve_overbookings returns a quiet member.
      if (try_move(safe_utilization, false) ||
          (moved_iops < demand.unmet_iops &&
           (try_move(utilization_max, false) || try_move(utilization_max, true))))
        moved_iops += member.demand_iops;
      if (demand.demand_iops <=
          moved_iops + safe_utilization * source->record.heartbeat.capacity_iops)
        break;
    }
    if (!batch.has_moved(*source)) overloaded_time = {};
  }
}

void Rebalancer::relieve_overbookings(const Context& context, Stores stores, MoveBatch& batch) {
  const Policy& policy = context.policy;
  const auto is_eligible = [&](const StoreEntry& store) { return is_settled(context, store); };
  for (const StoreEntry* source : stores) {
    Duration& overbooked_time = histories_[source->get_id()].overbooked_time;
    if (overbooked_time < policy.rebalance_delay || batch.is_full()) continue;
    std::vector<SampledMember> members = sample_low_demand_members(context, *source);
    move_witnesses_last(members);
    for (const auto& [member_id, demand, family_key] : members) {
      const Booking& booking = batch.get_booking(*source);
      const bool is_needed = (booking.get_iops() > get_bookable_iops(context, *source) &&
                              demand.base_iops > 0 && !demand.is_witness) ||
                             booking.get_bytes() > get_bookable_bytes(policy, *source);
      if (is_needed) batch.move_member(*source, member_id, is_eligible);
    }
    if (!batch.has_moved(*source)) overbooked_time = {};
  }
}

void Rebalancer::fill_stores(const Context& context, Stores stores, const LoadScale& scale,
                             MoveBatch& batch) {
  std::vector<const StoreEntry*> receivers;
  std::vector<const StoreEntry*> sources;
  for (const StoreEntry* store : stores)
    (histories_[store->get_id()].is_filling ? receivers : sources).push_back(store);
  if (receivers.empty()) return;
  const auto keep_first_stores = [&](std::vector<const StoreEntry*>& list, auto compare) {
    std::ranges::stable_sort(list, compare, [&](const StoreEntry* store) {
      return scale.get_mean_load(*store, store->booking);
    });
    list.resize(std::min(list.size(), kComparedStoreCountMax));
  };
  keep_first_stores(sources, std::greater{});
  keep_first_stores(receivers, std::less{});
  std::ranges::sort(receivers);

  for (const bool is_fallback : {false, true}) {
    // The sources take turns, which spreads the copies.
    for (std::vector remaining_sources = sources;
         !remaining_sources.empty() && !receivers.empty();) {
      std::erase_if(remaining_sources, [&](const StoreEntry* source) {
        return batch.is_full() ||
               absl::c_none_of(sample_low_demand_members(context, *source),
                               [&](const SampledMember& member) {
                                 return try_fill_move(context, scale, batch, *source, member,
                                                      receivers, is_fallback);
                               });
      });
    }
    std::erase_if(receivers, [&](const StoreEntry* store) { return batch.has_moved(*store); });
  }
  if (batch.is_full()) return;
  for (const StoreEntry* store : receivers) {
    histories_[store->get_id()].is_filling = false;
    histories_[store->get_id()].underused_time = {};
  }
}

}  // namespace keel::controller
