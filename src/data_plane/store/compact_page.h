#pragma once

#include <algorithm>
#include <array>

#include "common/base/prefetch.h"
#include "data_plane/store/format.h"

namespace keel::store {

// A lossless encoding of a page in 12.5 bytes an entry instead of 16. The sequences of a page
// mostly have few different high parts: one for each holder, and for each 268 million of its
// writes.
class CompactPage {
 public:
  // Returns false if the page has too many high parts.
  bool encode(const LeafPage& page) {
    std::uint32_t high_part_count = 0;
    std::uint32_t part_index = 0;
    for (unsigned index = 0; index < kLeafEntryCount; ++index) {
      const MapEntry& entry = page.entries[index];
      const std::uint64_t high_part = to_integer(entry.sequence) & ~kLowMask;
      if (index == 0 || high_parts_[part_index] != high_part) {
        const auto end = high_parts_.begin() + high_part_count;
        part_index = std::find(high_parts_.begin(), end, high_part) - high_parts_.begin();
        if (part_index == high_parts_.size()) return false;
        high_parts_[part_index] = high_part;
        high_part_count = std::max(high_part_count, part_index + 1);
      }
      entries_[index] = {entry.pointer.address, entry.pointer.checksum,
                         part_index << kLowBits |
                             static_cast<std::uint32_t>(to_integer(entry.sequence) & kLowMask)};
    }
    return true;
  }

  MapEntry get_entry(unsigned index) const {
    prefetch_bytes(&high_parts_, sizeof(high_parts_));
    const auto [address, checksum, sequence] = entries_[index];
    return {{address, checksum},
            Sequence{high_parts_[sequence >> kLowBits] | (sequence & kLowMask)}};
  }

  void decode(LeafPage& page) const {
    for (unsigned index = 0; index < kLeafEntryCount; ++index)
      page.entries[index] = get_entry(index);
  }

 private:
  static constexpr unsigned kLowBits = 28;
  static constexpr std::uint64_t kLowMask = (std::uint64_t{1} << kLowBits) - 1;

  struct Entry {
    Address address;
    std::uint32_t checksum;
    std::uint32_t sequence;  // The index of its high part, and its low part.
  };

  std::array<std::uint64_t, 1 << (32 - kLowBits)> high_parts_;
  std::array<Entry, kLeafEntryCount> entries_;
};

}  // namespace keel::store
