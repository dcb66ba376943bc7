#include "data_plane/shard/session.h"

namespace keel::shard {
namespace {

// Scattered trims may add map pages and free nothing. They leave a part of the reserve to the large
// trims and the other members that can still free space.
wire::Flags get_trim_flags(const store::StoreUsage& usage, const HostedMember& member) {
  if (usage.trim_block_count == 0) return wire::kFlagNoSmallTrims | wire::kFlagNoTrims;
  const std::uint64_t kept_block_count =
      std::min(member.full_trim_count, usage.trim_reserve_block_count / 2);
  return usage.trim_block_count <= kept_block_count ? wire::kFlagNoSmallTrims : 0;
}

// Lone packets cost a saturated core more than their requests. A channel whose requests wait there
// anyway therefore waits as long for shared packets, unless it may still keep the tightest budget.
// See journal/backlogged-clients.md.
Duration get_saturation_slack(const Session& session) {
  if (session.queue_time <= rpc::kLongRoundTrip) return {};
  if (session.connection->is_server_saturated())
    return std::min(session.queue_time, transport::kSlackMax);
  // Once the queue is in the scheduler, the port of a saturated core may have none.
  const bool is_long_queue = session.queue_time >= transport::kSlackMax;
  return is_long_queue && session.connection->has_server_many_clients() ? transport::kSlackMax
                                                                        : Duration{};
}

}  // namespace

void Session::record_arrival(wire::FrameHeader& header) const {
  if (!wire::is_pull(header.type)) member->volume->holder_request_time = context.timers.get_time();
  if (header.priority != qos::Priority::kBulk && header.slack_us > 0) {
    context.dispatcher.get_cost_estimator().record_overhead(std::exchange(header.slack_us, 0) * 1us,
                                                            header.priority);
  }
}

bool Session::check_conformance(const wire::FrameHeader& header, std::uint32_t block_count) const {
  return header.priority != qos::Priority::kBulk &&
         member->volume->arrival_curve.record_request(block_count, /*is_small=*/false,
                                                      context.timers.get_time());
}

void Session::answer_epoch_check(wire::FrameHeader header) {
  record_arrival(header);
  if (check_conformance(header, 1)) context.core.request_short_steps();
  context.charge_epoch_check(member->volume->flow);
  copy_member_state(header);
  send_reply(header, wire::Result::kOk);
}

void Session::copy_member_state(wire::FrameHeader& header) const {
  const MemberState state = has_member() ? member->get_protocol().get_state() : MemberState{};
  header.settled_through = state.settled_through;
  header.delta_base = state.delta_base;
}

void Session::send_reply(wire::FrameHeader header, wire::Result result,
                         std::initializer_list<Bytes> body, const Buffer& data,
                         const wire::ShardTimes& times) {
  if (connection == nullptr) return;
  header.result = result;
  header.feature_level = context.feature_level;
  header.shard_times = times;
  header.credit_window = context.members.get_credit_window();
  header.shard_times.backlog_block_count =
      std::min<std::uint64_t>(context.dispatcher.get_backlog_block_count(), UINT32_MAX);
  header.flags &= wire::kFlagCommit;
  if (has_member()) {
    if (context.members.is_full(*member)) {
      header.flags |= wire::kFlagFull | get_trim_flags(context.store.get_usage(), *member);
      // A witness can be full by its quota while other members keep writing.
      if (!member->get_protocol().is_witness() && context.store.reclaim_space()) {
        header.flags |= wire::kFlagReclaiming;
      }
    } else {
      member->full_trim_count = 0;
    }
    if (context.members.get_damage_table().has_damage(member->get_store().get_record().member_id))
      header.flags |= wire::kFlagCorruptBlocks;
  }
  if (result == wire::Result::kBusy) ++context.statistics.busy_count;
  const Duration bulk_slack = header.is_prompt != 0 ? Duration{} : header.slack_us * 1us;
  const Duration saturation_slack = get_saturation_slack(*this);
  header.slack_us = saturation_slack / 1us;
  const bool has_order = transport::is_ordered(header.type);
  const rpc::MessageId id =
      connection->send_reply(transport::make_head(header, body), data,
                             {header.is_prompt != 0 ? rpc::Urgency::kPrompt : rpc::Urgency::kBulk,
                              has_order ? last_ordered_reply : rpc::MessageId{},
                              std::clamp(bulk_slack, saturation_slack, transport::kSlackMax)});
  if (has_order) last_ordered_reply = id;
}

void Session::send_status(wire::FrameHeader header, wire::Result result) {
  copy_member_state(header);
  const auto status = has_member() ? member->get_protocol().get_status() : wire::MemberStatus{};
  send_reply(header, result, {get_object_bytes(status)});
}

}  // namespace keel::shard
