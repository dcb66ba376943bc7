#pragma once

#include "node/background_operation.h"
#include "node/pull_request.h"

namespace keel::node {

// kRepair: pulls the member's corrupt blocks from the source, keeps the copies that are at least as
// new, and reads the blocks again to see which remain corrupt.
class RepairRequest : public PullRequest {
 public:
  RepairRequest(Session& session, const wire::FrameHeader& header)
      : PullRequest(session, header), verification_(session.context, timer_) {}

 private:
  enum class Step : std::uint8_t { kSelecting, kPulling, kVerifying };

  void advance() override;
  bool has_pending_operation() const override { return verification_.is_pending(); }
  bool handle_corrupt_source(std::uint64_t /*block*/, wire::CorruptionId /*id*/) override {
    return false;
  }
  bool store_write(store::Write write) override;

  Step step_ = Step::kSelecting;
  std::uint64_t next_block_ = 0;
  BackgroundOperation<store::ReadOperation> verification_;
};

}  // namespace keel::node
