#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace keel::http {

// Runs blocking tasks in FIFO order. It starts a thread only when no thread is idle. Thread-safe.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t thread_count_max) : thread_count_max_(thread_count_max) {}
  ~WorkerPool() { stop_threads(); }

  // `task` must not throw.
  void submit_task(std::function<void()> task);

  // Waits for the running tasks. Queued tasks and later ones never run.
  void stop_threads();

 private:
  void run_tasks();
  void wake_idle_thread();  // Requires mutex_.

  const std::size_t thread_count_max_;
  std::mutex mutex_;
  // A stack, so that a light load uses few threads: each one's malloc arena retains its peak size.
  std::vector<std::condition_variable*> idle_threads_;
  std::deque<std::function<void()>> tasks_;
  std::size_t running_task_count_ = 0;
  bool is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace keel::http
