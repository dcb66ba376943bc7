#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "data_plane/store/format.h"

namespace keel::bench {

struct AgedMember {
  MemberRecord record;
  std::uint64_t leaf_count = 0;  // Its first leaf_count MiB are written.
  MemberState state{};           // settled_through is raised to the sequences of those blocks.
};

// What a data block of an AgedStore holds.
struct AgedBlock {
  std::size_t member_index = 0;
  store::Key key = 0;
  bool is_replaced = false;  // By an entry of the backlog.
};

// Generates the metadata of a fully fragmented store, in about 1 s for each TiB. Consecutive blocks
// have scattered addresses, and the free blocks between them are isolated. The backlogs are in
// their steady state. All data blocks have the same checksum, and block `key` of a member has the
// sequence key / 16 + 1, or the next one in the backlog.
class AgedStore {
 public:
  using BlockWriter = std::function<void(store::Address, Bytes)>;

  // Throws std::invalid_argument if the members do not fit `device_block_count`.
  AgedStore(std::vector<AgedMember> members, std::uint64_t device_block_count,
            std::uint32_t data_checksum);

  // Passes all metadata blocks but the leaves to `write_block`.
  void write_metadata(StoreId store_id, const store::StoreState& state,
                      const BlockWriter& write_block) const;
  // A device either stores the leaves, or generates each one when it is read.
  bool is_leaf_address(store::Address address) const {
    return address >= leaf_address_ && address < page_address_;
  }
  void generate_leaf(store::Address address, store::LeafPage& leaf) const;

  // Returns nothing unless the generated store has data at `address`.
  std::optional<AgedBlock> find_block(store::Address address) const;
  // Returns the entry that follows `entry` in a generated leaf, at `index`.
  store::MapEntry predict_entry(store::MapEntry entry, unsigned index) const {
    const std::uint64_t address = entry.pointer.address + stride_;
    entry.pointer.address = address >= backlog_address_ ? address - modulus_ : address;
    if (index % kChunkBlockCount == 0) entry.sequence = get_successor(entry.sequence);
    return entry;
  }

 private:
  class Writer;

  // A leaf is merged with this many updates, and the next merge starts at each member's first leaf.
  static constexpr unsigned kLeafUpdateCountMax = 6;

  std::size_t find_member_index(std::uint64_t leaf_index) const;
  unsigned count_updates(std::size_t member_index, store::Key key) const;
  static store::Key get_updated_key(store::Key key, unsigned update_index);

  std::vector<AgedMember> members_;
  std::vector<std::uint64_t> first_leaf_indexes_;  // Of each member.
  std::uint32_t data_checksum_;
  std::uint64_t data_block_count_ = 0;
  // The n-th data block has the address data_address_ + n * stride_ % modulus_.
  std::uint64_t stride_ = 0;
  std::uint64_t inverse_stride_ = 0;
  std::uint64_t modulus_ = 0;
  // The log, the data of the trees and of the backlogs, the leaves and the other pages follow each
  // other.
  std::uint32_t log_segment_count_ = 0;
  std::uint64_t data_address_ = 0;
  std::uint64_t backlog_address_ = 0;
  std::uint64_t leaf_address_ = 0;
  std::uint64_t page_address_ = 0;
};

}  // namespace keel::bench
