#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace keel::transport {

// The ping timeout of all connections of one core. A failover helps against one slow shard. If many
// answer late, the network or the fleet is overloaded, and failovers would only add to that. The
// timeout then doubles until few replies take half of it. See journal/congestion.md.
class PingTimeout {
 public:
  // A period between two adjustments, in which each connection counts once.
  enum class Round : std::uint64_t {};

  explicit PingTimeout(Duration minimum) : minimum_(minimum), timeout_(minimum) {}

  Duration get_minimum() const { return minimum_; }
  Duration get_duration() const { return timeout_; }

  // Halves the timeout for each round that has ended without a doubling.
  void advance_time(TimePoint now) {
    if (now < round_end_) return;
    for (; round_end_ <= now && timeout_ > minimum_; round_end_ += kRoundDuration)
      timeout_ = std::max(timeout_ / 2, minimum_);
    start_round(now);
  }

  // A reply has ended `silence` on one of the core's `connection_count` connections. Shards that
  // have failed send none, so they never raise the timeout. `counted_round` is that connection's.
  void record_silence(Duration silence, Round& counted_round, std::size_t connection_count,
                      TimePoint now) {
    if (2 * silence < timeout_ || counted_round == round_) return;
    counted_round = round_;
    // One failure domain has up to a third of a small cluster's shards, and less of a large one's.
    const std::size_t late_count_max =
        std::min(connection_count / 3, std::max<std::size_t>(16, connection_count / 8));
    if (++late_count_ <= std::max<std::size_t>(late_count_max, 2)) return;
    timeout_ = std::min(2 * timeout_, std::max(kMaximum, minimum_));
    start_round(now);
  }

 private:
  static constexpr Duration kMaximum = 2s;
  static constexpr Duration kRoundDuration = 3s;

  void start_round(TimePoint now) {
    round_ = get_successor(round_);
    round_end_ = now + kRoundDuration;
    late_count_ = 0;
  }

  Duration minimum_;
  Duration timeout_;
  Round round_{1};
  TimePoint round_end_;
  std::size_t late_count_ = 0;
};

}  // namespace keel::transport
