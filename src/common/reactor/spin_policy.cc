#include "common/reactor/spin_policy.h"

#include <sys/resource.h>

#include <algorithm>

namespace keel::reactor {
namespace {

// A pause by a signal or by the hypervisor also takes CPU time away, but not by preemptions.
constexpr long kSharedCpuPreemptionCountMin = 4;

}  // namespace

SpinPolicy::ThreadUsage SpinPolicy::read_thread_usage() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}, usage.ru_nivcsw};
}

void SpinPolicy::record_iteration(TimePoint now, bool has_worked) {
  if (has_worked) last_work_time_ = now;
  if (is_spinning_ && now >= backoff_end_time_ && now >= sample_time_ + kSampleInterval) {
    sample_usage(now);
  }
  const bool has_own_cpu = is_spinning_ && now >= backoff_end_time_;
  may_block_ = !has_own_cpu && !has_worked && now - last_work_time_ >= idle_spin_;
}

void SpinPolicy::sample_usage(TimePoint now) {
  const ThreadUsage usage = read_usage_();
  const bool is_cpu_shared =
      sample_ && usage.cpu_time - sample_->cpu_time < (now - sample_time_) * 2 / 3 &&
      usage.preemption_count - sample_->preemption_count >= kSharedCpuPreemptionCountMin;
  sample_time_ = now;
  if (is_cpu_shared) {
    sample_.reset();
    backoff_end_time_ = now + backoff_;
    backoff_ = std::min(backoff_ * 2, kBackoffMax);
  } else {
    sample_ = usage;
    backoff_ = std::max(backoff_ - kSampleInterval, kBackoffMin);
  }
}

}  // namespace keel::reactor
