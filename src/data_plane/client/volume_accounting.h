#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "common/base/histogram.h"
#include "common/base/timer_queue.h"
#include "data_plane/client/engine.h"
#include "data_plane/client/piece_messages.h"

namespace keel::client {

// The progress of one request. Only VolumeAccounting interprets it.
struct RequestTimeline {
  bool has_arrived() const { return arrival_time != kNever; }

  TimePoint arrival_time = kNever;
  TimePoint service_end_time;
  Duration arrival_gate_wait{};
  RequestTimes times;
};

// Counts the requests of one volume, and divides the latency of each among the parts of
// RequestTimes. It reads no clock: every time is that of a poll. journal/time-accounting.md has the
// design and its cost.
class VolumeAccounting {
 public:
  // `observer` receives the activity of each interval.
  VolumeAccounting(TimerQueue& timers, VolumeObserver& observer, VolumeId volume_id);

  Duration get_p99_budget() const { return p99_budget_; }
  void set_p99_budget(Duration budget) { p99_budget_ = budget; }

  [[gnu::always_inline]] void prefetch() const { prefetch_hot_members(*this, interval_start_); }
  // Starts to load what the completion of a request changes, if it takes as long as the last.
  [[gnu::always_inline]] void prefetch_histogram(Operation operation) const {
    (operation == Operation::kRead ? read_latency_ : write_latency_).prefetch_bucket(last_latency_);
  }

  // Whether the submission gate holds back the first queued request, and with it all the others.
  void set_gate_closed(bool is_closed);

  // Each request passes these four in order. The first is called in the poll after its submission.
  void record_arrival(RequestTimeline& timeline);
  // Its last slice has passed the submission gate.
  void record_issue(RequestTimeline& timeline) const;
  // Its last piece has completed.
  void record_service(RequestTimeline& timeline, const PieceResult& last_piece);
  // It has passed the completion gate.
  void record_completion(const Request& request, const RequestTimeline& timeline);

  void record_busy() { ++totals_.busy_count; }

  // The incomplete requests have been abandoned, and no further one arrives.
  void stop() { interval_timer_.cancel(); }

  const VolumeStatistics& get_totals() const { return totals_; }

 private:
  // Returns how long the submission gate has been closed since the attach.
  Duration get_gate_wait() const;
  void record_slow_round_trip(MemberId member_id, const RequestTimes& times);
  void start_interval();
  void finish_interval();

  TimerQueue& timers_;
  VolumeObserver& observer_;
  Duration gate_wait_{};  // Up to gate_closing_time_.
  std::optional<TimePoint> gate_closing_time_;
  // The latest of any stripe, because one stalled stripe fills the window that all of them share.
  TimePoint view_start_time_;
  VolumeStatistics totals_;
  std::uint64_t arrival_count_ = 0;
  std::uint64_t service_count_ = 0;
  Duration p99_budget_{};
  Duration last_latency_{};
  std::uint64_t budgeted_request_count_ = 0;  // Both count the present interval.
  std::uint64_t slow_request_count_ = 0;
  Timer interval_timer_{[this] { finish_interval(); }};

  TimePoint interval_start_;  // The first member that prefetch() leaves out.
  // Intervals end at this offset into a second, so that a core does not finish all its volumes' at
  // once.
  const Duration interval_offset_;
  VolumeStatistics interval_start_totals_;
  Duration interval_start_gate_wait_{};
  IntervalHistogram read_latency_;
  IntervalHistogram write_latency_;
  absl::flat_hash_map<MemberId, MemberDelay> member_delays_;
};

}  // namespace keel::client
