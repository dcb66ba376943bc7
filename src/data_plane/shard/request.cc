#include "data_plane/shard/request.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace keel::shard {
namespace {

using wire::MessageType;

// A member must apply these in the order of their arrival.
bool is_ordered_change(MessageType type) {
  using enum MessageType;
  return type == kAppend || type == kStage || type == kAccept || type == kForward;
}

}  // namespace

qos::Flow& Request::get_flow() const {
  const bool is_recovery = wire::is_pull(header_.type) || header_.type == MessageType::kSync ||
                           header_.type == MessageType::kRepair;
  return is_recovery && (header_.flags & wire::kVolumeClassFlags) == 0 ? get_context().recovery_flow
                                                                       : get_member().volume->flow;
}

wire::Result Request::check_member() const {
  if (get_member().is_deleted()) return wire::Result::kUnknownMember;
  return get_member().get_protocol().is_stale(header_.view_id) ? wire::Result::kStaleView
                                                               : wire::Result::kOk;
}

bool Request::admit(bool is_valid, std::uint32_t credit) {
  session_->record_arrival(header_);
  credit = std::max(credit, 1U);
  if (is_valid && get_context().members.take_credit(get_member(), credit)) {
    credit_ = credit;
    return true;
  }
  finish_with_status(is_valid ? wire::Result::kBusy : wire::Result::kInvalid);
  return false;
}

void Request::enqueue(Duration request_cost, std::uint32_t request_block_count) {
  HostedVolume& volume = *get_member().volume;
  qos::Flow& flow = get_flow();
  if (!wire::is_pull(header_.type)) volume.counters = header_.counters;
  if (&flow == &volume.flow) counters = volume.counters;
  cost = request_cost;
  block_count = std::max(request_block_count, 1U);
  is_first_part = (header_.flags & wire::kFlagFirstPart) != 0;
  has_whole_blocks = (header_.flags & wire::kFlagWholeBlocks) != 0;
  is_replicated = header_.type == MessageType::kAppend;
  is_view_change = header_.type == MessageType::kStage || header_.type == MessageType::kAccept;
  enqueue_time_ = get_context().timers.get_time();
  get_member().queued_requests.push_back(*this);
  if (header_.type == MessageType::kRead || is_replicated || is_view_change) grant_priority();
  if (priority == qos::Priority::kBulk && is_ordered_change(header_.type))
    ++get_member().queued_bulk_change_count;
  get_context().dispatcher.start_or_enqueue(flow, *this);
}

void Request::grant_priority() {
  is_conforming_ = session_->check_conformance(header_, block_count);
  const bool is_change = is_ordered_change(header_.type);
  const bool is_small = block_count <= qos::ArrivalCurve::kSmallBlockCountMax;
  if (is_conforming_ && is_change && is_small) promote_throttled_changes();
  const bool follows_bulk_change = is_change && get_member().queued_bulk_change_count > 0;
  // The bursts of many volumes could otherwise use up the space that is kept for small writes.
  const bool is_throttled =
      is_change && !is_small && get_context().store.get_write_delay() > Duration{};
  if (is_conforming_ && !follows_bulk_change && !is_throttled) priority = header_.priority;
  if (priority != qos::Priority::kBulk) get_context().core.request_short_steps();
}

// Priority inheritance: this request cannot pass the member's earlier changes. If they all conform,
// only other volumes' load has made them bulk work, and that must not delay a small write.
void Request::promote_throttled_changes() {
  HostedMember& member = get_member();
  if (member.queued_bulk_change_count == 0) return;
  std::vector<Request*> changes;
  for (QueuedRequest& queued : member.queued_requests) {
    auto& request = static_cast<Request&>(queued);
    if (&request == this || request.priority != qos::Priority::kBulk || !request.is_write())
      continue;
    if (!request.is_conforming_) return;
    changes.push_back(&request);
  }
  for (Request* const change : changes)
    get_context().dispatcher.raise_priority(*change, header_.priority);
  member.queued_bulk_change_count = 0;
}

bool Request::is_write() const { return is_ordered_change(header_.type); }

void Request::leave_queue() {
  if (!QueuedRequest::is_linked()) return;
  QueuedRequest::unlink();
  if (priority == qos::Priority::kBulk && is_ordered_change(header_.type))
    --get_member().queued_bulk_change_count;
}

void Request::record_phase() {
  header_.phase = phase;
  const TimePoint now = get_context().timers.get_time();
  if (!wire::is_pull(header_.type)) {
    get_context().dispatcher.get_batching_policy().record_dispatch(
        get_member().volume->batching_state, phase, get_member().unanswered_credit - credit_, now);
  }
}

void Request::start_work() {
  dispatch_time_ = get_context().timers.get_time();
  session_->queue_time = dispatch_time_ - enqueue_time_;
  record_phase();
  leave_queue();
  if (header_.type == MessageType::kRead || header_.type == MessageType::kAppend) {
    get_member().dispatched_block_count += block_count;
    get_member().queue_time += dispatch_time_ - enqueue_time_;
  }
  const wire::Result result = check_member();
  if (result != wire::Result::kOk) return finish_with_status(result);
  execute();
}

void Request::finish_with_status(wire::Result result) {
  session_->send_status(header_, result);
  release();
}

void Request::finish(wire::Result result, std::initializer_list<Bytes> body, const Buffer& data) {
  session_->send_reply(header_, result, body, data, get_shard_times());
  release();
}

wire::ShardTimes Request::get_shard_times() const {
  if (dispatch_time_ == kNever) return {};
  return {.queue_us = wire::to_microseconds(dispatch_time_ - enqueue_time_),
          .media_us = wire::to_microseconds(get_context().timers.get_time() - dispatch_time_)};
}

void Request::release() {
  leave_queue();
  get_context().dispatcher.release(*this);
  if (credit_ > 0) get_context().members.return_credit(get_member(), credit_);
  destroy();
}

}  // namespace keel::shard
