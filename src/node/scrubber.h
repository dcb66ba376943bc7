#pragma once

#include <deque>
#include <vector>

#include "node/background_operation.h"

namespace keel::node {

// Reads every block of the store in periodic passes, so that a corrupt one is found while the other
// copy is still good. The member's holder learns of it from any reply, or from the controller.
class Scrubber {
 public:
  explicit Scrubber(ShardContext& context);

 private:
  void step();
  void start_pass();
  // Returns false at the end of the pass.
  bool select_layer();
  bool select_member();
  void read_next_blocks();

  ShardContext& context_;
  Timer timer_;
  qos::Flow flow_;
  TimePoint next_pass_time_ = kNever;
  std::vector<MemberId> remaining_member_ids_;
  std::shared_ptr<HostedMember> member_;
  Sequence layer_{};
  std::uint64_t next_block_ = 0;
  bool has_listing_ = false;
  std::deque<std::uint64_t> unread_blocks_;
  BackgroundOperation<store::ListOperation> list_;
  BackgroundOperation<store::ReadOperation> read_;
};

}  // namespace keel::node
