#include "http/worker_pool.h"

#include <utility>

namespace keel::http {

void WorkerPool::submit_task(std::function<void()> task) {
  {
    const std::scoped_lock lock(mutex_);
    if (is_stopped_) return;
    tasks_.push_back(std::move(task));
    if (threads_.size() < std::min(running_task_count_ + tasks_.size(), thread_count_max_))
      threads_.emplace_back([this] { run_tasks(); });
  }
  task_submitted_.notify_one();
}

void WorkerPool::stop_threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
  }
  task_submitted_.notify_all();
  threads_.clear();
}

void WorkerPool::run_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    task_submitted_.wait(lock, [this] { return is_stopped_ || !tasks_.empty(); });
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
