#pragma once

#include <array>
#include <mutex>
#include <string>

#include "common/base/time.h"
#include "control_plane/api/volume_backup.h"

namespace keel::backup {

// Derives the bucket's state from the results of requests. Thread-safe.
class BucketMonitor {
 public:
  struct Problem {
    api::BucketState state = api::BucketState::kHealthy;
    std::string error;
  };

  // A problem that is not seen again ends after this long.
  static constexpr Duration kProblemLifetime = 1min;

  // `upload_bytes` is the size of the request's body. A failure ends with the success of a request
  // that is at least as large, because a bucket that is full or read-only serves the others.
  void record_failure(Problem problem, std::size_t upload_bytes, TimePoint now);
  void record_success(std::size_t upload_bytes);
  void record_delay(std::string error, TimePoint now);
  // An empty `error` ends the problem.
  void set_unreadable_error(std::string error);

  Problem get_worst_problem(TimePoint now) const;

 private:
  struct Entry {
    Problem problem;
    TimePoint end_time = kImmediately;
    std::size_t upload_bytes = 0;
  };
  enum Source : std::uint8_t { kUpload, kOtherRequest, kDelay, kScan, kSourceCount };

  mutable std::mutex mutex_;
  std::array<Entry, kSourceCount> entries_;
};

}  // namespace keel::backup
