#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "common/base/time.h"

namespace keel::reactor {

// Decides whether an idle reactor spins or blocks.
//
// Two threads that spin on one CPU delay each other by whole scheduler time slices, which is far
// worse than blocking. So a spinning reactor measures its share of the CPU, and blocks for a while
// if it is not alone. See journal/idle-polling.md.
class SpinPolicy {
 public:
  struct ThreadUsage {
    Duration cpu_time{};
    long preemption_count = 0;
  };
  using UsageReader = std::function<ThreadUsage()>;

  static constexpr Duration kSampleInterval = 50ms;
  static constexpr Duration kBackoffMin = 200ms;
  static constexpr Duration kBackoffMax = 20s;

  SpinPolicy(bool is_spinning, Duration idle_spin, UsageReader read_usage = read_thread_usage)
      : is_spinning_(is_spinning), idle_spin_(idle_spin), read_usage_(std::move(read_usage)) {}

  void record_iteration(TimePoint now, bool has_worked);
  bool may_block() const { return may_block_; }

 private:
  static ThreadUsage read_thread_usage();
  void sample_usage(TimePoint now);

  bool is_spinning_;
  Duration idle_spin_;
  UsageReader read_usage_;

  bool may_block_ = false;
  TimePoint last_work_time_;
  TimePoint sample_time_;
  std::optional<ThreadUsage> sample_;  // Absent after blocking, which also lowers the CPU time.
  TimePoint backoff_end_time_;
  Duration backoff_ = kBackoffMin;
};

}  // namespace keel::reactor
