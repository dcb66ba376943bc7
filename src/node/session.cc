#include "node/session.h"

namespace keel::node {

void Session::copy_member_state(wire::FrameHeader& header) const {
  const store::MemberState state =
      has_member() ? member->get_protocol().get_state() : store::MemberState{};
  header.settled_through = state.settled_through;
  header.delta_base = state.delta_base;
}

void Session::send_reply(wire::FrameHeader header, wire::Result result,
                         std::initializer_list<Bytes> body, transport::Segments data,
                         const wire::ShardTimes& times) const {
  if (connection == nullptr) return;
  header.result = result;
  header.shard_time_ns = wire::to_nanoseconds(context.timers.get_time());
  header.shard_times = times;
  header.credit_window = context.members.get_credit_window();
  header.shard_times.backlog_block_count =
      context.dispatcher.get_scheduler().get_backlog_block_count();
  header.flags = (header.flags & wire::kFlagCommit) | context.media_flags;
  if (has_member()) {
    if (context.members.is_full(*member)) {
      header.flags |= wire::kFlagFull;
      // A witness can be full by its quota while other members keep writing.
      if (!member->get_protocol().is_witness() && context.store.reclaim_space()) {
        header.flags |= wire::kFlagReclaiming;
      }
    }
    if (!member->corrupt_blocks.is_empty()) header.flags |= wire::kFlagCorruptBlocks;
  }
  if (result == wire::Result::kBusy) ++context.statistics.busy_count;
  connection->send(header, body, data);
}

void Session::send_status(wire::FrameHeader header, wire::Result result) const {
  copy_member_state(header);
  const auto status = has_member() ? member->get_protocol().get_status() : wire::MemberStatus{};
  send_reply(header, result, {get_object_bytes(status)});
}

}  // namespace keel::node
