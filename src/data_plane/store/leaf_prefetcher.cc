#include "data_plane/store/leaf_prefetcher.h"

#include <algorithm>

namespace keel::store {
namespace {

constexpr std::size_t kLeafCountMax = 96;
constexpr unsigned kLoadPaceMax = 3;

// Returns the next key after the leaf of `key` whose leaf a merge of `delta` reads.
Key find_next_leaf_key(const Delta& delta, Key key) {
  const Key leaf_end_key = (key | (kLeafEntryCount - 1)) + 1;
  if (delta.get_trims().empty()) return delta.find_next_key(leaf_end_key);
  // A trim needs only the leaves at its ends.
  const Run run = delta.find_run(key);
  const bool is_trim = !run.version.entry.has_address();
  return delta.find_next_key(is_trim ? std::max(run.end_key - 1, leaf_end_key) : leaf_end_key);
}

}  // namespace

Task LeafPrefetcher::load_leaves(Layer& layer, Key key, Bucket& bucket, std::size_t member_index) {
  unreadable_leaves_.clear();
  // More leaves would be evicted before they are merged.
  leaf_budget_ = std::min(kLeafCountMax, store_.cache.get_capacity() / 8);
  co_await start_lookups(layer, key, bucket.members[member_index]->get_record().volume_id);
  while (++member_index < bucket.members.size() && leaf_budget_ > 0) {
    Member& member = *bucket.members[member_index];
    const Member::Image* image = member.get_image();
    co_await store_.runner.charge(3 * kLookupCost + member.get_tail_size() * kItemCost);
    if (image == nullptr || image->layers.empty()) continue;
    co_await start_lookups(*image->layers.back().layer, 0, member.get_record().volume_id);
  }
  co_await advance_lookups(0);
}

// The layers that the checkpoint has merged have empty frozen deltas.
Task LeafPrefetcher::find_unreadable_leaves(Layer& layer, Key key, VolumeId volume_id) {
  unreadable_leaves_.clear();
  leaf_budget_ = SIZE_MAX;
  co_await start_lookups(layer, key, volume_id);
  for (std::size_t index = 0; index < store_.directory.get_bucket_count(); ++index) {
    Bucket& bucket = store_.directory.get_bucket(index);
    co_await store_.runner.charge(kItemCost);
    if (!bucket.flags.is_in_checkpoint) continue;
    // bucket.members may grow meanwhile.
    for (std::size_t member_index = 0; member_index < bucket.members.size(); ++member_index) {
      Member& member = *bucket.members[member_index];
      const Member::Image* image = member.get_image();
      co_await store_.runner.charge(3 * kLookupCost + member.get_tail_size() * kItemCost);
      if (image == nullptr) break;
      for (const LayerList::FrozenLayer& frozen : image->layers) {
        if (frozen.layer != &layer)
          co_await start_lookups(*frozen.layer, 0, member.get_record().volume_id);
      }
    }
  }
  co_await advance_lookups(0);
}

Task LeafPrefetcher::retry_unreadable_leaves() {
  const std::vector<Leaf> leaves = std::exchange(unreadable_leaves_, {});
  for (const Leaf& leaf : leaves) {
    start_lookup(leaf);
    co_await advance_lookups(kPageLoadCountMax - 1);
    co_await store_.runner.charge(3 * kLookupCost);
  }
  co_await advance_lookups(0);
}

void LeafPrefetcher::start_lookup(const Leaf& leaf) {
  TreeCursor cursor(store_.cache, leaf.layer->get_root(), leaf.volume_id,
                    TreeCursor::Use::kPrefetch);
  if (!cursor.find_run(leaf.key, Sequence{})) lookups_.push_back({std::move(cursor), leaf});
}

Task LeafPrefetcher::start_lookups(Layer& layer, Key key, VolumeId volume_id) {
  const Delta& delta = layer.get_frozen_delta();
  for (key = delta.find_next_key(key); key < kKeyEnd && leaf_budget_ > 0; --leaf_budget_) {
    if (unreadable_leaves_.size() == kLeafCountMax) break;
    start_lookup({&layer, key, volume_id});
    const std::size_t count_max = kPageLoadCountMax * std::min(store_.pace, kLoadPaceMax);
    if (lookups_.size() >= count_max) co_await advance_lookups(count_max - 1);
    co_await store_.runner.charge(3 * kLookupCost);
    key = find_next_leaf_key(delta, key);
  }
}

Task LeafPrefetcher::advance_lookups(std::size_t waiting_count_max) {
  while (true) {
    std::erase_if(lookups_, [this](Lookup& lookup) {
      auto& [cursor, leaf] = lookup;
      if (cursor.is_waiting() || !cursor.find_run(leaf.key, Sequence{})) return false;
      if (cursor.has_temporary_error() && unreadable_leaves_.size() < kLeafCountMax)
        unreadable_leaves_.push_back(leaf);
      return true;
    });
    if (lookups_.size() <= waiting_count_max) co_return;
    co_await store_.runner.wait();
  }
}

}  // namespace keel::store
