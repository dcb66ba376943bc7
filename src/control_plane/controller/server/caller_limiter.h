#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <string>

#include "common/base/time.h"

namespace keel::controller {

// Shares a controller equally among the callers that have requests in progress. Thread-safe.
class CallerLimiter {
 public:
  // The cost that may be in progress. One share always stays free for a new caller.
  static constexpr unsigned kTotalCost = 128;

  // Starts a request, or returns how long the caller should wait before it tries again. A caller's
  // only request always starts.
  std::optional<Duration> start_request(const std::string& caller, unsigned cost, TimePoint now);
  void finish_request(const std::string& caller, unsigned cost);

 private:
  struct Caller {
    unsigned cost = 0;
    TimePoint retry_time;  // The latest that it has been told.
  };

  std::mutex mutex_;
  absl::flat_hash_map<std::string, Caller> callers_;
};

}  // namespace keel::controller
