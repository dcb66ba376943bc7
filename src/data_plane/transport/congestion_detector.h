#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::transport {

// What a connection's pings show of the network.
enum class QueueState : std::uint8_t {
  kEmpty,
  kSuspected,  // A ping is overdue, or a recent one was late.
  kMeasured,   // The last ping on a short path was late.
  kConfirmed,  // get_congestion is positive.
};

// Finds a queue in the network from the round trips of a connection's pings, which travel behind
// its data and skip the shard's scheduler. See journal/isolation-on-disks.md.
class CongestionDetector {
 public:
  // Until there is congestion, pings are at least this far apart.
  static constexpr std::uint32_t kBlocksPerPing = 256;
  static constexpr Duration kPingIntervalMin = 10ms;
  // Only a standing queue makes this many pings in a row late.
  static constexpr std::uint32_t kConfirmationCount = 4;
  // For this long after congestion, there is a ping in each round trip.
  static constexpr Duration kTrackingTime = 200ms;
  // Senders remove their own queue sooner. A delay that lasts is the path's new round trip.
  static constexpr Duration kCongestionTimeMax = 2s;

  // Returns whether a ping is due.
  bool record_bulk_request(std::uint32_t block_count, TimePoint now) {
    block_count_ += block_count;
    return (block_count_ >= kBlocksPerPing && now >= reply_time_ + kPingIntervalMin) ||
           late_ping_count_ > 0 || now < tracking_end_;
  }

  // `socket_time` bounds how long the ping and its reply waited in their receivers' sockets, so
  // that a busy, descheduled or rarely polling core does not look like a congested network.
  void record_round_trip(Duration round_trip, Duration socket_time, TimePoint now);

  // A connection that was opened behind a queue has not seen the path's base round trip.
  void adopt_base_round_trip(const CongestionDetector& other) {
    base_round_trip_ = std::min(base_round_trip_, other.base_round_trip_);
    base_measurement_end_ = std::min(base_measurement_end_, other.base_measurement_end_);
  }

  // Returns the share of the data in flight that is excess, from 0 to 1.
  double get_congestion() const { return congestion_; }
  // `ping_age` is that of the connection's unanswered ping, or zero.
  QueueState get_queue_state(Duration ping_age) const;

 private:
  Duration get_target() const;
  Duration get_short_path_limit() const;

  TimePoint reply_time_;           // Of the last ping.
  std::uint64_t block_count_ = 0;  // Since then.
  Duration base_round_trip_ = Duration::max();
  TimePoint base_measurement_end_ = kNever;
  // The latest consecutive pings above the target.
  std::uint32_t late_ping_count_ = 0;
  TimePoint late_start_;
  Duration late_round_trip_min_{};
  TimePoint delay_time_ = kNever;  // The last ping above get_short_path_limit returned then.
  TimePoint suspicion_end_;
  TimePoint tracking_end_;
  double congestion_ = 0;
};

}  // namespace keel::transport
