#include "data_plane/transport/shard_connection.h"

#include "data_plane/transport/connection_pool.h"

namespace keel::transport {
namespace {

// A silent connection is kept this long, because a false alarm then costs no handshake. After a
// partition, a new connection is quicker than TCP's retransmission backoff.
constexpr Duration kDisconnectSilence = 3s;

// A connection outlives its last channel, so that consecutive syncs share it.
constexpr Duration kLinger = 2s;

// A shard that is avoided for its backlog may send no more replies, so the report expires.
constexpr Duration kBacklogLifetime = 10ms;

// Bulk channels leave a connection for this long after its last conforming request.
constexpr Duration kPriorityRequestLifetime = 500ms;

// A probe is a ping of a slow shard that owes no reply. All its clients together send one in this
// interval, or the probes would keep it slow. See journal/congestion.md.
constexpr Duration kSharedProbeInterval = 4ms;
constexpr std::uint64_t kProbeSharerCountMax = 1s / kSharedProbeInterval;

// After a short pause, a shard owes a reply to each of its clients. If they all took that delay for
// a stall, their view changes would overload the other shards too.
constexpr Duration kPingAllowancePerClient = 60us;

// After this many timeouts in a row, datagrams seem not to arrive at all.
constexpr unsigned kDatagramTimeoutCountMax = 6;

}  // namespace

ShardConnection::ShardConnection(ConnectionPool& pool, const ConnectionKey& key)
    : Connection(pool.get_context(), SIZE_MAX),
      pool_(pool),
      key_(key),
      detector_(pool.get_ping_timeout()),
      connect_timer_([this] { connect(); }),
      check_timer_([this] { check_liveness(); }),
      probe_timer_([this] { send_ping(); }),
      release_timer_([this] { pool_.destroy_connection(key_); }) {
  connect();
}

void ShardConnection::add_channel(Channel& channel) {
  channels_.push_back(channel);
  release_timer_.cancel();
}

void ShardConnection::remove_channel(Channel& channel) {
  channel.unlink();
  if (!channels_.empty()) return;
  TimerQueue& timers = pool_.get_timers();
  timers.schedule(release_timer_, timers.get_time() + (is_established_ ? kLinger : Duration{}));
}

std::uint32_t ShardConnection::register_channel(Channel& channel) {
  do {
    ++last_channel_id_;
  } while (last_channel_id_ == 0 ||
           !channels_by_id_.try_emplace(last_channel_id_, &channel).second);
  return last_channel_id_;
}

void ShardConnection::unregister_channel(std::uint32_t channel_id) {
  channels_by_id_.erase(channel_id);
  send({.type = wire::MessageType::kClose, .channel_id = channel_id});
}

std::uint32_t ShardConnection::get_backlog() const {
  return pool_.get_timers().get_time() < backlog_time_ + kBacklogLifetime ? backlog_block_count_
                                                                          : 0;
}

void ShardConnection::record_request(std::uint32_t credit) {
  unanswered_credit_ += credit;
  detector_.record_request();
  start_checks();
}

void ShardConnection::record_reply(std::uint32_t credit) {
  unanswered_credit_ -= credit;
  if (unanswered_credit_ > 0) return;
  has_unanswered_datagram_ = false;
  lateness_detector_.stop_waiting();
  if (lateness_detector_.get_deadline() == kNever) lateness_timer_.cancel();
}

void ShardConnection::record_bulk_request(std::uint32_t block_count) {
  const TimePoint now = pool_.get_timers().get_time();
  if (congestion_detector_.record_bulk_request(block_count, now) && !ping_time_) send_ping();
}

void ShardConnection::record_priority_request(VolumeId volume_id) {
  priority_volume_id_ = volume_id;
  priority_request_time_ = pool_.get_timers().get_time();
  expect_prompt_reply();
}

bool ShardConnection::has_priority_neighbor(VolumeId volume_id) const {
  return volume_id != priority_volume_id_ &&
         pool_.get_timers().get_time() < priority_request_time_ + kPriorityRequestLifetime;
}

void ShardConnection::on_datagram_sent() {
  has_unanswered_datagram_ = true;
  expect_prompt_reply();
}

void ShardConnection::expect_prompt_reply() {
  lateness_detector_.start_waiting(pool_.get_timers().get_time());
  pool_.get_timers().schedule(lateness_timer_, lateness_detector_.get_deadline());
}

void ShardConnection::check_lateness() {
  TimerQueue& timers = pool_.get_timers();
  const TimePoint now = timers.get_time();
  if (has_unread_datagrams() || is_waiting_for_core())
    return timers.schedule(lateness_timer_, now + qos::CoreScheduler::kStepCost);
  const Duration allowance = detector_.get_ping_allowance() +
                             probe_interval_ / kSharedProbeInterval * kPingAllowancePerClient;
  const bool has_risen = lateness_detector_.check(now, allowance);
  timers.schedule(lateness_timer_, lateness_detector_.get_deadline());
  if (!has_risen) return;
  if (!ping_time_) send_ping(qos::Priority::kHighest);
  for (auto next = channels_.begin(); next != channels_.end();) {
    const Channel& channel = *next++;
    if (channel.get_used_credit() > 0) channel.observer_.on_health_change();
  }
}

void ShardConnection::on_receive(bool is_datagram) {
  if (is_datagram) datagram_timeout_count_ = 0;
  if (lateness_detector_.record_receive(pool_.get_timers().get_time()) == Lateness::kStalled) {
    has_ping_stalled_ = true;
    notify_channels();
  }
  if (const Duration silence = detector_.record_receive(); silence > Duration::zero()) {
    pool_.get_ping_timeout().record_silence(silence, counted_round_, pool_.get_connection_count(),
                                            pool_.get_timers().get_time());
  }
}

bool ShardConnection::on_frame(const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if (!is_established_) return handle_hello(frame);
  if ((header.flags & wire::kFlagHungMedia) != 0) {
    set_health(Health::kHungMedia);
  } else {
    const bool is_slow = (header.flags & wire::kFlagSlowMedia) != 0 || detector_.is_stalling();
    set_health(is_slow ? Health::kSlow : Health::kGood);
  }
  if (header.type == wire::MessageType::kPing) return handle_ping_reply(frame);
  detector_.record_reply();
  backlog_block_count_ = header.shard_times.backlog_block_count;
  backlog_time_ = pool_.get_timers().get_time();
  // The replies to a channel that has been closed or reset are dropped.
  const auto entry = channels_by_id_.find(header.channel_id);
  return entry == channels_by_id_.end() || entry->second->handle_reply(frame);
}

bool ShardConnection::handle_hello(const wire::Frame& frame) {
  const std::uint64_t version = frame.header.protocol_version;
  if (frame.header.type != wire::MessageType::kHello) return false;
  if (version != wire::kProtocolVersion) {
    if (!std::exchange(has_reported_version_, true))
      pool_.report_version_mismatch(key_.endpoint, version);
    return false;
  }
  const auto hello = wire::read_body<wire::Hello>(frame);
  if (!hello) return false;
  challenge_ = hello->challenge;
  attach_port(pool_.get_datagram_port(key_.endpoint), challenge_, key_.endpoint);
  is_established_ = true;
  send_ping();  // The first sample of the round-trip time.
  for (Channel& channel : channels_) channel.send_open();
  return true;
}

bool ShardConnection::handle_ping_reply(const wire::Frame& frame) {
  const auto reply = wire::read_body<wire::PingReply>(frame);
  if (!reply || !ping_time_) return false;
  probe_interval_ = std::min(reply->connection_count, kProbeSharerCountMax) * kSharedProbeInterval;
  const TimePoint now = pool_.get_timers().get_time();
  const Duration socket_time = frame.header.shard_times.queue_us * 1us + get_input_age();
  detector_.record_round_trip(now - *ping_time_);
  detector_.pause_pings(probe_interval_);
  congestion_detector_.record_round_trip(now - *ping_time_, socket_time, now);
  ping_time_.reset();
  connect_backoff_.reset();
  // Only another sample tells a stall from a network that has become slow.
  if (std::exchange(has_ping_stalled_, false)) send_ping();
  return true;
}

void ShardConnection::on_disconnect() {
  is_established_ = false;
  ping_time_.reset();
  check_timer_.cancel();
  probe_timer_.cancel();
  lateness_timer_.cancel();
  lateness_detector_ = {};
  health_ = Health::kSilent;
  pool_.schedule_retry(connect_timer_, connect_backoff_);
  TimerQueue& timers = pool_.get_timers();
  if (channels_.empty()) timers.schedule(release_timer_, timers.get_time());
  for (auto next = channels_.begin(); next != channels_.end();) next++->handle_disconnect();
}

void ShardConnection::connect() {
  attach_socket(pool_.get_network().connect(key_.endpoint));
  start_checks();
}

void ShardConnection::start_checks() {
  if (check_timer_.is_linked()) return;
  probe_timer_.cancel();
  TimerQueue& timers = pool_.get_timers();
  detector_.restart(timers.get_time());
  timers.schedule(check_timer_, timers.get_time() + detector_.get_check_interval());
}

void ShardConnection::check_liveness() {
  TimerQueue& timers = pool_.get_timers();
  const TimePoint now = timers.get_time();
  // A backlog of this core says nothing about the shard, and a reconnect would add to it.
  if (is_waiting_for_core())
    return timers.schedule(check_timer_, now + detector_.get_check_interval());
  pool_.get_ping_timeout().advance_time(now);
  const bool needs_ping = detector_.check(now);
  if (is_established_ && unanswered_credit_ == 0 && !ping_time_) {
    // Only a reply restores kGood.
    if (health_ != Health::kGood || detector_.has_recent_stalls())
      timers.schedule(probe_timer_, now + draw_duration(pool_.get_random(), 2 * probe_interval_));
    return;
  }
  if (detector_.get_silence() >= kDisconnectSilence) return disconnect();
  timers.schedule(check_timer_, now + detector_.get_check_interval());
  if (needs_ping && is_established_ && !ping_time_) send_ping();
  if (detector_.has_timed_out()) set_health(Health::kSilent);
}

void ShardConnection::send_ping(qos::Priority priority) {
  if (std::exchange(has_unanswered_datagram_, false) &&
      ++datagram_timeout_count_ >= kDatagramTimeoutCountMax) {
    suspend_datagrams();
  }
  ping_time_ = pool_.get_timers().get_time();
  send({.type = wire::MessageType::kPing}, {}, {}, priority);
  start_checks();
}

void ShardConnection::set_health(Health health) {
  if (health == health_) return;
  health_ = health;
  start_checks();
  notify_channels();
}

void ShardConnection::notify_channels() {
  for (auto next = channels_.begin(); next != channels_.end();)
    next++->observer_.on_health_change();
}

}  // namespace keel::transport
