#include "data_plane/qos/scheduler.h"

#include <algorithm>
#include <utility>

#include "common/base/assert.h"
#include "common/base/geometry.h"
#include "data_plane/qos/time_scales.h"

namespace keel::qos {
namespace {

// Pauses that are shorter than an iteration of the polling loop add up, instead of each taking one.
constexpr Duration kPauseCredit = 200us;
// A light flow resumes this soon after the heavier ones have stopped.
constexpr Duration kScaledPauseMax = 50ms;

// A flow regains its limit this soon after the flows that share it have stopped.
constexpr Duration kSharedLimitDebtMax = 500ms;

// Service outside the shifted phase postpones it by at most kReservationSkewMax. That keeps a false
// counter from overflowing a tag, and past excess from starving a volume whose load moves. A large
// reservation gets less, down to this, and so keeps most of its margin for stalls.
constexpr Duration kShiftedDebtMin = 5ms;
constexpr std::uint64_t kShiftedDebtRequestCount = 64;
constexpr std::int64_t kWeightDebtRequestCountMax = 1024;

// Reservations can exceed the capacity of a shard that has skewed load or has slowed down. One
// dispatch by weight follows this multiple of its cost in the reserved phases, so that a volume
// without a reservation is slow then, and not stalled. That is less than kReservationMargin.
constexpr int kReservedRunCostFactor = 32;
constexpr Duration kUnreservedWaitMax = 5ms;

// A tag of conforming_heap_ has the priority above a counter of this many bits.
constexpr unsigned kTurnBitCount = 46;
constexpr std::uint64_t kTurnMask = (std::uint64_t{1} << kTurnBitCount) - 1;

// A view change repeats a stripe's writes in flight. At a low reservation that alone would take
// most of a second, so this much of it is not charged to the reservation.
constexpr double kViewChangeBlocksPerSecond = 128;
constexpr Duration kViewChangeCredit = 4s;

// Covers the partial writes that a holder has in flight.
constexpr std::uint32_t kPrepaidReadCountMax = 128;

// The dispatches of one iteration share `now`. They get distinct times in this range before it,
// because a heap does not keep equal tags in order.
constexpr Duration kTurnTimeRange = 1us;

// The cost that a flow below its weighted share may use ahead of backlogged flows. Without it, each
// of its Poisson bursts would be spread over several rounds of all of them. The maximum bounds the
// service by which a backlogged flow is postponed.
constexpr Duration kCreditPerWeight = 640us;
constexpr Duration kWeightCreditMax = 4 * kCreditPerWeight;

// A turn is one request while few flows wait. With hundreds, each waits for milliseconds anyway,
// and the requests of a longer turn share a packet. See journal/lone-requests.md.
constexpr std::size_t kFlowsPerTurnBlock = 16;
constexpr std::size_t kTurnBlockCountMax = 8;

Duration get_shifted_debt_max(const RateTag& tag, const ScheduledRequest& request) {
  return std::clamp(tag.get_duration(kShiftedDebtRequestCount * request.block_count),
                    kShiftedDebtMin, kReservationSkewMax);
}

// Remote service arrives only with a request. So the bound must cover the time between two requests
// of a volume that reads uniformly at its reservation, or every shard would owe it the whole.
Duration get_total_service_debt_max(const RateTag& tag, const ScheduledRequest& request,
                                    const FlowPolicy& policy) {
  const auto block_count =
      static_cast<std::uint64_t>(2 * request.block_count / policy.stripe_share);
  return std::clamp(tag.get_duration(block_count), get_shifted_debt_max(tag, request),
                    kPromiseWindow);
}

UsageMeter::Charge get_charge(const ScheduledRequest& request) {
  return {.is_first_part = request.is_first_part,
          .whole_block_count = request.has_whole_blocks ? request.block_count : 0,
          .is_replicated = request.is_replicated};
}

}  // namespace

FlowPolicy make_shard_policy(const Settings& settings, double share,
                             std::uint32_t replica_cost_percent) {
  // The gates count a request's bytes, but a shard sees whole blocks: an unaligned request has up
  // to two partial blocks, each of which may be read and then written.
  constexpr std::uint64_t kPaddingBytesMax = 4 * kBlockBytes;
  FlowPolicy policy{share * static_cast<double>(settings.reservation_iops), settings, share};
  policy.replica_cost_percent = replica_cost_percent;
  if (settings.limit_bytes_per_second != 0) {
    policy.padding_bytes_per_second = settings.limit_iops * kPaddingBytesMax;
  }
  return policy;
}

void Scheduler::set_policy(Flow& flow, const FlowPolicy& policy, TimePoint now) {
  if (flow.weight_scale_ != 0 && policy == flow.policy_) return;
  const Settings& settings = policy.settings;
  flow.policy_ = policy;
  flow.base_tag_.set_rate(kReservationMargin * policy.base_iops * policy.replica_cost_percent);
  for (RateTag* tag : {&flow.shifted_tag_, &flow.total_service_tag_})
    tag->set_rate(kReservationMargin * settings.reservation_iops);
  flow.view_change_tag_.set_rate(kViewChangeBlocksPerSecond);
  flow.request_limit_tag_.set_rate(settings.limit_iops);
  flow.byte_limit_tag_.set_rate(settings.limit_bytes_per_second + policy.padding_bytes_per_second);
  flow.shared_limit_tag_.set_rate(policy.has_shared_limit ? settings.limit_bytes_per_second : 0);
  flow.meter_.set_settings(settings, policy.stripe_share, now);
  flow.weight_scale_ = get_weight_scale(settings);

  // Debts were computed at the previous rates.
  for (RateTag* tag : {&flow.base_tag_, &flow.shifted_tag_, &flow.total_service_tag_,
                       &flow.request_limit_tag_, &flow.byte_limit_tag_, &flow.shared_limit_tag_}) {
    tag->cancel_debt_after(now);
  }
  flow.weight_tag_ = virtual_time_;
  schedule_flow(flow, now, now);
}

void Scheduler::reset_counters(Flow& flow) {
  flow.delta_ = {};
  flow.restriction_ = {};
  flow.meter_.take_usage();
}

void Scheduler::set_restriction(Flow& flow, const Restriction& restriction, TimePoint now) {
  const Restriction combined{
      .is_confined = restriction.is_confined || flow.restriction_.is_confined,
      .is_demoted = restriction.is_demoted};
  if (std::exchange(flow.restriction_, combined) != combined) schedule_flow(flow, now, now);
}

void Scheduler::enqueue(Flow& flow, ScheduledRequest& request, TimePoint now) {
  KEEL_ASSERT(flow.weight_scale_ != 0);
  check_guarantees(now);
  flow.get_queue(request).push_back(request);
  add_queued_blocks(flow, request.block_count);
  flow.meter_.record_arrival(get_charge(request));
  // The last request carries the freshest counters, so they are charged now and not at its
  // dispatch. A flow that is already in the heaps moves at its next dispatch.
  charge_remote_service(flow, request, now);
  if (&flow.get_first_request() != &request) return;
  // A client's flow is empty after each dispatch, even if its volume has a backlog.
  const TimePoint turn_time = role_ == SchedulerRole::kClient ? flow.turn_time_ : kImmediately;
  schedule_flow(flow, std::max(now - kCatchUpTime, turn_time), now);
}

bool Scheduler::try_dispatch_on_arrival(Flow& flow, ScheduledRequest& request, TimePoint now) {
  if (request.priority == Priority::kBulk || !conforming_heap_.is_empty() || !flow.is_empty() ||
      flow.restriction_.is_demoted || has_overdue_guarantee(now))
    return false;
  const TimePoint limit_time = get_limit_time(flow, request);
  if (limit_time > now) return false;
  KEEL_ASSERT(flow.weight_scale_ != 0);
  flow.meter_.record_arrival(get_charge(request));
  charge_remote_service(flow, request, now);
  if (get_weight_time(flow, limit_time) <= now) add_weight_debt(flow, {}, request.cost);
  charge_request(flow, request, get_conforming_phase(flow, now), now);
  turn_flow_ = nullptr;
  finish_dispatch(flow, now);
  return true;
}

void Scheduler::raise_priority(Flow& flow, ScheduledRequest& request, Priority priority,
                               TimePoint now) {
  request.unlink();
  request.priority = priority;
  flow.get_queue(request).push_back(request);
  if (&flow.get_first_request() == &request) schedule_flow(flow, now, now);
}

void Scheduler::cancel(Flow& flow, ScheduledRequest& request, TimePoint now) {
  const bool was_first = &flow.get_first_request() == &request;
  request.unlink();
  add_queued_blocks(flow, -std::int64_t{request.block_count});
  if (was_first) schedule_flow(flow, now, now);
}

void Scheduler::pause(Flow& flow, Duration duration, TimePoint now) {
  flow.pause_end_ = std::max(flow.pause_end_, now - kPauseCredit) + duration;
}

void Scheduler::charge_shared_limit(Flow& flow, std::uint32_t block_count, TimePoint now) {
  if (!flow.shared_limit_tag_.has_rate()) return;
  flow.shared_limit_tag_.charge(std::uint64_t{block_count} * kBlockBytes,
                                now - flow.policy_.limit_credit);
  flow.shared_limit_tag_.cancel_debt_after(now + kSharedLimitDebtMax);
}

Duration Scheduler::scale_pause(const Flow& flow, Duration duration, TimePoint now) {
  if (duration == Duration{}) return duration;
  if (flow.weight_scale_ <= paused_weight_scale_ || now >= paused_weight_end_) {
    paused_weight_scale_ = flow.weight_scale_;
    paused_weight_end_ = now + kScaledPauseMax;
  }
  const Duration scaled = duration * flow.weight_scale_ / paused_weight_scale_;
  return std::max(duration, std::min(scaled, kScaledPauseMax));
}

Flow& Scheduler::select_flow(const auto& heap, std::uint64_t tag_max) const {
  const std::size_t block_count_max =
      std::min(heap.get_size() / kFlowsPerTurnBlock, kTurnBlockCountMax);
  if (turn_flow_ == nullptr || turn_block_count_ >= block_count_max) return heap.get_first();
  const std::optional tag = heap.find_tag(*turn_flow_);
  return tag && !is_before(tag_max, *tag) ? *turn_flow_ : heap.get_first();
}

ScheduledRequest* Scheduler::dispatch(TimePoint now, Phase last_phase) {
  // A backlogged flow has no unused reservation, so a long turn takes some of it in advance.
  const std::uint64_t turn_tag_max = to_tag(now + kReservationSkewMax);
  if (get_first_time(base_heap_) <= now) {
    return dispatch_first_request(select_flow(base_heap_, turn_tag_max), Phase::kBase, now);
  }
  if (last_phase == Phase::kBase) return nullptr;
  if (get_first_time(shifted_heap_) <= now) {
    return dispatch_first_request(select_flow(shifted_heap_, turn_tag_max), Phase::kShifted, now);
  }
  if (get_first_time(surplus_heap_) <= now) {
    Flow& flow = select_flow(surplus_heap_, turn_tag_max);
    const bool is_base = !flow.restriction_.is_demoted && flow.base_tag_.has_rate() &&
                         flow.base_tag_.get_time() <= std::max(now, flow.shifted_tag_.get_time());
    return dispatch_first_request(flow, is_base ? Phase::kBase : Phase::kShifted, now);
  }
  return last_phase == Phase::kWeight ? dispatch_by_weight(now) : nullptr;
}

ScheduledRequest* Scheduler::dispatch_starved(TimePoint now) {
  release_limited_flows(now);
  if (weight_heap_.is_empty()) return nullptr;
  Flow& flow = weight_heap_.get_first();
  const Duration run_cost_max = kReservedRunCostFactor * flow.get_first_request().cost;
  // On a shard that has slowed down, the run takes longer than its cost.
  const bool is_overdue = !flow.shifted_tag_.has_rate() &&
                          now - reserved_run_start_ >= std::max(run_cost_max, kUnreservedWaitMax) &&
                          get_next_dispatch_time(Phase::kShifted) <= now;
  return reserved_run_cost_ >= run_cost_max || is_overdue ? dispatch_by_weight(now) : nullptr;
}

void Scheduler::restart_reserved_run(TimePoint now) {
  reserved_run_cost_ = {};
  reserved_run_start_ = now;
}

void Scheduler::release_limited_flows(TimePoint now) {
  while (get_first_time(limited_heap_) <= now) schedule_by_weight(limited_heap_.get_first());
}

ScheduledRequest* Scheduler::dispatch_by_weight(TimePoint now) {
  restart_reserved_run(now);
  release_limited_flows(now);
  if (weight_heap_.is_empty()) return nullptr;
  const std::uint64_t tag = weight_heap_.get_first_tag();
  const std::uint64_t credit = get_weight_credit(weight_heap_.get_first());
  virtual_time_ = std::max(virtual_time_, tag - credit, is_before);
  return dispatch_first_request(select_flow(weight_heap_, tag + credit), Phase::kWeight, now);
}

Priority Scheduler::get_first_priority(TimePoint now) const {
  return has_overdue_guarantee(now) ? Priority::kBulk : get_waiting_priority();
}

Priority Scheduler::get_waiting_priority() const {
  if (conforming_heap_.is_empty()) return Priority::kBulk;
  return conforming_heap_.get_first().get_first_request().priority;
}

ScheduledRequest* Scheduler::dispatch_conforming(TimePoint now) {
  if (get_first_priority(now) == Priority::kBulk) return nullptr;
  const std::uint64_t tier_end = conforming_heap_.get_first_tag() | kTurnMask;
  Flow& flow = select_flow(conforming_heap_, tier_end);
  return dispatch_first_request(flow, get_conforming_phase(flow, now), now);
}

// A conforming request is charged to the most urgent phase in which its flow is due.
Phase Scheduler::get_conforming_phase(const Flow& flow, TimePoint now) {
  const auto is_due = [now](const RateTag& tag) { return tag.has_rate() && tag.get_time() <= now; };
  if (is_due(flow.base_tag_)) return Phase::kBase;
  return is_due(flow.shifted_tag_) ? Phase::kShifted : Phase::kWeight;
}

TimePoint Scheduler::get_guarantee_time() const {
  return role_ == SchedulerRole::kShard ? get_first_time(base_heap_)
                                        : get_first_time(shifted_heap_);
}

void Scheduler::check_guarantees(TimePoint now) {
  if (get_guarantee_time() > now) guarantees_met_time_ = now;
}

// Conforming requests go ahead of base shares for long enough to cover their bursts. After that,
// skew has put more on the shard than it can serve, and the tags alone decide.
bool Scheduler::has_overdue_guarantee(TimePoint now) const {
  return now - guarantees_met_time_ > kReservationSkewMax && get_guarantee_time() <= now;
}

TimePoint Scheduler::get_next_dispatch_time(Phase last_phase) const {
  TimePoint time = get_first_time(base_heap_);
  if (last_phase >= Phase::kShifted) {
    time = std::min({time, get_first_time(shifted_heap_), get_first_time(surplus_heap_)});
  }
  if (last_phase == Phase::kWeight) {
    time = weight_heap_.is_empty() ? std::min(time, get_first_time(limited_heap_)) : kImmediately;
  }
  return std::max(time, kImmediately);
}

void Scheduler::add_queued_blocks(Flow& flow, std::int64_t block_count) {
  flow.queued_block_count_ += block_count;
  if (flow.is_competing_) backlog_block_count_ += block_count;
}

void Scheduler::set_competing(Flow& flow, bool is_competing) {
  if (flow.is_competing_) backlog_block_count_ -= flow.queued_block_count_;
  flow.is_competing_ = is_competing;
  if (is_competing) backlog_block_count_ += flow.queued_block_count_;
}

std::uint64_t Scheduler::get_weight_credit(const Flow& flow) {
  return std::min(kCreditPerWeight.count() * kWeightScale,
                  kWeightCreditMax.count() * flow.weight_scale_);
}

// Counters only ever postpone the tags of their own flow, and never its base tag. They leave its
// limits alone, because they jump after a stall of this shard, which would delay a client that
// paces.
void Scheduler::charge_remote_service(Flow& flow, const ScheduledRequest& request,
                                      TimePoint now) const {
  const std::uint64_t block_count = flow.delta_.advance_to(request.counters.delta);
  if (block_count == 0) return;
  // A reservation is a minimum of the volume's total. With rho, a saturated shard would owe a
  // volume what it already gets by weight elsewhere. See journal/reservable-iops.md.
  flow.shifted_tag_.charge_until(block_count,
                                 now + get_shifted_debt_max(flow.shifted_tag_, request));
  flow.total_service_tag_.charge_until(
      block_count, now + get_total_service_debt_max(flow.shifted_tag_, request, flow.policy_));
  // The volume's remote blocks are assumed to cost as much as those of this request.
  const Duration cost_per_block = request.cost / std::max(request.block_count, 1U);
  add_weight_debt(flow, cost_per_block * static_cast<std::int64_t>(block_count), request.cost);
}

// A write of part of a block counts as one block, although it is a read and then an append. That
// append has no flags for the caps, and pays for one later read of part of a block.
bool Scheduler::take_prepaid_read(Flow& flow, const ScheduledRequest& request) {
  if (request.block_count > 1 || request.has_whole_blocks || request.is_view_change) return false;
  if (request.is_replicated) {
    if (!request.is_first_part && flow.prepaid_read_count_ < kPrepaidReadCountMax)
      ++flow.prepaid_read_count_;
    return false;
  }
  if (flow.prepaid_read_count_ == 0) return false;
  --flow.prepaid_read_count_;
  return true;
}

ScheduledRequest* Scheduler::dispatch_first_request(Flow& flow, Phase phase, TimePoint now) {
  ScheduledRequest& request = flow.get_first_request();
  request.unlink();
  add_queued_blocks(flow, -std::int64_t{request.block_count});
  charge_request(flow, request, phase, now);
  turn_block_count_ =
      (std::exchange(turn_flow_, &flow) == &flow ? turn_block_count_ : 0) + request.block_count;
  schedule_flow(flow, turn_time_, now);
  finish_dispatch(flow, now);
  return &request;
}

void Scheduler::charge_request(Flow& flow, ScheduledRequest& request, Phase phase, TimePoint now) {
  request.phase = phase;
  const std::uint32_t block_count = request.block_count;
  const TimePoint earliest_start = now - kCatchUpTime;

  const bool is_exempt_view_change =
      request.is_view_change && flow.view_change_tag_.get_time() <= now;
  if (is_exempt_view_change) flow.view_change_tag_.charge(block_count, now - kViewChangeCredit);
  const bool is_prepaid = take_prepaid_read(flow, request);
  const bool is_exempt = is_exempt_view_change || is_prepaid;
  if (phase == Phase::kBase && !is_exempt) {
    const std::uint64_t cost_percent =
        request.is_replicated ? flow.policy_.replica_cost_percent : 100;
    flow.base_tag_.charge(block_count * cost_percent, earliest_start);
    // The base share is part of the reservation, but is served even while the shifted tag is ahead.
    flow.shifted_tag_.cancel_debt_after(now + get_shifted_debt_max(flow.shifted_tag_, request));
  }
  if (phase != Phase::kWeight && !is_exempt) {
    flow.shifted_tag_.charge(block_count, earliest_start);
    flow.total_service_tag_.cancel_debt_after(
        now + get_total_service_debt_max(flow.shifted_tag_, request, flow.policy_));
    flow.total_service_tag_.charge(block_count, earliest_start);
  }
  if (phase != Phase::kWeight) reserved_run_cost_ += request.cost;
  if (phase == Phase::kShifted && !is_prepaid)
    flow.meter_.record_shifted_service(block_count, request.is_replicated);
  if (flow.restriction_.is_confined) flow.meter_.charge_share(get_charge(request), now);
  flow.request_limit_tag_.charge(request.is_first_part, earliest_start);
  flow.byte_limit_tag_.charge(std::uint64_t{block_count} * kBlockBytes,
                              now - flow.policy_.limit_credit);
  charge_shared_limit(flow, block_count, now);
  if (!is_prepaid) flow.delta_.record_local_service(block_count);
  // Reserved service counts too: a flow gets the larger of its reservation and its weighted share.
  add_weight_debt(flow, request.cost, request.cost);
  flow.turn_time_ = turn_time_ = std::clamp(turn_time_ + 1ns, now - kTurnTimeRange, now);
}

void Scheduler::finish_dispatch(const Flow& flow, TimePoint now) {
  check_guarantees(now);
  // Service that nobody competed for leaves no debt.
  if (weight_heap_.is_empty()) {
    virtual_time_ = flow.weight_tag_;
    restart_reserved_run(now);
  }
}

// Returns when the limits of `flow` allow `request` as its first.
TimePoint Scheduler::get_limit_time(const Flow& flow, const ScheduledRequest& request) {
  TimePoint time = flow.byte_limit_tag_.get_time();
  if (flow.restriction_.is_confined) time = std::max(time, flow.meter_.get_share_release_time());
  if (request.is_first_part) time = std::max(time, flow.request_limit_tag_.get_time());
  return time;
}

// Returns when `flow` may compete by weight.
TimePoint Scheduler::get_weight_time(const Flow& flow, TimePoint limit_time) {
  return std::max({limit_time, flow.pause_end_, flow.shared_limit_tag_.get_time()});
}

// Puts `flow` at the positions of its first request in all heaps.
//
// In the reserved phases, its position is no earlier than `earliest_time`. That is `now` for a flow
// that was just served, so flows with credit take turns and yield to one that was idle. In plain
// tag order, a burst with more credit would run to its end first. See journal/scheduler.md.
void Scheduler::schedule_flow(Flow& flow, TimePoint earliest_time, TimePoint now) {
  set_competing(flow, false);
  conforming_heap_.remove(flow);
  if (flow.is_empty()) {
    if (turn_flow_ == &flow) turn_flow_ = nullptr;
    base_heap_.remove(flow);
    shifted_heap_.remove(flow);
    surplus_heap_.remove(flow);
    weight_heap_.remove(flow);
    limited_heap_.remove(flow);
    return;
  }

  const TimePoint limit_time = get_limit_time(flow, flow.get_first_request());
  if (limit_time > now) earliest_time = limit_time;
  const TimePoint weight_time = get_weight_time(flow, limit_time);
  if (weight_time <= now) {
    schedule_by_weight(flow);
  } else {
    weight_heap_.remove(flow);
    limited_heap_.set_tag(flow, to_tag(weight_time));
  }

  const auto schedule_reserved = [&](auto& heap, const RateTag* tag, TimePoint time_min) {
    if (tag != nullptr && tag->has_rate()) {
      heap.set_tag(flow, to_tag(std::max(tag->get_time(), time_min)));
    } else {
      heap.remove(flow);
    }
  };
  const bool is_demoted = flow.restriction_.is_demoted;
  if (!flow.conforming_requests_.empty() && limit_time <= now && !is_demoted) {
    const std::uint64_t priority = to_integer(flow.get_first_request().priority);
    const std::uint64_t turn = conforming_turn_count_++ & kTurnMask;
    conforming_heap_.set_tag(flow, priority << kTurnBitCount | turn);
  }
  schedule_reserved(base_heap_, &flow.base_tag_,
                    std::max(earliest_time, flow.shifted_tag_.get_time()));
  schedule_reserved(shifted_heap_, is_demoted ? nullptr : &flow.shifted_tag_,
                    std::max(earliest_time, flow.total_service_tag_.get_time()));
  const TimePoint shifted_time = flow.shifted_tag_.get_time();
  const bool has_shifted_surplus =
      flow.total_service_tag_.get_time() > shifted_time &&
      (!flow.base_tag_.has_rate() || shifted_time < flow.base_tag_.get_time());
  schedule_reserved(surplus_heap_,
                    is_demoted || has_shifted_surplus ? &flow.shifted_tag_ : &flow.base_tag_,
                    earliest_time);
}

void Scheduler::schedule_by_weight(Flow& flow) {
  set_competing(flow, true);
  limited_heap_.remove(flow);
  add_weight_debt(flow, Duration::zero(), flow.get_first_request().cost);
  weight_heap_.set_tag(flow, flow.weight_tag_);
}

// Advances the weight tag by `cost`, and then keeps it between the virtual time and a bounded
// number of requests of `request_cost` beyond the flow's credit.
void Scheduler::add_weight_debt(Flow& flow, Duration cost, Duration request_cost) const {
  const Duration cost_max = kWeightDebtRequestCountMax * request_cost;
  const std::uint64_t tag =
      flow.weight_tag_ + std::min(cost, cost_max).count() * flow.weight_scale_;
  const std::uint64_t lead_max = get_weight_credit(flow) + cost_max.count() * flow.weight_scale_;
  flow.weight_tag_ = std::clamp(tag, virtual_time_, virtual_time_ + lead_max, is_before);
}

}  // namespace keel::qos
