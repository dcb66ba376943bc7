#include "store/leaf_prefetcher.h"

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

Task LeafPrefetcher::load_leaves(Bucket& bucket, std::size_t member_index, Key key) {
  // More leaves would be evicted before they are merged.
  std::size_t leaf_budget = std::min(kLeafCountMax, store_.cache.get_capacity() / 8);
  for (; member_index < bucket.members.size() && leaf_budget > 0; ++member_index, key = 0) {
    Member& member = *bucket.members[member_index];
    const Member::Snapshot* snapshot = member.get_snapshot();
    co_await store_.runner.charge(3 * kLookupCost + member.get_tail_size() * kItemCost);
    if (snapshot == nullptr || snapshot->is_deleted) continue;

    const Delta& delta = member.get_frozen_delta();
    for (key = delta.find_next_key(key); key < kKeyEnd && leaf_budget > 0; --leaf_budget) {
      TreeCursor cursor(store_.cache, member.get_root(), member.get_record().volume_id);
      if (!cursor.find_run(key, Sequence{})) lookups_.push_back({std::move(cursor), key});
      if (lookups_.size() == kPageLoadCountMax) co_await advance_lookups(kPageLoadCountMax - 1);
      co_await store_.runner.charge(3 * kLookupCost);
      key = find_next_leaf_key(delta, key);
    }
  }
  co_await advance_lookups(0);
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
