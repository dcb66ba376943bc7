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

  corrupt_blocks.select_batch(next_block_, batch);
  if (batch.block_count == 0) return set_result(wire::Result::kOk);
  next_block_ = batch.block_indexes[batch.block_count - 1] + 1;
  step_ = Step::kPulling;
  // A witness is asked for whatever it has: a block that it dropped comes back without a sequence.
  pull_blocks({batch.block_indexes.data(), batch.block_count}, Sequence{UINT64_MAX});
}

bool RepairRequest::store_write(store::Write write) {
  const store::Extent extent = write.extent;
  if (!get_member().get_store().repair(std::move(write))) return false;
  get_member().corrupt_blocks.record_repair(extent);
  return true;
}

}  // namespace keel::node
