#include "node/repair_request.h"

#include <algorithm>

namespace keel::node {

void RepairRequest::advance() {
  if (is_pulling() || verification_.is_pending()) return;
  store::ReadOperation& batch = verification_.get_operation();
  if (step_ == Step::kPulling) {
    step_ = Step::kVerifying;
    return verification_.start(session_->member, get_flow());
  }
  const auto& corrupt_blocks = get_member().corrupt_blocks;
  if (step_ == Step::kVerifying) {
    get_context().statistics.repaired_block_count +=
        std::count_if(batch.block_indexes.begin(), batch.block_indexes.begin() + batch.block_count,
                      [&](std::uint64_t block) { return !corrupt_blocks.contains(block); });
  }

  batch.block_count = 0;
  for (auto block = corrupt_blocks.lower_bound(next_block_);
       block != corrupt_blocks.end() && batch.block_count < kChunkBlockCount; ++block) {
    batch.block_indexes[batch.block_count++] = *block;
    next_block_ = *block + 1;
  }
  if (batch.block_count == 0) return set_result(wire::Result::kOk);
  step_ = Step::kPulling;
  // A witness is asked for whatever it has: a block that it dropped comes back without a sequence.
  pull_blocks({batch.block_indexes.data(), batch.block_count}, Sequence{UINT64_MAX});
}

}  // namespace keel::node
