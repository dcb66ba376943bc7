#include "node/dispatcher.h"

#include <utility>

namespace keel::node {
namespace {

// Bounds an iteration whose tasks finish at once, and so never fill the device queue.
constexpr unsigned kTasksPerPollMax = 64;

}  // namespace

void Dispatcher::enqueue(qos::Flow& flow, Task& task) {
  task.flow_ = &flow;
  scheduler_.enqueue(flow, task, timers_.get_time());
}

void Dispatcher::release(Task& task) {
  if (task.flow_ != nullptr) {
    scheduler_.cancel(*std::exchange(task.flow_, nullptr), task, timers_.get_time());
  } else if (std::exchange(task.is_outstanding_, false)) {
    device_queue_.remove(task.cost);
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
  return device_queue_.get_last_phase(batching_policy_.may_batch(timers_.get_time()),
                                      get_media_cost());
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
  unsigned task_count = 0;
  for (; task_count < kTasksPerPollMax; ++task_count) {
    const auto last_phase = get_last_phase();
    if (!last_phase) break;
    auto* const task = static_cast<Task*>(scheduler_.dispatch(timers_.get_time(), *last_phase));
    if (task == nullptr) break;
    task->flow_ = nullptr;
    task->is_outstanding_ = true;
    device_queue_.add(task->cost);
    task->run();
  }
  return task_count > 0;
}

TimePoint Dispatcher::get_next_deadline() const {
  if (has_durable_waiter()) return kImmediately;
  const auto last_phase = get_last_phase();
  return last_phase ? scheduler_.get_next_dispatch_time(*last_phase) : kNever;
}

}  // namespace keel::node
