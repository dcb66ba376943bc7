#include "nbd/server.h"

#include <utility>

namespace keel::nbd {

bool Server::poll(TimePoint now) {
  constexpr unsigned kTimerCountMax = 64;
  timers_.set_time(now);
  const bool has_run_timers = timers_.run_due_timers(kTimerCountMax);
  if (ready_tasks_.empty()) return has_run_timers;

  IntrusiveList<Task, Task> tasks;
  tasks.swap(ready_tasks_);
  while (!tasks.empty()) run_task(take_front(tasks), now);
  return true;
}

TimePoint Server::get_next_deadline() const {
  return ready_tasks_.empty() ? timers_.get_next_deadline() : kImmediately;
}

void Server::run_task(Task& task, TimePoint now) {
  if (std::exchange(last_task_, &task) != &task) other_task_run_time_ = last_run_time_;
  last_run_time_ = now;
  const bool is_exclusive = now - other_task_run_time_ > kExclusiveDelay;
  task.run_slice(is_exclusive ? kExclusiveSliceBytes : kSliceBytes);
}

}  // namespace keel::nbd
