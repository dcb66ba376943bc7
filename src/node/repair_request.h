#pragma once

#include <vector>

#include "node/background_operation.h"
#include "node/pull_request.h"

namespace keel::node {

// kRepair: pulls the member's corrupt blocks from the source, keeps the copies that are at least as
// new, and reads the blocks again to see which remain corrupt.
//
// Layers share blocks, so a block that is corrupt in one is checked in all. The oldest comes last:
// it is where the next scrub finds the block again after an interrupted repair.
class RepairRequest : public PullRequest {
 public:
  RepairRequest(Session& session, const wire::FrameHeader& header)
      : PullRequest(session, header), verification_(session.context, timer_) {}

 private:
  enum class Step : std::uint8_t { kSelecting, kChecking, kPulling, kVerifying };

  void advance() override;
  bool has_pending_operation() const override { return verification_.is_pending(); }
  bool handle_corrupt_source(std::uint64_t /*block*/, wire::CorruptionId /*id*/) override {
    return false;
  }
  bool store_write(store::Write write) override;

  void start_batch();
  void start_older_layer();
  void read_batch(Step step);
  void pull_corrupt_blocks();
  // Returns those of the batch that are corrupt in layer_.
  std::vector<std::uint64_t> list_corrupt_blocks() const;

  Step step_ = Step::kSelecting;
  std::vector<std::uint64_t> batch_;
  Sequence layer_{};
  std::size_t pulled_block_count_ = 0;
  BackgroundOperation<store::ReadOperation> verification_;
};

}  // namespace keel::node
