#pragma once

#include <deque>
#include <vector>

#include "data_plane/shard/background_operation.h"
#include "data_plane/shard/pull_request.h"

namespace keel::shard {

// kRepair: replaces the member's corrupt blocks, and then its lost ones, with the source's copies.
//
// A copy is current if its sequence is at least that of the damaged block. It is also current if no
// write to the block lies between the two sequences. Such a copy is stored with the damaged block's
// sequence, so that sequences never decrease.
//
// It checks the member's ranges in the DamageTable. Layers share blocks, so it checks each in all.
//
// The result is kCorrupt if blocks remain that may yet become readable, here or at the source, or
// if the store needs a pause. The holder then repeats the request.
class RepairRequest : public PullRequest {
 public:
  RepairRequest(Session& session, const wire::FrameHeader& header)
      : PullRequest(session, header),
        local_read_(session.context, timer_, Finder::kRepair),
        local_list_(session.context, timer_, Finder::kRepair) {}

 private:
  enum class Step : std::uint8_t { kSelecting, kChecking, kCopying, kSkipping };

  void advance() override;
  bool has_pending_operation() const override {
    return local_read_.is_pending() || local_list_.is_pending();
  }
  void handle_list_reply(const wire::Frame& frame) override;
  bool handle_corrupt_source(std::uint64_t /*block*/, wire::CorruptionId id) override {
    has_temporary_error_ |= wire::is_temporary(id);
    return false;
  }
  bool store_write(Write write) override;

  // Selects the next batch of corrupt blocks, or after the last one the next lost range.
  void select_blocks();
  void start_layer(Sequence layer);
  // Starts to find out which of the selected blocks are damaged in layer_.
  void start_check();
  void collect_damaged_extents();
  // Returns true once the source has contributed what it can to damaged_extents_.
  bool continue_copy();
  void finish_layer();
  // Removes the selected blocks from the DamageTable, except those that are still damaged.
  void complete_check();
  // Returns the layer that precedes layer_, if any.
  std::optional<Sequence> find_older_layer();

  // The DamageTable may have closed a gap of terabytes, which these two cross by listing it.
  void start_skip(Sequence layer);
  void continue_skip();
  MemberId get_member_id() { return get_member().get_store().get_record().member_id; }

  wire::ListRequest make_list_request() const;
  // `copy` is the source's version of a part of the current damaged extent.
  void use_copy(const Extent& copy, const wire::ReceivedList& list);

  Step step_ = Step::kSelecting;
  std::vector<std::uint64_t> batch_;
  std::uint64_t next_block_ = 0;   // The corrupt ranges below it have been checked.
  bool has_stored_block_ = false;  // Whether a layer so far has any block of batch_.
  std::uint64_t skip_end_ = 0;     // No layer so far has a block from next_block_ up to this one.
  std::optional<BlockRange> lost_range_;
  std::uint64_t unrepaired_block_count_ = 0;  // Of the selected blocks, in all layers so far.
  BlockRanges damaged_ranges_;                // Those of them that were damaged in any layer.
  // From before the check of the selected blocks. It is absent if the check cannot be complete.
  std::optional<DamageTable::ReportNumber> report_number_;
  UnwrittenRanges unwritten_ranges_;
  bool has_temporary_error_ = false;  // Of a read here or at the source.

  Sequence layer_{};
  Sequence source_layer_{};
  std::uint64_t checked_end_ = 0;        // Within lost_range_.
  std::vector<Extent> damaged_extents_;  // From the last check, in ascending order.
  std::size_t extent_index_ = 0;         // The source has listed the extents before it,
  std::uint64_t listed_end_ = 0;         // and the blocks below this one.
  bool is_source_listing_ = false;
  std::deque<Extent> unpulled_extents_;
  std::deque<Extent> missing_trims_;

  BackgroundOperation<store::ReadOperation> local_read_;
  BackgroundOperation<store::ListOperation> local_list_;
};

}  // namespace keel::shard
