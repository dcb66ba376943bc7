#pragma once

#include <optional>

#include "base/histogram.h"
#include "client/engine.h"
#include "replication/stripe_operation.h"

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
  // Whether the submission gate holds back the first queued request, and with it all the others.
  void set_gate_closed(bool is_closed, TimePoint now);

  // Each request passes these four in order. The first is called in the poll after its submission.
  void record_arrival(RequestTimeline& timeline, TimePoint now) const;
  // Its last slice has passed the submission gate.
  void record_issue(RequestTimeline& timeline, TimePoint now) const;
  // Its last piece has completed, in a view that has served I/O since `view_start_time`.
  void record_service(RequestTimeline& timeline, const replication::StripeOperation& last_piece,
                      TimePoint view_start_time, TimePoint now);
  // It has passed the completion gate.
  void record_completion(const Request& request, const RequestTimeline& timeline, TimePoint now);

  void record_busy() { ++totals_.busy_count; }

  const VolumeStatistics& get_totals() const { return totals_; }
  TailLatency take_tail_latency();

 private:
  // Returns how long the submission gate has been closed since the attach.
  Duration get_gate_wait(TimePoint now) const {
    return gate_wait_ + (now - gate_closing_time_.value_or(now));
  }

  Duration gate_wait_{};  // Up to gate_closing_time_.
  std::optional<TimePoint> gate_closing_time_;
  // The latest of any stripe, because one stalled stripe fills the window that all of them share.
  TimePoint view_start_time_;
  VolumeStatistics totals_;
  IntervalHistogram read_latency_;
  IntervalHistogram write_latency_;
};

}  // namespace keel::client
