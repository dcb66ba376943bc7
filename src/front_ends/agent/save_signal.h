#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "common/base/time.h"

namespace keel::agent {

// Wakes the thread that saves the attachments' records. A core may call notify_thread().
class SaveSignal {
 public:
  void notify_thread() {
    const std::lock_guard lock(mutex_);
    is_pending_ = true;
    condition_.notify_one();
  }

  // Also returns at once for a notification since its last return.
  void wait_for_notification(const std::stop_token& stop_token, Duration timeout) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, timeout, [this] { return is_pending_; });
    is_pending_ = false;
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  bool is_pending_ = false;
};

}  // namespace keel::agent
