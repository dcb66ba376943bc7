#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/base/buffer_pool.h"
#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/model/extent.h"
#include "common/model/member.h"

namespace keel::store {

// The submitter keeps an operation alive until on_completion, which Store::poll calls and which may
// call the store. Every operation completes, also if its member is deleted, until the store fails.
class Operation {
 public:
  virtual ~Operation() = default;
  virtual void on_completion() = 0;

  Sequence layer = kLiveLayer;          // The submission sets it to the name of the selected layer.
  std::uint32_t device_read_count = 0;  // A result: the requests for map pages and for data.
  // A result: blocks are corrupt or lost because of a read error that may be temporary.
  bool has_temporary_error = false;
};

// Each result block is one version of that block, at least as new as at submission.
class ReadOperation : public Operation {
 public:
  std::uint32_t block_count = 0;
  std::array<std::uint64_t, kChunkBlockCount> block_indexes;  // Ascending, with any gaps.

  // Results, in the order of block_indexes. The store allocates `data` with block_count blocks.
  Buffer data;
  std::array<BlockInfo, kChunkBlockCount> blocks;
};

// Lists the settled blocks in [first_block, end_block) whose sequence exceeds after_sequence, at
// least as new as at submission. The work is bounded, so the result may cover only a prefix of the
// range. Unchanged regions are skipped without reading their map pages.
class ListOperation : public Operation {
 public:
  Sequence after_sequence{};
  std::uint64_t first_block = 0;
  std::uint64_t end_block = 0;
  // Also reads the cached map pages that begin in the range, and rewrites the corrupt ones.
  bool verifies_cached_pages = false;
  // Omits what is below a map page that does not load, instead of listing it as lost. The page may
  // load later, and its blocks may then be older than the sequence of that lost extent.
  bool omits_corrupt_pages = false;

  // Results: ascending and disjoint extents, complete for [first_block, next_block), which is not
  // empty. Trims and lost blocks are included.
  std::vector<Extent> extents;
  std::uint64_t next_block = 0;
};

// The durable state of one replica or witness.
//
// A mutation takes effect in memory before it returns, whatever is cached, and becomes durable with
// a later commit of the Store. After a crash, the state is that after some prefix of the mutations
// which includes all committed ones. Each mutation is atomic.
//
// Mutations that return bool return false, and change nothing, if the store has no space for the
// data. All others succeed on a full store, and so do trims, until the map pages that trims have
// added to a full store take 1/128 of the device.
//
// The caller validates network input: blocks lie below kStripeBlockCountMax, and the data of a
// write has the block count of its extent.
class MemberStore {
 public:
  virtual ~MemberStore() = default;

  // Starts to load what a read or a write needs into the CPU's cache.
  virtual void prefetch_state() const {}

  virtual const MemberRecord& get_record() const = 0;
  virtual const MemberState& get_state() const = 0;
  // The data blocks that the member occupies, with its tail and snapshots. An upper bound.
  virtual std::uint64_t get_allocated_block_count() const = 0;
  // Estimates how many map pages checkpoints must rewrite or free because of the updates that were
  // settled or merged since the last call.
  virtual std::uint64_t take_dirtied_page_count() = 0;
  // Like Store::get_write_delay, for the trims that this member has waiting for a checkpoint.
  virtual Duration get_write_delay() const = 0;

  // The tail: unsettled writes in ascending sequence order, all above settled_through. They do not
  // affect what read() and list() return.
  virtual std::size_t get_tail_size() const = 0;
  virtual const Extent& get_tail_extent(std::size_t index) const = 0;
  virtual std::uint32_t get_tail_block_count() const = 0;

  // Requires view_id > promised_view_id.
  virtual void raise_promise(ViewId view_id) = 0;

  // Adds `write` to the end of the tail. The caller enforces the order and the bounds of the tail.
  [[nodiscard]] virtual bool append(Write write) = 0;

  // If `sequence` is in the tail, merges the tail up to it into the blocks and sets
  // settled_through. Otherwise does nothing, cheaply. A marker makes the blocks before it a
  // snapshot, unless the retention excludes it, the member has a snapshot with the same or a higher
  // snapshot_id, or a later write has been merged.
  virtual void settle(Sequence sequence) = 0;

  // Does nothing unless sequence > settled_through. Settles the tail up to `sequence` if it is
  // there, and otherwise discards the tail; then sets settled_through.
  virtual void advance(Sequence sequence) = 0;

  // Like advance(), as if `marker` were in the tail.
  virtual void advance_to_snapshot(const Extent& marker) = 0;

  // Does nothing unless sequence > delta_base. A witness also advances to `sequence` and drops its
  // blocks and snapshots up to it: it frees them in the background, and never again returns them.
  virtual void raise_delta_base(Sequence sequence) = 0;

  // Staged writes are the next tail, in ascending sequence order. A crash discards them. One that
  // the tail already holds needs no space.
  [[nodiscard]] virtual bool stage(Write write) = 0;
  virtual void discard_staged() = 0;
  // In one step, replaces the tail with the staged writes above settled_through and sets
  // accepted_view_id.
  virtual void accept_view(ViewId view_id) = 0;

  // Sets each block of `write` whose present sequence is lower. It never changes settled_through.
  // While the tail has data, it may use half of the reserve for trims.
  [[nodiscard]] virtual bool merge(Write write) = 0;
  // Like merge(), but also replaces a block of equal sequence, whose copy here is corrupt. Does
  // nothing if `write` is newer than the selected layer. Other layers may keep the corrupt copy.
  [[nodiscard]] virtual bool repair(Write write, Sequence layer) = 0;
  // Whether repairs of the layer should pause. They wait for a fork, which checkpoints complete in
  // steps; twice as many would have one checkpoint do that, and delay all writes.
  virtual bool has_many_waiting_repairs(Sequence layer) const = 0;

  // In ascending order.
  virtual std::size_t get_snapshot_count() const = 0;
  virtual SnapshotSummary describe_snapshot(std::size_t index) const = 0;
  // Returns the index of the snapshot that `layer` selects, or their count for the live layer.
  virtual std::size_t find_layer_index(Sequence layer) const = 0;
  // Returns zeros if `layer` selects the live layer.
  SnapshotSummary select_snapshot(Sequence layer) const {
    const std::size_t index = find_layer_index(layer);
    return index < get_snapshot_count() ? describe_snapshot(index) : SnapshotSummary{};
  }
  // Whether the layer may hold its own copy of a block or map page of the previous layer.
  virtual bool has_repairs(Sequence layer) const = 0;
  // Until a checkpoint completes its fork, a clone may read repairs of its parent that it then
  // lacks.
  virtual bool has_pending_fork() const = 0;
  virtual const SnapshotRetention& get_retention() const = 0;
  // Deletes the snapshots that `retention` excludes, and frees their blocks in the background.
  virtual void set_retention(const SnapshotRetention& retention) = 0;
  // Shares the blocks of the snapshot of `parent`, a replica in the same store, that has the
  // sequence of the record's origin, and advances to it. Does nothing if there is no such snapshot,
  // or if this member has settled or merged anything.
  virtual void fork_from(MemberStore& parent) = 0;

  virtual void read(ReadOperation& operation) = 0;
  // Reads the data of the write at `tail_index`, and sets operation.block_count.
  virtual void read_tail(std::size_t tail_index, ReadOperation& operation) = 0;
  virtual void list(ListOperation& operation) = 0;
};

}  // namespace keel::store
