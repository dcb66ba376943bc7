#pragma once

#include <vector>

#include "data_plane/store/backlog_planner.h"

namespace keel::store {

// Does a checkpoint's work on backlogs. Before any tree changes, it leaves in each frozen delta
// exactly what the checkpoint merges: it *defers* the updates of sparsely updated leaves to the
// backlog, and *recalls* some of the backlog. Each move is a slot in the journal.
//
// Afterwards, a layer has no backlog exactly if the merge will give it a tree with all its updates.
class BacklogUpdater {
 public:
  explicit BacklogUpdater(Components& store) : store_(store) {}

  // Call these in order. The checkpoint starts after the first, and merges after the second.
  Task plan_checkpoint(CheckpointMode mode);
  Task select_updates(bool has_many_leaves);
  Task finish_checkpoint();
  // Appends a StoredBacklog and its waiting updates for each backlog.
  Task encode_backlogs(std::vector<std::byte>& output);

  // Whether some layer has waited for the tree of its base since the last checkpoint.
  bool has_waiting_fork() const { return has_waiting_fork_; }
  // And has trims, repairs or a long chain of bases, which should not wait.
  bool has_urgent_fork() const { return has_urgent_fork_; }

 private:
  Task rewrite_journal();
  Task select_member_updates(const Member::Image& image, const MemberRecord& record);
  Task select_layer_updates(Layer& layer);
  Task defer_all_updates(Layer& layer);
  Task recall_due_updates(Layer& layer, bool recalls_all);
  Task sort_leaves(Layer& layer, bool can_defer);

  // Returns the estimated CPU time.
  Duration defer_leaf(Layer& layer, Key first_key);
  // Frees the blocks that are older than `trim_sequence` instead of moving them.
  Task recall_range(Layer& layer, Key first_key, Key end_key, Sequence trim_sequence = {});
  Task recall_repairs(Backlog& backlog, Delta* destination);
  void retire_block(Address address);
  Task discard_layer(Layer& layer);

  Backlog& ensure_backlog(Layer& layer);
  void destroy_backlog(Layer& layer);
  void add_slot(const Backlog& backlog, Key key, const MapEntry& entry);
  Task write_slots(std::size_t count_min);

  Components& store_;
  BacklogPlanner planner_{store_};
  CheckpointMode mode_{};
  bool is_deferring_ = false;  // In the running checkpoint.
  bool can_defer_ = false;     // For the current member.
  bool has_waiting_fork_ = false;
  bool has_urgent_fork_ = false;
  std::uint64_t deferred_count_ = 0;
  std::uint32_t last_id_ = 0;
  std::vector<JournalSlot> slots_;  // Those that are in no page yet.
  std::vector<Backlog::Entry> entries_;
};

}  // namespace keel::store
