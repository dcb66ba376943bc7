#include "data_plane/shard/write_requests.h"

#include <vector>

namespace keel::shard {

using wire::MessageType;
using wire::Result;

void CommittedRequest::finish_after_commit() {
  session_->copy_member_state(header_);
  status_ = get_member().get_protocol().get_status();
  get_context().dispatcher.wait_for_commit(*this);
}

void CommittedRequest::on_commit() { finish(Result::kOk, {get_object_bytes(status_)}); }

void WriteRequest::start(const wire::Frame& frame) {
  const auto received = wire::parse_write(frame, session_->stripe_block_count);
  const bool is_valid =
      received && session_->capability.is_read_only == 0 &&
      get_epoch(received->request.extent.sequence) <= session_->capability.lease_epoch;
  const std::uint32_t data_block_count = frame.get_block_count();
  if (!admit(is_valid, data_block_count)) return;
  write_ = {.extent = received->request.extent,
            .data = frame.buffer != nullptr ? frame.buffer->share()
                                            : get_context().buffer_pool.copy(frame.data),
            .checksums = received->checksums,
            .is_verified = !received->has_image_block};
  previous_sequence_ = received->request.previous_sequence;
  enqueue(get_context().options.cost_model.get_write_cost(data_block_count), data_block_count);
}

void WriteRequest::execute() {
  const Result result = apply_write();
  if (result != Result::kOk) return finish_with_status(result);
  ++get_context().statistics.write_count;
  get_context().charge_write(get_flow(), get_member(), *this);
  finish_after_commit();
}

Result WriteRequest::apply_write() {
  replication::Member& protocol = get_member().get_protocol();
  if (header_.type == MessageType::kAppend) {
    if (write_.extent.kind == ExtentKind::kTrim) ++get_member().full_trim_count;
    return protocol.append(header_.view_id, previous_sequence_, std::move(write_));
  }
  if (header_.type == MessageType::kStage)
    return protocol.stage(header_.view_id, std::move(write_));
  if (write_.extent.kind == ExtentKind::kSnapshot) return Result::kInvalid;
  // The live blocks must not get ahead of a snapshot that the member has yet to copy.
  if (protocol.get_state().settled_through < previous_sequence_) return Result::kBehind;
  // A forwarded write is optional, so it does not take the space that is kept for sequenced ones.
  const std::size_t data_bytes = write_.data.get_bytes().size();
  if ((data_bytes > 0 && get_context().members.is_full(get_member())) ||
      !protocol.get_store().merge(std::move(write_))) {
    return Result::kNoSpace;
  }
  get_context().statistics.forwarded_bytes += data_bytes;
  // The sync yields to forwarded writes. Delaying those would delay the volume's own writes.
  const TimePoint now = get_context().timers.get_time();
  qos::Scheduler::charge_shared_limit(get_context().recovery_flow, block_count, now);
  get_context().forward_limit.record_forward(get_member().preemptible_sync, block_count, now);
  return Result::kOk;
}

void AcceptRequest::start(const wire::Frame& frame) {
  if (!admit(wire::BodyReader{frame.body}.read(body_), 1)) return;
  enqueue(get_context().options.cost_model.get_write_cost(0), 1);
}

void AcceptRequest::execute() {
  const Result result = get_member().get_protocol().accept(header_, body_);
  if (result != Result::kOk) return finish_with_status(result);
  get_context().members.set_serving(get_member(), true);
  finish_after_commit();
}

void RenewRequest::start(const wire::Frame& /*frame*/) {
  if (!admit(true, 1)) return;
  HostedMember& member = get_member();
  replication::Member& protocol = member.get_protocol();
  if ((header_.flags & wire::kFlagConfirm) != 0) protocol.mark_confirmed();
  if (protocol.is_witness() && (header_.flags & wire::kFlagCleanView) != 0) {
    protocol.leave_quorum(header_.view_id);
    get_context().members.set_serving(member, false);
  }
  if (!protocol.is_witness() && (header_.flags & wire::kFlagExcluded) != 0)
    protocol.discard_stale_tail(header_);
  if ((header_.flags & wire::kFlagCommit) != 0 ||
      get_context().store.get_durable_index() < member.promise_commit_index) {
    return finish_after_commit();
  }
  finish_with_status(Result::kOk);
}

void PromiseRequest::start(const wire::Frame& /*frame*/) {
  if (admit(true, 1)) get_context().dispatcher.wait_for_commit(*this);
}

void PromiseRequest::on_commit() {
  const Result result = check_member();
  if (result != Result::kOk) return finish_with_status(result);
  const store::MemberStore& store = get_member().get_store();
  std::vector<Extent> tail(store.get_tail_size());
  for (std::size_t index = 0; index < tail.size(); ++index)
    tail[index] = store.get_tail_extent(index);
  session_->copy_member_state(header_);
  finish(Result::kOk, {get_object_bytes(get_member().get_protocol().get_status()),
                       std::as_bytes(std::span{tail})});
}

}  // namespace keel::shard
