#include "data_plane/store/reader.h"

#include <algorithm>

#include "common/base/assert.h"
#include "common/base/checksum.h"

namespace keel::store {
namespace {

constexpr Duration kPollCost = 20us;
constexpr Duration kListCostMax = 15us;

// Adds the blocks from `first_key` to `end_key` to the result. Returns false if it is full.
bool add_extent(ListOperation& operation, const MapEntry& entry, Key first_key, Key end_key) {
  const ExtentKind range_kind = entry.is_lost() ? ExtentKind::kLost : ExtentKind::kTrim;
  const Extent extent{.sequence = entry.sequence,
                      .first_block = first_key,
                      .block_count = end_key - first_key,
                      .kind = entry.has_address() ? ExtentKind::kData : range_kind};
  if (!operation.extents.empty()) {
    Extent& last = operation.extents.back();
    if (last.sequence == extent.sequence && last.kind == extent.kind &&
        last.get_end_block() == extent.first_block &&
        last.get_data_block_count() < kChunkBlockCount) {
      last.block_count += extent.block_count;
      return true;
    }
  }
  if (operation.extents.size() == kListedExtentCountMax) return false;
  operation.extents.push_back(extent);
  return true;
}

}  // namespace

Reader::Job::Job(Reader& owner, TreeCursor tree_cursor)
    : reader(owner), cursor(std::move(tree_cursor)), epoch(owner.epoch_) {
  ++reader.job_counts_[epoch];
}

void Reader::read(const MapView& map, ReadOperation& operation) {
  KEEL_ASSERT(operation.block_count <= kChunkBlockCount);
  ReadJob& job = read_pool_.create(
      *this, TreeCursor{cache_, map.layer.get_root(), map.volume_id, TreeCursor::Use::kLookup},
      operation);
  job.dropped_through = map.dropped_through;
  if (operation.block_count > 0) {
    map.layer.prefetch_backlogs(operation.block_indexes[0]);
    job.cursor.prefetch_leaf(operation.block_indexes[0]);
  }
  for (std::uint32_t index = 0; index < operation.block_count; ++index) {
    KEEL_ASSERT(operation.block_indexes[index] < kStripeBlockCountMax);
    job.versions.push_back(map.layer.find_delta_version(operation.block_indexes[index]));
  }
  resolve_blocks(job);
}

void Reader::read_write(const StoredWrite& write, ReadOperation& operation) {
  ReadJob& job = read_pool_.create(*this, TreeCursor{cache_, {}, {}}, operation);
  operation.block_count = job.resolved_count = write.extent.get_data_block_count();
  for (std::uint32_t index = 0; index < operation.block_count; ++index) {
    operation.block_indexes[index] = write.extent.first_block + index;
    job.versions.push_back({{write.pointers[index], write.extent.sequence}});
  }
  submit_reads(job);
}

void Reader::wait_for_page(Job& job) {
  ++job.device_read_count;
  waiting_jobs_.push_back(job);
}

void Reader::resolve_blocks(ReadJob& job) {
  for (; job.resolved_count < job.versions.size(); ++job.resolved_count) {
    Version& version = job.versions[job.resolved_count];
    const Key key = job.operation.block_indexes[job.resolved_count];
    const std::optional<Run> run = job.cursor.find_run(key, version.entry.sequence);
    if (!run) {
      ++map_miss_count_;
      wait_for_page(job);
      return;
    }
    if (!version.supersedes(run->version.entry)) version = run->version;
    if (version.entry.sequence <= job.dropped_through) version = {};
  }
  submit_reads(job);
}

void Reader::submit_reads(ReadJob& job) {
  ReadOperation& operation = job.operation;
  operation.data = job.versions.empty() ? Buffer{} : buffer_pool_.allocate(job.versions.size());
  for (std::size_t index = 0; index < job.versions.size(); ++index) {
    const MapEntry& entry = job.versions[index].entry;
    BlockInfo& block = operation.blocks[index];
    block = {entry.sequence, entry.pointer.checksum, BlockState::kData};
    const MutableBytes destination = operation.data.get_block(index);
    if (!entry.has_address()) {
      block = {entry.sequence, 0, entry.is_lost() ? BlockState::kLost : BlockState::kZero};
    } else if (const Bytes data = log_writer_.find_unwritten_block(entry.pointer.address);
               !data.empty()) {
      std::copy(data.begin(), data.end(), destination.begin());
    } else if (entry.pointer.address < io_queue_.get_block_count()) {
      io_queue_.add(job, IoKind::kDataRead, entry.pointer.address, destination);
    } else {
      block.state = BlockState::kCorrupt;
    }
  }
  io_queue_.flush();
  job.device_read_count += job.get_request_count();
  if (job.is_done()) runnable_jobs_.push_back(job);
}

Duration Reader::resume_read(ReadJob& job) {
  const Duration cost = (job.versions.size() + 1) * kLookupCost;
  if (job.resolved_count < job.versions.size()) {
    resolve_blocks(job);
    return cost;
  }
  for (std::size_t index = 0; index < job.versions.size(); ++index) {
    BlockInfo& block = job.operation.blocks[index];
    if (block.state == BlockState::kData &&
        match_block_checksum(job.operation.data.get_block(index), block.checksum) ==
            ChecksumMatch::kNone) {
      block.state = BlockState::kCorrupt;
    }
  }
  complete(read_pool_, job);
  return cost;
}

void Reader::list(const MapView& map, ListOperation& operation) {
  ListJob& job =
      list_pool_.create(*this,
                        TreeCursor{cache_, map.layer.get_root(), map.volume_id,
                                   operation.verifies_cached_pages ? TreeCursor::Use::kVerification
                                                                   : TreeCursor::Use::kScan},
                        operation);
  operation.extents.clear();
  job.after_sequence = std::max(operation.after_sequence, map.dropped_through);
  job.key = std::min(operation.first_block, kStripeBlockCountMax);
  const Key end_key = std::min(operation.end_block, kStripeBlockCountMax);
  if (!operation.verifies_cached_pages) job.cursor.enable_read_ahead(end_key);
  for (Key key = job.key; key < end_key && job.delta_runs.size() < kDeltaRunCountMax;) {
    Run run = map.layer.find_delta_run(key, job.after_sequence);
    key = run.end_key = std::min(run.end_key, end_key);
    job.delta_runs.push_back(run);
  }
  runnable_jobs_.push_back(job);
}

Duration Reader::resume_list(ListJob& job) {
  ListOperation& operation = job.operation;
  const Sequence sequence_min = std::max(job.after_sequence, get_successor(job.after_sequence));
  const Duration initial_cost = job.cost;
  // The cost rises only with progress, so the result is never empty.
  while (job.delta_run_index < job.delta_runs.size() && job.cost < kListCostMax) {
    std::optional<Run> tree_run = job.cursor.find_run(job.key, sequence_min);
    if (!tree_run) {
      wait_for_page(job);
      return job.cost - initial_cost + kLookupCost;
    }
    if (operation.omits_corrupt_pages && job.cursor.is_in_corrupt_page(job.key))
      tree_run->version = {};
    if (tree_run->version.entry.sequence == Sequence{}) {
      tree_run->end_key = job.cursor.skip_older(tree_run->end_key, sequence_min);
      job.cost += 4 * kItemCost;
    }

    const Run& delta_run = job.delta_runs[job.delta_run_index];
    const Key end_key = std::min(tree_run->end_key, delta_run.end_key);
    const MapEntry& entry = delta_run.version.supersedes(tree_run->version.entry)
                                ? delta_run.version.entry
                                : tree_run->version.entry;
    if (entry.sequence > job.after_sequence && !add_extent(operation, entry, job.key, end_key)) {
      break;
    }
    job.key = end_key;
    job.cost += kItemCost;
    if (end_key == delta_run.end_key) ++job.delta_run_index;
  }

  const Duration cost = job.cost - initial_cost + kLookupCost;
  operation.next_block = job.key == kStripeBlockCountMax ? operation.end_block : job.key;
  complete(list_pool_, job);
  return cost;
}

void Reader::check_waiting_jobs() {
  for (auto job = waiting_jobs_.begin(); job != waiting_jobs_.end();) {
    const auto current = job++;
    if (!current->cursor.is_waiting()) {
      runnable_jobs_.splice(runnable_jobs_.end(), waiting_jobs_, current);
    }
  }
}

void Reader::poll() {
  for (Duration cost{}; cost < kPollCost && !runnable_jobs_.empty();) {
    cost += take_front(runnable_jobs_).resume();
  }
}

}  // namespace keel::store
