#pragma once

#include <cstdint>
#include <vector>

#include "data_plane/transport/channel.h"
#include "data_plane/wire/lease.h"

namespace keel::replication {

using transport::Health;

class MemberLink;

class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  // A member that is not lost has answered a request of the holder.
  virtual void on_reply(MemberLink& link, const wire::Frame& frame) = 0;
  // The link's unanswered requests will never be answered.
  virtual void on_reset(MemberLink& link) = 0;
  // The link opened, or its health or its flags changed.
  virtual void on_link_change() = 0;
  // The member has promised a holder with a higher lease epoch.
  virtual void on_fenced(ViewId promised_view_id) = 0;
};

// The holder's channel to one member, and what the holder knows about that member.
class MemberLink final : private transport::ChannelObserver {
 public:
  MemberLink(transport::ConnectionPool& pool, LinkObserver& observer, LeaseEpoch lease_epoch,
             MemberId id);

  // Requests can be sent, though the member may not answer.
  bool is_usable() const { return channel.is_open() && !is_excluded(); }
  // Returns the health of the channel, or kRefused for a member that is lost or penalized.
  Health get_health() const { return is_excluded() ? Health::kRefused : channel.get_health(); }
  // The member has not failed, though it may be late.
  bool is_healthy() const { return get_health() <= Health::kStalled; }
  bool is_available() const { return channel.is_open() && is_healthy(); }
  // This ignores penalties. A stale replica is penalized nearly all the time while its syncs fail.
  bool is_reachable() const {
    return !is_lost && channel.is_open() && channel.get_health() <= Health::kStalled;
  }
  bool is_slow() const { return channel.is_slow(); }
  // The member is slow, or was so recently that it will probably be slow again.
  bool was_recently_slow() const;
  // From the returned time on, hedges and bypasses exceed the HedgeBudget
  // rather than wait for the failure timeout.
  TimePoint get_long_stall_time() const;
  // Returns what the member must have for any later holder. The writes above `settled_through` were
  // not acknowledged, so it need not keep them.
  wire::MemberProgress get_progress(Sequence settled_through) const;
  // The member has confirmed a durable promise to this holder.
  bool has_promised() const { return confirmed_.promised_view_id != ViewId{}; }
  // The member's settled_through is at least this.
  Sequence get_known_settled_through() const {
    return std::max(opened_settled_through_, confirmed_settled_through_);
  }
  bool is_reclaiming() const { return (reply_flags & wire::kFlagReclaiming) != 0; }
  bool has_space_for(const Extent& extent) const;
  // Sets is_lost if the member had writes at its last open that one of `absences` has left out.
  void check_absences();
  // Requires a closed channel. See Holder::enter_core.
  void enter_core(transport::ConnectionPool& pool);

  const MemberId member_id;
  std::uint32_t slot = 0;
  bool is_witness = false;  // Also for the candidate that is to replace one.
  transport::Channel channel;

  // The member confirmed this progress to previous holders.
  wire::MemberProgress earlier_progress{member_id};
  // The takeovers that were allowed to continue without this member.
  std::vector<wire::AbsentMember> absences;
  // The member no longer has a write or a promise that it confirmed, or has writes that a takeover
  // left out, so it is never used again.
  bool is_lost = false;
  // See wire::MemberStatus::is_confirmed.
  bool is_confirmed = false;
  // The member has every settled write, so it can accept a view without a sync.
  bool is_current = false;
  // After an error, the holder sends the member no request until this time.
  TimePoint retry_time;

  // These four fields describe the member's last reply.
  bool is_full = false;
  wire::Flags reply_flags = 0;
  bool has_corrupt_blocks = false;
  TimePoint reply_time;

  bool is_renewing = false;
  // The member had not promised a later holder when this many of the volume's reads were submitted.
  std::uint64_t confirmed_read_count = 0;
  std::uint64_t checked_read_count = 0;  // Of the last epoch check that may still succeed.
  // These are the view and the member's settled_through at its last renewal with kFlagCommit.
  ViewId committed_view_id{};
  Sequence committed_through{};
  Sequence renewed_delta_base{};  // The member's delta_base at its last renewal.
  // In this view, a witness was last told to discard its tail, which may hold withdrawn writes.
  ViewId clean_view_id{};

 private:
  void on_reply(const wire::Frame& frame) override;
  void on_reset() override;
  void on_health_change() override { observer_.on_link_change(); }

  bool is_excluded() const { return is_lost || timers_->get_time() < retry_time; }
  bool has_left_quorum() const { return confirmed_.accepted_view_id < clean_view_id; }
  void record_flags(wire::Flags flags);
  void record_confirmation(const wire::Frame& frame);
  bool has_rolled_back(const wire::FrameHeader& header, const wire::MemberStatus& status) const;

  const TimerQueue* timers_;
  LinkObserver& observer_;
  const LeaseEpoch lease_epoch_;
  TimePoint last_slow_reply_time_ = kImmediately;
  // The member's settled_through and accepted view at its last open.
  Sequence opened_settled_through_{};
  ViewId opened_view_id_{};
  // The member has reported this state as durable.
  wire::MemberStatus confirmed_;
  Sequence confirmed_settled_through_{};
};

}  // namespace keel::replication
