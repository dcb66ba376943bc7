#include "data_plane/store/delta.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/base/prefetch.h"

namespace keel::store {
namespace {

Key get_leaf_key(Key key) { return key - key % kLeafEntryCount; }

}  // namespace

LeafUpdates& Delta::ensure_leaf(Key key) {
  LeafUpdates*& leaf = leaves_.ensure_value(key / kLeafEntryCount);
  std::pmr::memory_resource* const memory = leaves_.get_memory();
  if (leaf == nullptr)
    leaf = std::pmr::polymorphic_allocator<>{memory}.new_object<LeafUpdates>(memory);
  return *leaf;
}

Delta::Insertion Delta::add_block(Key key, const Version& version) {
  LeafUpdates& leaf = ensure_leaf(key);
  repair_count_ += version.is_repair ? 1 : 0;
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
  LeafUpdates* const leaf = find_leaf(first_key);
  block_count_ -= leaf->get_versions().size();
  std::pmr::polymorphic_allocator<>{leaves_.get_memory()}.delete_object(leaf);
  leaves_.remove_value(first_key / kLeafEntryCount);
  if (leaves_.is_empty()) repair_count_ = 0;
}

bool Delta::move_trim_to(Delta& destination) {
  if (trims_.empty()) return false;
  const auto [end_key, trim] = *trims_.begin();
  destination.insert_trim(end_key, trim);
  trims_.erase(trims_.begin());
  return true;
}

void Delta::insert_trim(Key end_key, const Trim& trim) {
  absl::InlinedVector<std::pair<Key, Trim>, 8> pieces;
  const auto add_piece = [&pieces](Key piece_first_key, Key piece_end_key, const Trim& source) {
    if (piece_first_key >= piece_end_key) return;
    if (!pieces.empty() && pieces.back().second.entry == source.entry) {
      auto& [last_end_key, last] = pieces.back();
      last_end_key = piece_end_key;
      last.sequence_min = std::min(last.sequence_min, source.sequence_min);
    } else {
      pieces.push_back({piece_end_key, {piece_first_key, source.entry, source.sequence_min}});
    }
  };

  // Splits the union of the new trim and those it overlaps, keeping the higher sequence.
  const auto first_overlap = trims_.upper_bound(trim.first_key);
  auto overlap = first_overlap;
  Key key = trim.first_key;
  for (; overlap != trims_.end() && overlap->second.first_key < end_key; ++overlap) {
    const auto [old_end_key, old] = *overlap;
    add_piece(old.first_key, key, old);
    add_piece(key, old.first_key, trim);
    const Key shared_end_key = std::min(old_end_key, end_key);
    add_piece(std::max(old.first_key, key), shared_end_key,
              {.entry = select_version({trim.entry}, {old.entry}).entry,
               .sequence_min = std::min(trim.sequence_min, old.sequence_min)});
    add_piece(shared_end_key, old_end_key, old);
    key = shared_end_key;
  }
  add_piece(key, end_key, trim);

  trims_.erase(first_overlap, overlap);
  trims_.insert(pieces.begin(), pieces.end());
}

LeafUpdates* Delta::find_leaf(Key key) const {
  LeafUpdates* const* const leaf = leaves_.find_value(key / kLeafEntryCount);
  return leaf == nullptr ? nullptr : *leaf;
}

Key Delta::prefetch_next_leaf(Key key) const {
  const auto [index, leaf] = leaves_.find_next_item(key / kLeafEntryCount + 1);
  if (leaf == nullptr) return kKeyEnd;
  prefetch_object(**leaf);
  return index * kLeafEntryCount;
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
  for (auto leaf = leaves_.find_next_item(key / kLeafEntryCount); leaf.value != nullptr;
       leaf = leaves_.find_next_item(leaf.index + 1)) {
    const Key next_key = (*leaf.value)->find_next_key(std::max(key, leaf.index * kLeafEntryCount));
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
  return std::max(leaves_.get_last_index() * kLeafEntryCount,
                  trims_.empty() ? 0 : trims_.rbegin()->first - 1);
}

std::size_t Delta::remove_some(std::size_t count_max) {
  std::size_t leaf_count = 0;
  for (; leaf_count < count_max && !leaves_.is_empty(); ++leaf_count)
    remove_leaf(leaves_.get_last_index() * kLeafEntryCount);

  const std::size_t trim_count = std::min(trims_.size(), count_max);
  trims_.erase(trims_.begin(), std::next(trims_.begin(), trim_count));
  return leaf_count + trim_count;
}

}  // namespace keel::store
