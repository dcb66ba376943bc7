#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/static_vector.hpp>

#include "common/base/buffer_pool.h"
#include "data_plane/store/io_queue.h"

namespace keel::store {

// Makes mutations durable in groups. A group is one log block of records and the data of its
// writes, all written in parallel. Groups become durable in order.
class LogWriter {
 public:
  LogWriter(IoQueue& io_queue, BufferPool& buffer_pool)
      : io_queue_(io_queue), buffer_pool_(buffer_pool) {}

  // Continues the log at superblock.open_position.
  void open(const Superblock& superblock);

  void add_record(const RecordHeader& header, Bytes body = {});
  // `is_verified` means that the checksums of `write` are known to match `data`.
  void add_write(const RecordHeader& header, const StoredWrite& write, Buffer data,
                 bool is_verified);

  CommitIndex request_commit() { return CommitIndex{requested_index_ = mutation_count_}; }
  CommitIndex get_durable_index() const { return CommitIndex{durable_index_}; }

  // Returns the data of a block whose write may not have completed, or nothing.
  Bytes find_unwritten_block(Address address) const;

  bool has_work() const;
  void poll();

  // Ends the open group. Returns the position of the next one.
  LogPosition seal();
  // Whether the groups below `position` have written all that they can without a checkpoint: their
  // data, and their log block unless the log is full.
  bool is_flushed(LogPosition position) const;
  // Reuses the log below the checkpoint of `superblock`, both of whose copies are durable.
  void truncate(const Superblock& superblock) {
    superblock_ = superblock;
    end_position_ = superblock.get_log_end();
  }

  LogPosition get_durable_position() const { return durable_position_; }
  std::uint64_t get_block_count() const { return superblock_.get_log_block_count(); }
  // It exceeds get_block_count() while groups wait for a checkpoint.
  std::uint64_t get_used_block_count() const {
    return next_position_ + get_block_count() - end_position_;
  }
  // Whether a checkpoint should leave optional work, begun at `initial_used_count`, to the next
  // one.
  bool is_filling(std::uint64_t initial_used_count) const {
    return 8 * (get_used_block_count() - initial_used_count) >= get_block_count() ||
           4 * get_used_block_count() >= 3 * get_block_count();
  }

 private:
  // A group is sealed, and written without a commit request, when it has this much data.
  static constexpr std::uint32_t kGroupDataBlockCount = 32;
  // While this many groups are not durable, the open group collects further commit requests.
  static constexpr std::uint64_t kPendingGroupCountMax = 4;
  static constexpr unsigned kPollGroupCountMax = 4;

  struct DataWrite {
    Buffer data;
    std::array<Address, kChunkBlockCount> addresses;
  };

  struct Group : Transfer, ListNode<> {
    explicit Group(Buffer log_block) : block(std::move(log_block)) {}

    Buffer block;
    LogHeader header{.size_bytes = sizeof(LogHeader)};
    std::uint64_t commit_index = 0;
    std::uint32_t data_block_count = 0;
    Address address_max = 0;
    boost::container::static_vector<DataWrite, kGroupDataBlockCount> writes;
  };

  bool can_seal() const;
  bool can_submit_data() const;
  bool can_submit_log_block() const;
  bool can_retire() const;
  void submit_data(Group& group);
  void submit_log_block(Group& group);
  void retire(Group& group);

  IoQueue& io_queue_;
  BufferPool& buffer_pool_;
  Superblock superblock_;

  LogPosition end_position_ = 0;
  LogPosition durable_position_ = 0;
  LogPosition next_position_ = 0;
  std::uint64_t mutation_count_ = 0;
  std::uint64_t requested_index_ = 0;
  std::uint64_t sealed_index_ = 0;
  std::uint64_t durable_index_ = 0;

  // A group passes through these stages in order.
  ObjectPool<Group> group_pool_;
  Group* open_group_ = nullptr;
  IntrusiveList<Group> sealed_groups_;    // They wait for the device to grow.
  IntrusiveList<Group> unlogged_groups_;  // Their data is submitted; they wait for log space.
  IntrusiveList<Group> logged_groups_;    // They wait for the device.
  absl::flat_hash_map<Address, const std::byte*> unwritten_blocks_;
};

}  // namespace keel::store
