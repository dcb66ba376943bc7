#include "client/volume_accounting.h"

#include <algorithm>
#include <utility>

namespace keel::client {
namespace {

void add_wrapping(Duration& total, Duration time) {
  total = Duration{static_cast<std::uint64_t>(total.count()) + time.count()};
}

Duration take_p99(IntervalHistogram& histogram) {
  if (histogram.get_sample_count() == 0) return {};
  return std::exchange(histogram, {}).get_quantile(0.99);
}

}  // namespace

void VolumeAccounting::set_gate_closed(bool is_closed, TimePoint now) {
  gate_wait_ = get_gate_wait(now);
  gate_closing_time_ = is_closed ? std::optional{now} : std::nullopt;
}

void VolumeAccounting::record_arrival(RequestTimeline& timeline, TimePoint now) const {
  timeline.arrival_time = now;
  timeline.arrival_gate_wait = get_gate_wait(now);
}

void VolumeAccounting::record_issue(RequestTimeline& timeline, TimePoint now) const {
  timeline.times.own_cap = get_gate_wait(now) - timeline.arrival_gate_wait;
}

void VolumeAccounting::record_service(RequestTimeline& timeline,
                                      const replication::StripeOperation& last_piece,
                                      TimePoint view_start_time, TimePoint now) {
  RequestTimes& times = timeline.times;
  timeline.service_end_time = now;

  // An attempt in an earlier view is part of the failover.
  const TimePoint send_time = std::clamp(last_piece.send_time, view_start_time, now);
  const Duration round_trip = now - send_time;
  times.media = std::min<Duration>(last_piece.shard_times.media_us * 1us, round_trip);
  times.shard_queue =
      std::min<Duration>(last_piece.shard_times.queue_us * 1us, round_trip - times.media);
  times.network = round_trip - times.media - times.shard_queue;

  view_start_time_ = std::max(view_start_time_, view_start_time);
  const Duration client_wait = send_time - timeline.arrival_time - times.own_cap;
  times.failover = std::min(std::max(view_start_time_ - timeline.arrival_time, 0ns), client_wait);
  times.client_queue = client_wait - times.failover;
}

void VolumeAccounting::record_completion(const Request& request, const RequestTimeline& timeline,
                                         TimePoint now) {
  const RequestTimes& times = timeline.times;
  add_wrapping(totals_.times.own_cap, times.own_cap + (now - timeline.service_end_time));
  add_wrapping(totals_.times.client_queue, times.client_queue);
  add_wrapping(totals_.times.network, times.network);
  add_wrapping(totals_.times.shard_queue, times.shard_queue);
  add_wrapping(totals_.times.media, times.media);
  add_wrapping(totals_.times.failover, times.failover);

  ++totals_.request_count;
  if (request.operation == Operation::kRead) {
    ++totals_.read_count;
    totals_.read_bytes += request.length_bytes;
    read_latency_.record(now - timeline.arrival_time);
  } else if (request.operation == Operation::kWrite) {
    ++totals_.write_count;
    totals_.write_bytes += request.length_bytes;
    write_latency_.record(now - timeline.arrival_time);
  }
}

TailLatency VolumeAccounting::take_tail_latency() {
  return {.read_p99 = take_p99(read_latency_), .write_p99 = take_p99(write_latency_)};
}

}  // namespace keel::client
