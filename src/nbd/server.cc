#include "nbd/server.h"

namespace keel::nbd {

bool Server::poll(TimePoint now) {
  constexpr unsigned kTimerCountMax = 64;
  timers_.set_time(now);
  const bool has_run_timers = timers_.run_due_timers(kTimerCountMax);
  if (ready_tasks_.empty()) return has_run_timers;

  IntrusiveList<Task, Task> tasks;
  tasks.swap(ready_tasks_);
  while (!tasks.empty()) take_front(tasks).run_slice();
  return true;
}

TimePoint Server::get_next_deadline() const {
  return ready_tasks_.empty() ? timers_.get_next_deadline() : kImmediately;
}

}  // namespace keel::nbd
