#include "node/dispatcher.h"

#include <utility>

namespace keel::node {
namespace {

// Bounds an iteration whose tasks finish at once, and so never fill the device queue.
constexpr unsigned kTasksPerPollMax = 64;
constexpr unsigned kTasksPerStepMax = 16;

}  // namespace

void Dispatcher::enqueue(qos::Flow& flow, Task& task) {
  task.flow_ = &flow;
  const bool is_first = flow.is_empty();
  const TimePoint now = timers_.get_time();
  scheduler_.enqueue(flow, task, now);
  if (!task.has_priority) return;
  priority_time_ = now;
  if (is_first && device_queue_.has_priority_room() && !store_.is_waiting_for_growth() &&
      scheduler_.dispatch_reserved(flow, now)) {
    start_task(task, /*uses_priority_room=*/true);
  }
}

void Dispatcher::start_task(Task& task, bool uses_priority_room) {
  task.flow_ = nullptr;
  task.is_outstanding_ = true;
  task.uses_priority_room_ = uses_priority_room;
  device_queue_.add(task.cost, uses_priority_room);
  task.run();
}

void Dispatcher::release(Task& task) {
  if (task.flow_ != nullptr) {
    scheduler_.cancel(*std::exchange(task.flow_, nullptr), task, timers_.get_time());
  } else if (std::exchange(task.is_outstanding_, false)) {
    device_queue_.remove(task.cost, task.uses_priority_room_);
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

// A refused write costs its volume a view change, so tasks wait until growth succeeds or fails.
std::optional<qos::Phase> Dispatcher::get_last_phase() const {
  if (store_.is_waiting_for_growth()) return std::nullopt;
  using enum qos::DeviceQueue::Depth;
  const auto bulk_depth = batching_policy_.may_batch(timers_.get_time()) ? kBatching : kNormal;
  return device_queue_.get_last_phase(is_protecting() ? kShort : bulk_depth, get_media_cost());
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

bool Dispatcher::run_tasks() {
  const unsigned task_count_max = is_protecting() ? kTasksPerStepMax : kTasksPerPollMax;
  unsigned task_count = 0;
  for (; task_count < task_count_max; ++task_count) {
    const auto last_phase = get_last_phase();
    if (!last_phase) break;
    qos::ScheduledRequest* request = scheduler_.dispatch_starved(timers_.get_time());
    if (request == nullptr) request = scheduler_.dispatch(timers_.get_time(), *last_phase);
    if (request == nullptr) break;
    start_task(static_cast<Task&>(*request), /*uses_priority_room=*/false);
  }
  return task_count > 0;
}

TimePoint Dispatcher::get_next_deadline() const {
  if (has_durable_waiter()) return kImmediately;
  const auto last_phase = get_last_phase();
  return last_phase ? scheduler_.get_next_dispatch_time(*last_phase) : kNever;
}

}  // namespace keel::node
