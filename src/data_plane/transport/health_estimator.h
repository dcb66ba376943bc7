#pragma once

#include <cstdint>

#include "common/base/time.h"
#include "data_plane/transport/adaptive_timeout.h"
#include "data_plane/transport/round_trip_estimator.h"

namespace keel::transport {

// The states of a shard, from the best to the worst. Any received byte ends a silence.
enum class Health : std::uint8_t {
  kGood,
  kLate,         // The shard owes a reply and is unusually silent, so it has been pinged.
  kStalled,      // The pings have exceeded the stall timeout, or the shard is resuming.
  kHungMedia,    // The shard reports that its device completes no request.
  kSilent,       // The pings have exceeded the failure timeout.
  kUnreachable,  // The shard has been kSilent for 3 s, or the last connection to it failed.
  kRefused,      // Only of a channel: the shard lacks the member or rejects the capability.
};

// The connections of one core share these estimates of the network.
struct NetworkEstimate {
  explicit NetworkEstimate(Duration failure_timeout_min)
      : failure_timeout(failure_timeout_min, 3s, AdaptiveTimeout::Trigger::kFirstDelay) {}

  // While many shards stall, a view change is as likely to be delayed as the write that it serves.
  Duration get_stall_timeout() const {
    return (stall_timeout.is_raised() ? 3 : 1) * stall_timeout.get_duration();
  }
  // The stall timeout adapts to delays long before they approach the failure timeout, whose own
  // adaptation would start only after the first false alarms.
  Duration get_failure_timeout() const {
    return std::max(failure_timeout.get_duration(),
                    std::min<Duration>(8 * stall_timeout.get_duration(), 1s));
  }

  AdaptiveTimeout stall_timeout{2ms, 1s, AdaptiveTimeout::Trigger::kSecondDelay};
  AdaptiveTimeout failure_timeout;
  std::size_t connection_count = 0;
};

// Estimates the health of one shard from the silences of a connection and from the shard's reports.
// A request that waits in the shard's scheduler is no failure, because the shard answers pings
// ahead of it. The estimator performs no I/O. See journal/shard-health.md.
class HealthEstimator {
 public:
  enum class Ping : std::uint8_t {
    kNone,
    // A shard that pauses for a moment is pinged by hundreds of clients at once, which over TCP
    // would prolong the pause many times.
    kDatagram,
    kStream,
    kStreamAndProbe,
    kProbe,  // Only a probe, because the shard has echoed one during this silence.
  };

  // `network` must outlive the estimator.
  explicit HealthEstimator(NetworkEstimate& network);
  HealthEstimator(const HealthEstimator&) = delete;
  HealthEstimator& operator=(const HealthEstimator&) = delete;
  ~HealthEstimator() { --network_.connection_count; }

  Health get_health() const {
    return std::max({silence_health_, reported_health_,
                     resume_end_ != kNever ? Health::kStalled : Health::kGood});
  }
  // A shard that was kSilent first serves the backlog of all its clients. It is resuming until
  // check_resume_end is called at this time, which is otherwise kNever.
  TimePoint get_resume_end() const { return resume_end_; }
  void check_resume_end(TimePoint now) {
    if (now >= resume_end_) resume_end_ = kNever;
  }
  // Whether the shard reports slow media or a throttled CPU.
  bool is_slow() const { return is_slow_; }
  // Whether the shard must be pinged while it owes no reply, to find out if it has recovered.
  bool needs_probes() const { return is_slow() || get_health() != Health::kGood; }
  Duration get_round_trip() const { return round_trips_.get_round_trip(); }
  bool has_timed_out() const { return silence_health_ == Health::kUnreachable; }
  // Returns how long the device takes for a conforming read. The result is zero without a recent
  // sample, so that a shard that is avoided gets another read.
  Duration get_media_time(TimePoint now) const {
    return now < media_time_expiry_ ? media_time_ : Duration{};
  }

  // The shard owes a reply. A prompt one is that to a conforming request or to a datagram.
  void expect_reply(TimePoint now);
  void expect_prompt_reply(TimePoint now);
  void expect_no_prompt_reply(TimePoint now);
  // The shard owes no reply.
  void stop_waiting();
  // Returns when check_silence is due, or kNever.
  TimePoint get_deadline() const { return deadline_; }
  // Returns the ping that the caller is to send.
  [[nodiscard]] Ping check_silence(TimePoint now);

  // A silence that a lost packet explains was no false alarm, so it does not raise the timeout.
  void record_receive(TimePoint now, bool is_after_loss = false);
  // The shard has echoed a probe. If the silence continues, it is that of a stream that waits for
  // a retransmission, which delays kSilent by up to a second, for as long as the echoes continue.
  void record_echo();
  // `flags` are those of a reply's header.
  void record_reply(std::uint8_t flags, bool is_ping);
  // See wire::ShardTimes::silence_allowance_ms.
  void set_silence_allowance(Duration allowance) { silence_allowance_ = allowance; }
  Duration get_silence_allowance() const { return silence_allowance_; }
  // The shard has answered all pings. If it answers no request, the pause before the next ping
  // doubles up to `pause_max`.
  void record_ping_reply(Duration pause_max, TimePoint now);
  // `sample` leaves out the time in the shard's scheduler and media. See
  // RoundTripEstimator::record_sample for the result.
  [[nodiscard]] bool record_round_trip(Duration sample, TimePoint now);
  void record_media_time(Duration sample, TimePoint now);
  void record_disconnect();

 private:
  static constexpr Duration kReplyTimeoutMin = RoundTripEstimator::kTimeoutMin;

  Duration get_ping_delay() const;
  Duration get_first_ping_delay() const;
  Duration get_ping_allowance() const {
    return 2 * round_trips_.get_round_trip() + silence_allowance_;
  }
  Duration get_probe_interval() const;
  Duration get_excused_silence() const;
  bool stalls_frequently(TimePoint now) const;
  void record_ended_silence(Duration silence, bool is_after_loss, TimePoint now);

  NetworkEstimate& network_;
  AdaptiveTimeout::Round stall_round_{};
  AdaptiveTimeout::Round failure_round_{};
  Health silence_health_ = Health::kGood;
  Health reported_health_ = Health::kGood;
  TimePoint resume_end_ = kNever;

  TimePoint deadline_ = kNever;
  bool expects_prompt_reply_ = false;
  bool is_check_repeated_ = false;
  // These fields are valid from the first ping of a silence on.
  Duration silence_{};           // The last check measured this silence.
  Duration deadline_silence_{};  // The silence will be this long at deadline_.
  Duration first_ping_silence_{};
  Duration next_ping_silence_{};
  Duration next_probe_silence_{};
  Duration first_echo_silence_{};
  Duration last_echo_silence_{};
  Duration ping_pause_{};

  // About one prompt reply in a hundred exceeds this, on any network and at any load.
  Duration reply_timeout_ = kReplyTimeoutMin;
  Duration silence_allowance_{};
  RoundTripEstimator round_trips_;

  TimePoint stall_history_end_;  // Each stall moves it later by a fixed time.
  TimePoint receive_time_;
  bool is_slow_ = false;
  Duration media_time_{};
  TimePoint media_time_expiry_;
};

}  // namespace keel::transport
