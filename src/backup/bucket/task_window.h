#pragma once

#include <deque>
#include <functional>
#include <future>

namespace keel::backup {

// Runs up to task_count_max tasks on threads of their own, and passes their results on in the order
// of their submission. Its calls throw what a task throws. Destruction waits for running tasks.
class TaskWindow {
 public:
  // A task returns what its submitter's thread must do with its result.
  using Continuation = std::function<void()>;

  explicit TaskWindow(std::size_t task_count_max) : task_count_max_(task_count_max) {}

  void submit_task(std::function<Continuation()> task) {
    const auto policy = task_count_max_ > 1 ? std::launch::async : std::launch::deferred;
    entries_.push_back({std::async(policy, std::move(task))});
    if (entries_.size() >= task_count_max_) finish_oldest_task();
  }
  // Runs `continuation` after those of all earlier tasks.
  void submit_continuation(Continuation continuation) {
    if (entries_.empty()) return continuation();
    entries_.back().followers.push_back(std::move(continuation));
  }
  void finish_tasks() {
    while (!entries_.empty()) finish_oldest_task();
  }

 private:
  struct Entry {
    std::future<Continuation> result;
    std::vector<Continuation> followers;
  };

  void finish_oldest_task() {
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    if (const Continuation continuation = entry.result.get()) continuation();
    for (const Continuation& follower : entry.followers) follower();
  }

  const std::size_t task_count_max_;
  std::deque<Entry> entries_;
};

}  // namespace keel::backup
