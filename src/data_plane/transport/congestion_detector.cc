#include "data_plane/transport/congestion_detector.h"

#include <algorithm>

namespace keel::transport {
namespace {

// The target is a multiple of the best round trip, which covers a path's jitter, plus a queue.
constexpr int kRoundTripFactorMax = 4;
constexpr Duration kQueueTimeMax = 100us;
// Congestion starts only this far above that, which is beyond the errors of busy cores.
constexpr Duration kDetectionMargin = 500us;

}  // namespace

void CongestionDetector::record_round_trip(Duration round_trip, Duration socket_time,
                                           TimePoint now) {
  reply_time_ = now;
  block_count_ = 0;
  congestion_ = 0;
  base_round_trip_ = std::min(base_round_trip_, round_trip);
  // A core's output waits about as long as its input, and no frame can report that.
  const Duration network_time = round_trip - 2 * socket_time;
  const Duration target = kRoundTripFactorMax * base_round_trip_ + kQueueTimeMax;
  if (network_time <= (now < tracking_end_ ? target : target + kDetectionMargin)) {
    late_ping_count_ = 0;
    return;
  }

  if (++late_ping_count_ <= kConfirmationCount) {
    late_start_ = now;
    late_round_trip_min_ = round_trip;
  }
  late_round_trip_min_ = std::min(late_round_trip_min_, round_trip);
  if (late_ping_count_ < kConfirmationCount) return;
  if (now >= late_start_ + kCongestionTimeMax) {
    base_round_trip_ = late_round_trip_min_;
    late_ping_count_ = 0;
    return;
  }
  tracking_end_ = now + kTrackingTime + 2 * round_trip;
  congestion_ = 1 - 1.0 * target / network_time;
}

}  // namespace keel::transport
