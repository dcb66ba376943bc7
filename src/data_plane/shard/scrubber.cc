#include "data_plane/shard/scrubber.h"

#include <algorithm>
#include <numeric>

#include "data_plane/qos/time_scales.h"
#include "data_plane/shard/full_store_capacity.h"

namespace keel::shard {
namespace {

// Few enough that scattered blocks do not occupy every channel of the device.
constexpr std::size_t kBlocksPerRead = 4;
// It reads whole chunks while it is this far behind, as on a saturated shard.
constexpr Duration kLagMin = 10ms;
// A nearly empty store must not plan so long a pause that it misses its own growth.
constexpr Duration kTimePerBlockMax = 1s;
constexpr Duration kUpdateIntervalMax = 1min;
// A listing with a temporary read error is repeated at this interval, until the timeout.
constexpr Duration kListRetryInterval = 1s;
constexpr Duration kListRetryTimeout = 30s;
// The checkpoint pages are few, and a restart with a corrupt one loses the store.
constexpr Duration kCheckpointCycleMax = 1h;
constexpr Duration kTimePerCheckpointPageMin = 1ms;

// Includes one for each layer, because even an empty one takes a listing.
std::uint64_t count_scrubbed_blocks(const store::MemberStore& member) {
  std::uint64_t block_count = member.get_allocated_block_count() + member.get_snapshot_count() + 1;
  for (std::size_t index = 0; index < member.get_snapshot_count(); ++index) {
    const SnapshotSummary snapshot = member.describe_snapshot(index);
    if (member.has_repairs(get_successor(snapshot.sequence))) {
      block_count += snapshot.allocated_block_count;
    }
  }
  return block_count;
}

}  // namespace

Scrubber::Scrubber(ShardContext& context)
    : context_(context), position_(context.store.get_scrub_position()) {
  if (context.options.scrub_interval == Duration{}) return;
  context.timers.schedule(timer_, kImmediately);
  context.timers.schedule(checkpoint_timer_, kImmediately);
}

void Scrubber::verify_checkpoint_page() {
  context_.store.verify_checkpoint_page();
  const Duration delay = std::min(context_.options.scrub_interval, kCheckpointCycleMax) /
                         context_.store.count_checkpoint_pages();
  context_.timers.schedule(checkpoint_timer_,
                           context_.timers.get_time() + std::max(delay, kTimePerCheckpointPageMin));
}

void Scrubber::continue_pass() {
  const TimePoint now = context_.timers.get_time();
  if (now < next_operation_time_) return context_.timers.schedule(timer_, next_operation_time_);
  if (should_repeat_listing(now)) {
    has_listing_ = false;
    next_operation_time_ = now + kListRetryInterval;
    return context_.timers.schedule(timer_, next_operation_time_);
  }
  take_listing();
  if (now >= next_update_time_) {
    next_update_time_ = now + std::min(context_.options.scrub_interval / 8, kUpdateIntervalMax);
    update_rate();
    save_position();
  }
  if (unread_blocks_.empty() && !select_layer()) {
    return context_.timers.schedule(timer_, next_update_time_);
  }
  const std::uint32_t cost = start_next_operation();
  next_operation_time_ =
      std::max(next_operation_time_, now - qos::kCatchUpTime) + cost * time_per_block_;
}

// Consecutive failed listings share one timeout, so that a failing device cannot stop the pass.
bool Scrubber::should_repeat_listing(TimePoint now) {
  if (!has_listing_ || member_->is_deleted()) return false;
  if (!list_.get_operation().has_temporary_error) {
    list_retry_deadline_ = kNever;
    return false;
  }
  list_retry_deadline_ = std::min(list_retry_deadline_, now + kListRetryTimeout);
  return now < list_retry_deadline_;
}

void Scrubber::take_listing() {
  if (member_ && member_->is_deleted()) {
    member_.reset();
    unread_blocks_.clear();
  } else if (has_listing_) {
    const store::ListOperation& list = list_.get_operation();
    listed_layer_ = std::min(listed_layer_, list.layer);
    for (const Extent& extent : list.extents) {
      if (extent.sequence > listed_layer_) continue;
      for (std::uint32_t index = 0; index < extent.get_data_block_count(); ++index) {
        unread_blocks_.push_back(extent.first_block + index);
      }
    }
    position_.block = list.next_block;
  }
  has_listing_ = false;
}

void Scrubber::update_rate() {
  std::int64_t block_count = 1;
  for (const store::MemberStore* const member : context_.store.list_members()) {
    block_count += count_scrubbed_blocks(*member);
  }
  const Duration pass_time = context_.options.scrub_interval / 100 * kScrubPlannedPercent;
  time_per_block_ = std::clamp(pass_time / block_count, Duration{1}, kTimePerBlockMax);
  const std::uint64_t reservation_iops = get_scrub_reservation_iops(
      block_count, context_.options.scrub_interval, context_.options.cost_model);
  context_.dispatcher.get_scheduler().set_policy(
      flow_,
      {.base_iops = static_cast<double>(reservation_iops),
       .settings = {.reservation_iops = reservation_iops}},
      context_.timers.get_time());
}

void Scrubber::save_position() {
  store::ScrubPosition position = position_;
  if (!unread_blocks_.empty()) position.block = unread_blocks_.front();
  if (position == context_.store.get_scrub_position()) return;
  context_.store.set_scrub_position(position);
  context_.store.request_commit();
}

// position_.layer is the successor of the last completed layer. So it keeps selecting the same
// blocks when the live layer becomes a snapshot.
bool Scrubber::select_layer() {
  if (member_ && position_.block >= kStripeBlockCountMax) {
    if (listed_layer_ >= last_layer_) {
      position_ = {.member_id = get_successor(position_.member_id)};
      member_.reset();
    } else {
      position_ = {.member_id = position_.member_id, .layer = get_successor(listed_layer_)};
      listed_layer_ = kLiveLayer;
    }
  }
  if (member_ || select_member()) return true;
  position_ = {};
  ++context_.statistics.scrub_pass_count;
  return select_member();
}

bool Scrubber::select_member() {
  if (remaining_member_ids_.empty()) {
    for (const store::MemberStore* const member : context_.store.list_members()) {
      const MemberId member_id = member->get_record().member_id;
      if (member_id >= position_.member_id) remaining_member_ids_.push_back(member_id);
    }
  }
  for (; !member_ && !remaining_member_ids_.empty(); remaining_member_ids_.pop_front()) {
    const MemberId member_id = remaining_member_ids_.front();
    member_ = context_.members.find_member(member_id);
    if (member_id != position_.member_id) position_ = {.member_id = member_id};
  }
  if (member_ == nullptr) return false;
  listed_layer_ = kLiveLayer;
  last_layer_ = get_successor(member_->get_store().get_state().settled_through);
  unread_tail_sequences_.clear();
  for (std::size_t index = 0; index < member_->get_store().get_tail_size(); ++index)
    unread_tail_sequences_.push_back(member_->get_store().get_tail_extent(index).sequence);
  return true;
}

std::uint32_t Scrubber::start_next_operation() {
  while (!unread_tail_sequences_.empty()) {
    const auto index = member_->get_protocol().find_tail_index(unread_tail_sequences_.front());
    unread_tail_sequences_.pop_front();
    if (index) return read_tail_write(member_->get_store().get_tail_extent(*index));
  }
  return unread_blocks_.empty() ? list_next_blocks() : read_next_blocks();
}

std::uint32_t Scrubber::read_tail_write(const Extent& extent) {
  store::ReadOperation& read = read_.get_operation();
  read.block_count = extent.get_data_block_count();
  std::iota(read.block_indexes.begin(), read.block_indexes.end(), extent.first_block);
  context_.statistics.scrubbed_bytes += std::uint64_t{read.block_count} * kBlockBytes;
  read_.start(member_, flow_, extent.sequence);
  return extent.get_data_block_count();
}

// Of each layer, the scrubber reads what the last completed one, which may be deleted, did not
// have.
std::uint32_t Scrubber::list_next_blocks() {
  const bool lists_all =
      position_.layer == Sequence{} || member_->get_store().has_repairs(position_.layer);
  store::ListOperation& list = list_.get_operation();
  list.layer = position_.layer;
  list.after_sequence = lists_all ? Sequence{} : Sequence{to_integer(position_.layer) - 1};
  list.first_block = position_.block;
  list.end_block = kStripeBlockCountMax;
  list.verifies_cached_pages = true;
  has_listing_ = true;
  list_.start(member_, flow_);
  return position_.block == 0 ? 1 : 0;
}

std::uint32_t Scrubber::read_next_blocks() {
  store::ReadOperation& read = read_.get_operation();
  read.layer = position_.layer;
  const bool is_behind = next_operation_time_ + kLagMin < context_.timers.get_time();
  read.block_count =
      std::min<std::size_t>(is_behind ? kChunkBlockCount : kBlocksPerRead, unread_blocks_.size());
  std::copy_n(unread_blocks_.begin(), read.block_count, read.block_indexes.begin());
  unread_blocks_.erase(unread_blocks_.begin(), unread_blocks_.begin() + read.block_count);
  context_.statistics.scrubbed_bytes += std::uint64_t{read.block_count} * kBlockBytes;
  read_.start(member_, flow_);
  return read.block_count;
}

}  // namespace keel::shard
