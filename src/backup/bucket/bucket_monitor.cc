#include "backup/bucket/bucket_monitor.h"

namespace keel::backup {

void BucketMonitor::record_failure(Problem problem, std::size_t upload_bytes, TimePoint now) {
  const std::lock_guard lock(mutex_);
  entries_[upload_bytes > 0 ? kUpload : kOtherRequest] = {std::move(problem),
                                                          now + kProblemLifetime, upload_bytes};
}

void BucketMonitor::record_success(std::size_t upload_bytes) {
  const std::lock_guard lock(mutex_);
  entries_[kOtherRequest] = {};
  if (upload_bytes >= entries_[kUpload].upload_bytes) entries_[kUpload] = {};
}

void BucketMonitor::record_delay(std::string error, TimePoint now) {
  const std::lock_guard lock(mutex_);
  entries_[kDelay] = {{api::BucketState::kSlow, std::move(error)}, now + kProblemLifetime};
}

void BucketMonitor::set_unreadable_error(std::string error) {
  const std::lock_guard lock(mutex_);
  const TimePoint end_time = error.empty() ? kImmediately : kNever;
  entries_[kScan] = {{api::BucketState::kUnreadable, std::move(error)}, end_time};
}

BucketMonitor::Problem BucketMonitor::get_worst_problem(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  Problem worst;
  for (const Entry& entry : entries_)
    if (now < entry.end_time && entry.problem.state > worst.state) worst = entry.problem;
  return worst;
}

}  // namespace keel::backup
