#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <bit>
#include <memory_resource>

#include "data_plane/store/bit_count.h"
#include "data_plane/store/format.h"

namespace keel::store {

// The data or the trim that one update gave a block.
struct Version {
  MapEntry entry;
  bool is_repair = false;

  // Whether this version replaces `older`, which was applied before it. The higher sequence wins.
  // Among equal sequences, the ascending order is: lost, trimmed, data, repaired data.
  bool supersedes(const MapEntry& older) const {
    if (entry.sequence != older.sequence) return entry.sequence > older.sequence;
    if (older.is_lost()) return !entry.is_lost();
    return entry.has_address() && (is_repair || !older.has_address());
  }
};

inline Version select_version(const Version& newer, const Version& older) {
  return newer.supersedes(older.entry) ? newer : older;
}

// The versions that a delta holds for one leaf. A bitmap tells which keys have one, and where it
// is, so a lookup or an insertion touches few cache lines. Only the low bits of a key count.
class LeafUpdates {
 public:
  explicit LeafUpdates(std::pmr::memory_resource* memory)
      : versions_(std::pmr::polymorphic_allocator<Version>{memory}) {}

  std::span<const Version> get_versions() const { return {versions_.data(), versions_.size()}; }
  bool contains(Key key) const { return (bitmap_[get_word_index(key)] & get_bit(key)) != 0; }
  // Requires contains(key).
  Version& get_version(Key key) { return versions_[count_lower_keys(key)]; }

  // Requires !contains(key).
  void insert(Key key, const Version& version) {
    bitmap_[get_word_index(key)] |= get_bit(key);
    versions_.insert(versions_.begin() + count_lower_keys(key), version);
  }

  // Returns the lowest key with a version that is at least `key`, or kKeyEnd.
  Key find_next_key(Key key) const {
    do {
      const std::uint64_t bits = bitmap_[get_word_index(key)] >> key % kWordBits;
      if (bits != 0) return key + std::countr_zero(bits);
      key = (key | (kWordBits - 1)) + 1;
    } while (key % kLeafEntryCount != 0);
    return kKeyEnd;
  }

  bool has_recalled_version = false;  // See Delta::add_recalled_block.

 private:
  static constexpr unsigned kWordBits = 64;

  static std::size_t get_word_index(Key key) { return key % kLeafEntryCount / kWordBits; }
  static std::uint64_t get_bit(Key key) { return std::uint64_t{1} << key % kWordBits; }

  unsigned count_lower_keys(Key key) const {
    unsigned count = count_bits(bitmap_[get_word_index(key)] & (get_bit(key) - 1));
    for (std::size_t index = 0; index < get_word_index(key); ++index) {
      count += count_bits(bitmap_[index]);
    }
    return count;
  }

  std::array<std::uint64_t, kLeafEntryCount / kWordBits> bitmap_{};
  // In the order of their keys.
  absl::InlinedVector<Version, 1, std::pmr::polymorphic_allocator<Version>> versions_;
};

}  // namespace keel::store
