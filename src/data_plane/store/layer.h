#pragma once

#include <array>
#include <vector>

#include "data_plane/store/delta.h"
#include "data_plane/store/member_context.h"

namespace keel::store {

// One complete block map of a member: a snapshot, or the live blocks.
//
// A tree exists only for the state at a checkpoint. So a new fork has only deltas, and reads
// through its base until the next checkpoint gives it a reference to the base's tree.
class Layer {
 public:
  // Starts with the blocks of `base`, which from now on takes only repairs, or else empty.
  explicit Layer(MemberContext& context, Layer* base = nullptr);
  Layer(MemberContext& context, const StoredLayer& stored);
  Layer(const Layer&) = delete;
  Layer& operator=(const Layer&) = delete;

  // The blocks are those of this tree, with the versions of the deltas over them.
  const Subtree& get_root() const;
  Version find_delta_version(Key key) const;
  Run find_delta_run(Key key) const;

  Sequence get_sequence_max() const { return sequence_max_; }
  void raise_sequence_max(Sequence bound) { sequence_max_ = std::max(sequence_max_, bound); }
  std::size_t get_active_trim_count() const { return deltas_[active_index_].get_trims().size(); }
  bool is_empty() const;
  // Upper bounds: all data blocks, and those above previous_sequence.
  std::uint64_t count_allocated_blocks() const;
  std::uint64_t count_added_blocks() const;

  // Returns an estimate of the map pages that the write dirties. Unless the write had open paths,
  // update_page_demand must follow.
  std::uint64_t add_write(const StoredWrite& write, bool is_repair);
  void update_page_demand();
  // Counts the blocks that the deleted layer before this one added as this one's.
  void inherit_blocks(const Layer& previous);
  // Reserves the pages that the member's unsettled writes, up to `key_max`, may add.
  void set_open_paths(std::uint64_t path_count, Key key_max);

  // Freezes the active delta, once for each checkpoint that started after the layer's creation.
  void join_checkpoint();
  Layer* get_base() const { return base_; }
  bool has_forks() const { return !forks_.empty(); }
  Delta& get_frozen_delta() { return deltas_[active_index_ ^ 1]; }
  // `root` includes the frozen delta, which the caller then empties. The forks in the running
  // checkpoint take it too. Returns their count.
  std::size_t set_root(const Subtree& root, std::uint64_t added_block_count);
  std::uint64_t get_merged_block_count() const { return merged_block_count_; }

  SnapshotId snapshot_id{};
  Sequence sequence = kLiveLayer;
  Sequence previous_sequence{};  // Of the member's next older layer.
  bool has_repairs = false;      // See MemberStore::has_repairs.
  // No map page tells whether a block below it is lost, so this is never cleared. A fork inherits
  // it with its base's tree.
  bool may_have_lost_blocks = false;
  // The versions above it in the deltas came from the tail, and so after all earlier writes.
  Sequence merged_through{};

 private:
  std::uint64_t count_delta_blocks() const;

  MemberContext& context_;
  Layer* base_ = nullptr;
  Subtree root_;  // Empty while there is a base.
  std::array<Delta, 2> deltas_;
  unsigned active_index_ = 0;
  Sequence sequence_max_{};

  // The paths from the root to a leaf that checkpoints may have to create.
  std::uint64_t open_path_count_ = 0;
  std::array<std::uint64_t, 2> delta_path_counts_{};
  Key key_max_ = 0;
  std::uint64_t page_demand_ = 0;

  std::vector<Layer*> forks_;             // Those whose base this is.
  std::uint64_t merged_block_count_ = 0;  // The part of count_added_blocks() outside the deltas.
  std::uint64_t joined_checkpoint_count_;
  const std::uint64_t creation_checkpoint_count_;
};

// An update changes pages only on the paths to its first and last block.
inline unsigned count_paths(const Extent& extent) {
  return extent.first_block % kLeafEntryCount + extent.block_count > kLeafEntryCount ? 2 : 1;
}

}  // namespace keel::store
