#include "data_plane/store/leaf_prefetcher.h"

#include <algorithm>

namespace keel::store {
namespace {

constexpr std::size_t kLeafCountMax = 96;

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

Task LeafPrefetcher::start_lookups(Layer& layer, Key key, VolumeId volume_id) {
  const Delta& delta = layer.get_frozen_delta();
  for (key = delta.find_next_key(key); key < kKeyEnd && leaf_budget_ > 0; --leaf_budget_) {
    TreeCursor cursor(store_.cache, layer.get_root(), volume_id);
    if (!cursor.find_run(key, Sequence{})) lookups_.push_back({std::move(cursor), key});
    if (lookups_.size() == kPageLoadCountMax) co_await advance_lookups(kPageLoadCountMax - 1);
    co_await store_.runner.charge(3 * kLookupCost);
    key = find_next_leaf_key(delta, key);
  }
}

Task LeafPrefetcher::advance_lookups(std::size_t waiting_count_max) {
  while (true) {
    std::erase_if(lookups_, [](Lookup& lookup) {
      return !lookup.cursor.is_waiting() && lookup.cursor.find_run(lookup.key, Sequence{});
    });
    if (lookups_.size() <= waiting_count_max) co_return;
    co_await store_.runner.wait();
  }
}

}  // namespace keel::store
