#include "data_plane/transport/shard_connection.h"

#include "data_plane/transport/connection_pool.h"

namespace keel::transport {
namespace {

// A connection outlives its last channel, so that consecutive syncs share it.
constexpr Duration kLinger = 2s;

// A shard that is avoided for its backlog may send no more replies, so the report expires.
constexpr Duration kBacklogLifetime = 10ms;

// A probe is a ping of a slow shard that owes no reply. All its clients together send one in this
// interval, or the probes would keep it slow. See journal/congestion.md.
constexpr Duration kSharedProbeInterval = 4ms;
constexpr std::uint64_t kProbeSharerCountMax = 1s / kSharedProbeInterval;

// A node that returns gets the connections of all its clients, whose padded probes would delay the
// other packets of its link. So they are spread over this time.
constexpr Duration kReconnectProbeDelayMax = 1s;

// This exceeds two consecutive retransmission timeouts of Linux.
constexpr Duration kPingDelayMax = 700ms;
// An overloaded shard gets up to 2 s more, because failovers would add to its load.
constexpr int kPingDelayAllowanceFactor = 16;

// After this many timeouts in a row, datagrams seem not to arrive at all.
constexpr unsigned kDatagramTimeoutCountMax = 6;

}  // namespace

ShardConnection::ShardConnection(ConnectionPool& pool, const ConnectionKey& key)
    : Connection(pool.get_context(), SIZE_MAX),
      pool_(pool),
      key_(key),
      estimator_(pool.get_network_estimate()),
      connect_timer_([this] { connect(); }),
      check_timer_([this] { check_silence(); }),
      probe_timer_([this] { send_ping(); }),
      ping_delay_timer_([this] { advance_ping_delay(); }),
      resume_timer_([this] {
        estimator_.check_resume_end(pool_.get_timers().get_time());
        notify_channels();
      }),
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

void ShardConnection::record_request(std::uint32_t credit, std::uint32_t background_credit) {
  background_credit_ += background_credit;
  unanswered_credit_ += credit;
  estimator_.expect_reply(pool_.get_timers().get_time());
  update_timers();
}

void ShardConnection::record_reply(std::uint32_t credit, std::uint32_t background_credit) {
  background_credit_ -= background_credit;
  unanswered_credit_ -= credit;
  if (unanswered_credit_ > background_credit_) return;
  has_unanswered_datagram_ = false;
  estimator_.expect_no_prompt_reply(pool_.get_timers().get_time());
  update_timers();
}

void ShardConnection::record_bulk_request(std::uint32_t block_count) {
  const TimePoint now = pool_.get_timers().get_time();
  if (congestion_detector_.record_bulk_request(block_count, now)) measure_queue();
}

void ShardConnection::measure_queue(unsigned repeat_count) {
  repeated_ping_count_ = std::max(repeated_ping_count_, repeat_count);
  if (unanswered_ping_count_ == 0) send_ping();
}

QueueState ShardConnection::get_queue_state() const {
  return congestion_detector_.get_queue_state(
      unanswered_ping_count_ == 0 ? Duration{} : pool_.get_timers().get_time() - ping_time_);
}

Duration ShardConnection::get_delay() const {
  return std::max(ping_delay_.get_delay(), estimator_.get_round_trip());
}

// A shard that has stopped must become silent first, whatever the ping_timeout is.
bool ShardConnection::is_delayed() const {
  const Duration timeout =
      std::max(kPingDelayMax, 2 * pool_.get_network_estimate().get_failure_timeout());
  return ping_delay_.get_delay() >=
         timeout + kPingDelayAllowanceFactor * estimator_.get_silence_allowance();
}

void ShardConnection::record_priority_request(VolumeId volume_id, qos::Priority priority) {
  priority_volume_id_ = volume_id;
  priority_request_time_ = pool_.get_timers().get_time();
  tightest_tier_.record(priority, priority_request_time_);
  start_round_trip();
  estimator_.expect_prompt_reply(priority_request_time_);
  update_timers();
}

NeighborTraffic ShardConnection::get_neighbor_traffic(VolumeId volume_id) const {
  const bool is_recent =
      pool_.get_timers().get_time() < priority_request_time_ + kPriorityRequestLifetime;
  return {.has_conforming_requests = is_recent && volume_id != priority_volume_id_,
          .tightest_tier = tightest_tier_.get()};
}

void ShardConnection::on_datagram_sent() {
  channels_by_id_.prefetch(last_channel_id_);  // For the reply. Most tables have a few entries.
  has_unanswered_datagram_ = may_time_datagram_ = true;
  estimator_.expect_prompt_reply(pool_.get_timers().get_time());
  update_timers();
}

void ShardConnection::on_receive(Input input) {
  if (input == Input::kDatagram) datagram_timeout_count_ = 0;
  // Karn's rule: the stream repeats lost datagrams too, and a sample that included the wait for a
  // repeat would lengthen the next such wait.
  if (input != Input::kDatagram && may_time_datagram_) timed_frame_time_ = kNever;
  TimerQueue& timers = pool_.get_timers();
  estimator_.record_receive(timers.get_time(), input == Input::kAfterLoss);
  if (const TimePoint end = estimator_.get_resume_end(); end != kNever)
    timers.schedule(resume_timer_, end);
  update_timers();
  notify_channels();
}

bool ShardConnection::on_frame(const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if (!is_established_) return handle_hello(frame);
  finish_round_trip(header);
  estimator_.set_silence_allowance(header.shard_times.silence_allowance_ms * 1ms);
  estimator_.record_reply(header.flags, header.type == wire::MessageType::kPing);
  notify_channels();
  if (header.type == wire::MessageType::kPing) return handle_ping_reply(frame);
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
  if (std::exchange(was_established_, true)) {
    // The random challenge differs between clients, even if their own seeds do not.
    const auto delay = kReconnectProbeDelayMax * challenge_[0] / 256;
    postpone_padded_probe(pool_.get_timers().get_time() + delay);
  }
  is_established_ = true;
  send_ping();  // The first sample of the round-trip time.
  for (Channel& channel : channels_) channel.send_open();
  return true;
}

bool ShardConnection::handle_ping_reply(const wire::Frame& frame) {
  const auto reply = wire::read_body<wire::PingReply>(frame);
  if (!reply || unanswered_ping_count_ == 0) return false;
  ping_delay_.record_reply();
  if (--unanswered_ping_count_ > 0) return true;
  ping_delay_timer_.cancel();
  probe_interval_ = std::min(reply->connection_count, kProbeSharerCountMax) * kSharedProbeInterval;
  const TimePoint now = pool_.get_timers().get_time();
  const Duration socket_time = frame.header.shard_times.queue_us * 1us + get_input_age();
  estimator_.record_ping_reply(probe_interval_, now);
  congestion_detector_.record_round_trip(now - ping_time_, socket_time, now);
  connect_backoff_.reset();
  if (unanswered_credit_ == background_credit_) repeated_ping_count_ = 0;
  if (repeated_ping_count_ > 0) {
    --repeated_ping_count_;
    send_ping();
  }
  update_timers();
  return true;
}

void ShardConnection::start_round_trip() {
  if (timed_frame_time_ != kNever) return;
  timed_frame_time_ = pool_.get_timers().get_time();
  timed_frame_count_ = get_sent_frame_count();
  may_time_datagram_ = false;
}

void ShardConnection::finish_round_trip(const wire::FrameHeader& reply) {
  if (timed_frame_time_ == kNever ||
      static_cast<std::int32_t>(reply.received_frame_count - timed_frame_count_) < 0) {
    return;
  }
  const TimePoint now = pool_.get_timers().get_time();
  Duration sample = now - std::exchange(timed_frame_time_, kNever);
  if (reply.type != wire::MessageType::kPing)
    sample -= reply.shard_times.queue_us * 1us + reply.shard_times.media_us * 1us;
  if (!estimator_.record_round_trip(std::max(sample, Duration{}), now)) send_ping();
}

void ShardConnection::on_disconnect() {
  timed_frame_time_ = kNever;
  is_established_ = false;
  unanswered_ping_count_ = 0;
  ping_delay_.restart(0);
  estimator_.record_disconnect();
  health_ = estimator_.get_health();
  update_timers();
  pool_.schedule_retry(connect_timer_, connect_backoff_);
  TimerQueue& timers = pool_.get_timers();
  if (channels_.empty()) timers.schedule(release_timer_, timers.get_time());
  for (auto next = channels_.begin(); next != channels_.end();) next++->handle_disconnect();
}

void ShardConnection::connect() {
  attach_socket(pool_.get_network().connect(key_.endpoint));
  estimator_.expect_reply(pool_.get_timers().get_time());
  update_timers();
}

void ShardConnection::check_silence() {
  TimerQueue& timers = pool_.get_timers();
  const TimePoint now = timers.get_time();
  // A backlog of this core says nothing about the shard, and a reconnect would add to it.
  if (is_waiting_for_core())
    return timers.schedule(check_timer_, now + qos::CoreScheduler::kBatchDelay);
  if (has_unread_datagrams() && health_ < Health::kStalled)
    return timers.schedule(check_timer_, now + qos::CoreScheduler::kStepCost);
  const bool is_first_ping = health_ == Health::kGood;
  using Ping = HealthEstimator::Ping;
  if (const Ping ping = estimator_.check_silence(now); ping != Ping::kNone && is_established_) {
    if (is_first_ping && std::exchange(has_unanswered_datagram_, false) &&
        ++datagram_timeout_count_ >= kDatagramTimeoutCountMax) {
      suspend_datagrams();
      // After the next echo, a single late reply must not suspend them again.
      datagram_timeout_count_ = kDatagramTimeoutCountMax - 2;
    }
    if (ping != Ping::kProbe)
      send_ping(ping == Ping::kDatagram ? qos::Priority::kHighest : qos::Priority::kBulk);
    if (ping == Ping::kStreamAndProbe || ping == Ping::kProbe) send_silence_probe(now);
  }
  if (estimator_.has_timed_out()) return disconnect();
  update_timers();
  notify_channels();
}

// A link that drops most data still passes probes without padding, whose echoes would excuse each
// silence of its stream. A queue that delays many shards raises the timeout, so it gets no padding.
void ShardConnection::send_silence_probe(TimePoint now) {
  const Duration padding_delay = pool_.get_network_estimate().get_failure_timeout() / 2;
  if (timed_frame_time_ <= now - padding_delay) return send_padded_probe();
  send_probe();
}

void ShardConnection::send_ping(qos::Priority priority) {
  ++unanswered_ping_count_;
  ping_time_ = pool_.get_timers().get_time();
  ping_delay_.record_ping();
  start_ping_delay_timer();
  send({.type = wire::MessageType::kPing}, {}, {}, priority);
  start_round_trip();
  estimator_.expect_reply(ping_time_);
  update_timers();
}

// Behind a long round trip, a silence causes a ping only after up to 1.5 s without a byte.
bool ShardConnection::needs_delay_ping() const {
  return is_established_ && 3 * estimator_.get_round_trip() > PingDelayMeter::kTickInterval &&
         unanswered_credit_ > background_credit_ &&
         estimator_.get_silence_allowance() == Duration{};
}

void ShardConnection::start_ping_delay_timer() {
  TimerQueue& timers = pool_.get_timers();
  timers.schedule(ping_delay_timer_, timers.get_time() + PingDelayMeter::kTickInterval);
}

void ShardConnection::advance_ping_delay() {
  if (unanswered_ping_count_ == 0) {
    if (needs_delay_ping()) send_ping();
    return;
  }
  start_ping_delay_timer();
  // A silent shard is not slow: it may return to its pairs as soon as it answers.
  if (health_ >= Health::kSilent) return ping_delay_.restart(unanswered_ping_count_);
  if (!is_waiting_for_core()) ping_delay_.record_tick();
  if (!is_delayed()) return;
  for (auto next = channels_.begin(); next != channels_.end();) {
    const Channel& channel = *next++;
    if (channel.get_used_credit() > 0) channel.observer_.on_health_change();
  }
}

void ShardConnection::update_timers() {
  TimerQueue& timers = pool_.get_timers();
  if (has_socket() && (!is_established_ || unanswered_credit_ > 0 || unanswered_ping_count_ > 0)) {
    probe_timer_.cancel();
    if (needs_delay_ping()) start_ping_delay_timer();
    return timers.schedule(check_timer_, estimator_.get_deadline());
  }
  estimator_.stop_waiting();
  check_timer_.cancel();
  if (!is_established_ || !estimator_.needs_probes()) return probe_timer_.cancel();
  if (probe_timer_.is_linked()) return;
  timers.schedule(probe_timer_,
                  timers.get_time() + draw_duration(pool_.get_random(), 2 * probe_interval_));
}

// Lateness is frequent, so it is reported only to the channels that wait for the shard.
void ShardConnection::notify_channels() {
  const Health previous = std::exchange(health_, estimator_.get_health());
  const bool was_slow = std::exchange(is_slow_, estimator_.is_slow());
  if (was_slow == is_slow_ && previous >= health_ && previous <= std::max(health_, Health::kLate))
    return;
  update_timers();
  const bool affects_all = was_slow != is_slow_ || health_ < previous || health_ > Health::kStalled;
  for (auto next = channels_.begin(); next != channels_.end();) {
    const Channel& channel = *next++;
    if (affects_all || channel.get_used_credit() > 0) channel.observer_.on_health_change();
  }
}

}  // namespace keel::transport
