#include "data_plane/client/backlog_limit.h"

#include <algorithm>
#include <utility>

namespace keel::client {
namespace {

constexpr Duration kLatencyTarget = BacklogLimit::kLatencyTarget;
// This much time in the media comes on top of the target, so that volumes still queue for slow
// media, and compete by weight.
constexpr Duration kMediaTimeMax = kLatencyTarget / 2;
// A volume above its reservation normally has a queue of kLatencyTarget, so only a longer one may
// cost it a part of its reservation.
constexpr Duration kReservedLatencyMax = 3 * kLatencyTarget;
// The time constant of the limit's growth. A drained volume has credit at its shards, so its next
// requests are prompt, and say nothing about a longer burst.
constexpr Duration kGrowthTime = 5 * kLatencyTarget;
// Refusals shorten a standing queue, which must not end them at once.
constexpr Duration kDetectionDuration = 20 * kLatencyTarget;

// Below qos::kReservationMargin, so that the shards also work off a backlog.
constexpr double kReservationMargin = 1.03;
constexpr int kPathQueueFactor = 32;
constexpr Duration kPathQueueMax = 128ms;
constexpr Duration kNetworkWaitMax = 7 * kLatencyTarget;
// The time constant of the completion rate. The replies of a whole backlog may arrive together.
constexpr Duration kRateTime = 3 * kNetworkWaitMax;
// For jitter, and for requests that also wait for one that they overlap.
constexpr double kNetworkTimeMargin = 2;
constexpr double kNetworkTimeGain = 1.0 / 32;
constexpr double kGainMax = 0.25;
// A shorter backlog is no standing queue.
constexpr std::uint32_t kRequestCountMin = 32;
constexpr std::uint32_t kDrainedRequestCount = kRequestCountMin / 4;
// The burst of 64 requests that a budget covers, and those that arrive while it is served.
constexpr std::uint32_t kBurstRequestCountMax = 96;

}  // namespace

void BacklogLimit::set_reservation(std::uint64_t iops) {
  accepted_tag_.set_rate(kReservationMargin * iops);
}

Duration BacklogLimit::get_queue_time(Duration age) const {
  return age - std::min(media_time_, kMediaTimeMax) - base_round_trip_;
}

// A queue in the network is mostly the traffic of others, which refusals would not shorten. Then a
// longer backlog raises the completion rate, and so the first limit. On a link that is too slow it
// does not, and the backlog takes kNetworkWaitMax. Behind a longer queue, the second limit divides
// the link by reservation. See journal/fleet-one-transport.md and journal/packet-sharing.md.
bool BacklogLimit::fits_path(const Backlog& backlog) const {
  const Time wait = std::min<Time>(kNetworkTimeMargin * mean_network_time_, kNetworkWaitMax);
  if (backlog.incomplete_block_count * recent_busy_time_ < recent_block_count_ * wait) return true;
  return accepted_tag_.has_rate() &&
         accepted_tag_.get_duration(backlog.incomplete_block_count) <=
             base_round_trip_ + std::min(kPathQueueFactor * base_round_trip_, kPathQueueMax);
}

bool BacklogLimit::is_exceeded(const Backlog& backlog, bool is_conforming, TimePoint now) const {
  const Time wait = backlog.block_count * time_per_block_;
  if (is_conforming || (accepted_tag_.has_rate() && accepted_tag_.get_time() <= now)) {
    return now < standing_queue_end_ && backlog.request_count >= kRequestCountMin &&
           !fits_path(backlog) && wait > (is_conforming ? kLatencyTarget : kReservedLatencyMax);
  }
  // The estimate learns only while the oldest requests complete.
  return wait > kLatencyTarget ||
         std::min(get_queue_time(backlog.oldest_age), now - completion_time_) > kLatencyTarget;
}

// A program that has been stalled submits the requests of that time together. Shards that have a
// standing queue cannot make up for that time.
void BacklogLimit::record_acceptance(std::uint32_t block_count, TimePoint now) {
  accepted_block_count_ += block_count;
  const Duration credit = now < standing_queue_end_ ? kReservedLatencyMax : qos::kPromiseWindow;
  accepted_tag_.charge(block_count, now - credit);
  accepted_tag_.cancel_debt_after(now + kLatencyTarget + accepted_tag_.get_duration(block_count));
}

// The queue stays short only because of the refusals, so each prolongs a detection while half of
// the queue remains.
void BacklogLimit::record_refusal(bool is_backlog_conforming, TimePoint now) {
  if (is_backlog_conforming && now < standing_queue_end_ && standing_time_ > kLatencyTarget / 2)
    standing_queue_end_ = now + kDetectionDuration;
}

void BacklogLimit::record_completion(const Completion& completion, std::uint32_t request_count,
                                     TimePoint now) {
  const RequestTimes& times = completion.times;
  media_time_ = std::max(times.media, media_time_ - media_time_ / 16);
  base_round_trip_ = completion.base_round_trip;
  // A request that a view change has completed shows nothing of the path.
  if (times.failover == Duration{}) {
    path_time_ = std::min(path_time_, times.network);
    mean_network_time_ += kNetworkTimeGain * (times.network - mean_network_time_);
  }
  path_time_ = std::max(path_time_, base_round_trip_);
  update_completion_rate(completion, now);
  if (!completion.is_oldest) return;
  update_time_per_block(completion, now);
  detect_standing_queue(completion, request_count, now);
  completion_time_ = now;
}

void BacklogLimit::update_completion_rate(const Completion& completion, TimePoint now) {
  const Duration interval = now - std::exchange(recent_completion_time_, now);
  const double decay = 1 / (1 + interval / Time{kRateTime});
  recent_block_count_ = decay * recent_block_count_ + completion.block_count;
  recent_busy_time_ = decay * recent_busy_time_ + std::min(interval, now - completion.arrival_time);
}

void BacklogLimit::update_time_per_block(const Completion& completion, TimePoint now) {
  const Duration queue_time = get_queue_time(now - completion.arrival_time -
                                             completion.times.own_cap - completion.times.failover);
  const double block_count = completion.found_block_count;
  // A request that has overtaken others may complete before them.
  const double advance = completion.end_block_number -
                         std::min(std::exchange(end_block_number_, completion.end_block_number),
                                  completion.end_block_number);
  // The estimate follows within about a quarter of a backlog, whatever the volume's rate is.
  // After a long gap, the means describe an earlier load.
  const double gap = (now - completion_time_) / Time{kGrowthTime};
  const double gain = gap >= 1 ? 1 : std::min(4 * advance / block_count, kGainMax);
  mean_block_count_ += gain * (block_count - mean_block_count_);
  mean_queue_time_ += gain * (queue_time - mean_queue_time_);
  // A time far below the target is mostly not queueing, and says little about the rate.
  const bool is_queueing = mean_queue_time_ > kLatencyTarget / 4;
  const Time estimate = is_queueing ? mean_queue_time_ / mean_block_count_ : kTimePerBlockMin;
  time_per_block_ = std::max(estimate, time_per_block_ / (1 + gap));
}

// A queue moves steadily. So the time for which one request has been the oldest is a stall, whether
// of the link, a shard or this core. The backlog of a burst is no standing queue either, unless
// requests that arrive after it was found late are late too.
void BacklogLimit::detect_standing_queue(const Completion& completion, std::uint32_t request_count,
                                         TimePoint now) {
  const RequestTimes& times = completion.times;
  const TimePoint start_time = completion.arrival_time + times.own_cap;
  const Duration gap = now - std::max(completion_time_, start_time);
  // A scheduler's turns and the wait for credit also leave gaps.
  const Duration stall_time = std::min(gap, times.network + times.media + times.failover);
  stalls_.record_stall(stall_time - std::min(times.media, kLatencyTarget), now);
  path_time_ = std::max(path_time_, std::min(gap, times.network));
  const Duration core_allowance = core_stalls_.get_duration(now);
  const Duration allowance = std::max(stalls_.get_duration(now), core_allowance);
  standing_time_ = now - start_time - times.failover - media_time_ - path_time_;
  // While the core itself lacks CPU time, its own queue says nothing about the shards.
  if (core_allowance > kLatencyTarget / 10)
    standing_time_ = std::min(standing_time_, times.shard_queue + times.network - path_time_);
  const bool is_drained = request_count < kDrainedRequestCount;
  // Behind a queue in the network, the replies of a whole backlog may arrive together.
  if (is_drained && standing_time_ <= kLatencyTarget &&
      mean_network_time_ <= base_round_trip_ + kLatencyTarget) {
    standing_queue_end_ = kImmediately;
  }
  // A request may wait for a whole round trip of one that it overlaps.
  if (is_drained || standing_time_ <= std::max({kLatencyTarget, allowance, path_time_})) {
    late_time_ = kNever;
    return;
  }
  late_time_ = std::min(late_time_, now);
  if (completion.arrival_time >= late_time_ || request_count > kBurstRequestCountMax)
    standing_queue_end_ = now + kDetectionDuration;
}

}  // namespace keel::client
