#include "data_plane/client/volume_accounting.h"

#include <algorithm>
#include <utility>

namespace keel::client {
namespace {

constexpr Duration kInterval = 1s;

void add_wrapping(Duration& total, Duration time) {
  total = Duration{static_cast<std::uint64_t>(total.count()) + time.count()};
}

std::uint64_t take_p99_us(IntervalHistogram& histogram) {
  if (histogram.get_sample_count() == 0) return 0;
  return std::exchange(histogram, {}).get_quantile(0.99) / 1us;
}

}  // namespace

VolumeAccounting::VolumeAccounting(TimerQueue& timers, VolumeObserver& observer, VolumeId volume_id)
    : timers_(timers),
      observer_(observer),
      interval_offset_(to_integer(volume_id) % kInterval.count()) {}

Duration VolumeAccounting::get_gate_wait() const {
  return gate_closing_time_ ? gate_wait_ + (timers_.get_time() - *gate_closing_time_) : gate_wait_;
}

void VolumeAccounting::set_gate_closed(bool is_closed) {
  gate_wait_ = get_gate_wait();
  gate_closing_time_ = is_closed ? std::optional{timers_.get_time()} : std::nullopt;
}

void VolumeAccounting::record_arrival(RequestTimeline& timeline) {
  timeline.arrival_time = timers_.get_time();
  timeline.arrival_gate_wait = get_gate_wait();
  ++arrival_count_;
  if (!interval_timer_.is_linked()) start_interval();
}

void VolumeAccounting::record_issue(RequestTimeline& timeline) const {
  timeline.times.own_cap = get_gate_wait() - timeline.arrival_gate_wait;
}

void VolumeAccounting::record_service(RequestTimeline& timeline, const PieceResult& last_piece) {
  const TimePoint view_start_time = last_piece.view_start_time;
  const TimePoint now = timers_.get_time();
  RequestTimes& times = timeline.times;
  timeline.service_end_time = now;
  ++service_count_;

  // An attempt in an earlier view is part of the failover.
  const TimePoint send_time = std::clamp(last_piece.send_time, view_start_time, now);
  const Duration round_trip = now - send_time;
  times.media = std::min<Duration>(last_piece.shard_times.media_us * 1us, round_trip);
  times.shard_queue =
      std::min<Duration>(last_piece.shard_times.queue_us * 1us, round_trip - times.media);
  times.network = round_trip - times.media - times.shard_queue;
  if (round_trip > p99_budget_) record_slow_round_trip(last_piece.reply_member_id, times);

  view_start_time_ = std::max(view_start_time_, view_start_time);
  // The gate may have held back later slices while this piece was in flight.
  times.own_cap = std::min(times.own_cap, send_time - timeline.arrival_time);
  const Duration client_wait = send_time - timeline.arrival_time - times.own_cap;
  times.failover = std::min(std::max(view_start_time_ - timeline.arrival_time, 0ns), client_wait);
  times.client_queue = client_wait - times.failover;
}

void VolumeAccounting::record_slow_round_trip(MemberId member_id, const RequestTimes& times) {
  const auto get_us = [](Duration time) -> std::uint64_t { return time / 1us; };
  MemberDelay& delay = member_delays_.try_emplace(member_id, MemberDelay{member_id}).first->second;
  delay.add({member_id, 1, get_us(times.network), get_us(times.shard_queue), get_us(times.media)});
}

void VolumeAccounting::record_completion(const Request& request, const RequestTimeline& timeline) {
  const TimePoint now = timers_.get_time();
  const RequestTimes& times = timeline.times;
  add_wrapping(totals_.times.own_cap, times.own_cap + (now - timeline.service_end_time));
  add_wrapping(totals_.times.client_queue, times.client_queue);
  add_wrapping(totals_.times.network, times.network);
  add_wrapping(totals_.times.shard_queue, times.shard_queue);
  add_wrapping(totals_.times.media, times.media);
  add_wrapping(totals_.times.failover, times.failover);

  ++totals_.request_count;
  const Duration latency = last_latency_ = now - timeline.arrival_time;
  if (request.operation == Operation::kRead) {
    ++totals_.read_count;
    totals_.read_bytes += request.length_bytes;
    read_latency_.record(latency);
  } else if (request.operation == Operation::kWrite) {
    ++totals_.write_count;
    totals_.write_bytes += request.length_bytes;
    write_latency_.record(latency);
  } else {
    return;
  }
  if (request.length_bytes > kBudgetedRequestBytesMax) return;
  ++budgeted_request_count_;
  slow_request_count_ += latency > p99_budget_ ? 1 : 0;
}

// The first interval after an idle time lasts from half a second to one and a half.
void VolumeAccounting::start_interval() {
  interval_start_ = timers_.get_time();
  interval_start_gate_wait_ = get_gate_wait();
  const TimePoint latest_end = interval_start_ + kInterval * 3 / 2;
  timers_.schedule(interval_timer_,
                   latest_end - (latest_end.time_since_epoch() - interval_offset_) % kInterval);
}

void VolumeAccounting::finish_interval() {
  const VolumeStatistics start = std::exchange(interval_start_totals_, totals_);
  if (arrival_count_ == start.request_count) return;
  const auto get_us = [&](Duration RequestTimes::*part) {
    return (static_cast<std::uint64_t>((totals_.times.*part).count()) -
            (start.times.*part).count()) /
           1000;
  };
  VolumeActivity activity{
      .duration_us = static_cast<std::uint64_t>((timers_.get_time() - interval_start_) / 1us),
      .request_count = totals_.request_count - start.request_count,
      .transferred_bytes =
          totals_.read_bytes - start.read_bytes + totals_.write_bytes - start.write_bytes,
      .busy_count = totals_.busy_count - start.busy_count,
      .pending_request_count = arrival_count_ - totals_.request_count,
      .read_p99_us = take_p99_us(read_latency_),
      .write_p99_us = take_p99_us(write_latency_),
      .times = {.own_cap_us = get_us(&RequestTimes::own_cap),
                .client_queue_us = get_us(&RequestTimes::client_queue),
                .network_us = get_us(&RequestTimes::network),
                .shard_queue_us = get_us(&RequestTimes::shard_queue),
                .media_us = get_us(&RequestTimes::media),
                .failover_us = get_us(&RequestTimes::failover)},
      .budgeted_request_count = std::exchange(budgeted_request_count_, 0),
      .slow_request_count = std::exchange(slow_request_count_, 0),
      // Requests that a shard does not answer fill the windows, and then none reaches the gate.
      .is_waiting_for_cap =
          service_count_ > totals_.request_count ||
          2 * (get_gate_wait() - interval_start_gate_wait_) > timers_.get_time() - interval_start_};
  for (const auto& [member_id, delay] : member_delays_) {
    activity.slow_round_trip_count += delay.request_count;
    activity.add_member_delay(delay);
  }
  member_delays_.clear();
  observer_.on_activity(activity);
  start_interval();
}

}  // namespace keel::client
