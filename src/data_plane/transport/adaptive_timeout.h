#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace keel::transport {

// A timeout that all connections of one core share. Avoiding a shard helps if few shards are slow.
// If many answer late, the network or the fleet is overloaded, and view changes would only add to
// the load. The timeout then doubles until few replies take half of it. See journal/congestion.md.
class AdaptiveTimeout {
 public:
  // A period between two adjustments, in which each connection counts once.
  enum class Round : std::uint64_t {};

  // What raises the timeout above its minimum.
  enum class Trigger : std::uint8_t {
    kFirstDelay,
    // One pause of a switch or a hypervisor delays many shards at once, but is no overload.
    kSecondDelay,
  };

  AdaptiveTimeout(Duration minimum, Duration round_duration, Trigger trigger)
      : minimum_(minimum), round_duration_(round_duration), trigger_(trigger), timeout_(minimum) {}

  Duration get_duration() const { return timeout_; }
  bool is_raised() const { return timeout_ > minimum_; }

  // Halves the timeout for each round that has ended without a doubling.
  void advance_time(TimePoint now) {
    if (now < round_end_) return;
    first_delay_end_.reset();
    for (; round_end_ <= now && is_raised(); round_end_ += round_duration_)
      timeout_ = std::max(timeout_ / 2, minimum_);
    start_round(now);
  }

  // Records that a reply has ended `silence` on one of the core's `connection_count` connections.
  // A failed shard sends no reply, so it never raises the timeout. `counted_round` belongs to that
  // connection.
  void record_silence(Duration silence, Round& counted_round, std::size_t connection_count,
                      TimePoint now) {
    if (2 * silence < timeout_ || counted_round == round_) return;
    if (first_delay_end_ && now < *first_delay_end_) return;
    counted_round = round_;
    // One failure domain has up to a third of a small cluster's shards, and less of a large one's.
    const std::size_t late_count_max =
        std::min(connection_count / 3, std::max<std::size_t>(16, connection_count / 8));
    if (++late_count_ <= std::max<std::size_t>(late_count_max, 2)) return;
    if (trigger_ == Trigger::kSecondDelay && !is_raised() && !first_delay_end_) {
      first_delay_end_ = now + kReplySpread;
    } else {
      timeout_ = std::min(2 * timeout_, std::max(kMaximum, minimum_));
    }
    start_round(now);
  }

 private:
  static constexpr Duration kMaximum = 2s;
  // The replies that one pause has delayed arrive within this time.
  static constexpr Duration kReplySpread = 10ms;

  void start_round(TimePoint now) {
    round_ = get_successor(round_);
    round_end_ = now + round_duration_;
    late_count_ = 0;
  }

  Duration minimum_;
  Duration round_duration_;
  Trigger trigger_;
  Duration timeout_;
  std::optional<TimePoint> first_delay_end_;
  Round round_{1};
  TimePoint round_end_;
  std::size_t late_count_ = 0;
};

}  // namespace keel::transport
