#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::rpc {

// The bytes of bulk messages that each direction of a connection may have in flight. The client
// adjusts it once a round trip, so that the delay above the path's base round trip stays near a
// target. It performs no I/O. See journal/congestion-window.md.
class CongestionWindow {
 public:
  static constexpr std::uint32_t kBytesMin = 8 << 10;
  static constexpr std::uint32_t kInitialBytes = 64 << 10;
  static constexpr std::uint32_t kBytesMax = 32 << 20;
  // The queue that bulk traffic may keep in a short path, and that prompt messages thus wait in.
  static constexpr Duration kTargetDelayMin = 250us;
  // Only above this base does the typical round trip lengthen timeouts and sharing delays.
  static constexpr Duration kLocalRoundTripMax = 250us;

  explicit CongestionWindow(std::uint32_t initial_bytes = kInitialBytes)
      : window_bytes_(initial_bytes), initial_bytes_(initial_bytes) {}

  std::uint32_t get_bytes() const {
    return drain_round_count_ > 0 ? window_bytes_ / 4 : window_bytes_;
  }
  Duration get_base_round_trip() const { return base_round_trip_; }
  // Returns the lowest sample of the last two rounds, which a queue raises and one stall does not.
  Duration get_round_trip() const { return std::min(round_trip_, earlier_round_trip_); }
  // Returns the mean of about 32 samples, in which outliers count little. Where the delay varies
  // from packet to packet, it predicts the next one better than get_round_trip does.
  Duration get_typical_round_trip() const { return typical_round_trip_; }
  // Returns the queue that other traffic causes, without what the window explains.
  Duration get_foreign_queue_delay() const { return foreign_queue_delay_; }

  // These two count for both directions.
  void record_full_window() { was_full_ = true; }
  void record_packets(std::uint32_t delivered_count, std::uint32_t lost_count) {
    delivered_packet_count_ += delivered_count;
    lost_packet_count_ += lost_count;
  }
  // `sample` leaves out the time for which the server held the timestamp. The packet may have
  // waited for this core for up to `absence_time`, which is subtracted down to the base.
  void record_round_trip(Duration sample, TimePoint now, Duration absence_time = {});

 private:
  void update_typical_round_trip(Duration sample, TimePoint now);
  void finish_round(Duration last_sample, TimePoint now);
  void update_foreign_queue_delay();
  void schedule_drain(TimePoint now);
  void check_starvation(TimePoint now);
  Duration get_target_delay() const;
  void adjust_window(Duration high_round_trip);

  Duration base_round_trip_ = Duration::max();
  Duration round_trip_ = Duration::max();  // The lowest sample of the last round.
  Duration earlier_round_trip_ = Duration::max();
  Duration typical_round_trip_{};
  Duration mean_round_trip_{};
  Duration round_trip_variation_{};  // The mean change from one round to the next.
  Duration foreign_queue_delay_{};
  TimePoint round_start_;
  Duration round_minimum_ = Duration::max();
  Duration round_sum_{};
  std::uint32_t sample_count_ = 0;
  std::uint32_t window_bytes_;
  std::uint32_t initial_bytes_;
  std::uint32_t delivered_packet_count_ = 0;  // In this round.
  std::uint32_t lost_packet_count_ = 0;
  bool was_full_ = false;
  bool is_in_slow_start_ = true;
  std::uint8_t drain_round_count_ = 0;    // Those that remain.
  std::uint8_t delayed_round_count_ = 0;  // In a row.

  // Only a full window or a delay touches the rest.
  std::uint32_t rounds_since_decrease_ = 1;
  Duration standing_round_trip_{};  // The minimum of the delayed rounds.

  TimePoint full_time_;
  TimePoint drain_time_;
  TimePoint starvation_start_ = kNever;  // The window has been near kBytesMin since then.
  Duration starved_minimum_{};
};

}  // namespace keel::rpc
