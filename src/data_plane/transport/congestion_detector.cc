#include "data_plane/transport/congestion_detector.h"

#include <algorithm>

namespace keel::transport {
namespace {

// The target is a multiple of the best round trip, which covers a path's jitter, plus a queue.
constexpr int kRoundTripFactorMax = 4;
constexpr Duration kQueueTimeMax = 100us;
// Congestion starts only this far above that, which is beyond the errors of busy cores.
constexpr Duration kDetectionMargin = 500us;
constexpr Duration kShortRoundTripMax = 500us;
// Data travels in bursts, and a ping between two of them finds no queue. So on a short path, a late
// ping counts for two of its round trips, up to this time.
constexpr Duration kSuspicionTimeMax = 10ms;
// A new connection's long round trip counts as a queue for this time. A node that returns, for
// example, opens its connections behind the handshakes of all its clients.
constexpr Duration kBaseMeasurementTime = 500ms;

}  // namespace

Duration CongestionDetector::get_target() const {
  return kRoundTripFactorMax * base_round_trip_ + kQueueTimeMax;
}

Duration CongestionDetector::get_short_path_limit() const {
  return base_round_trip_ + kQueueTimeMax + kDetectionMargin;
}

QueueState CongestionDetector::get_queue_state(Duration ping_age) const {
  using enum QueueState;
  if (congestion_ > 0) return kConfirmed;
  if (base_round_trip_ <= kShortRoundTripMax) {
    if (delay_time_ == reply_time_) return kMeasured;
    return reply_time_ < suspicion_end_ || ping_age > get_short_path_limit() ? kSuspected : kEmpty;
  }
  // A long path has jitter, and carries too little in a minimal window to yield to each late ping.
  const bool is_suspected = reply_time_ < base_measurement_end_ || late_ping_count_ > 0 ||
                            ping_age > get_target() + kDetectionMargin;
  return is_suspected ? kSuspected : kEmpty;
}

void CongestionDetector::record_round_trip(Duration round_trip, Duration socket_time,
                                           TimePoint now) {
  reply_time_ = now;
  base_measurement_end_ = std::min(base_measurement_end_, now + kBaseMeasurementTime);
  block_count_ = 0;
  congestion_ = 0;
  base_round_trip_ = std::min(base_round_trip_, round_trip);
  // A core's output waits about as long as its input, and no frame can report that.
  const Duration network_time = round_trip - 2 * socket_time;
  if (network_time > get_short_path_limit()) {
    delay_time_ = now;
    suspicion_end_ = now + std::min(2 * round_trip, kSuspicionTimeMax);
  }
  const Duration target = get_target();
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
