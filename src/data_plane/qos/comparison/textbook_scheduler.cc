#include "data_plane/qos/comparison/textbook_scheduler.h"

#include <algorithm>

#include "common/base/geometry.h"
#include "data_plane/qos/time_scales.h"

namespace keel::qos {
namespace {

// How far the service of other shards can postpone each tag.
constexpr Duration kReservationDebtMax = 40ms;
constexpr std::int64_t kWeightDebtRequestCountMax = 1024;

}  // namespace

void TextbookScheduler::set_policy(FlowState& state, const FlowPolicy& policy) {
  const Settings& settings = policy.settings;
  state.policy = policy;
  state.reservation_tag.set_rate(kReservationMargin * settings.reservation_iops);
  state.request_limit_tag.set_rate(settings.limit_iops);
  state.byte_limit_tag.set_rate(settings.limit_bytes_per_second + policy.padding_bytes_per_second);
}

void TextbookScheduler::enqueue(const Flow& flow, ScheduledRequest& request, TimePoint now) {
  if (algorithm_ == Algorithm::kFifo) return fifo_requests_.push_back(request);
  FlowState& state = states_[&flow];
  state.flow = &flow;
  if (state.policy != flow.get_policy()) set_policy(state, flow.get_policy());
  if (algorithm_ == Algorithm::kDmclock) charge_remote_service(state, request, now);
  const bool was_empty = state.requests.empty();
  state.requests.push_back(request);
  if (!was_empty) return;
  // An idle flow keeps no credit: each tag is max(previous + 1 / rate, now).
  for (RateTag* tag : {&state.reservation_tag, &state.request_limit_tag, &state.byte_limit_tag})
    tag->charge(0, now);
  schedule_flow(state, now);
}

void TextbookScheduler::cancel(const Flow& flow, ScheduledRequest& request, TimePoint now) {
  request.unlink();
  if (algorithm_ != Algorithm::kFifo) schedule_flow(states_.at(&flow), now);
}

void TextbookScheduler::charge_remote_service(FlowState& state, const ScheduledRequest& request,
                                              TimePoint now) const {
  const ServiceCounters& counters = request.counters;
  const std::int64_t block_count = state.delta.advance_to(counters.delta);
  state.reservation_tag.charge_until(state.rho.advance_to(counters.rho), now + kReservationDebtMax);
  state.request_limit_tag.charge_until(state.request_count.advance_to(counters.request_count),
                                       now + kPromiseWindow);
  state.byte_limit_tag.charge_until(block_count * kBlockBytes, now + kPromiseWindow);
  charge_weight(state, request.cost / std::max(request.block_count, 1U) * block_count,
                request.cost);
}

// Keeps the tag between the virtual time and a bounded number of requests after it.
void TextbookScheduler::charge_weight(FlowState& state, Duration cost,
                                      Duration request_cost) const {
  const std::uint64_t scale = get_weight_scale(state.policy.settings);
  const Duration cost_max = kWeightDebtRequestCountMax * request_cost;
  state.weight_tag = std::clamp(state.weight_tag + std::min(cost, cost_max).count() * scale,
                                virtual_time_, virtual_time_ + cost_max.count() * scale, is_before);
}

ScheduledRequest* TextbookScheduler::dispatch(TimePoint now, Phase last_phase) {
  if (last_phase >= Phase::kShifted && get_first_time(reservation_heap_) <= now)
    return dispatch_first_request(reservation_heap_.get_first(), Phase::kShifted, now);
  if (last_phase != Phase::kWeight) return nullptr;
  if (!fifo_requests_.empty()) {
    ScheduledRequest& request = take_front(fifo_requests_);
    request.phase = Phase::kWeight;
    return &request;
  }
  while (get_first_time(limited_heap_) <= now) schedule_flow(limited_heap_.get_first(), now);
  if (weight_heap_.is_empty()) return nullptr;
  virtual_time_ = std::max(virtual_time_, weight_heap_.get_first_tag(), is_before);
  return dispatch_first_request(weight_heap_.get_first(), Phase::kWeight, now);
}

TimePoint TextbookScheduler::get_next_dispatch_time(Phase last_phase) const {
  const TimePoint time = last_phase >= Phase::kShifted ? get_first_time(reservation_heap_) : kNever;
  if (last_phase != Phase::kWeight) return time;
  if (!fifo_requests_.empty() || !weight_heap_.is_empty()) return kImmediately;
  return std::min(time, get_first_time(limited_heap_));
}

ScheduledRequest* TextbookScheduler::dispatch_first_request(FlowState& state, Phase phase,
                                                            TimePoint now) {
  ScheduledRequest& request = take_front(state.requests);
  request.phase = phase;
  const TimePoint earliest_start = now - kCatchUpTime;
  if (phase == Phase::kShifted) {
    state.reservation_tag.charge(request.block_count, earliest_start);
    state.rho.record_local_service(request.block_count);
  }
  state.request_limit_tag.charge(request.is_first_part, earliest_start);
  state.request_count.record_local_service(request.is_first_part);
  state.byte_limit_tag.charge(std::uint64_t{request.block_count} * kBlockBytes,
                              now - state.policy.limit_credit);
  state.delta.record_local_service(request.block_count);
  charge_weight(state, request.cost, request.cost);
  schedule_flow(state, now);
  return &request;
}

void TextbookScheduler::schedule_flow(FlowState& state, TimePoint now) {
  reservation_heap_.remove(state);
  weight_heap_.remove(state);
  limited_heap_.remove(state);
  if (state.requests.empty()) return;
  const ScheduledRequest& request = state.requests.front();
  TimePoint limit_time = state.byte_limit_tag.get_time();
  if (request.is_first_part) limit_time = std::max(limit_time, state.request_limit_tag.get_time());
  if (state.reservation_tag.has_rate())
    reservation_heap_.set_tag(state,
                              to_tag(std::max(state.reservation_tag.get_time(), limit_time)));
  const TimePoint weight_time = std::max(limit_time, state.flow->get_pause_end());
  if (weight_time > now) return limited_heap_.set_tag(state, to_tag(weight_time));
  charge_weight(state, {}, request.cost);
  weight_heap_.set_tag(state, state.weight_tag);
}

}  // namespace keel::qos
