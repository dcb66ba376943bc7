#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "store/member_store.h"
#include "wire/messages.h"

namespace keel::node {

// The settled blocks of one member that failed their last read and await repair.
class CorruptBlocks {
 public:
  // `first_id` should differ from the identifiers that the member used before a restart.
  explicit CorruptBlocks(wire::CorruptionId first_id) : last_id_(first_id) {}

  bool is_empty() const { return entries_.empty(); }
  bool contains(std::uint64_t block, Sequence layer) const {
    return entries_.contains({block, layer});
  }
  // Returns up to kChunkBlockCount blocks from `first_block` on that are corrupt in any layer.
  std::vector<std::uint64_t> select_batch(std::uint64_t first_block) const;

  // Also replaces the checksum of each corrupt block in `read` with its CorruptionId.
  void record_read(store::ReadOperation& read);
  // Forgets the blocks for which `extent` is at least as new as the corrupt version.
  void record_repair(const store::Extent& extent, Sequence layer);
  void forget_deleted_layers(const store::MemberStore& store);

 private:
  static constexpr std::size_t kEntryCountMax = 4096;

  struct Entry {
    Sequence sequence{};
    wire::CorruptionId id{};
  };

  absl::btree_map<std::pair<std::uint64_t, Sequence>, Entry> entries_;  // By block and layer.
  wire::CorruptionId last_id_;
};

}  // namespace keel::node
