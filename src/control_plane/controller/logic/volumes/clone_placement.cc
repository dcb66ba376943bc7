#include "control_plane/controller/logic/volumes/clone_placement.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/repair/conversion.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "control_plane/controller/logic/volumes/images.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// A source is crowded with this many clones, or with as many as there are sources, and that many
// caches are then added. So N clones have about the square root of N sources, however large the
// cluster is.
constexpr std::size_t kCrowdedCloneCountMin = 3;
// Crowding alone copies no snapshot with more data than this,
constexpr std::uint64_t kSpreadBytesMax = std::uint64_t{64} << 30;
// and makes a clone wait only for the copy of one with at most this much.
constexpr std::uint64_t kAwaitedBytesMax = std::uint64_t{4} << 30;
// Bounds the space that waiting clones can book without counting against a quota.
constexpr std::size_t kUnfilledVolumeCountMax = 32;
// An origin gets a cache for a further stripe count only while fewer of its caches have no clone.
constexpr std::size_t kUnusedCacheCountMax = 4;

std::vector<const StoreEntry*> list_replica_stores(const ClusterState& state,
                                                   const VolumeRecord& volume) {
  std::vector<const StoreEntry*> stores;
  for (const StripeRecord& stripe : volume.stripes)
    for (const std::uint32_t slot : stripe.get_layout().get_replicas())
      stores.push_back(&state.get_store(stripe.members[slot].store_id));
  return stores;
}

bool has_active_replicas(const Context& context, const VolumeRecord& volume) {
  return std::ranges::all_of(
      list_replica_stores(context.state, volume), [&](const StoreEntry* store) {
        return context.is_up(*store) && store->node_state == api::NodeState::kActive;
      });
}

// Returns the highest booked share among the stores of the volume's replicas.
double get_load(const Context& context, const VolumeRecord& volume, Placer& placer) {
  double load = 0;
  for (const StoreEntry* store : list_replica_stores(context.state, volume))
    load = std::max(load, get_booked_share(context, *store, placer.get_booking(*store)));
  return load;
}

struct Source {
  const VolumeRecord* volume = nullptr;
  const SnapshotRecord* snapshot = nullptr;
  bool is_impaired = false;
  double load = 0;
  std::size_t clone_count = 0;

  auto get_rank() const { return std::tuple{is_impaired, load, clone_count}; }
};

class ClonePlacement {
 public:
  ClonePlacement(const Context& context, const CloneDraft& draft, std::optional<Placer>& placer,
                 const Transaction& planned)
      : context_(context), draft_(draft), placer_(placer), planned_(planned) {
    const ClusterState& state = context.state;
    const std::size_t stripe_count = draft.volume.stripes.size();
    const VolumeRecord& parent = *state.find_volume(draft.origin.volume_id);
    // A clone of an ordinary volume gets that volume's key.
    if (parent.stripes.size() == stripe_count &&
        (parent.image || parent.tenant == draft.volume.tenant))
      add_source(parent, draft.origin);
    for (const VolumeRecord* cache : list_caches(state, draft.origin)) {
      if (cache->stripes.size() != stripe_count) continue;
      if (const SnapshotRecord* snapshot = find_image_snapshot(state, *cache)) {
        add_source(*cache, *snapshot);
      } else if (cache->image->failure) {
        failure_ = cache->image->failure;
      } else {
        pending_caches_.push_back(cache);
      }
    }
    std::ranges::stable_sort(sources_, {}, &Source::get_rank);
  }

  CreationPlan plan_clone() {
    if (is_crowded()) {
      const auto is_awaited = [&](const VolumeRecord* cache) {
        return cache->image->source_bytes <= kAwaitedBytesMax &&
               has_active_replicas(context_, *cache);
      };
      if (std::ranges::any_of(pending_caches_, is_awaited)) refuse_as_busy();
      if (Transaction writes = plan_further_caches(); !writes.empty()) {
        if (!planned_.empty()) refuse_as_busy();
        return {.cache_writes = std::move(writes)};
      }
    }
    std::optional<Error> refusal;
    for (const Source& source : sources_) {
      try {
        return {fork_from(source, get_placer())};
      } catch (const Error& error) {
        if (!planned_.empty()) throw;
        placer_.reset();
        if (!refusal || error.get_code() == StatusCode::kBusy) refusal = error;
      }
    }
    if (refusal && (refusal->get_code() != StatusCode::kInsufficientCapacity ||
                    !context_.policy.spreads_clones))
      throw Error(*refusal);
    return plan_without_free_source(refusal);
  }

 private:
  Placer& get_placer() { return placer_ ? *placer_ : placer_.emplace(context_); }

  void add_source(const VolumeRecord& volume, const SnapshotRecord& snapshot) {
    const auto is_clone = [&](const VolumeRecord* other) {
      return other != nullptr && other->origin && !other->is_reader &&
             other->origin->volume_id == snapshot.volume_id &&
             other->origin->snapshot_id == snapshot.snapshot_id;
    };
    Source source{.volume = &volume,
                  .snapshot = &snapshot,
                  .is_impaired = !has_active_replicas(context_, volume),
                  .load = get_load(context_, volume, get_placer())};
    // Only an ordinary volume has several snapshots.
    const std::set<VolumeId>& clone_ids = context_.state.get_clone_ids(volume.volume_id);
    source.clone_count =
        volume.image ? clone_ids.size() : std::ranges::count_if(clone_ids, [&](VolumeId clone_id) {
          return is_clone(context_.state.find_volume(clone_id));
        });
    for (const Write& write : planned_)
      source.clone_count += is_clone(std::get_if<VolumeRecord>(&write.record));
    sources_.push_back(source);
  }

  bool may_spread() const {
    return context_.policy.spreads_clones && get_allocated_bytes(draft_.origin) <= kSpreadBytesMax;
  }

  // Witnesses that stay together would take the space of another source's replicas. But a volume
  // with one clone of each snapshot gets no caches, and scattered witnesses would exclude each
  // store as the target of a move for some of them, which then need a further copy.
  VolumeRecord fork_from(const Source& source, Placer& placer) const {
    const bool is_first_clone = !source.volume->image && source.clone_count == 0;
    return fork_clone(context_, draft_, *source.snapshot, placer,
                      /*groups_witnesses=*/!may_spread() || is_first_clone);
  }

  std::size_t get_crowded_count() const { return std::max(kCrowdedCloneCountMin, sources_.size()); }

  bool is_crowded() const {
    return may_spread() && !sources_.empty() && sources_.front().clone_count >= get_crowded_count();
  }

  // Returns a cache where the clone would be if it were an empty volume, and books both.
  VolumeRecord place_cache(Placer& placer) const {
    VolumeRecord clone = draft_.volume;
    placer.place_volume(clone);
    VolumeRecord cache = build_cache(context_, draft_.origin);
    cache.stripes = clone.stripes;
    std::swap(cache.name, clone.name);  // A refusal names the clone.
    placer.place_clone(cache, /*groups_witnesses=*/false);
    std::swap(cache.name, clone.name);
    return cache;
  }

  // Adds caches as far as less loaded stores without a source remain.
  Transaction plan_further_caches() const {
    const ClusterState& state = context_.state;
    Transaction caches;
    if (!pending_caches_.empty() || failure_) return caches;
    std::set<const StoreEntry*> used_stores;
    for (const Source& source : sources_)
      for (const StoreEntry* store : list_replica_stores(state, *source.volume))
        used_stores.insert(store);
    Placer unchanged(context_);
    Placer placer(context_);
    try {
      while (caches.size() < get_crowded_count()) {
        VolumeRecord cache = place_cache(placer);
        const std::vector<const StoreEntry*> stores = list_replica_stores(state, cache);
        std::size_t new_store_count = 0;
        for (const StoreEntry* store : stores) new_store_count += used_stores.insert(store).second;
        if (2 * new_store_count < stores.size() ||
            get_load(context_, cache, unchanged) > sources_.front().load ||
            list_unfilled_volumes(state).size() + caches.size() >= kConcurrentCopyCountMax)
          break;
        caches.push_back(state.make_write(std::move(cache)));
      }
    } catch (const Error&) {
      // No further cache fits, and the clone may still fit a source.
    }
    return caches;
  }

  // Caches count against no quota, so a tenant must not leave one for each stripe count. Deletes
  // the oldest, for which a clone is the least likely to be waiting.
  Transaction plan_cache_eviction() const {
    const ClusterState& state = context_.state;
    std::size_t unused_count = 0;
    const SnapshotRecord* oldest = nullptr;
    for (const VolumeRecord* cache : list_caches(state, draft_.origin)) {
      if (cache->stripes.size() == draft_.volume.stripes.size() ||
          !state.get_clone_ids(cache->volume_id).empty())
        continue;
      ++unused_count;
      const SnapshotRecord* snapshot = find_image_snapshot(state, *cache);
      if (snapshot != nullptr &&
          (oldest == nullptr || snapshot->creation_time_ms < oldest->creation_time_ms))
        oldest = snapshot;
    }
    if (unused_count < kUnusedCacheCountMax) return {};
    if (oldest == nullptr) refuse_as_busy();
    return plan_cache_deletion(state, *state.find_volume(oldest->volume_id));
  }

  // `refusal` is that of the best source, if there is one.
  CreationPlan plan_without_free_source(const std::optional<Error>& refusal) const {
    if (failure_) {
      throw Error(StatusCode::kConflict,
                  fmt::format("\"{}\" could not be copied for its clones: {}; repeat the command "
                              "in a minute",
                              draft_.origin_name, *failure_));
    }
    if (!planned_.empty() || !pending_caches_.empty() ||
        list_unfilled_volumes(context_.state).size() >= kUnfilledVolumeCountMax)
      refuse_as_busy();
    if (Transaction writes = plan_cache_eviction(); !writes.empty())
      return {.cache_writes = std::move(writes)};
    try {
      Placer placer(context_);
      return {.cache_writes = {context_.state.make_write(place_cache(placer))}};
    } catch (const Error& error) {
      if (!refusal || error.get_code() != StatusCode::kInsufficientCapacity) throw;
    }
    for (const Source& source : sources_)
      if (std::optional<CreationPlan> plan = try_replace_cache(source)) return *std::move(plan);
    throw Error(*refusal);
  }

  // A clone books the blocks that it shares, so the last one can take its cache's space. A shard
  // forks the clone before it deletes the cache.
  std::optional<CreationPlan> try_replace_cache(const Source& source) const {
    if (source.snapshot == &draft_.origin) return std::nullopt;
    Placer placer(context_);
    placer.rebook_volume(*source.volume, {});
    try {
      return CreationPlan{fork_from(source, placer),
                          plan_cache_deletion(context_.state, *source.volume)};
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kInsufficientCapacity) throw;
      return std::nullopt;
    }
  }

  [[noreturn]] void refuse_as_busy() const {
    throw Error(StatusCode::kBusy, fmt::format("\"{}\" {}; repeat the request", draft_.origin_name,
                                               api::kImageCopyReason));
  }

  const Context& context_;
  const CloneDraft& draft_;
  std::optional<Placer>& placer_;
  const Transaction& planned_;
  // All three are of the clone's stripe count. The best source comes first.
  std::vector<Source> sources_;
  std::vector<const VolumeRecord*> pending_caches_;
  std::optional<std::string> failure_;
};

}  // namespace

VolumeRecord fork_clone(const Context& context, const CloneDraft& draft,
                        const SnapshotRecord& source, Placer& placer, bool groups_witnesses) {
  check_family_size(context.state, get_snapshot_volume(context.state, source));
  check_replicated(context.state, source);
  VolumeRecord clone = draft.volume;
  inherit_snapshot(context, source, clone);
  clone.origin->name = draft.origin_name;
  set_target_copy_count(clone, draft.volume.get_copy_count());
  placer.place_clone(clone, groups_witnesses);
  if (clone.pending_copy_count == kCopyCountMax) placer.admit_third_copies(clone);
  return clone;
}

CreationPlan plan_clone(const Context& context, const CloneDraft& draft,
                        std::optional<Placer>& placer, const Transaction& planned) {
  return ClonePlacement(context, draft, placer, planned).plan_clone();
}

}  // namespace keel::controller
