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

void Backlog::reserve_entries(Group& group, std::size_t count) {
  heap_bytes_ -= group.entries.capacity() * sizeof(Entry);
  group.entries.reserve(count);
  heap_bytes_ += group.entries.capacity() * sizeof(Entry);
}

std::optional<Backlog::Entry> Backlog::insert(const Entry& entry) {
  const Key key = entry.key;
  Group& owner = groups_.ensure_value(key >> kGroupBits);
  std::vector<Entry>& group = owner.entries;
  const std::size_t index = find_index(group, key);
  if (index < group.size() && group[index].key == key) {
    if (entry.version.sequence <= group[index].version.sequence) return entry;
    return std::exchange(group[index], entry);
  }
  if (owner.add_to_filter(key)) ++leaf_count_;
  if (group.size() == group.capacity()) reserve_entries(owner, group.size() + group.size() / 8 + 2);
  group.insert(group.begin() + static_cast<std::ptrdiff_t>(index), entry);
  ++block_count_;
  return std::nullopt;
}

void Backlog::append_entries(std::span<const Entry> entries) {
  block_count_ += entries.size();
  for (auto first = entries.begin(); first != entries.end();) {
    const Key group_key = Key{first->key} >> kGroupBits;
    const auto end = std::find_if(first, entries.end(), [group_key](const Entry& entry) {
      return Key{entry.key} >> kGroupBits != group_key;
    });
    Group& group = groups_.ensure_value(group_key);
    reserve_entries(group, end - first);
    group.entries.assign(first, end);
    for (; first != end; ++first) leaf_count_ += group.add_to_filter(first->key) ? 1 : 0;
  }
}

void Backlog::extract_entries(Key first_key, Key end_key, std::vector<Entry>& output) {
  output.clear();
  for (auto found = groups_.find_next_item(first_key >> kGroupBits);
       found.value != nullptr && found.index << kGroupBits < end_key;
       found = groups_.find_next_item(found.index + 1)) {
    std::vector<Entry>& group = found.value->entries;
    const std::size_t index =
        found.index == first_key >> kGroupBits ? find_index(group, first_key) : 0;
    const auto first = group.begin() + static_cast<std::ptrdiff_t>(index);
    if (first == group.end()) continue;
    // A dense group is extracted leaf by leaf.
    const Key limit_key = group.size() <= kLeafEntryCount
                              ? end_key
                              : std::min<Key>(end_key, (first->key | (kLeafEntryCount - 1)) + 1);
    const auto end = std::partition_point(
        first, group.end(), [=](const Entry& entry) { return entry.key < limit_key; });
    output.assign(first, end);
    group.erase(first, end);
    for (const Entry& entry : output) {
      if (std::exchange(found.value->filters[Group::get_leaf_index(entry.key)], 0) != 0)
        --leaf_count_;
    }
    if (group.empty()) {
      heap_bytes_ -= group.capacity() * sizeof(Entry);
      groups_.remove_value(found.index);
    }
    block_count_ -= output.size();
    return;
  }
}

std::span<Backlog::Entry> Backlog::find_entries(Key key) {
  for (auto found = groups_.find_next_item(key >> kGroupBits); found.value != nullptr;
       found = groups_.find_next_item(found.index + 1)) {
    std::vector<Entry>& group = found.value->entries;
    const std::size_t index = found.index == key >> kGroupBits ? find_index(group, key) : 0;
    if (index < group.size()) return std::span{group}.subspan(index);
  }
  return {};
}

void Backlog::prefetch_entries(Key key) const {
  const Group* const found = groups_.find_value(key >> kGroupBits);
  if (found == nullptr) return;
  const std::vector<Entry>& group = found->entries;
  const std::size_t index = group.size() * (key % (Key{1} << kGroupBits)) >> kGroupBits;
  prefetch_bytes(&group[index], std::min<std::size_t>(group.size() - index, 32) * sizeof(Entry));
}

Version Backlog::find_version(Key key) const {
  const Version waiting = waiting_updates.find_version(key);
  const Group* const found = groups_.find_value(key >> kGroupBits);
  if (found == nullptr || !found->may_contain(key)) return waiting;
  const std::vector<Entry>& group = found->entries;
  const std::size_t index = find_index(group, key);
  if (index == group.size() || group[index].key != key) return waiting;
  return select_version({group[index].version}, waiting);
}

Run Backlog::find_run(Key key, Sequence after_sequence) const {
  Run run = waiting_updates.find_run(key);
  const auto found = groups_.find_next_item(key >> kGroupBits);
  if (found.value == nullptr) return run;
  const std::vector<Entry>& group = found.value->entries;
  std::size_t index = found.index == key >> kGroupBits ? find_index(group, key) : 0;
  const std::size_t end_index = std::min(group.size(), index + kLeafEntryCount);
  while (index < end_index && group[index].version.sequence <= after_sequence) ++index;

  const Key next_key = index < group.size() ? group[index].key : (found.index + 1) << kGroupBits;
  if (next_key == key) return {select_version({group[index].version}, run.version), key + 1};
  run.end_key = std::min(run.end_key, next_key);
  return run;
}

std::size_t Backlog::count_leaf_entries(Key first_key) const {
  const Group* const found = groups_.find_value(first_key >> kGroupBits);
  if (found == nullptr) return 0;
  const std::vector<Entry>& group = found->entries;
  const auto first = group.begin() + static_cast<std::ptrdiff_t>(find_index(group, first_key));
  return std::find_if(
             first, group.end(),
             [=](const Entry& entry) { return entry.key >= first_key + kLeafEntryCount; }) -
         first;
}

Key Backlog::find_end_key(Key first_key, std::uint64_t count) const {
  for (auto found = groups_.find_next_item(first_key >> kGroupBits); found.value != nullptr;
       found = groups_.find_next_item(found.index + 1)) {
    const std::vector<Entry>& group = found.value->entries;
    const std::size_t index =
        found.index == first_key >> kGroupBits ? find_index(group, first_key) : 0;
    if (count <= group.size() - index)
      return (group[index + count - 1].key | (kLeafEntryCount - 1)) + 1;
    count -= group.size() - index;
  }
  return kKeyEnd;
}

}  // namespace keel::store
