#include "data_plane/store/checkpointer.h"

#include <algorithm>
#include <cstring>
#include <tuple>

#include "data_plane/store/codec.h"
#include "data_plane/store/metadata_writer.h"
#include "data_plane/store/superblock.h"
#include "data_plane/store/write_delay.h"

namespace keel::store {
namespace {

constexpr Duration kCheckpointDelay = 1s;
// For each block of the log, which bounds the space that replaced blocks occupy, and for each page
// of the cache, which bounds the memory of the deltas.
constexpr std::uint64_t kUpdateCountPerPage = 8;
constexpr std::uint64_t kDeltaPageCountMin = 4096;
constexpr std::uint64_t kEarlyUpdateCountMin = 4096;
// Batches of TreeMerger::collect_garbage per checkpoint.
constexpr unsigned kGarbageBatchCountMin = 4;
constexpr unsigned kGarbageBatchCountMax = 512;
constexpr std::size_t kFreeBatchSize = 64;
// Somewhat more than this many deferred updates share the write of a leaf.
constexpr std::uint64_t kDeferredLeafCountPerWrite = 4;

// Whether one of the ascending `ranges` includes all blocks of `range`.
bool is_covered(const CorruptRange& range, std::span<const CorruptRange> ranges) {
  const auto get_key = [](const CorruptRange& entry) {
    return std::tuple{entry.member_id, entry.kind, entry.first_block + entry.block_count};
  };
  const auto found = std::ranges::lower_bound(ranges, get_key(range), {}, get_key);
  return found != ranges.end() && found->member_id == range.member_id &&
         found->kind == range.kind && found->first_block <= range.first_block;
}

}  // namespace

// ---- When ----

bool Checkpointer::needs_timer() const {
  return is_scheduled_ ||
         (garbage_deadline_ == kNever && store_.member_context.changes.has_garbage);
}

// Whether free space might run out before a checkpoint has returned what the updates replaced.
bool Checkpointer::is_space_short() const {
  const std::uint64_t recoverable_count = store_.member_context.changes.update_count +
                                          store_.backlogs.block_count +
                                          2 * store_.allocator.get_page_demand();
  return store_.allocator.get_usage().free_block_count < 2 * recoverable_count + kChunkBlockCount;
}

bool Checkpointer::has_deferred_work() const {
  return !store_.backlogs.layers.empty() || !store_.reference_counts.get_journal().is_empty();
}

// Of the next checkpoint.
std::uint64_t Checkpointer::estimate_leaf_writes() const {
  const Changes& changes = store_.member_context.changes;
  const std::uint64_t deferred_count = changes.deferrable_leaf_count;
  if (deferred_count < store_.journal_threshold) return changes.dirty_leaf_count;
  return changes.dirty_leaf_count - deferred_count + deferred_count / kDeferredLeafCountPerWrite;
}

// The log blocks in use, and those that other volumes' commits will use while the dirty map pages
// are written. Half a log of pages needs no allowance: that is the map of a densely written device.
std::uint64_t Checkpointer::count_committed_log_blocks() const {
  const LogWriter& log = store_.log_writer;
  const std::uint64_t page_count =
      estimate_leaf_writes() + frozen_leaf_count_ -
      std::min(frozen_leaf_count_, tree_merger_.get_merged_leaf_count());
  return log.get_used_block_count() + page_count - std::min(page_count, log.get_block_count() / 2);
}

std::uint64_t Checkpointer::get_update_count_target() const {
  return kUpdateCountPerPage * std::min(store_.allocator.get_nominal_log_block_count(),
                                        std::max(store_.cache.get_capacity(), kDeltaPageCountMin));
}

TimePoint Checkpointer::get_deadline() const {
  const Changes& changes = store_.member_context.changes;
  const LogWriter& log = store_.log_writer;
  // While growth delays writers, returning the replaced blocks is the faster way to space.
  const bool can_relieve_growth =
      changes.update_count >= std::max(get_update_count_target() / 16, kEarlyUpdateCountMin) &&
      store_.allocator.get_write_delay() > Duration{};
  const bool is_due = 2 * count_committed_log_blocks() >= log.get_block_count() ||
                      changes.update_count >= get_update_count_target() || can_relieve_growth ||
                      changes.has_slow_delta || !store_.garbage.empty() || is_reclaiming_ ||
                      leak_collector_.has_work() || backlog_updater_.has_urgent_fork() ||
                      tree_importer_.has_queued_operation() ||
                      ((changes.update_count > 0 || has_deferred_work()) && is_space_short());
  return is_due || needs_timer() ? kImmediately : std::min(idle_deadline_, garbage_deadline_);
}

bool Checkpointer::reclaim_space() {
  const Changes& changes = store_.member_context.changes;
  const bool has_changes = changes.update_count > 0 || changes.has_garbage || has_deferred_work();
  is_reclaiming_ |= has_changes;
  return has_changes || !store_.garbage.empty() || leak_collector_.has_work() ||
         !store_.runner.is_idle();
}

void Checkpointer::set_corrupt_ranges(std::vector<CorruptRange> ranges) {
  if (ranges != store_.corrupt_ranges) {
    MemberId previous_id{};
    for (const CorruptRange& range : ranges) {
      if (std::exchange(previous_id, range.member_id) == range.member_id) continue;
      has_new_corrupt_member_ |= !std::ranges::binary_search(store_.corrupt_ranges, range.member_id,
                                                             {}, &CorruptRange::member_id);
    }
    has_new_corrupt_block_ |= !std::ranges::all_of(ranges, [this](const CorruptRange& range) {
      return is_covered(range, store_.corrupt_ranges);
    });
    store_.corrupt_ranges = std::move(ranges);
    schedule();
  }
  // Continuous writes postpone a scheduled checkpoint. One that starts during a read outage might
  // discard map pages, so the list is no reason to start it then.
  if (store_.io_queue.has_recent_temporary_error()) return;
  if (has_new_corrupt_member_) request_checkpoint();
  // The delay bounds the rate of checkpoints while the scrubber finds one block after another.
  if (has_new_corrupt_block_)
    garbage_deadline_ = std::min(garbage_deadline_, store_.io_queue.get_time() + kCheckpointDelay);
}

void Checkpointer::start_timers(TimePoint now) {
  if (std::exchange(is_scheduled_, false)) idle_deadline_ = now + kCheckpointDelay;
  if (needs_timer()) garbage_deadline_ = now + kCheckpointDelay;
}

void Checkpointer::poll(TimePoint now) {
  if (!store_.runner.is_idle() || get_deadline() > now) return;
  // Lone writes take a log block each. See journal/lone-requests.md.
  const LogWriter& log = store_.log_writer;
  if (now - std::exchange(start_time_, now) < kCheckpointDelay &&
      2 * log.get_used_block_count() >= log.get_block_count())
    store_.allocator.request_larger_log();
  store_.runner.start(write_checkpoint(select_mode(now)));
}

CheckpointMode Checkpointer::select_mode(TimePoint now) {
  if (std::exchange(is_reclaiming_, false) || is_space_short()) return CheckpointMode::kComplete;
  return idle_deadline_ <= now ? CheckpointMode::kIdle : CheckpointMode::kProportional;
}

unsigned Checkpointer::get_pace() const {
  // One step for each used sixteenth of the log beyond nine. A checkpoint starts at eight.
  const LogWriter& log = store_.log_writer;
  const std::uint64_t sixteenth_count = 16 * log.get_used_block_count() / log.get_block_count();
  const std::uint64_t log_pace = std::clamp<std::uint64_t>(sixteenth_count, 9, 14) - 8;
  // Or one for each third of the updates that start the next checkpoint.
  const std::uint64_t third_count =
      3 * store_.member_context.changes.update_count / get_update_count_target();
  // Or one for each log's worth of deferred updates, which take few log blocks for their merges.
  const std::uint64_t deferred_count =
      store_.backlogs.layers.empty() ? 0 : store_.member_context.changes.deferrable_leaf_count;
  const std::uint64_t deferred_pace = 1 + deferred_count / log.get_block_count();
  return std::max(log_pace, std::min<std::uint64_t>(std::max(third_count, deferred_pace), 6));
}

void Checkpointer::update_pacer(TimePoint now) {
  const std::uint64_t page_count = store_.cache.get_submitted_page_count();
  pacer_.record_writes(page_count, store_.io_queue.get_written_block_count() - page_count, now);
  if (pacer_.get_resume_time() > now && (is_awaited_ || is_reclaiming_ || get_pace() > 1 ||
                                         get_write_delay() > Duration{} || is_space_short()))
    pacer_.cancel_debt();
}

// The last eighth of the log is for reserved writes.
Duration Checkpointer::get_write_delay() const {
  const LogWriter& log = store_.log_writer;
  const std::uint64_t target = get_update_count_target();
  return std::max(
      compute_write_delay(store_.member_context.changes.update_count, target, 2 * target),
      compute_write_delay(16 * count_committed_log_blocks(), 11 * log.get_block_count(),
                          14 * log.get_block_count()));
}

// ---- How ----

Task Checkpointer::write_checkpoint(CheckpointMode mode) {
  is_awaited_ = mode == CheckpointMode::kComplete || backlog_updater_.has_urgent_fork() ||
                tree_importer_.has_queued_operation() ||
                store_.member_context.changes.has_slow_delta ||
                store_.allocator.get_write_delay() > Duration{};
  co_await backlog_updater_.plan_checkpoint(mode);
  is_scheduled_ = false;
  idle_deadline_ = garbage_deadline_ = kNever;
  const LogPosition position = store_.log_writer.seal();
  const StoreState state = store_.state;
  frozen_leaf_count_ = estimate_leaf_writes();
  const bool has_many_leaves =
      store_.member_context.changes.deferrable_leaf_count >= store_.journal_threshold;
  tree_importer_.select_operations();
  store_.directory.start_checkpoint();
  store_.allocator.start_checkpoint();
  tree_merger_.start_checkpoint();

  co_await backlog_updater_.select_updates(has_many_leaves);
  for (std::size_t index = 0; index < store_.directory.get_bucket_count(); ++index) {
    if (store_.directory.get_bucket(index).flags.is_in_checkpoint) co_await write_bucket(index);
    co_await store_.runner.charge(kItemCost);
  }
  frozen_leaf_count_ = 0;
  co_await backlog_updater_.finish_checkpoint();
  co_await collect_garbage();
  co_await plane_writer_.write_planes(mode);
  co_await write_root(state);

  while (store_.cache.has_unwritten_pages() || !store_.log_writer.is_flushed(position)) {
    co_await store_.runner.wait();
  }
  co_await advance_log(position);
  store_.superblock.version =
      std::max(store_.superblock.version, get_format_version(store_.feature_level));
  store_.superblock.root = store_.root_chain.head;
  co_await write_superblock(store_);
  store_.log_writer.truncate(store_.superblock);
  // Until its group is durable, the log writer answers reads of an address from memory.
  while (store_.log_writer.get_durable_position() < position) co_await store_.runner.wait();
  tree_importer_.complete_operations();
  co_await free_retired_blocks();
  store_.resize_cache();
  is_scheduled_ |= has_deferred_work();
  // Unlike the idle deadline, this one does not move with each write.
  store_.member_context.changes.has_garbage |= backlog_updater_.has_waiting_fork();
}

Task Checkpointer::write_bucket(std::size_t bucket_index) {
  Bucket& bucket = store_.directory.get_bucket(bucket_index);
  chain_bytes_.clear();
  for (std::size_t member_index = 0; member_index < bucket.members.size();) {
    Member& member = *bucket.members[member_index];
    const Member::Image* image = member.get_image();
    if (image == nullptr) break;  // The remaining members are younger than the checkpoint.
    co_await tree_merger_.merge_member(bucket, member_index);
    co_await tree_importer_.import_into(member);
    const Duration cost = kLookupCost + kPageCost * image->encoding.size() / kBlockBytes;
    if (image->layers.empty()) {
      store_.directory.destroy_deleted_member(bucket_index, member_index);
    } else {
      append_bytes(chain_bytes_, image->encoding);
      for (const auto& [layer, snapshot_id, sequence] : image->layers) {
        append_bytes(chain_bytes_, get_object_bytes(layer->encode(snapshot_id, sequence)));
      }
      ++member_index;
    }
    co_await store_.runner.charge(cost);
  }
  bucket.flags.is_in_checkpoint = false;
  co_await write_chain(store_, chain_bytes_, bucket.chain);
}

// Leaves the rest of the garbage and of the search for leaks to later checkpoints when commits or
// writes need this one to end.
Task Checkpointer::collect_garbage() {
  const LogWriter& log = store_.log_writer;
  const std::uint64_t initial_log_use = log.get_used_block_count();
  co_await leak_collector_.update_search();
  for (unsigned count = 0; count < kGarbageBatchCountMax; ++count) {
    if (store_.garbage.empty() && !leak_collector_.is_searching()) break;
    if (count >= kGarbageBatchCountMin && (log.is_filling(initial_log_use) || is_space_short()))
      break;
    if (!store_.garbage.empty()) co_await tree_merger_.collect_garbage();
    if (leak_collector_.is_searching()) co_await leak_collector_.advance_search();
  }
}

Task Checkpointer::write_root(StoreState state) {
  RootHeader header{.state = state,
                    .map_page_count = store_.allocator.get_map_page_count(),
                    .bucket_count = store_.directory.get_bucket_count(),
                    .garbage_count = store_.garbage.size()};
  chain_bytes_.resize(sizeof(header));
  co_await plane_writer_.encode_pages(chain_bytes_, header.plane_page_count);
  std::memcpy(chain_bytes_.data(), &header, sizeof(header));
  for (std::size_t index = 0; index < header.bucket_count; ++index) {
    append_bytes(chain_bytes_, get_object_bytes(store_.directory.get_bucket(index).chain.head));
    co_await store_.runner.charge(kItemCost);
  }
  for (const Subtree& subtree : store_.garbage) {
    append_bytes(chain_bytes_, get_object_bytes(subtree));
    co_await store_.runner.charge(kItemCost);
  }
  const std::array journals{&store_.reference_counts.get_journal(), &store_.backlogs.journal};
  append_bytes(chain_bytes_, get_object_bytes(JournalHeader{
                                 journals[0]->runs.size() - 1, journals[1]->runs.size() - 1,
                                 store_.backlogs.layers.size(), store_.may_have_leak ? 1U : 0U}));
  for (const Journal* const journal : journals) {
    for (std::size_t index = 0; index + 1 < journal->runs.size(); ++index) {
      append_bytes(chain_bytes_, get_object_bytes(journal->runs[index].index.head));
      co_await store_.runner.charge(kItemCost);
    }
  }
  co_await backlog_updater_.encode_backlogs(chain_bytes_);
  append_bytes(chain_bytes_, get_object_bytes(store_.scrub_position));
  append_bytes(chain_bytes_, std::as_bytes(std::span{store_.corrupt_ranges}));
  has_new_corrupt_member_ = has_new_corrupt_block_ = false;
  co_await write_chain(store_, chain_bytes_, store_.root_chain);
}

// Moves the segments below `position` to the end of the log, and adds new ones. Later positions
// keep their address, so the log writer continues meanwhile.
Task Checkpointer::advance_log(LogPosition position) {
  Superblock& superblock = store_.superblock;
  const std::span segments{superblock.log_segments.data(), superblock.log_segment_count};
  std::rotate(
      segments.begin(),
      segments.begin() + std::min(superblock.get_log_segment_index(position), segments.size()),
      segments.end());
  superblock.checkpoint_position = position;
  while (const Address address = store_.allocator.allocate_log_segment()) {
    superblock.log_segments[superblock.log_segment_count++] = address;
    co_await store_.runner.charge(kPageCost);
  }
}

Task Checkpointer::free_retired_blocks() {
  store_.reader.start_epoch();
  while (store_.reader.is_previous_epoch_active()) co_await store_.runner.wait();
  co_await tree_merger_.evict_replaced_pages();
  while (store_.allocator.free_retired(kFreeBatchSize)) {
    co_await store_.runner.charge(kFreeBatchSize * kItemCost);
  }
}

}  // namespace keel::store
