#include "data_plane/replication/member_link.h"

#include <algorithm>

#include "common/base/reconstruct.h"
#include "data_plane/transport/connection_pool.h"

namespace keel::replication {
namespace {

using wire::MessageType;

constexpr Duration kSlowRecurrenceTime = 10s;
constexpr int kLongStallTimeoutCount = 12;  // About 4 ms on a local network.

}  // namespace

MemberLink::MemberLink(transport::ConnectionPool& pool, LinkObserver& observer,
                       LeaseEpoch lease_epoch, MemberId id)
    : member_id(id),
      channel(pool, *this),
      timers_(&pool.get_timers()),
      observer_(observer),
      lease_epoch_(lease_epoch) {}

void MemberLink::enter_core(transport::ConnectionPool& pool) {
  reconstruct_object(channel, pool, static_cast<ChannelObserver&>(*this));
  timers_ = &pool.get_timers();
  // Each core numbers its reads by itself.
  checked_read_count = confirmed_read_count = 0;
}

bool MemberLink::was_recently_slow() const {
  return is_slow() || timers_->get_time() < last_slow_reply_time_ + kSlowRecurrenceTime;
}

TimePoint MemberLink::get_long_stall_time() const {
  const rpc::ClientConnection* const connection = channel.get_connection();
  if (connection == nullptr || !connection->is_late()) return kNever;
  return connection->get_late_since() + kLongStallTimeoutCount * connection->get_timeout();
}

wire::MemberProgress MemberLink::get_progress(Sequence settled_through) const {
  // A witness discards its tail when it leaves the quorum.
  const Sequence last_sequence = has_left_quorum() ? committed_through : confirmed_.last_sequence;
  return std::max(earlier_progress, {member_id, confirmed_.accepted_view_id,
                                     std::min(last_sequence, settled_through)});
}

bool MemberLink::has_space_for(const Extent& extent) const {
  if (!is_full || extent.kind == ExtentKind::kSnapshot) return true;
  const bool is_large = extent.block_count >= wire::kLargeTrimBlockCount;
  return extent.kind == ExtentKind::kTrim &&
         (reply_flags & (is_large ? wire::kFlagNoTrims : wire::kFlagNoSmallTrims)) == 0;
}

void MemberLink::check_absences() {
  for (const wire::AbsentMember& absence : absences)
    is_lost |= absence.has_diverged(opened_settled_through_, opened_view_id_);
}

void MemberLink::on_reply(const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  record_flags(header.flags);
  if (header.type == MessageType::kOpen || header.result == wire::Result::kStaleView) {
    const auto status = wire::read_body<wire::MemberStatus>(frame).value_or(wire::MemberStatus{});
    if (get_epoch(status.promised_view_id) > lease_epoch_)
      return observer_.on_fenced(status.promised_view_id);
    if (header.type == MessageType::kOpen) {
      is_lost |= has_rolled_back(header, status);
      opened_settled_through_ = header.settled_through;
      opened_view_id_ = status.accepted_view_id;
      check_absences();
      is_confirmed = status.is_confirmed != 0;
      return observer_.on_link_change();
    }
  }
  if (header.result == wire::Result::kOk) record_confirmation(frame);
  if (!is_lost) observer_.on_reply(*this, frame);
}

void MemberLink::on_reset() {
  is_renewing = false;
  checked_read_count = 0;
  observer_.on_reset(*this);
}

void MemberLink::record_flags(wire::Flags flags) {
  reply_time = timers_->get_time();
  reply_flags = flags;
  const bool reports_full = (flags & wire::kFlagFull) != 0;
  // Writes wait for a full witness.
  if (channel.is_slow() || (reports_full && is_witness)) last_slow_reply_time_ = reply_time;
  if (std::exchange(is_full, reports_full) != reports_full) observer_.on_link_change();
  const bool reports_corrupt_blocks = (flags & wire::kFlagCorruptBlocks) != 0;
  if (std::exchange(has_corrupt_blocks, reports_corrupt_blocks) != reports_corrupt_blocks) {
    observer_.on_link_change();
  }
}

void MemberLink::record_confirmation(const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if (header.type == MessageType::kAccept || header.type == MessageType::kRenew) {
    is_confirmed |=
        wire::read_body<wire::MemberStatus>(frame).value_or(wire::MemberStatus{}).is_confirmed != 0;
  }
  switch (header.type) {
    case MessageType::kAccept:
    case MessageType::kAppend:
      if (const auto status = wire::read_body<wire::MemberStatus>(frame)) {
        confirmed_.accepted_view_id = status->accepted_view_id;
        confirmed_.last_sequence = status->last_sequence;
      }
      [[fallthrough]];
    case MessageType::kSync:
      confirmed_settled_through_ = std::max(confirmed_settled_through_, header.settled_through);
      [[fallthrough]];
    case MessageType::kPromise:
    case MessageType::kRenew:
      confirmed_.promised_view_id = std::max(confirmed_.promised_view_id, header.view_id);
      return;
    default:
      return;
  }
}

bool MemberLink::has_rolled_back(const wire::FrameHeader& header,
                                 const wire::MemberStatus& status) const {
  const Sequence last_sequence = has_left_quorum() ? Sequence{} : confirmed_.last_sequence;
  const wire::MemberProgress progress{member_id, status.accepted_view_id, status.last_sequence};
  return progress < earlier_progress || status.promised_view_id < confirmed_.promised_view_id ||
         header.settled_through < confirmed_settled_through_ ||
         std::pair{status.accepted_view_id, status.last_sequence} <
             std::pair{confirmed_.accepted_view_id, last_sequence};
}

}  // namespace keel::replication
