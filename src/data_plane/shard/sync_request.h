#pragma once

#include <deque>

#include "data_plane/shard/background_operation.h"
#include "data_plane/shard/pull_request.h"

namespace keel::shard {

// kSync, the one copy primitive: brings a member up to the source's settled_through. It lists what
// changed at the source, compares that with what changed here, and pulls only the difference, so
// forwarded writes and the progress of an interrupted sync are never copied again.
//
// It makes one pass for each snapshot that the member lacks, and a last one for the live blocks.
class SyncRequest : public PullRequest, private CommitWaiter, private ForwardLimit::Sync {
 public:
  SyncRequest(Session& session, const wire::FrameHeader& header);
  void start(const wire::Frame& frame) override;

 private:
  void advance() override;
  bool has_pending_operation() const override {
    return local_list_.is_pending() || CommitWaiter::is_linked() ||
           (family_ && family_->is_importing());
  }
  void handle_list_reply(const wire::Frame& frame) override;
  bool handle_corrupt_source(std::uint64_t block, wire::CorruptionId id) override;
  bool store_write(Write write) override;
  void on_commit() override;
  void on_preempted() override;

  bool is_superseded() const { return get_member().sync_count != sync_number_; }
  void start_first_pass();
  void start_pass(Sequence after_sequence);
  wire::ListRequest make_list_request() const;
  void start_next_listing();
  void compare_listings();
  void copy_extent(const Extent& extent);
  void pull_missing_blocks();
  [[nodiscard]] bool merge_write(Write write);

  const std::uint64_t sync_number_;
  std::optional<FamilySync> family_;  // Unless I/O waits for the sync, or the member is a witness.
  bool has_started_pass_ = false;
  Sequence after_sequence_{};
  // The source's listings of this pass are complete up to it.
  Sequence complete_through_{};
  SnapshotId snapshot_id_{};  // If complete_through_ is the sequence of a listed snapshot.

  // The source has listed the blocks below listed_end_; those of its extents that have not yet been
  // compared are in source_extents_.
  std::uint64_t listed_end_ = 0;
  std::deque<Extent> source_extents_;
  bool is_source_listing_ = false;
  wire::CorruptionId source_corruption_id_{};  // Of the lost extents in source_extents_.
  BackgroundOperation<store::ListOperation> local_list_;
  bool has_local_listing_ = false;
  std::deque<std::uint64_t> missing_blocks_;
  std::deque<Extent> missing_trims_;
  bool has_skipped_blocks_ = false;
  std::size_t corrupt_block_count_ = 0;  // Of those, the ones whose failure is not temporary.
};

}  // namespace keel::shard
