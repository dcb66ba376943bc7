#include "data_plane/shard/repair_request.h"

#include <algorithm>
#include <numeric>

namespace keel::shard {

using wire::Result;

void RepairRequest::advance() {
  if (has_pending_operation()) return;
  if (step_ == Step::kSelecting) return select_blocks();
  if (step_ == Step::kChecking) collect_damaged_extents();
  if (!continue_copy()) return;
  if (lost_range_ && checked_end_ < lost_range_->end_block) return start_check();
  finish_layer();
}

// ---- Finding the damaged blocks ----

void RepairRequest::select_blocks() {
  CorruptBlocks& corrupt_blocks = get_member().corrupt_blocks;
  if (!lost_range_) batch_ = corrupt_blocks.select_batch(batch_.empty() ? 0 : batch_.back() + 1);
  if (batch_.empty()) {
    lost_range_ = corrupt_blocks.find_lost_range(lost_range_ ? lost_range_->end_block : 0);
  }
  unrepaired_block_count_ = 0;
  if (!batch_.empty() || lost_range_) return start_layer(kLiveLayer);

  corrupt_blocks.erase_deleted_layers(get_member().get_store());
  get_member().unwritten_ranges = std::move(unwritten_ranges_);
  set_result(has_temporary_error_ && !corrupt_blocks.is_empty() ? Result::kCorrupt : Result::kOk);
}

void RepairRequest::start_layer(Sequence layer) {
  layer_ = layer;
  if (lost_range_) checked_end_ = lost_range_->first_block;
  start_check();
}

void RepairRequest::start_check() {
  step_ = Step::kChecking;
  if (lost_range_) {
    store::ListOperation& list = local_list_.get_operation();
    list.layer = layer_;
    list.first_block = checked_end_;
    // A lost extent that continues beyond lost_range_ becomes the next range.
    list.end_block = kStripeBlockCountMax;
    return local_list_.start(session_->member, get_flow());
  }
  store::ReadOperation& read = local_read_.get_operation();
  read.layer = layer_;
  read.block_count = batch_.size();
  std::ranges::copy(batch_, read.block_indexes.begin());
  local_read_.start(session_->member, get_flow());
}

void RepairRequest::collect_damaged_extents() {
  damaged_extents_.clear();
  has_temporary_error_ |= lost_range_ ? local_list_.get_operation().has_temporary_error
                                      : local_read_.get_operation().has_temporary_error;
  if (lost_range_) {
    checked_end_ = local_list_.get_operation().next_block;
    for (Extent extent : local_list_.get_operation().extents) {
      if (extent.kind != ExtentKind::kLost || extent.first_block >= lost_range_->end_block)
        continue;
      extent.block_count =
          std::min(extent.block_count, lost_range_->end_block - extent.first_block);
      damaged_extents_.push_back(extent);
    }
  }
  for (std::size_t index = 0; index < batch_.size(); ++index) {
    const BlockInfo& block = local_read_.get_operation().blocks[index];
    if (block.state == BlockState::kCorrupt) {
      damaged_extents_.push_back({block.sequence, batch_[index], 1});
    }
  }
  for (const Extent& extent : damaged_extents_) unrepaired_block_count_ += extent.block_count;
  // If the map page loads again, copies would only unshare its blocks between the layers.
  if (lost_range_ && local_list_.get_operation().has_temporary_error) damaged_extents_.clear();

  step_ = Step::kCopying;
  extent_index_ = 0;
  listed_end_ = 0;
  // The live blocks of a stale member must not get ahead of a snapshot that it has yet to copy.
  source_layer_ =
      std::min(layer_, get_successor(get_member().get_store().get_state().settled_through));
}

void RepairRequest::finish_layer() {
  const store::MemberStore& store = get_member().get_store();
  const std::size_t index = store.find_layer_index(layer_);
  if (index > 0) return start_layer(store.describe_snapshot(index - 1).sequence);
  if (lost_range_ && unrepaired_block_count_ == 0) {
    get_member().corrupt_blocks.erase_lost_range(*lost_range_);
  }
  select_blocks();
}

// ---- Copying them ----

bool RepairRequest::continue_copy() {
  store_trims(missing_trims_);
  for (; !unpulled_extents_.empty() && can_pull(); unpulled_extents_.pop_front()) {
    std::vector<std::uint64_t> blocks(unpulled_extents_.front().block_count);
    std::iota(blocks.begin(), blocks.end(), unpulled_extents_.front().first_block);
    // A block that a witness has dropped since the listing comes back without a sequence.
    pull_blocks(blocks, {.after_sequence = Sequence{UINT64_MAX}, .layer = source_layer_});
  }
  if (is_source_listing_ || !unpulled_extents_.empty() || !missing_trims_.empty()) return false;
  if (extent_index_ == damaged_extents_.size()) return !is_pulling();
  is_source_listing_ = true;
  send_to_source({.type = wire::MessageType::kPullList}, {get_object_bytes(make_list_request())});
  return false;
}

wire::ListRequest RepairRequest::make_list_request() const {
  const Extent& damaged = damaged_extents_[extent_index_];
  return {.first_block = std::max(damaged.first_block, listed_end_),
          .end_block = damaged.get_end_block(),
          .layer = source_layer_};
}

void RepairRequest::handle_list_reply(const wire::Frame& frame) {
  if (!std::exchange(is_source_listing_, false)) return set_result(Result::kSourceFailed);
  const wire::ListRequest request = make_list_request();
  const auto list = wire::parse_list(frame, request);
  if (!list) return set_result(Result::kSourceFailed);
  has_temporary_error_ |= wire::is_temporary(list->corruption_id);

  std::uint64_t block = request.first_block;
  const auto use_gap = [&](std::uint64_t end_block) {
    if (block < end_block)
      use_copy({Sequence{}, block, end_block - block, ExtentKind::kTrim}, *list);
  };
  for (const Extent& extent : list->extents) {
    use_gap(extent.first_block);
    use_copy(extent, *list);
    block = extent.get_end_block();
  }
  use_gap(list->next_block);
  listed_end_ = list->next_block;
  if (listed_end_ == request.end_block) ++extent_index_;
}

void RepairRequest::use_copy(const Extent& copy, const wire::ReceivedList& list) {
  if (copy.kind == ExtentKind::kLost || copy.sequence > layer_) return;
  if (copy.sequence < list.dropped_through) {
    return unwritten_ranges_.add_range({list.complete_through, copy.first_block, copy.block_count},
                                       layer_, list.dropped_through);
  }
  // A witness that has dropped writes which this member lacks may have dropped a snapshot too.
  if (list.dropped_through > get_member().get_store().get_state().settled_through) return;
  const Extent damaged{damaged_extents_[extent_index_].sequence, copy.first_block,
                       copy.block_count};
  const Sequence current_through = std::max(copy.sequence, list.complete_through);
  if (current_through < damaged.sequence &&
      !get_member().unwritten_ranges.contains(damaged, layer_, current_through)) {
    return;
  }
  (copy.kind == ExtentKind::kData ? unpulled_extents_ : missing_trims_).push_back(copy);
}

bool RepairRequest::store_write(Write write) {
  if (write.extent.sequence > layer_) return true;
  const Extent& damaged = *std::ranges::upper_bound(damaged_extents_, write.extent.first_block, {},
                                                    &Extent::get_end_block);
  write.extent.sequence = std::max(write.extent.sequence, damaged.sequence);
  const Extent extent = write.extent;
  HostedMember& member = get_member();
  // The copy of a lost block frees none, so it must not use the reserve for writes in flight.
  const bool needs_space = lost_range_ && extent.kind == ExtentKind::kData;
  if ((needs_space && get_context().members.is_full(member)) ||
      !member.get_store().repair(std::move(write), layer_)) {
    return false;
  }
  member.corrupt_blocks.record_repair(extent, layer_);
  if (lost_range_) member.corrupt_blocks.renew_loss_id();
  unrepaired_block_count_ -= extent.block_count;
  get_context().statistics.repaired_block_count += extent.get_data_block_count();
  return true;
}

}  // namespace keel::shard
