#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "data_plane/replication/member.h"
#include "data_plane/store/store.h"
#include "data_plane/wire/corruption_id.h"

namespace keel::shard {

struct BlockRange {
  std::uint64_t first_block = 0;
  std::uint64_t end_block = 0;
};

// The blocks of one member that await repair: those whose data failed its last read, and
// the ranges in which some layer has blocks that were lost with a map page.
class CorruptBlocks {
 public:
  // At least this many of the blocks whose readers needed an identifier last keep it.
  static constexpr std::size_t kRetainedCountMin = 2048;

  // `first_id` should differ from the identifiers that the member used before a restart.
  explicit CorruptBlocks(wire::CorruptionId first_id) : last_id_(first_id) {}

  bool is_empty() const { return entries_.empty() && lost_ranges_.empty(); }
  // Returns up to kChunkBlockCount blocks from `first_block` on that are corrupt in any layer.
  std::vector<std::uint64_t> select_batch(std::uint64_t first_block) const;
  // Returns the first lost range, without its blocks below `first_block`.
  std::optional<BlockRange> find_lost_range(std::uint64_t first_block) const;

  // Also gives each corrupt or lost block in `read` the state kCorrupt, and its CorruptionId in
  // place of the checksum. If the list is full, only a read that `needs_id` displaces entries.
  void record_read(store::ReadOperation& read, const replication::Member& member,
                   bool needs_id = false);
  // A corrupt block of the tail stays listed until its write is settled and repaired, or discarded.
  void record_tail_read(const store::ReadOperation& read);
  // Returns nothing if `list` has no lost extent.
  std::optional<wire::CorruptionId> record_list(const store::ListOperation& list);
  // Forgets the blocks for which `extent` is at least as new as the corrupt version.
  void record_repair(const Extent& extent, Sequence layer);
  // After some lost blocks were repaired, the failure of the others is not yet final.
  void renew_loss_id() { loss_id_ = allocate_id(); }
  // Returns false if `range` was already listed.
  bool add_lost_range(BlockRange range);
  void erase_lost_range(const BlockRange& range);
  void erase_deleted_layers(const store::MemberStore& store);

  // Appends up to `count_max` ranges to `ranges`, the lost ones first.
  void export_ranges(MemberId member_id, std::size_t count_max,
                     std::vector<store::CorruptRange>& ranges) const;
  void restore_range(const store::CorruptRange& range);

 private:
  static constexpr std::size_t kEntryCountMax = 2 * kRetainedCountMin;

  struct Entry {
    Sequence sequence{};
    wire::CorruptionId id{};
    std::uint64_t request_number = 0;  // Of the last read that needed `id`, if any.
  };

  wire::CorruptionId allocate_id();
  // Returns the identifier to report for a failure of `operation` that has `id`.
  wire::CorruptionId get_reported_id(const store::Operation& operation, wire::CorruptionId id);
  wire::CorruptionId add_block(std::uint64_t block, Sequence layer, Sequence sequence,
                               bool needs_id);

  absl::btree_map<std::pair<std::uint64_t, Sequence>, Entry> entries_;  // By block and layer.
  // The first block of each range, by its end. No two ranges overlap or touch.
  absl::btree_map<std::uint64_t, std::uint64_t> lost_ranges_;
  wire::CorruptionId loss_id_{};  // Of all lost blocks. It changes when the ranges grow.
  wire::CorruptionId last_id_;
  std::uint64_t requested_block_count_ = 0;
};

}  // namespace keel::shard
