#include "data_plane/transport/health_estimator.h"

#include <utility>

#include "data_plane/wire/frame.h"

namespace keel::transport {
namespace {

// The reply timeout grows by half with each false alarm, and shrinks by 1/256 with each timely
// reply. It is therefore stable if one reply in 105 exceeds it. Above the stall timeout, a reply
// within a quarter of it shrinks it by up to 1/8 after an interval without replies. A connection
// with few requests would otherwise remember a burst for minutes.
constexpr Duration kReplyTimeoutDecayTime = 2s;
constexpr Duration kDecayIntervalMin = kReplyTimeoutDecayTime / 256;
constexpr Duration kDecayIntervalMax = kReplyTimeoutDecayTime / 8;
constexpr Duration kPingDelayMin = 5ms;
// After this time without an answer, either transport may be the cause.
constexpr Duration kDatagramPingTimeMax = 4ms;
// The first probes follow at doubling intervals, so this multiple of a silence tolerates the loss
// of one.
constexpr int kEchoSilenceFactor = 5;
// From one failure timeout after an echo on, this many probes in a row must go unanswered.
constexpr int kLostProbeCountMax = 4;
// This covers two consecutive retransmission timeouts of Linux.
constexpr Duration kStreamSilenceMax = 1s;
// Giving a shard up makes all its stripes sync, whereas a bypass costs only those that write. After
// a longer partition, a new connection is quicker than TCP's retransmission backoff.
constexpr Duration kUnreachableDelay = 3s;
// Credit bounds the backlog of a shard that resumes, however long it was silent.
constexpr Duration kResumeTime = 25ms;

// A shard stalls frequently from its second stall within this time, until the stalls are rarer.
constexpr Duration kStallInterval = 1s;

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
  // No hedge or bypass avoids the stalls of many shards.
  const AdaptiveTimeout& stall_timeout = network_.stall_timeout;
  const Duration prompt_delay =
      (stall_timeout.is_raised() ? stall_timeout.get_duration() : reply_timeout_) +
      silence_allowance_;
  // Behind a queue, every request would otherwise add a ping to that queue.
  return std::max(
      std::min(expects_prompt_reply_ ? prompt_delay : Duration::max(), get_ping_delay()),
      round_trips_.get_timeout());
}

Duration HealthEstimator::get_probe_interval() const {
  return std::max(network_.get_failure_timeout() / kLostProbeCountMax, get_ping_allowance());
}

// Returns the silence until which the last echo delays kSilent.
Duration HealthEstimator::get_excused_silence() const {
  // The first echo's silence includes a round trip on the present network.
  const Duration timeout = network_.get_failure_timeout() +
                           kLostProbeCountMax * get_probe_interval() + first_echo_silence_;
  return std::min(
      {kEchoSilenceFactor * last_echo_silence_, last_echo_silence_ + timeout, kStreamSilenceMax});
}

bool HealthEstimator::stalls_frequently(TimePoint now) const {
  return stall_history_end_ > now + kStallInterval && !network_.stall_timeout.is_raised() &&
         get_ping_allowance() < network_.stall_timeout.get_duration() / 2;
}

void HealthEstimator::expect_reply(TimePoint now) {
  if (silence_health_ != Health::kGood) return;
  check_resume_end(now);
  round_trips_.discard_expired_samples(now);
  network_.stall_timeout.advance_time(now);
  deadline_ = std::min(deadline_, now + get_first_ping_delay());
}

void HealthEstimator::expect_prompt_reply(TimePoint now) {
  if (silence_health_ != Health::kGood) return;
  expects_prompt_reply_ = true;
  expect_reply(now);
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
    next_probe_silence_ = Duration::max();
    // Waiting for the ping tells a stall from a lost packet. It is not worth the delay if stalls
    // are frequent.
    silence_health_ = stalls_frequently(now) ? Health::kStalled : Health::kLate;
  } else {
    silence_ = deadline_silence_ + std::min(delay, reply_timeout_);
  }

  // Each repeated ping also has the peers retransmit what they have lost.
  const bool needs_ping = silence_ >= next_ping_silence_;
  const Duration ping_time = silence_ - first_ping_silence_;
  Duration interval_min =
      expects_prompt_reply_ ? network_.stall_timeout.get_duration() / 4 : get_ping_delay();
  // Repeated pings of all its clients would prolong each stall of the shard.
  if (stalls_frequently(now)) interval_min = 2 * get_ping_delay();
  if (needs_ping)
    next_ping_silence_ = silence_ + std::max({ping_time, interval_min, get_ping_allowance()});
  deadline_silence_ = next_ping_silence_;
  const Duration stall_silence =
      first_ping_silence_ + network_.get_stall_timeout() + get_ping_allowance();
  const Duration failure_silence =
      std::max(std::max(first_ping_silence_, get_ping_delay()) + network_.get_failure_timeout() +
                   get_ping_allowance(),
               get_excused_silence());
  const bool needs_probe = silence_ >= next_probe_silence_ && silence_ < failure_silence;
  if (needs_probe) next_probe_silence_ = silence_ + get_probe_interval();
  if (next_probe_silence_ > silence_)
    deadline_silence_ = std::min(deadline_silence_, next_probe_silence_);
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
  if (!needs_ping) return needs_probe ? Ping::kProbe : Ping::kNone;
  if (ping_time >= kDatagramPingTimeMax + 2 * silence_allowance_) return Ping::kStreamAndProbe;
  return expects_prompt_reply_ ? Ping::kDatagram : Ping::kStream;
}

void HealthEstimator::record_receive(TimePoint now, bool is_after_loss) {
  if (deadline_ == kNever) return;
  if (silence_health_ != Health::kGood) {
    Duration silence =
        std::clamp(deadline_silence_ - (deadline_ - now), silence_, deadline_silence_);
    if (first_echo_silence_ > Duration{}) silence = first_echo_silence_;
    record_ended_silence(silence, is_after_loss, now);
    expects_prompt_reply_ = expects_prompt_reply_ && is_after_loss;  // The repeat is still due.
  } else if (expects_prompt_reply_) {
    const bool is_high = reply_timeout_ > network_.stall_timeout.get_duration() &&
                         now - (deadline_ - get_first_ping_delay()) < reply_timeout_ / 4;
    const Duration interval = std::clamp(now - receive_time_, kDecayIntervalMin,
                                         is_high ? kDecayIntervalMax : kDecayIntervalMin);
    const Duration decay = reply_timeout_ * interval.count() / kReplyTimeoutDecayTime.count();
    reply_timeout_ = std::max(reply_timeout_ - decay, kReplyTimeoutMin);
  }
  receive_time_ = now;
  if (silence_health_ == Health::kSilent) resume_end_ = now + kResumeTime;
  silence_health_ = Health::kGood;
  is_check_repeated_ = false;
  silence_ = {};
  deadline_ = now + get_first_ping_delay();
}

void HealthEstimator::record_echo() {
  last_echo_silence_ = silence_;
  next_probe_silence_ = silence_ + network_.get_failure_timeout();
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
        std::min(std::max(stall_history_end_, now) + kStallInterval, now + 3 * kStallInterval);
    reply_timeout_ = std::max(reply_timeout_ / 2, kReplyTimeoutMin);
  } else if (!is_after_loss && expects_prompt_reply_ && ping_time < stall_timeout / 4 &&
             !stalls_frequently(now)) {
    // Other silences may be the end of a stall, which the timeout must not learn to tolerate.
    reply_timeout_ = std::min(reply_timeout_ + reply_timeout_ / 2, 2 * get_ping_delay());
  }
}

void HealthEstimator::record_reply(std::uint8_t flags, bool is_ping) {
  reported_health_ = (flags & wire::kFlagHungMedia) != 0 ? Health::kHungMedia : Health::kGood;
  is_slow_ = (flags & wire::kFlagSlowMedia) != 0;
  if (!is_ping) ping_pause_ = {};
}

void HealthEstimator::record_ping_reply(Duration pause_max, TimePoint now) {
  // Without the pause, the pings of a few thousand waiting clients would take the shard's core.
  if (expects_prompt_reply_) return;
  deadline_ = now + get_ping_delay() + std::min(ping_pause_, pause_max);
  ping_pause_ = std::min(2 * (ping_pause_ + kPingDelayMin), pause_max);
}

bool HealthEstimator::record_round_trip(Duration sample, TimePoint now) {
  const bool is_recorded = round_trips_.record_sample(sample, now);
  // A standing queue explains the silence, and waiting does not shorten it.
  if (get_round_trip() > kResumeTime) resume_end_ = kNever;
  return is_recorded;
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
