#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <span>
#include <vector>

#include "data_plane/store/arena.h"
#include "data_plane/store/io_queue.h"

namespace keel::store {

// Allocates device blocks, grows the device, and accounts for free space.
//
// A block is *used* from its allocation until it may be overwritten. That is not stored: recovery
// finds the used blocks in the reference counts, the checkpoint, the backlogs and the log.
class Allocator {
 public:
  Allocator(IoQueue& io_queue, Arena& arena) : io_queue_(io_queue), arena_(arena) {}

  // Must come first. Throws a Failure if the log's segments are invalid.
  void open(const Superblock& superblock);

  // Allocation never fails. Only metadata beyond the fixed reserve can get an address above the
  // device's present size; its writer waits.
  Address allocate();
  // Prefers consecutive addresses.
  void allocate(std::span<BlockPointer> pointers);
  // Returns zero if the log is large enough for the device, or if no run is free.
  Address allocate_log_segment();
  // Has the log grow by one step ahead of the device, up to its size on a device at the size limit.
  void request_larger_log();
  // Returns the size that the log would have without such requests.
  std::uint64_t get_nominal_log_block_count() const;

  // Frees a block that the present state no longer references, after the next checkpoint.
  void release(Address address) { released_.push_back(address); }
  void start_checkpoint() { retired_.swap(released_); }
  // Frees a block that the running checkpoint does not reference, after that checkpoint.
  void retire(Address address) { retired_.push_back(address); }
  // Frees up to `count_max` retired blocks. Returns whether any remain.
  bool free_retired(std::size_t count_max);

  // For recovery. Both throw a Failure if a block is outside the data area or already used.
  void claim(Address address);
  void load_region(std::size_t index, const Bitmap& mapped);

  // Withholds space from data, for staged writes and for copies of buckets.
  void adjust_reservation(std::int64_t block_count) { reserved_count_ += block_count; }
  // The map pages that accepted updates may add. Each withholds two blocks: itself and a copy.
  void adjust_page_demand(std::int64_t page_count) { page_demand_ += page_count; }
  std::uint64_t get_page_demand() const { return page_demand_; }
  // As many blocks as there are map pages are withheld too, so that a checkpoint can copy them all.
  void adjust_map_page_count(std::int64_t page_count) { map_page_count_ += page_count; }
  std::uint64_t get_map_page_count() const { return map_page_count_; }
  StoreUsage get_usage() const;
  // Equals get_usage().writable_block_count.
  std::uint64_t count_writable_blocks() const { return count_free_blocks(usable_count_); }
  // Call it after the device's size or limit has changed.
  void update_usable_counts();

  // Keeps the device larger than the used space. Throws a Failure if an allocated address lies
  // beyond the device's size limit.
  void grow_device();
  bool has_new_demand() const;  // Since the last grow_device().
  bool is_waiting_for_growth() const;
  Duration get_write_delay() const;

 private:
  static constexpr std::uint32_t kRegionWordCount = std::tuple_size_v<Bitmap>;

  std::uint64_t get_used_count() const { return end_address_ - free_count_; }
  std::uint64_t& get_used_word(std::uint64_t word_index) {
    return (*regions_[word_index / kRegionWordCount])[word_index % kRegionWordCount];
  }
  std::uint64_t get_committed_count() const {
    return get_used_count() + reserved_count_ + map_page_count_ + page_demand_;
  }
  std::uint64_t get_demand() const { return get_committed_count() + page_demand_; }
  std::uint64_t get_overhead_count() const { return kLogAddress + log_block_count_; }
  std::uint64_t count_missing_log_blocks(std::uint64_t device_block_count) const;
  std::uint64_t count_usable_blocks(std::uint64_t device_block_count) const;
  std::uint64_t count_free_blocks(std::uint64_t usable_count) const {
    // The checkpoint of an empty store has one page.
    return usable_count - std::min(usable_count, std::max(get_demand(), get_overhead_count() + 1));
  }
  std::uint64_t get_headroom() const;
  std::uint64_t get_target_block_count() const;
  void extend(std::uint64_t end_address);
  void mark_used(std::uint64_t word_index, std::uint64_t mask);
  void mark_free(std::uint64_t word_index, std::uint64_t mask);
  Address allocate_run(std::uint32_t block_count);
  Address probe_for_run(std::uint32_t block_count);
  bool select_sparse_region();

  IoQueue& io_queue_;
  Arena& arena_;
  // The used blocks, and those that the allocator does not manage.
  std::vector<Bitmap*> regions_;
  std::vector<std::uint16_t> region_free_counts_;
  std::uint64_t first_address_ = 0;
  std::uint64_t end_address_ = 0;  // Of the managed blocks.
  std::uint64_t free_count_ = 0;   // Among the managed blocks.
  // count_usable_blocks of the device's size and of its limit.
  std::uint64_t usable_count_ = 0;
  std::uint64_t usable_count_limit_ = 0;
  std::uint64_t log_block_count_ = 0;
  std::uint64_t requested_log_block_count_ = 0;
  std::uint64_t log_segment_block_count_ = 0;
  std::uint64_t reserved_count_ = 0;
  std::uint64_t page_demand_ = 0;
  std::uint64_t map_page_count_ = 0;
  std::uint64_t requested_block_count_ = 0;
  std::uint64_t planned_demand_ = 0;
  // Next-fit positions. Single blocks fill the holes that a search for a run passes over.
  std::uint64_t block_word_index_ = 0;
  std::uint64_t run_word_index_ = 0;
  std::size_t sparse_region_index_ = 0;
  std::uint64_t swept_block_count_ = 0;  // The single blocks since block_word_index_ was zero.
  std::deque<Address> released_;
  std::deque<Address> retired_;
};

}  // namespace keel::store
