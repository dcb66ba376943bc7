#include "data_plane/shard/repair_request.h"

#include <algorithm>
#include <numeric>

namespace keel::shard {
namespace {

using wire::Result;

// Returns up to kChunkBlockCount blocks from `first_block` on.
std::vector<std::uint64_t> select_batch(const BlockRanges& ranges, std::uint64_t first_block) {
  std::vector<std::uint64_t> blocks;
  for (auto range = ranges.find_range(first_block); range && blocks.size() < kChunkBlockCount;
       range = ranges.find_range(blocks.back() + 1)) {
    blocks.push_back(range->first_block);
  }
  return blocks;
}

}  // namespace

void RepairRequest::advance() {
  if (has_pending_operation()) return;
  if (step_ == Step::kSelecting) return select_blocks();
  if (step_ == Step::kSkipping) return continue_skip();
  if (step_ == Step::kChecking) collect_damaged_extents();
  if (!continue_copy()) return;
  if (lost_range_ && checked_end_ < lost_range_->end_block) return start_check();
  finish_layer();
}

// ---- Finding the damaged blocks ----

void RepairRequest::select_blocks() {
  const DamageTable& table = get_context().members.get_damage_table();
  const DamageTable::Damage& damage = table.get_damage(get_member_id());
  if (!lost_range_) batch_ = select_batch(damage.corrupt, next_block_);
  if (batch_.empty())
    lost_range_ = damage.lost.find_range(lost_range_ ? lost_range_->end_block : 0);
  unrepaired_block_count_ = 0;
  has_stored_block_ = false;
  damaged_ranges_ = {};
  report_number_ = damage.report_number;
  const store::MemberStore& store = get_member().get_store();
  const bool has_corrupt_tail =
      store.get_tail_size() > 0 && store.get_tail_extent(0).sequence <= damage.tail_sequence;
  if ((!batch_.empty() && has_corrupt_tail) || store.has_pending_fork()) report_number_.reset();
  if (!batch_.empty() || lost_range_) return start_layer(kLiveLayer);

  get_member().corruption_ids.erase_deleted_layers(store);
  get_member().unwritten_ranges = std::move(unwritten_ranges_);
  set_result(has_temporary_error_ && table.has_damage(get_member_id()) ? Result::kCorrupt
                                                                       : Result::kOk);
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
  const bool is_temporary = lost_range_ ? local_list_.get_operation().has_temporary_error
                                        : local_read_.get_operation().has_temporary_error;
  has_temporary_error_ |= is_temporary;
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
    has_stored_block_ |= block.state != BlockState::kZero;
    if (block.state == BlockState::kCorrupt) {
      damaged_extents_.push_back({block.sequence, batch_[index], 1});
    }
  }
  for (const Extent& extent : damaged_extents_) {
    unrepaired_block_count_ += extent.block_count;
    damaged_ranges_.add_range({extent.first_block, extent.get_end_block()});
  }
  // If the error ends, copies would only unshare the blocks between layers and relatives. So only
  // the data blocks that this member has failed to read are copied before it is final.
  std::erase_if(damaged_extents_, [&](const Extent& extent) {
    return is_temporary &&
           (lost_range_ || !get_member().corruption_ids.has_block(extent.first_block));
  });

  step_ = Step::kCopying;
  extent_index_ = 0;
  listed_end_ = 0;
  // The live blocks of a stale member must not get ahead of a snapshot that it has yet to copy.
  source_layer_ =
      std::min(layer_, get_successor(get_member().get_store().get_state().settled_through));
}

std::optional<Sequence> RepairRequest::find_older_layer() {
  const store::MemberStore& store = get_member().get_store();
  const std::size_t index = store.find_layer_index(layer_);
  if (index == 0) return std::nullopt;
  return store.describe_snapshot(index - 1).sequence;
}

void RepairRequest::finish_layer() {
  if (const std::optional<Sequence> layer = find_older_layer()) return start_layer(*layer);
  complete_check();
  if (lost_range_) return select_blocks();
  next_block_ = batch_.back() + 1;
  const std::optional<BlockRange> range = get_context()
                                              .members.get_damage_table()
                                              .get_damage(get_member_id())
                                              .corrupt.find_range(next_block_);
  if (has_stored_block_ || !range || range->first_block != next_block_) return select_blocks();
  skip_end_ = range->end_block;
  start_skip(kLiveLayer);
}

void RepairRequest::start_skip(Sequence layer) {
  step_ = Step::kSkipping;
  store::ListOperation& list = local_list_.get_operation();
  list.layer = layer_ = layer;
  list.first_block = next_block_;
  list.end_block = skip_end_;
  local_list_.start(session_->member, get_flow());
}

void RepairRequest::continue_skip() {
  const store::ListOperation& list = local_list_.get_operation();
  const auto stored = std::ranges::find_if(
      list.extents, [](const Extent& extent) { return extent.kind != ExtentKind::kTrim; });
  skip_end_ = stored == list.extents.end() ? list.next_block : stored->first_block;
  if (skip_end_ == next_block_) return select_blocks();
  if (const std::optional<Sequence> layer = find_older_layer()) return start_skip(*layer);
  if (report_number_) {
    get_context().members.get_damage_table().complete_check(
        get_member_id(), DamageKind::kCorrupt, {next_block_, skip_end_}, {}, *report_number_);
  }
  next_block_ = skip_end_;
  select_blocks();
}

void RepairRequest::complete_check() {
  if (!report_number_) return;
  if (unrepaired_block_count_ == 0) damaged_ranges_ = {};
  get_context().members.get_damage_table().complete_check(
      get_member_id(), lost_range_ ? DamageKind::kLost : DamageKind::kCorrupt,
      lost_range_ ? *lost_range_ : BlockRange{batch_.front(), batch_.back() + 1}, damaged_ranges_,
      *report_number_);
}

// ---- Copying them ----

bool RepairRequest::continue_copy() {
  if (!unpulled_extents_.empty() && get_member().get_store().has_many_waiting_repairs(layer_)) {
    set_result(Result::kCorrupt);
    return false;
  }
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
  member.corruption_ids.record_repair(extent, layer_);
  if (lost_range_) member.corruption_ids.renew_loss_id();
  unrepaired_block_count_ -= extent.block_count;
  get_context().statistics.repaired_block_count += extent.get_data_block_count();
  return true;
}

}  // namespace keel::shard
