#include "data_plane/shard/dispatcher.h"

#include <utility>

#include "data_plane/qos/arrival_curve.h"

namespace keel::shard {
namespace {

// The CPU time of starting a task. It bounds a step whose tasks never fill the device queue.
constexpr Duration kTaskCost = 1250ns;
// The device's queue is so short that it empties while the core serves other bulk jobs. So a refill
// goes ahead of those that have waited for less than this. See journal/core-scheduler.md.
constexpr Duration kRefillLead = qos::CoreScheduler::kBatchDelay;

}  // namespace

void Dispatcher::enqueue(qos::Flow& flow, Task& task) {
  task.flow_ = &flow;
  scheduler_.enqueue(flow, task, core_.get_time());
  record_priority(task.priority);
}

void Dispatcher::start_or_enqueue(qos::Flow& flow, Task& task) {
  record_priority(task.priority);
  task.flow_ = &flow;
  if (has_conforming_room(task.priority) &&
      scheduler_.try_dispatch_on_arrival(flow, task, core_.get_time()))
    return start_or_defer_task(task);
  scheduler_.enqueue(flow, task, core_.get_time());
}

void Dispatcher::raise_priority(Task& task, qos::Priority priority) {
  // The flow is empty if a weaker algorithm, which has no priorities, holds the task.
  if (task.flow_ != nullptr && !task.flow_->is_empty()) {
    scheduler_.raise_priority(*task.flow_, task, priority, core_.get_time());
  } else {
    task.priority = priority;
  }
  record_priority(priority);
}

void Dispatcher::record_priority(qos::Priority priority) {
  if (priority == qos::Priority::kBulk) return;
  core_.request_short_steps();
  tightest_tier_.record(priority, core_.get_time());
}

// A refused write costs its volume a view change, so writes wait until growth succeeds or fails.
// They wait outside the scheduler, where they would block the reads of their flow.
void Dispatcher::start_or_defer_task(qos::ScheduledRequest& request) {
  auto& task = static_cast<Task&>(request);
  qos::Flow& flow = *std::exchange(task.flow_, nullptr);
  if ((growth_queue_.is_empty() && !store_.is_waiting_for_growth()) || !task.is_write())
    return start_task(task);
  growth_queue_.add_request(flow, task);
  // Otherwise the flow's whole backlog would follow, regardless of its weight.
  if (task.is_optional())
    qos::Scheduler::pause(flow, task.block_count * store_.get_growth_delay(), core_.get_time());
}

bool Dispatcher::can_start_deferred_task() const {
  return !growth_queue_.is_empty() && !store_.is_waiting_for_growth() && get_last_phase();
}

void Dispatcher::start_deferred_task() {
  if (auto* request = growth_queue_.take_request()) start_task(static_cast<Task&>(*request));
}

void Dispatcher::start_task(Task& task) {
  task.is_outstanding_ = true;
  device_queue_.add(task.cost, task.priority != qos::Priority::kBulk);
  if (task.priority != qos::Priority::kBulk &&
      task.block_count <= qos::ArrivalCurve::kSmallBlockCountMax)
    task.sample_start_time_ = cost_estimator_.start_sample();
  if (task.is_optional()) cost_estimator_.record_optional_request(task.cost);
  task.start_work();
}

void Dispatcher::release(Task& task) {
  if (task.flow_ != nullptr) {
    scheduler_.cancel(*std::exchange(task.flow_, nullptr), task, core_.get_time());
  } else if (std::exchange(task.is_outstanding_, false)) {
    device_queue_.remove(task.cost, task.priority != qos::Priority::kBulk);
    if (const auto start_time = std::exchange(task.sample_start_time_, std::nullopt))
      cost_estimator_.finish_sample(*start_time, task.priority, task.is_replicated);
  } else {
    task.unlink();  // From growth_queue_, if it is there.
  }
}

void Dispatcher::wait_for_commit(CommitWaiter& waiter) {
  waiter.commit_index_ = store_.request_commit();
  commit_waiters_.push_back(waiter);
}

bool Dispatcher::has_durable_waiter() const {
  return !commit_waiters_.empty() &&
         commit_waiters_.front().commit_index_ <= store_.get_durable_index();
}

std::optional<qos::Phase> Dispatcher::get_last_phase() const {
  using enum qos::DeviceQueue::Depth;
  const auto bulk_depth = batching_policy_.may_batch(core_.get_time()) ? kBatching : kNormal;
  return device_queue_.get_last_phase(core_.has_short_steps() ? kShort : bulk_depth,
                                      get_media_cost(), cost_estimator_.get_queue_scale());
}

Duration Dispatcher::get_media_cost() const {
  const auto [reads, writes] = store_.get_device_load();
  return std::max(
      reads.request_count * cost_model_.media_read + writes.request_count * cost_model_.media_write,
      reads.block_count * cost_model_.media_read_per_block +
          writes.block_count * cost_model_.media_write_per_block);
}

bool Dispatcher::complete_commits() {
  const bool has_work = has_durable_waiter();
  while (has_durable_waiter()) take_front(commit_waiters_).on_commit();
  return has_work;
}

bool Dispatcher::has_conforming_room(qos::Priority priority) const {
  return priority != qos::Priority::kBulk &&
         device_queue_.has_conforming_room(cost_estimator_.get_queue_scale(),
                                           priority <= tightest_tier_.get());
}

bool Dispatcher::can_start_conforming_task() const {
  return has_conforming_room(scheduler_.get_first_priority(core_.get_time()));
}

TimePoint Dispatcher::get_bulk_start_time() const {
  if (scheduler_.get_next_dispatch_time() == kNever) return kNever;
  const auto last_phase = get_last_phase();
  if (!last_phase) return kNever;
  return std::min(
      scheduler_.get_next_dispatch_time(qos::Phase::kShifted),
      std::max(scheduler_.get_next_dispatch_time(*last_phase), cost_estimator_.get_release_time()));
}

bool Dispatcher::start_waiting_tasks() {
  Duration cost{};
  for (; cost < qos::CoreScheduler::kStepCost && can_start_conforming_task(); cost += kTaskCost)
    start_or_defer_task(*scheduler_.dispatch_conforming(core_.get_time()));
  for (; cost < qos::CoreScheduler::kStepCost && can_start_deferred_task(); cost += kTaskCost)
    start_deferred_task();
  // Conforming requests that wait for overdue base shares lend the refill their priority. It would
  // otherwise take turns with the bulk jobs of every connection, and never catch up.
  const qos::Priority refill_priority =
      scheduler_.get_first_priority(core_.get_time()) == qos::Priority::kBulk
          ? scheduler_.get_waiting_priority()
          : qos::Priority::kBulk;
  if ((!bulk_job_.is_linked() || refill_priority != qos::Priority::kBulk) &&
      get_bulk_start_time() <= core_.get_time())
    core_.schedule(bulk_job_, refill_priority, -kRefillLead);
  return cost > Duration{};
}

Duration Dispatcher::start_bulk_tasks() {
  core_.end_poll();
  Duration cost{};
  for (; cost < core_.get_step_scale() * qos::CoreScheduler::kStepCost; cost += kTaskCost) {
    if (can_start_deferred_task()) {
      start_deferred_task();
      continue;
    }
    auto last_phase = get_last_phase();
    if (!last_phase) break;
    if (core_.get_time() < cost_estimator_.get_release_time()) last_phase = qos::Phase::kShifted;
    qos::ScheduledRequest* request = scheduler_.dispatch_starved(core_.get_time());
    if (request == nullptr) request = scheduler_.dispatch(core_.get_time(), *last_phase);
    if (request == nullptr) break;
    start_or_defer_task(*request);
  }
  return cost;
}

std::uint64_t Dispatcher::get_backlog_block_count() const {
  return core_.get_time() < cost_estimator_.get_release_time()
             ? 0
             : scheduler_.get_backlog_block_count();
}

TimePoint Dispatcher::get_next_deadline() const {
  if (has_durable_waiter()) return kImmediately;
  if (!has_waiting_task()) return cost_estimator_.get_next_deadline();
  if (can_start_conforming_task() || can_start_deferred_task()) return kImmediately;
  return std::min(get_bulk_start_time(), cost_estimator_.get_next_deadline());
}

}  // namespace keel::shard
