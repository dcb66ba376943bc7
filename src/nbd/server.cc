#include "nbd/server.h"

#include <algorithm>
#include <utility>

namespace keel::nbd {
namespace {

// The work of a 4 KiB request with system calls of its own. Metering work instead of requests also
// covers flushes, handshakes and invalid commands, which never reach the volume.
constexpr std::size_t kRequestCostBytes = 16 << 10;
// One for a bulk step of the core's engine, and one for priority work.
constexpr unsigned kSkippedSliceCountMax = 2;

}  // namespace

bool Server::poll(TimePoint now) {
  constexpr unsigned kTimerCountMax = 64;
  const bool is_skip_requested = std::exchange(is_skip_requested_, false);
  has_run_bulk_slice_ = false;
  timers_.set_time(now);
  const bool has_run_timers = timers_.run_due_timers(kTimerCountMax);
  while (!held_batches_.empty() &&
         (!is_core_busy_ || held_batches_.front().get_deadline() <= now)) {
    held_batches_.front().release();
  }
  if (ready_tasks_.empty() && bulk_tasks_.empty()) return has_run_timers;

  // The requests that priority tasks submit leave the core before a bulk slice can delay them.
  const bool should_skip = run_priority_tasks(now) || is_skip_requested;
  if (now >= protection_end_) {
    while (!bulk_tasks_.empty()) run_task(take_front(bulk_tasks_), kSliceBytes, now);
  } else if (should_skip && skipped_slice_count_ < kSkippedSliceCountMax) {
    ++skipped_slice_count_;
  } else if (!bulk_tasks_.empty()) {
    skipped_slice_count_ = 0;
    has_run_bulk_slice_ = true;
    run_task(take_front(bulk_tasks_), kBulkSliceBytes, now);
  }
  return true;
}

TimePoint Server::get_next_deadline() const {
  const bool is_idle = ready_tasks_.empty() && bulk_tasks_.empty() && held_batches_.empty();
  return is_idle ? timers_.get_next_deadline() : kImmediately;
}

void Server::offer_batch(const Task& task, ReplyBatch& batch) {
  const TimePoint now = timers_.get_time();
  if (is_core_busy_ && !task.has_priority(now)) batch.hold(held_batches_, now);
}

// Moves the other ready tasks to bulk_tasks_.
bool Server::run_priority_tasks(TimePoint now) {
  IntrusiveList<Task, Task> tasks;
  tasks.swap(ready_tasks_);
  bool has_run = false;
  while (!tasks.empty()) {
    Task& task = take_front(tasks);
    if (!task.has_priority(now)) {
      bulk_tasks_.push_back(task);
      continue;
    }
    protection_end_ = now + qos::PriorityMeter::kProtectionTime;
    run_task(task, kSliceBytes, now);
    has_run = true;
  }
  return has_run;
}

void Server::run_task(Task& task, std::size_t slice_bytes, TimePoint now) {
  if (std::exchange(last_task_, &task) != &task) other_task_run_time_ = last_run_time_;
  last_run_time_ = now;
  const bool is_exclusive = now - other_task_run_time_ > kExclusiveDelay;
  task.unmetered_bytes_ += task.run_slice(is_exclusive ? kExclusiveSliceBytes : slice_bytes);
  if (task.unmetered_bytes_ < kRequestCostBytes) return;
  task.meter_.record_request(task.unmetered_bytes_ / kRequestCostBytes, now);
  task.unmetered_bytes_ %= kRequestCostBytes;
}

}  // namespace keel::nbd
