#pragma once

#include <vector>

#include "data_plane/store/backlog_updater.h"
#include "data_plane/store/checkpoint_pacer.h"
#include "data_plane/store/plane_writer.h"
#include "data_plane/store/tree_importer.h"

namespace keel::store {

// Saves the exact state of the store at one log position, while mutations continue. A checkpoint
// truncates the log, and frees the blocks that were replaced before it started.
class Checkpointer {
 public:
  explicit Checkpointer(Components& store) : store_(store) {}

  // Has a checkpoint start a second after the last call, so that an idle store frees its replaced
  // blocks, and so that recovery can tell corruption of the last commit from a torn write.
  void schedule() { is_scheduled_ = true; }
  // Has a checkpoint start as soon as none is running.
  void request_checkpoint() { garbage_deadline_ = kImmediately; }
  bool reclaim_space();
  // Whether a journal holds work for later checkpoints.
  bool has_deferred_work() const;
  void set_corrupt_ranges(std::vector<CorruptRange> ranges);
  void import_blocks(ImportOperation& operation) { tree_importer_.enqueue(operation); }

  // Returns when the next checkpoint is due, provided that none is running.
  TimePoint get_deadline() const;
  // Turns the calls of schedule() and new garbage into deadlines. It must precede poll().
  void start_timers(TimePoint now);
  // Starts a checkpoint if one is due and none is running.
  void poll(TimePoint now);

  // Returns 1, or up to 6 as the checkpoint falls behind: a full log would stop all commits.
  unsigned get_pace() const;
  Duration get_write_delay() const;
  // Returns when the running checkpoint may have its next slice.
  TimePoint get_resume_time() const { return pacer_.get_resume_time(); }
  // Each poll of the store calls it.
  void update_pacer(TimePoint now);

 private:
  bool needs_timer() const;
  bool is_space_short() const;
  std::uint64_t estimate_leaf_writes() const;
  std::uint64_t count_committed_log_blocks() const;
  std::uint64_t get_update_count_target() const;

  CheckpointMode select_mode(TimePoint now);
  Task write_checkpoint(CheckpointMode mode);
  Task write_bucket(std::size_t bucket_index);
  Task collect_garbage();
  Task write_root(StoreState state);
  Task advance_log(LogPosition position);
  Task free_retired_blocks();

  Components& store_;
  LeakCollector leak_collector_{store_};
  TreeMerger tree_merger_{store_, leak_collector_};
  TreeImporter tree_importer_{store_, tree_merger_};
  BacklogUpdater backlog_updater_{store_};
  PlaneWriter plane_writer_{store_};
  CheckpointPacer pacer_;
  std::vector<std::byte> chain_bytes_;
  std::uint64_t frozen_leaf_count_ = 0;  // estimate_leaf_writes() while the checkpoint merges them.
  bool is_reclaiming_ = false;           // The next checkpoint is CheckpointMode::kComplete.
  bool is_awaited_ = false;  // Writes, a repair or an import may wait for the running checkpoint.
  bool is_scheduled_ = false;
  // store_.corrupt_ranges has gained a member, or a block, since a checkpoint last wrote it.
  bool has_new_corrupt_member_ = false;
  bool has_new_corrupt_block_ = false;
  TimePoint start_time_;  // Of the last checkpoint.
  TimePoint idle_deadline_ = kNever;
  TimePoint garbage_deadline_ = kNever;
};

}  // namespace keel::store
