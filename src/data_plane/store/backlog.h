#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/base/prefetch.h"
#include "data_plane/store/delta.h"
#include "data_plane/store/journal.h"

namespace keel::store {

// The updates of one layer that checkpoints have saved without merging them into its tree. They lie
// between the tree and the deltas. No entry is a repair, and only checkpoints change them.
class Backlog {
 public:
  struct Entry {
    Key key : kKeyBits;
    RunIndex run_index : Journal::kRunIndexBits;  // The entry holds a reference to that run.
    MapEntry version;
  };

  // Adds the size of its arrays, which are not in `memory`, to `heap_bytes`.
  Backlog(std::uint32_t backlog_id, std::pmr::memory_resource* memory, std::uint64_t& heap_bytes)
      : id(backlog_id), waiting_updates(memory), groups_(memory), heap_bytes_(heap_bytes) {}

  // Keeps the entry with the higher sequence, or the present one. Returns the other, if any.
  std::optional<Entry> insert(const Entry& entry);
  // `entries` are ascending, and above all present ones. They must include whole groups.
  void append_entries(std::span<const Entry> entries);
  // Moves a bounded number of the first entries in [first_key, end_key) to `output`, and none only
  // if there are none. Both keys are multiples of kLeafEntryCount.
  void extract_entries(Key first_key, Key end_key, std::vector<Entry>& output);

  // Start to load into the CPU's cache: what find_version() mostly needs, and then what insert()
  // needs too.
  void prefetch_group(Key key) const { prefetch_bytes(groups_.find_value(key >> kGroupBits), 1); }
  void prefetch_entries(Key key) const;
  Version find_version(Key key) const;
  // May show blocks up to `after_sequence` as never written, which makes the run longer.
  Run find_run(Key key, Sequence after_sequence) const;
  // Returns the end of the leaf that has the count-th entry from `first_key` on, or kKeyEnd.
  Key find_end_key(Key first_key, std::uint64_t count) const;

  std::size_t count_leaf_entries(Key first_key) const;
  std::uint64_t get_block_count() const { return block_count_; }
  // See Layer::update_page_demand.
  std::uint64_t count_paths() const {
    return leaf_count_ + 2 * waiting_updates.get_trims().size() + waiting_updates.get_block_count();
  }
  bool is_empty() const { return groups_.is_empty() && waiting_updates.is_empty(); }

  // Returns some consecutive entries, the first of which is the lowest from `key` on, or none.
  std::span<Entry> find_entries(Key key);

  const std::uint32_t id;
  Delta waiting_updates;  // Trims and repairs, only while the layer has a base.
  Sequence layer{};       // The layer's name as of the last checkpoint, unless it is deleted.
  bool is_deleted = false;

  // The state of the round-robin merge.
  Key next_key = 0;
  std::uint64_t peak_block_count = 0;  // Since next_key was last zero.
  double credit = 0;                   // In entries.
  std::uint64_t quota = 0;             // The entries that the running checkpoint merges.
  bool is_urgent = false;              // A fork or an import should soon get the tree.

 private:
  // A group has about 50 entries in a uniformly written map.
  static constexpr unsigned kGroupBits = 12;

  struct alignas(64) Group {
    // Returns false for five of six absent keys, which spares their cache miss in `entries`.
    bool may_contain(Key key) const { return (filters[get_leaf_index(key)] >> key % 16 & 1) != 0; }
    static unsigned get_leaf_index(Key key) { return key % (1 << kGroupBits) / kLeafEntryCount; }
    // Returns whether `key` is the first in its leaf.
    bool add_to_filter(Key key) {
      std::uint16_t& filter = filters[get_leaf_index(key)];
      return std::exchange(filter, filter | 1 << key % 16) == 0;
    }

    std::vector<Entry> entries;  // Not empty, and in the order of their keys.
    std::array<std::uint16_t, (1 << kGroupBits) / kLeafEntryCount> filters{};  // By leaf.
  };

  void reserve_entries(Group& group, std::size_t count);
  static std::size_t find_index(const std::vector<Entry>& group, Key key);

  RadixMap<Group> groups_;     // By key >> kGroupBits.
  std::uint64_t& heap_bytes_;  // Only an empty backlog is destroyed before its store.
  std::uint64_t block_count_ = 0;
  std::uint64_t leaf_count_ = 0;
};

}  // namespace keel::store
