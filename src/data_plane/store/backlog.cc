#include "data_plane/store/backlog.h"

#include <algorithm>

#include "common/base/prefetch.h"

namespace keel::store {

// Returns the index of the first entry whose key is at least `key`. Interpolation mostly reads one
// or two cache lines, where a binary search reads five.
std::size_t Backlog::find_index(const std::vector<Entry>& group, Key key) {
  constexpr unsigned kStepCountMax = 8;
  std::size_t index = group.size() * (key % (Key{1} << kGroupBits)) >> kGroupBits;
  for (unsigned count = 0; count < kStepCountMax; ++count) {
    if (index < group.size() && group[index].key < key) {
      ++index;
    } else if (index > 0 && group[index - 1].key >= key) {
      --index;
    } else {
      return index;
    }
  }
  return std::ranges::partition_point(group,
                                      [key](const Entry& entry) { return entry.key < key; }) -
         group.begin();
}

std::uint64_t Backlog::count_leaves(std::span<const Entry> entries) {
  std::uint64_t count = 0;
  Key previous_leaf = kKeyEnd;
  for (const Entry& entry : entries) {
    const Key leaf = entry.key / kLeafEntryCount;
    count += std::exchange(previous_leaf, leaf) != leaf ? 1 : 0;
  }
  return count;
}

std::optional<Backlog::Entry> Backlog::insert(const Entry& entry) {
  const Key key = entry.key;
  std::vector<Entry>& group = groups_[key >> kGroupBits];
  const std::size_t index = find_index(group, key);
  if (index < group.size() && group[index].key == key) {
    if (entry.version.sequence <= group[index].version.sequence) return entry;
    return std::exchange(group[index], entry);
  }
  const auto is_in_leaf = [&](std::size_t other_index) {
    return other_index < group.size() && (group[other_index].key ^ key) < kLeafEntryCount;
  };
  if (!is_in_leaf(index) && !is_in_leaf(index - 1)) ++leaf_count_;
  if (group.size() == group.capacity()) group.reserve(group.size() + group.size() / 4 + 2);
  group.insert(group.begin() + static_cast<std::ptrdiff_t>(index), entry);
  ++block_count_;
  return std::nullopt;
}

void Backlog::append_entries(std::span<const Entry> entries) {
  block_count_ += entries.size();
  leaf_count_ += count_leaves(entries);
  for (auto first = entries.begin(); first != entries.end();) {
    const Key group_key = Key{first->key} >> kGroupBits;
    const auto end = std::find_if(first, entries.end(), [group_key](const Entry& entry) {
      return Key{entry.key} >> kGroupBits != group_key;
    });
    groups_.try_emplace(groups_.end(), group_key, first, end);
    first = end;
  }
}

void Backlog::extract_entries(Key first_key, Key end_key, std::vector<Entry>& output) {
  output.clear();
  for (auto found = groups_.lower_bound(first_key >> kGroupBits);
       found != groups_.end() && found->first << kGroupBits < end_key; ++found) {
    std::vector<Entry>& group = found->second;
    const auto first = std::ranges::partition_point(
        group, [=](const Entry& entry) { return entry.key < first_key; });
    if (first == group.end()) continue;
    // A dense group is extracted leaf by leaf.
    const Key limit_key = group.size() <= kLeafEntryCount
                              ? end_key
                              : std::min<Key>(end_key, (first->key | (kLeafEntryCount - 1)) + 1);
    const auto end = std::partition_point(
        first, group.end(), [=](const Entry& entry) { return entry.key < limit_key; });
    output.assign(first, end);
    group.erase(first, end);
    if (group.empty()) groups_.erase(found);
    block_count_ -= output.size();
    leaf_count_ -= count_leaves(output);
    return;
  }
}

void Backlog::prefetch_group(Key key) const {
  const auto found = groups_.find(key >> kGroupBits);
  if (found == groups_.end()) return;
  const std::vector<Entry>& group = found->second;
  const std::size_t index = group.size() * (key % (Key{1} << kGroupBits)) >> kGroupBits;
  prefetch_bytes(&group[index], std::min<std::size_t>(group.size() - index, 32) * sizeof(Entry));
}

Version Backlog::find_version(Key key) const {
  const Version trim = trims.find_version(key);
  const auto found = groups_.find(key >> kGroupBits);
  if (found == groups_.end()) return trim;
  const std::vector<Entry>& group = found->second;
  const std::size_t index = find_index(group, key);
  if (index == group.size() || group[index].key != key) return trim;
  return select_version({group[index].version}, trim);
}

Run Backlog::find_run(Key key, Sequence after_sequence) const {
  Run run = trims.find_run(key);
  const auto found = groups_.lower_bound(key >> kGroupBits);
  if (found == groups_.end()) return run;
  const std::vector<Entry>& group = found->second;
  std::size_t index = found->first == key >> kGroupBits ? find_index(group, key) : 0;
  const std::size_t end_index = std::min(group.size(), index + kLeafEntryCount);
  while (index < end_index && group[index].version.sequence <= after_sequence) ++index;

  const Key next_key = index < group.size() ? group[index].key : (found->first + 1) << kGroupBits;
  if (next_key == key) return {select_version({group[index].version}, run.version), key + 1};
  run.end_key = std::min(run.end_key, next_key);
  return run;
}

std::size_t Backlog::count_leaf_entries(Key first_key) const {
  const auto found = groups_.find(first_key >> kGroupBits);
  if (found == groups_.end()) return 0;
  const std::vector<Entry>& group = found->second;
  const auto first = group.begin() + static_cast<std::ptrdiff_t>(find_index(group, first_key));
  return std::find_if(
             first, group.end(),
             [=](const Entry& entry) { return entry.key >= first_key + kLeafEntryCount; }) -
         first;
}

Key Backlog::find_end_key(Key first_key, std::uint64_t count) const {
  for (auto found = groups_.lower_bound(first_key >> kGroupBits); found != groups_.end(); ++found) {
    const std::vector<Entry>& group = found->second;
    const std::size_t index =
        found->first == first_key >> kGroupBits ? find_index(group, first_key) : 0;
    if (count <= group.size() - index)
      return (group[index + count - 1].key | (kLeafEntryCount - 1)) + 1;
    count -= group.size() - index;
  }
  return kKeyEnd;
}

}  // namespace keel::store
