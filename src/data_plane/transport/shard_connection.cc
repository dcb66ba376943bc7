#include "data_plane/transport/shard_connection.h"

#include "data_plane/transport/connection_pool.h"

namespace keel::transport {
namespace {

// A connection outlives its last channel, so that consecutive syncs share it.
constexpr Duration kLinger = 2s;
// A shard that is avoided may send no more replies, so its reports expire.
constexpr Duration kBacklogLifetime = 10ms;
constexpr Duration kMediaTimeLifetime = rpc::kSweepInterval;
constexpr Duration kUnreachableTime = 3s;
// A shard that resumes has the requests of all its clients in its socket, and reports none of
// them. It counts as backlogged for this fraction of its stall.
constexpr int kResumptionDivisor = 8;

}  // namespace

ShardConnection::ShardConnection(ConnectionPool& pool, const Endpoint& endpoint)
    : rpc(pool.get_client(), endpoint, *this),
      pool_(pool),
      endpoint_(endpoint),
      unreachable_timer_([this] {
        is_unreachable_ = true;
        notify_channels(true);
      }),
      release_timer_([this] { pool_.destroy_connection(endpoint_); }) {
  pool.get_timers().schedule(unreachable_timer_, pool.get_timers().get_time() + kUnreachableTime);
}

void ShardConnection::add_channel(Channel& channel) {
  channels_.push_back(channel);
  release_timer_.cancel();
}

void ShardConnection::remove_channel(Channel& channel) {
  channel.unlink();
  if (!channels_.empty()) return;
  TimerQueue& timers = pool_.get_timers();
  timers.schedule(release_timer_, timers.get_time() + (rpc.is_established() ? kLinger : 0s));
}

std::uint32_t ShardConnection::register_channel(Channel& channel) {
  do {
    ++last_channel_id_;
  } while (last_channel_id_ == 0 ||
           !channels_by_id_.try_emplace(last_channel_id_, &channel).second);
  return last_channel_id_;
}

bool ShardConnection::is_stall_likely() const {
  return stall_start_ != kNever || rpc.get_late_since() < stall_ends_.front() + rpc::kSweepInterval;
}

std::uint32_t ShardConnection::get_backlog() const {
  const TimePoint now = pool_.get_timers().get_time();
  if (now < resumption_end_) return UINT16_MAX;
  return now < backlog_expiry_ ? backlog_block_count_ : 0;
}

Duration ShardConnection::get_media_time() const {
  return pool_.get_timers().get_time() < media_time_expiry_ ? media_time_ : Duration{};
}

void ShardConnection::record_media_time(Duration sample) {
  media_time_ = std::min(sample, media_time_ + media_time_ / 4 + 50us);
  media_time_expiry_ = pool_.get_timers().get_time() + kMediaTimeLifetime;
}

void ShardConnection::on_established() {
  unreachable_timer_.cancel();
  is_unreachable_ = false;
  stall_start_ = kNever;
  for (Channel& channel : channels_) channel.send_open();
  notify_channels(true);
}

void ShardConnection::on_reply(const rpc::Message& reply) {
  const auto frame = parse_frame(reply);
  if (!frame) return rpc.report_violation();
  backlog_block_count_ = frame->header.shard_times.backlog_block_count;
  cluster_level_ = frame->header.feature_level;
  backlog_expiry_ = pool_.get_timers().get_time() + kBacklogLifetime;
  // The replies to a channel that has been closed or reset are dropped.
  const auto entry = channels_by_id_.find(frame->header.channel_id);
  if (entry != channels_by_id_.end() && !entry->second->handle_reply(*frame))
    rpc.report_violation();
}

void ShardConnection::on_disconnect() {
  is_unreachable_ = true;
  server_status_ = 0;
  for (auto next = channels_.begin(); next != channels_.end();) next++->handle_disconnect();
}

void ShardConnection::on_health_change() {
  TimerQueue& timers = pool_.get_timers();
  bool affects_all = server_status_ != rpc.get_server_status();
  server_status_ = rpc.get_server_status();
  if (rpc.is_late()) {
    timers.schedule(unreachable_timer_, rpc.get_late_since() + kUnreachableTime);
  } else {
    unreachable_timer_.cancel();
    affects_all |= std::exchange(is_unreachable_, false);
    const TimePoint now = silence_end_ = timers.get_time();
    if (stall_start_ != kNever) {
      const Duration stall_time = now - std::exchange(stall_start_, kNever);
      resumption_end_ = now + std::min(stall_time, kUnreachableTime) / kResumptionDivisor;
      stall_ends_ = {stall_ends_.back(), now};
    }
  }
  notify_channels(affects_all);
}

void ShardConnection::on_incompatible_server(const rpc::Offer& offer) {
  is_unreachable_ = true;
  if (!std::exchange(has_reported_version_, true)) pool_.report_version_mismatch(endpoint_, offer);
  notify_channels(true);
}

// Lateness is frequent, so it is reported only to the channels that it concerns.
void ShardConnection::notify_channels(bool affects_all) {
  for (auto next = channels_.begin(); next != channels_.end();) {
    const Channel& channel = *next++;
    if (affects_all || channel.used_credit_ > 0 || channel.verdict_ != rpc::Verdict::kGood)
      channel.observer_.on_health_change();
  }
}

}  // namespace keel::transport
