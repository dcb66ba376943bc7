#include "data_plane/transport/health_estimator.h"

#include <utility>

#include "data_plane/wire/frame.h"

namespace keel::transport {
namespace {

// The reply timeout grows by half with each false alarm, and shrinks by 1/256 with each timely
// reply. It is therefore stable if one reply in 105 exceeds it. Above the stall timeout, it shrinks
// by up to 1/32 after an interval without replies. A connection with few requests would otherwise
// remember a burst for minutes.
constexpr Duration kReplyTimeoutDecayTime = 10s;
constexpr Duration kDecayIntervalMin = kReplyTimeoutDecayTime / 256;
constexpr Duration kDecayIntervalMax = kReplyTimeoutDecayTime / 32;
constexpr Duration kPingDelayMin = 5ms;
// After this time without an answer, either transport may be the cause.
constexpr Duration kDatagramPingTimeMax = 4ms;
// Probes follow at doubling intervals, so this multiple of a silence tolerates the loss of one.
constexpr int kEchoSilenceFactor = 5;
// This covers two consecutive retransmission timeouts of Linux.
constexpr Duration kStreamSilenceMax = 1s;
constexpr Duration kUnreachableDelay = 500ms;
// A connection that has become fast again is not pinged, so no sample would lower the estimate.
constexpr Duration kRoundTripLifetime = 10s;

// A shard stalls frequently if it does so more than once in this time, at least three times.
constexpr Duration kStallInterval = 1s;
// A silence of this many ping delays raises the throttle score.
constexpr int kLongSilenceDelayCount = 3;
// The score rises this many times faster than it falls, so it grows if long silences take over a
// quarter of the time. The shard is throttled from the score's maximum until it is zero.
constexpr int kThrottleScoreFactor = 3;

constexpr Duration kMediaTimeIncrement = 20us;
constexpr Duration kMediaTimeLifetime = 1s;

}  // namespace

HealthEstimator::HealthEstimator(NetworkEstimate& network) : network_(network) {
  ++network.connection_count;
}

Duration HealthEstimator::get_ping_delay() const {
  return std::max(network_.get_failure_timeout() / 8, kPingDelayMin) + silence_allowance_;
}

Duration HealthEstimator::get_first_ping_delay() const {
  // Behind a long queue, every request would otherwise add a ping to that queue.
  if (round_trip_ >= kPingDelayMin) return std::max(2 * round_trip_, get_ping_delay());
  return std::min(expects_prompt_reply_ ? reply_timeout_ + silence_allowance_ : Duration::max(),
                  get_ping_delay());
}

bool HealthEstimator::stalls_frequently(TimePoint now) const {
  return stall_history_end_ > now + 2 * kStallInterval && !network_.stall_timeout.is_raised() &&
         silence_allowance_ == Duration{};
}

void HealthEstimator::expect_reply(TimePoint now) {
  if (silence_health_ != Health::kGood) return;
  if (now >= round_trip_expiry_) round_trip_ = round_trip_min_;
  deadline_ = std::min(deadline_, now + get_first_ping_delay());
}

void HealthEstimator::expect_prompt_reply(TimePoint now) {
  if (silence_health_ != Health::kGood) return;
  expects_prompt_reply_ = true;
  deadline_ = std::min(deadline_, now + get_first_ping_delay());
}

void HealthEstimator::expect_no_prompt_reply(TimePoint now) {
  if (silence_health_ == Health::kGood && std::exchange(expects_prompt_reply_, false))
    deadline_ = now + get_ping_delay();
}

void HealthEstimator::stop_waiting() {
  silence_health_ = Health::kGood;
  deadline_ = kNever;
  expects_prompt_reply_ = is_check_repeated_ = false;
  silence_ = deadline_silence_ = ping_pause_ = {};
}

HealthEstimator::Ping HealthEstimator::check_silence(TimePoint now) {
  if (now < deadline_) return Ping::kNone;
  // An overdue check means that this core has stalled, perhaps before it sent the request.
  const Duration delay = now - deadline_;
  is_check_repeated_ =
      !is_check_repeated_ && delay > reply_timeout_ && silence_health_ < Health::kStalled;
  if (is_check_repeated_) {
    deadline_ = now + reply_timeout_;
    return Ping::kNone;
  }
  network_.stall_timeout.advance_time(now);
  network_.failure_timeout.advance_time(now);
  if (silence_health_ == Health::kGood) {
    silence_ = get_first_ping_delay();
    first_ping_silence_ = next_ping_silence_ = silence_;
    first_echo_silence_ = last_echo_silence_ = {};
    // Waiting for the ping tells a stall from a lost packet. It is not worth the delay if stalls
    // are frequent.
    silence_health_ = stalls_frequently(now) ? Health::kStalled : Health::kLate;
  } else {
    silence_ = deadline_silence_ + std::min(delay, reply_timeout_);
  }

  // Each repeated ping also has the peers retransmit what they have lost.
  const bool needs_ping = silence_ >= next_ping_silence_;
  const Duration ping_time = silence_ - first_ping_silence_;
  const Duration interval_min =
      expects_prompt_reply_ ? network_.stall_timeout.get_duration() / 4 : get_ping_delay();
  if (needs_ping)
    next_ping_silence_ = silence_ + std::max({ping_time, interval_min, get_ping_allowance()});
  deadline_silence_ = next_ping_silence_;
  const Duration stall_silence =
      first_ping_silence_ + network_.stall_timeout.get_duration() + get_ping_allowance();
  const Duration failure_silence =
      std::max(std::max(first_ping_silence_, get_ping_delay()) + network_.get_failure_timeout() +
                   get_ping_allowance(),
               std::min(kEchoSilenceFactor * last_echo_silence_, kStreamSilenceMax));
  for (const auto& [health, threshold] :
       {std::pair{Health::kStalled, stall_silence},
        {Health::kSilent, failure_silence},
        {Health::kUnreachable, failure_silence + kUnreachableDelay}}) {
    if (silence_ >= threshold) silence_health_ = std::max(silence_health_, health);
    if (silence_ < threshold) deadline_silence_ = std::min(deadline_silence_, threshold);
  }
  // Short intervals bound the time in which a stall of this core would go unnoticed.
  deadline_silence_ = std::min(deadline_silence_, silence_ + get_ping_delay());
  deadline_ = now + (deadline_silence_ - silence_);
  if (!needs_ping) return Ping::kNone;
  if (ping_time >= kDatagramPingTimeMax + 2 * silence_allowance_) return Ping::kStreamAndProbe;
  return expects_prompt_reply_ ? Ping::kDatagram : Ping::kStream;
}

void HealthEstimator::record_receive(TimePoint now, bool is_after_loss) {
  if (deadline_ == kNever) return;
  Duration silence{};
  if (silence_health_ != Health::kGood) {
    silence = std::clamp(deadline_silence_ - (deadline_ - now), silence_, deadline_silence_);
    if (first_echo_silence_ > Duration{}) silence = first_echo_silence_;
    record_ended_silence(silence, is_after_loss, now);
    expects_prompt_reply_ = expects_prompt_reply_ && is_after_loss;  // The repeat is still due.
  } else if (expects_prompt_reply_) {
    const bool is_high = reply_timeout_ > network_.stall_timeout.get_duration() + 2 * round_trip_;
    const Duration interval = std::clamp(now - receive_time_, kDecayIntervalMin,
                                         is_high ? kDecayIntervalMax : kDecayIntervalMin);
    const Duration decay = reply_timeout_ * interval.count() / kReplyTimeoutDecayTime.count();
    reply_timeout_ = std::max(reply_timeout_ - decay, kReplyTimeoutMin);
  }
  update_throttle_score(silence, now);
  silence_health_ = Health::kGood;
  is_check_repeated_ = false;
  silence_ = {};
  deadline_ = now + get_first_ping_delay();
}

void HealthEstimator::record_echo() {
  last_echo_silence_ = silence_;
  if (first_echo_silence_ == Duration{}) first_echo_silence_ = silence_;
}

void HealthEstimator::record_ended_silence(Duration silence, bool is_after_loss, TimePoint now) {
  const Duration ping_time = silence - first_ping_silence_ - get_ping_allowance();
  network_.failure_timeout.record_silence(silence, failure_round_, network_.connection_count, now);
  network_.stall_timeout.record_silence(ping_time / 2, stall_round_, network_.connection_count,
                                        now);
  const Duration stall_timeout = network_.stall_timeout.get_duration();
  if (ping_time >= stall_timeout) {
    stall_history_end_ =
        std::min(std::max(stall_history_end_, now) + kStallInterval, now + 4 * kStallInterval);
    reply_timeout_ = std::max(reply_timeout_ / 2, kReplyTimeoutMin);
  } else if (!is_after_loss && expects_prompt_reply_ && ping_time < stall_timeout / 4 &&
             !stalls_frequently(now)) {
    // Other silences may be the end of a stall, which the timeout must not learn to tolerate.
    reply_timeout_ = std::min(reply_timeout_ + reply_timeout_ / 2, 2 * get_ping_delay());
  }
}

void HealthEstimator::update_throttle_score(Duration silence, TimePoint now) {
  const Duration elapsed = now - std::exchange(receive_time_, now);
  Duration silent_time{};
  if (silence >= kLongSilenceDelayCount * get_ping_delay() + 2 * round_trip_min_) {
    // One outage, however long, is a single silence. A probe stands for the time since the last.
    silent_time =
        may_throttle() ? elapsed : std::min(silence, network_.failure_timeout.get_duration());
  }
  throttle_score_ = std::max(throttle_score_ - (elapsed - silent_time), Duration{});
  throttle_score_ =
      std::min(throttle_score_ + kThrottleScoreFactor * silent_time, kThrottleScoreMax);
  is_throttled_ =
      is_throttled_ ? throttle_score_ > Duration{} : throttle_score_ == kThrottleScoreMax;
}

void HealthEstimator::record_reply(std::uint8_t flags, bool is_ping) {
  reported_health_ = (flags & wire::kFlagHungMedia) != 0 ? Health::kHungMedia : Health::kGood;
  has_slow_media_ = (flags & wire::kFlagSlowMedia) != 0;
  if (!is_ping) ping_pause_ = {};
}

void HealthEstimator::record_round_trip(Duration sample, Duration pause_max, TimePoint now) {
  // The estimate falls at once and at most doubles, so that it follows a slow network, but the one
  // late reply of a shard that was paused does not lengthen the timeouts.
  const bool is_first = std::exchange(round_trip_expiry_, now + kRoundTripLifetime) == kNever;
  round_trip_ = is_first ? sample : std::min(sample, 2 * round_trip_ + 1ms);
  round_trip_min_ = is_first ? sample : std::min(sample, round_trip_min_);
  // Without the pause, the pings of a few thousand waiting clients would take the shard's core.
  if (expects_prompt_reply_) return;
  deadline_ = now + get_ping_delay() + std::min(ping_pause_, pause_max);
  ping_pause_ = std::min(2 * (ping_pause_ + kPingDelayMin), pause_max);
}

// The estimate falls at once and rises slowly, so it is high only if all reads are slow.
void HealthEstimator::record_media_time(Duration sample, TimePoint now) {
  media_time_ = std::min(sample, media_time_ + media_time_ / 4 + kMediaTimeIncrement);
  media_time_expiry_ = now + kMediaTimeLifetime;
}

void HealthEstimator::record_disconnect() {
  stop_waiting();
  reported_health_ = Health::kUnreachable;
}

}  // namespace keel::transport
