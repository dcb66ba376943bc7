#pragma once

#include <cstdint>

#include "data_plane/replication/read_lease.h"
#include "data_plane/transport/channel.h"
#include "data_plane/wire/lease.h"

namespace keel::replication {

class MemberLink;

class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  // A reply to a request of the holder, from a member that is not lost.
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

  // Requests can be sent, though perhaps nobody answers.
  bool is_usable(TimePoint now) const { return channel.is_open() && !is_lost && now >= retry_time; }
  // The shard answers pings, though perhaps its device completes nothing.
  bool is_alive(TimePoint now) const {
    return channel.get_health() <= transport::Health::kHungMedia && !is_lost && now >= retry_time;
  }
  bool is_healthy(TimePoint now) const {
    return is_alive(now) && channel.get_health() != transport::Health::kHungMedia;
  }
  bool is_late() const { return channel.get_lateness() != transport::Lateness::kNone; }
  bool is_slow() const { return channel.get_health() == transport::Health::kSlow; }
  // The member is slow, or was so recently that it will probably be slow again.
  bool is_often_slow(TimePoint now) const;
  bool is_available(TimePoint now) const { return channel.is_open() && is_healthy(now); }
  // Returns what the member must have for any later holder. The writes above `settled_through` were
  // not acknowledged, so it need not keep them.
  wire::MemberProgress get_progress(Sequence settled_through) const;
  bool is_reclaiming() const { return (reply_flags & wire::kFlagReclaiming) != 0; }
  bool has_space_for(const Extent& extent) const;

  const MemberId member_id;
  std::uint32_t slot = 0;
  transport::Channel channel;

  wire::MemberProgress earlier_progress{member_id};  // What it confirmed to previous holders.
  // The member no longer has a write or a promise that it confirmed, so it is never used again.
  bool is_lost = false;
  // The member has every settled write, so it can accept a view without a sync.
  bool is_current = false;
  // After an error, the member is left alone until this time.
  TimePoint retry_time;

  // From the member's last reply.
  bool is_full = false;
  std::uint8_t reply_flags = 0;
  bool has_corrupt_blocks = false;
  TimePoint reply_time;

  bool is_renewing = false;
  // The member had not promised a later holder at this time.
  TimePoint renewal_time;
  ShardClock shard_clock;
  // The view and the member's settled_through at its last renewal with kFlagCommit.
  ViewId committed_view_id{};
  Sequence committed_through{};
  // The last view in which a witness was told to discard its tail, which may hold withdrawn writes.
  ViewId clean_view_id{};

 private:
  void on_reply(const wire::Frame& frame) override;
  void on_reset() override;
  void on_health_change() override { observer_.on_link_change(); }

  void record_flags(std::uint8_t flags);
  void record_confirmation(const wire::Frame& frame);
  bool has_rolled_back(const wire::FrameHeader& header, const wire::MemberStatus& status) const;

  const TimerQueue& timers_;
  LinkObserver& observer_;
  const LeaseEpoch lease_epoch_;
  TimePoint slow_time_ = kImmediately;  // Of the last reply that showed the member to be slow.
  // What the member has reported as durable.
  wire::MemberStatus confirmed_;
  Sequence confirmed_settled_through_{};
};

}  // namespace keel::replication
