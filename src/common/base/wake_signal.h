#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>
#include <utility>

#include "common/base/time.h"

namespace keel {

// Ends one thread's current or next wait. Thread-safe.
class WakeSignal {
 public:
  void notify() {
    const std::scoped_lock lock(mutex_);
    is_notified_ = true;
    condition_.notify_one();
  }

  void wait_for(const std::stop_token& stop, Duration timeout) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop, timeout, [this] { return std::exchange(is_notified_, false); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  bool is_notified_ = false;
};

}  // namespace keel
