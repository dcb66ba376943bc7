#pragma once

#include <array>
#include <memory>
#include <set>
#include <vector>

#include "data_plane/store/backlog.h"
#include "data_plane/store/member_context.h"

namespace keel::store {

// One complete block map of a member: a snapshot, or the live blocks.
//
// A tree exists only for the state at a checkpoint, and lacks the updates in the backlog. So a new
// fork has no tree, and reads through its base until a checkpoint has merged all updates of the
// base. That checkpoint gives it a reference to the base's tree.
class Layer : public ListNode<> {
 public:
  // A lookup searches the updates of each base.
  static constexpr unsigned kBaseCountTarget = 4;

  // Starts with the blocks of `base`, which from now on takes only repairs, or else empty.
  Layer(MemberContext& context, MemberId owner_id, Layer* base = nullptr);
  Layer(MemberContext& context, MemberId owner_id, const StoredLayer& stored);
  Layer(const Layer&) = delete;
  Layer& operator=(const Layer&) = delete;

  // The blocks are those of this tree, with the versions of the backlogs and deltas over them.
  const Subtree& get_root() const;
  Version find_delta_version(Key key) const;
  // Starts to load what that needs of the backlogs into the CPU's cache.
  void prefetch_backlogs(Key key) const;
  // May show blocks up to `after_sequence` as never written.
  Run find_delta_run(Key key, Sequence after_sequence) const;

  Sequence get_sequence_max() const { return sequence_max_; }
  void raise_sequence_max(Sequence bound) { sequence_max_ = std::max(sequence_max_, bound); }
  // The trims that the running checkpoint does not merge.
  std::size_t count_waiting_trims() const;
  bool is_empty() const;
  // Upper bounds: all data blocks, and those above previous_sequence.
  std::uint64_t count_allocated_blocks() const;
  std::uint64_t count_added_blocks() const;

  // Returns an estimate of the map pages that the write dirties. Unless the write had open paths,
  // update_page_demand must follow.
  std::uint64_t add_write(const StoredWrite& write, bool is_repair);
  void update_page_demand();
  // Whether further repairs would soon have one checkpoint merge the long backlogs of the bases.
  bool has_many_waiting_repairs() const;
  // Counts the blocks that the deleted layer before this one added as this one's.
  void inherit_blocks(const Layer& previous);
  // Reserves the pages that the member's unsettled writes, up to `key_max`, may add.
  void set_open_paths(std::uint64_t path_count, Key key_max);

  // Freezes the active delta, once for each checkpoint that started after the layer's creation.
  void join_checkpoint();
  Layer* get_base() const { return base_; }
  unsigned count_bases() const;
  bool has_forks() const { return !forks_.empty(); }
  // Adds the members of this layer and of all that read through it.
  void list_readers(std::set<MemberId>& member_ids) const;
  Delta& get_frozen_delta() { return deltas_[active_index_ ^ 1]; }
  // `root` includes the frozen delta, which the caller then empties. Unless the layer has a
  // backlog, the forks in the running checkpoint take it too. Returns their count.
  std::size_t set_root(const Subtree& root, std::uint64_t added_block_count);
  // Releases the pages that were reserved for the frozen delta, which is merged or deferred.
  void release_frozen_paths();
  // Leaves a deleted layer with only its own updates.
  void leave_base();
  // Has the next checkpoint merge all updates of this layer and its bases, however long that takes.
  void require_complete_tree();
  // Whether that would merge more of their backlogs than a checkpoint should.
  bool has_long_backlogs() const;
  // Has the next checkpoints merge those backlogs, each as much as it should.
  void mark_backlogs_urgent();
  StoredLayer encode(SnapshotId frozen_snapshot_id, Sequence frozen_sequence) const;

  Backlog* get_backlog() const { return backlog_.get(); }
  Backlog& create_backlog(std::uint32_t id);
  void destroy_backlog() { backlog_.reset(); }
  // Recovery calls these in order: for each update in the backlog, for the base, and at last.
  void restore_bounds(Sequence update_sequence, Key key) {
    raise_sequence_max(update_sequence);
    merged_through = sequence_max_;
    key_max_ = std::max(key_max_, key);
  }
  void restore_base(Layer& base);
  void finish_restore();

  const MemberId member_id;
  SnapshotId snapshot_id{};
  Sequence sequence = kLiveLayer;
  Sequence previous_sequence{};  // Of the member's next older layer.
  bool has_repairs = false;      // See MemberStore::has_repairs.
  // No map page tells whether a block below it is lost, so this is never cleared. A fork inherits
  // it with its base's tree.
  bool may_have_lost_blocks = false;
  // The versions above it in the deltas came from the tail, and so after all earlier writes.
  Sequence merged_through{};
  // For BacklogUpdater.
  bool needs_complete_tree = false;
  std::uint64_t selected_checkpoint_count = 0;

 private:
  std::uint64_t count_delta_blocks() const;
  std::uint64_t count_waiting_repairs() const;
  bool can_defer_repair() const;

  MemberContext& context_;
  Layer* base_ = nullptr;
  Subtree root_;  // Empty while there is a base.
  std::unique_ptr<Backlog> backlog_;
  std::array<Delta, 2> deltas_;
  unsigned active_index_ = 0;
  Sequence sequence_max_{};

  // The paths from the root to a leaf that checkpoints may have to create.
  std::uint64_t open_path_count_ = 0;
  std::array<std::uint64_t, 2> delta_path_counts_{};
  std::uint64_t backlog_path_count_ = 0;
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
