#include "node/scrubber.h"

#include <algorithm>

namespace keel::node {
namespace {

// The position of a pass is not durable, so a node that restarts more often than scrub_interval
// still starts one; but not while it is catching up after the restart.
constexpr Duration kFirstPassDelay = 1h;
// Few enough that scattered blocks do not occupy every channel of the device.
constexpr std::size_t kBlocksPerRead = 4;

}  // namespace

Scrubber::Scrubber(ShardContext& context)
    : context_(context),
      timer_([this] { step(); }),
      list_(context, timer_),
      read_(context, timer_) {
  const std::uint64_t iops = context.options.scrub_iops;
  if (iops == 0) return;
  // Under saturation, the scrubber keeps a tenth of its rate.
  context.dispatcher.get_scheduler().set_policy(
      flow_,
      {.base_iops = static_cast<double>(iops) / 10,
       .settings = {.reservation_iops = iops / 10, .limit_bytes_per_second = iops * kBlockBytes}},
      context.timers.get_time());
  context.timers.schedule(timer_, kImmediately);
}

void Scrubber::step() {
  if (member_ && member_->is_deleted()) {
    member_.reset();
    unread_blocks_.clear();
  } else if (has_listing_) {
    const store::ListOperation& list = list_.get_operation();
    for (const store::Extent& extent : list.extents) {
      for (std::uint32_t index = 0; index < extent.get_data_block_count(); ++index) {
        unread_blocks_.push_back(extent.first_block + index);
      }
    }
    next_block_ = list.next_block;
  }
  has_listing_ = false;
  if (!unread_blocks_.empty()) return read_next_blocks();
  if ((!member_ || next_block_ == kStripeBlockCountMax) && !select_layer()) return start_pass();

  store::ListOperation& list = list_.get_operation();
  list.layer = layer_;
  list.first_block = next_block_;
  list.end_block = kStripeBlockCountMax;
  list.extents.clear();
  has_listing_ = true;
  list_.start(member_, flow_);
}

void Scrubber::start_pass() {
  const TimePoint now = context_.timers.get_time();
  const Duration interval = context_.options.scrub_interval;
  if (next_pass_time_ == kNever) next_pass_time_ = now + std::min(interval, kFirstPassDelay);
  if (now < next_pass_time_) return context_.timers.schedule(timer_, next_pass_time_);
  next_pass_time_ = now + interval;
  for (const store::MemberStore* const member : context_.store.list_members()) {
    remaining_member_ids_.push_back(member->get_record().member_id);
  }
  context_.timers.schedule(timer_, now);
}

// Of each layer, it reads what the previous one does not share.
bool Scrubber::select_layer() {
  if (!member_ || layer_ == store::kLiveLayer) {
    if (!select_member()) return false;
    layer_ = {};
  }
  const store::MemberStore& store = member_->get_store();
  const Sequence snapshot = store.select_snapshot(get_successor(layer_)).sequence;
  const Sequence previous_layer =
      std::exchange(layer_, snapshot == Sequence{} ? store::kLiveLayer : snapshot);
  list_.get_operation().after_sequence = store.has_repairs(layer_) ? Sequence{} : previous_layer;
  next_block_ = 0;
  return true;
}

bool Scrubber::select_member() {
  member_.reset();
  for (; !member_ && !remaining_member_ids_.empty(); remaining_member_ids_.pop_back()) {
    member_ = context_.members.find_member(remaining_member_ids_.back());
  }
  return member_ != nullptr;
}

void Scrubber::read_next_blocks() {
  store::ReadOperation& read = read_.get_operation();
  read.layer = layer_;
  read.block_count = std::min(kBlocksPerRead, unread_blocks_.size());
  std::copy_n(unread_blocks_.begin(), read.block_count, read.block_indexes.begin());
  unread_blocks_.erase(unread_blocks_.begin(), unread_blocks_.begin() + read.block_count);
  context_.statistics.scrubbed_bytes += std::uint64_t{read.block_count} * kBlockBytes;
  read_.start(member_, flow_);
}

}  // namespace keel::node
