#include "node/repair_request.h"

#include <algorithm>

namespace keel::node {

void RepairRequest::advance() {
  if (is_pulling() || verification_.is_pending()) return;
  switch (step_) {
    case Step::kSelecting:
      return start_batch();
    case Step::kChecking:
      return pull_corrupt_blocks();
    case Step::kPulling:
      return read_batch(Step::kVerifying);
    case Step::kVerifying:
      get_context().statistics.repaired_block_count +=
          pulled_block_count_ - std::min(pulled_block_count_, list_corrupt_blocks().size());
      return start_older_layer();
  }
}

void RepairRequest::start_batch() {
  CorruptBlocks& corrupt_blocks = get_member().corrupt_blocks;
  batch_ = corrupt_blocks.select_batch(batch_.empty() ? 0 : batch_.back() + 1);
  if (batch_.empty()) {
    corrupt_blocks.forget_deleted_layers(get_member().get_store());
    return set_result(wire::Result::kOk);
  }
  layer_ = store::kLiveLayer;
  read_batch(Step::kChecking);
}

void RepairRequest::start_older_layer() {
  const store::MemberStore& store = get_member().get_store();
  const std::size_t index = store.find_layer_index(layer_);
  if (index == 0) return start_batch();
  layer_ = store.describe_snapshot(index - 1).sequence;
  read_batch(Step::kChecking);
}

void RepairRequest::read_batch(Step step) {
  step_ = step;
  store::ReadOperation& read = verification_.get_operation();
  read.layer = layer_;
  read.block_count = batch_.size();
  std::ranges::copy(batch_, read.block_indexes.begin());
  verification_.start(session_->member, get_flow());
}

void RepairRequest::pull_corrupt_blocks() {
  const std::vector<std::uint64_t> blocks = list_corrupt_blocks();
  if (blocks.empty()) return start_older_layer();
  step_ = Step::kPulling;
  pulled_block_count_ = blocks.size();
  // The live blocks of a stale member must not get ahead of a snapshot that it has yet to copy.
  const Sequence next_sequence =
      get_successor(get_member().get_store().get_state().settled_through);
  // A witness is asked for whatever it has: a block that it dropped comes back without a sequence.
  pull_blocks(blocks,
              {.after_sequence = Sequence{UINT64_MAX}, .layer = std::min(layer_, next_sequence)});
}

std::vector<std::uint64_t> RepairRequest::list_corrupt_blocks() const {
  std::vector<std::uint64_t> blocks = batch_;
  std::erase_if(blocks, [&](std::uint64_t block) {
    return !get_member().corrupt_blocks.contains(block, layer_);
  });
  return blocks;
}

bool RepairRequest::store_write(store::Write write) {
  const store::Extent extent = write.extent;
  if (!get_member().get_store().repair(std::move(write), layer_)) return false;
  if (extent.sequence <= layer_) get_member().corrupt_blocks.record_repair(extent, layer_);
  return true;
}

}  // namespace keel::node
