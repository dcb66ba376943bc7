#pragma once

#include <deque>

#include "data_plane/shard/background_operation.h"

namespace keel::shard {

// Reads all data and metadata of the store in a continuous cycle, so that a corrupt block is found
// while the other copy is still good. The member's holder learns of it from any reply, or from the
// controller. The rate follows from the amount of data and scrub_interval, and the store keeps the
// position across restarts.
class Scrubber {
 public:
  explicit Scrubber(ShardContext& context);

 private:
  void verify_checkpoint_page();

  void continue_pass();
  bool should_repeat_listing(TimePoint now);
  void take_listing();
  void update_rate();
  void save_position();
  // Selects the first layer at or after position_, in a cycle. Returns false if none exists.
  bool select_layer();
  bool select_member();
  // These return the cost of the operation, in blocks.
  std::uint32_t start_next_operation();
  std::uint32_t read_tail_write(const Extent& extent);
  std::uint32_t list_next_blocks();
  std::uint32_t read_next_blocks();

  ShardContext& context_;
  Timer checkpoint_timer_{[this] { verify_checkpoint_page(); }};
  Timer timer_{[this] { continue_pass(); }};
  qos::Flow flow_;
  Duration time_per_block_{};
  TimePoint next_operation_time_;
  TimePoint next_update_time_;  // Of the rate and the saved position.

  store::ScrubPosition position_;  // Of the next listing.
  std::deque<MemberId> remaining_member_ids_;
  std::shared_ptr<HostedMember> member_;
  // The lowest layer that the listings of position_.layer have selected. If that is deleted, they
  // continue in the next one, which has those of its blocks that still matter.
  Sequence listed_layer_ = kLiveLayer;
  // The layers after the one that this selects have only writes from after the member's selection.
  Sequence last_layer_{};
  bool has_listing_ = false;
  TimePoint list_retry_deadline_ = kNever;  // Unless the last listing had a temporary error.
  std::deque<std::uint64_t> unread_blocks_;
  // A tail keeps acknowledged writes for as long as no holder settles them.
  std::deque<Sequence> unread_tail_sequences_;
  BackgroundOperation<store::ListOperation> list_{context_, timer_};
  BackgroundOperation<store::ReadOperation> read_{context_, timer_};
};

}  // namespace keel::shard
