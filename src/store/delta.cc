#include "store/delta.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace keel::store {
namespace {

template <typename Map>
std::size_t remove_prefix(Map& map, std::size_t count_max) {
  const std::size_t count = std::min(map.size(), count_max);
  if (count == map.size()) {
    map.clear();
  } else {
    map.erase(map.begin(), std::next(map.begin(), count));
  }
  return count;
}

}  // namespace

Delta::Insertion Delta::add_block(Key key, const Version& version) {
  const auto [position, is_new] = blocks_.try_emplace(key, version);
  if (is_new) {
    const auto is_in_leaf = [key](auto neighbor) {
      return (neighbor->first ^ key) < kLeafEntryCount;
    };
    const auto next = std::next(position);
    return {.is_first_in_leaf = (next == blocks_.end() || !is_in_leaf(next)) &&
                                (position == blocks_.begin() || !is_in_leaf(std::prev(position)))};
  }
  if (!version.supersedes(position->second.entry)) return {version.entry.pointer.address};
  return {std::exchange(position->second, version).entry.pointer.address};
}

void Delta::add_trim(Key first_key, Key end_key, Sequence sequence) {
  absl::InlinedVector<std::pair<Key, Trim>, 8> pieces;
  const auto add_piece = [&pieces](Key piece_first_key, Key piece_end_key, Sequence highest) {
    if (piece_first_key >= piece_end_key) return;
    if (!pieces.empty() && pieces.back().second.sequence == highest) {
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
    add_piece(old.first_key, key, old.sequence);
    add_piece(key, old.first_key, sequence);
    const Key shared_end_key = std::min(old_end_key, end_key);
    add_piece(std::max(old.first_key, key), shared_end_key, std::max(old.sequence, sequence));
    add_piece(shared_end_key, old_end_key, old.sequence);
    key = shared_end_key;
  }
  add_piece(key, end_key, sequence);

  trims_.erase(first_overlap, overlap);
  trims_.insert(pieces.begin(), pieces.end());
}

Run Delta::find_run(Key key) const {
  Run run;
  if (is_empty()) return run;
  if (const auto trim = trims_.upper_bound(key); trim != trims_.end()) {
    const bool is_trimmed = trim->second.first_key <= key;
    run.end_key = is_trimmed ? trim->first : trim->second.first_key;
    if (is_trimmed) run.version.entry.sequence = trim->second.sequence;
  }
  if (const auto block = blocks_.lower_bound(key); block != blocks_.end()) {
    run.end_key = std::min(run.end_key, std::max(block->first, key + 1));
    if (block->first == key && block->second.supersedes(run.version.entry)) {
      run.version = block->second;
    }
  }
  return run;
}

Key Delta::find_next_key(Key key) const {
  const auto block = blocks_.lower_bound(key);
  const auto trim = trims_.upper_bound(key);
  return std::min(block == blocks_.end() ? kKeyEnd : block->first,
                  trim == trims_.end() ? kKeyEnd : std::max(trim->second.first_key, key));
}

Key Delta::get_last_key() const {
  return std::max(blocks_.empty() ? 0 : blocks_.rbegin()->first,
                  trims_.empty() ? 0 : trims_.rbegin()->first - 1);
}

std::size_t Delta::remove_some(std::size_t count_max) {
  return remove_prefix(blocks_, count_max) + remove_prefix(trims_, count_max);
}

Run MapView::find_delta_run(Key key) const {
  const Run active = active_delta.find_run(key);
  const Run frozen = frozen_delta.find_run(key);
  return {active.version.supersedes(frozen.version.entry) ? active.version : frozen.version,
          std::min(active.end_key, frozen.end_key)};
}

}  // namespace keel::store
