#include "control_plane/controller/server/caller_limiter.h"

#include <algorithm>

namespace keel::controller {
namespace {

// A caller's refused requests are told to return this far apart, so that refusing them stays cheap.
constexpr Duration kRetrySpacing = 5ms;
constexpr Duration kRetryDelayMin = 20ms;
constexpr Duration kRetryDelayMax = 2s;

}  // namespace

std::optional<Duration> CallerLimiter::start_request(const std::string& caller, unsigned cost,
                                                     TimePoint now) {
  const std::lock_guard lock(mutex_);
  Caller& entry = callers_[caller];
  // The comparison leaves out `cost`, so that a caller's cheap requests cannot starve its costly
  // ones.
  if (entry.cost == 0 || entry.cost < kTotalCost / (callers_.size() + 1)) {
    entry.cost += cost;
    return std::nullopt;
  }
  entry.retry_time =
      std::clamp(entry.retry_time + kRetrySpacing, now + kRetryDelayMin, now + kRetryDelayMax);
  return entry.retry_time - now;
}

void CallerLimiter::finish_request(const std::string& caller, unsigned cost) {
  const std::lock_guard lock(mutex_);
  if ((callers_[caller].cost -= cost) == 0) callers_.erase(caller);
}

}  // namespace keel::controller
