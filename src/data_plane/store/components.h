#pragma once

#include <deque>

#include "data_plane/store/backlog_set.h"
#include "data_plane/store/cost_model.h"
#include "data_plane/store/directory.h"
#include "data_plane/store/reference_counts.h"

namespace keel::store {

// The parts and the state of one store, which recovery fills and checkpoints save.
struct Components {
  Components(io::Device& device, BufferPool& pool, const StoreOptions& options)
      : omits_empty_trims(options.omits_empty_trims),
        journal_threshold(options.journal_threshold),
        buffer_pool(pool),
        io_queue(device, failure_latch, options.read_error_timeout),
        cache(io_queue, pool, arena, failure_latch, options.map_cache_bytes,
              std::min(options.map_cache_bytes_max,
                       get_default_cache_bytes(io_queue.get_block_count_limit()))) {}

  // Has the map cache follow the size of the data. Snapshots and sparse maps have more leaves.
  void resize_cache() {
    const StoreUsage usage = allocator.get_usage();
    const std::uint64_t block_count = usage.capacity_block_count - usage.free_block_count;
    const std::uint64_t leaf_count =
        std::min(allocator.get_map_page_count(), block_count / kLeafEntryCount);
    const std::uint64_t other_bytes =
        arena.get_size_bytes() - std::min(arena.get_size_bytes(), cache.get_admitted_bytes()) +
        member_context.backlog_heap_bytes + reference_counts.get_peak_inversion_bytes();
    cache.resize(std::max(leaf_count * kMemoryBytesPerLeaf,
                          other_bytes + leaf_count * kCacheBytesPerLeaf * 3 / 4) -
                 other_bytes);
  }

  // Call it when a map page is freed without dropping its references.
  void note_leak() { may_have_leak = has_new_leak = true; }

  // Drops one reference to the page of `subtree`, which becomes garbage if that was the last.
  void release_subtree(const Subtree& subtree) {
    if (subtree.entry.has_address() &&
        !reference_counts.drop_shared_reference(subtree.entry.pointer.address)) {
      garbage.push_back(subtree);
    }
  }

  const bool omits_empty_trims;
  const std::uint64_t journal_threshold;
  BufferPool& buffer_pool;
  Arena arena;
  FailureLatch failure_latch;
  IoQueue io_queue;
  PageCache cache;
  Allocator allocator{io_queue, arena};
  ReferenceCounts reference_counts{buffer_pool, arena};
  LogWriter log_writer{io_queue, buffer_pool};
  Reader reader{io_queue, buffer_pool, cache, log_writer};
  MemberContext member_context{allocator, log_writer, reader, &arena, 64 * journal_threshold};
  Directory directory{member_context};
  BacklogSet backlogs;

  FeatureLevel feature_level = kFirstFeatureLevel;
  StoreState state;
  ScrubPosition scrub_position;
  std::vector<CorruptRange> corrupt_ranges;
  Superblock superblock;
  Address stale_superblock_address = 0;  // The copy to overwrite first.
  // Recovery has yet to write `superblock`, which must precede any other write.
  bool is_superblock_deferred = false;
  Chain root_chain;
  std::deque<Subtree> garbage;  // Subtrees that no map references, whose blocks are still mapped.
  bool may_have_leak = false;   // Some blocks have more references than the trees account for.
  bool has_new_leak = false;    // Since LeakCollector last started a search.
  unsigned pace = 1;            // Of the running slice. See Checkpointer::get_pace.
  TimePoint page_retry_start = kNever;  // While a checkpoint repeats the read of a map page.

  TaskRunner runner;  // Last, because a suspended task holds pins.
};

}  // namespace keel::store
