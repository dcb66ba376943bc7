#include "control_plane/http/worker_pool.h"

#include <utility>

namespace keel::http {

void WorkerPool::submit_task(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  if (is_stopped_) return;
  tasks_.push_back(std::move(task));
  if (!idle_threads_.empty()) return wake_idle_thread();
  if (threads_.size() < thread_count_max_) threads_.emplace_back([this] { run_tasks(); });
}

void WorkerPool::stop_threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    while (!idle_threads_.empty()) wake_idle_thread();
  }
  threads_.clear();
}

void WorkerPool::wake_idle_thread() {
  idle_threads_.back()->notify_one();
  idle_threads_.pop_back();
}

void WorkerPool::run_tasks() {
  std::condition_variable woken;
  std::unique_lock lock(mutex_);
  while (true) {
    while (!is_stopped_ && tasks_.empty()) {
      idle_threads_.push_back(&woken);
      woken.wait(lock);
      std::erase(idle_threads_, &woken);  // A spurious wake-up leaves the entry.
    }
    if (is_stopped_) return;
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++running_task_count_;
    lock.unlock();
    std::exchange(task, nullptr)();  // The task's captures are destroyed without the lock.
    lock.lock();
    --running_task_count_;
  }
}

}  // namespace keel::http
