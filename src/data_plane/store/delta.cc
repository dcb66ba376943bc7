#include "data_plane/store/delta.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/base/prefetch.h"

namespace keel::store {
namespace {

Key get_leaf_key(Key key) { return key - key % kLeafEntryCount; }

}  // namespace

LeafUpdates& Delta::ensure_leaf(Key key) {
  const auto [position, is_new_leaf] = leaves_.try_emplace(get_leaf_key(key));
  auto allocator = leaves_.get_allocator();
  if (is_new_leaf) position->second = allocator.new_object<LeafUpdates>(allocator.resource());
  return *position->second;
}

Delta::Insertion Delta::add_block(Key key, const Version& version) {
  LeafUpdates& leaf = ensure_leaf(key);
  has_repair_ |= version.is_repair;
  if (!leaf.contains(key)) {
    leaf.insert(key, version);
    ++block_count_;
    return {.is_first_in_leaf = leaf.get_versions().size() == 1};
  }
  Version& present = leaf.get_version(key);
  if (!version.supersedes(present.entry)) return {version.entry.pointer.address};
  return {std::exchange(present, version).entry.pointer.address};
}

Address Delta::add_recalled_block(Key key, const MapEntry& entry) {
  LeafUpdates& leaf = ensure_leaf(key);
  leaf.has_recalled_version = true;
  if (!leaf.contains(key)) {
    leaf.insert(key, {entry});
    ++block_count_;
    return 0;
  }
  Version& present = leaf.get_version(key);
  if (present.supersedes(entry)) return entry.pointer.address;
  return std::exchange(present, {entry}).entry.pointer.address;
}

void Delta::remove_leaf(Key first_key) {
  const auto found = leaves_.find(first_key);
  block_count_ -= found->second->get_versions().size();
  leaves_.get_allocator().delete_object(found->second);
  leaves_.erase(found);
}

bool Delta::move_trim_to(Delta& destination) {
  if (trims_.empty()) return false;
  const auto [end_key, trim] = *trims_.begin();
  destination.add_trim(trim.first_key, end_key, trim.entry);
  trims_.erase(trims_.begin());
  return true;
}

void Delta::add_trim(Key first_key, Key end_key, const MapEntry& entry) {
  absl::InlinedVector<std::pair<Key, Trim>, 8> pieces;
  const auto add_piece = [&pieces](Key piece_first_key, Key piece_end_key,
                                   const MapEntry& highest) {
    if (piece_first_key >= piece_end_key) return;
    if (!pieces.empty() && pieces.back().second.entry == highest) {
      pieces.back().first = piece_end_key;
    } else {
      pieces.push_back({piece_end_key, {piece_first_key, highest}});
    }
  };

  // Splits the union of the new trim and those it overlaps, keeping the higher sequence.
  const auto first_overlap = trims_.upper_bound(first_key);
  auto overlap = first_overlap;
  Key key = first_key;
  for (; overlap != trims_.end() && overlap->second.first_key < end_key; ++overlap) {
    const auto [old_end_key, old] = *overlap;
    add_piece(old.first_key, key, old.entry);
    add_piece(key, old.first_key, entry);
    const Key shared_end_key = std::min(old_end_key, end_key);
    add_piece(std::max(old.first_key, key), shared_end_key,
              select_version({entry}, {old.entry}).entry);
    add_piece(shared_end_key, old_end_key, old.entry);
    key = shared_end_key;
  }
  add_piece(key, end_key, entry);

  trims_.erase(first_overlap, overlap);
  trims_.insert(pieces.begin(), pieces.end());
}

LeafUpdates* Delta::find_leaf(Key key) const {
  const auto found = leaves_.find(get_leaf_key(key));
  return found == leaves_.end() ? nullptr : found->second;
}

Key Delta::prefetch_later_leaf(Key key) const {
  constexpr unsigned kDistance = 4;
  auto leaf = leaves_.lower_bound(key);
  for (unsigned count = 0; count < kDistance && leaf != leaves_.end(); ++count) ++leaf;
  if (leaf == leaves_.end()) return kKeyEnd;
  prefetch_object(*leaf->second);
  return leaf->first;
}

bool Delta::has_update_in_leaf(Key key) const {
  return find_next_key(get_leaf_key(key)) < get_leaf_key(key) + kLeafEntryCount;
}

bool Delta::has_trim_in_leaf(Key key) const {
  const auto trim = trims_.upper_bound(get_leaf_key(key));
  return trim != trims_.end() && trim->second.first_key < get_leaf_key(key) + kLeafEntryCount;
}

Version Delta::find_version(Key key) const {
  Version version;
  if (is_empty()) return version;
  if (const auto trim = trims_.upper_bound(key);
      trim != trims_.end() && trim->second.first_key <= key) {
    version.entry = trim->second.entry;
  }
  LeafUpdates* const leaf = find_leaf(key);
  if (leaf == nullptr || !leaf->contains(key)) return version;
  return select_version(leaf->get_version(key), version);
}

Run Delta::find_run(Key key) const {
  Run run{find_version(key), std::max(find_next_block_key(key), key + 1)};
  if (const auto trim = trims_.upper_bound(key); trim != trims_.end()) {
    const bool is_trimmed = trim->second.first_key <= key;
    run.end_key = std::min(run.end_key, is_trimmed ? trim->first : trim->second.first_key);
  }
  return run;
}

Key Delta::find_next_block_key(Key key) const {
  for (auto leaf = leaves_.lower_bound(get_leaf_key(key)); leaf != leaves_.end(); ++leaf) {
    const Key next_key = leaf->second->find_next_key(std::max(key, leaf->first));
    if (next_key != kKeyEnd) return next_key;
  }
  return kKeyEnd;
}

Key Delta::find_next_key(Key key) const {
  const auto trim = trims_.upper_bound(key);
  return std::min(find_next_block_key(key),
                  trim == trims_.end() ? kKeyEnd : std::max(trim->second.first_key, key));
}

Key Delta::get_last_key() const {
  return std::max(leaves_.empty() ? 0 : leaves_.rbegin()->first,
                  trims_.empty() ? 0 : trims_.rbegin()->first - 1);
}

std::size_t Delta::remove_some(std::size_t count_max) {
  const std::size_t leaf_count = std::min(leaves_.size(), count_max);
  auto leaf = leaves_.begin();
  for (std::size_t count = 0; count < leaf_count; ++count, ++leaf) {
    block_count_ -= leaf->second->get_versions().size();
    leaves_.get_allocator().delete_object(leaf->second);
  }
  leaves_.erase(leaves_.begin(), leaf);

  const std::size_t trim_count = std::min(trims_.size(), count_max);
  trims_.erase(trims_.begin(), std::next(trims_.begin(), trim_count));
  has_repair_ &= !leaves_.empty();
  return leaf_count + trim_count;
}

}  // namespace keel::store
