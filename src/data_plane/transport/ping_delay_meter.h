#pragma once

#include <cstdint>
#include <vector>

#include "common/base/time.h"

namespace keel::transport {

// Measures the age of a connection's oldest unanswered ping. A ping travels behind the connection's
// data and skips the shard's scheduler, so this shows a link that is slow but never silent. It
// counts timer ticks, so that a stall of this core adds only one.
class PingDelayMeter {
 public:
  static constexpr Duration kTickInterval = 100ms;

  Duration get_delay() const {
    return send_ticks_.empty() ? Duration{} : (tick_count_ - send_ticks_.front()) * kTickInterval;
  }

  void record_ping() { send_ticks_.push_back(tick_count_); }
  // Requires an unanswered ping.
  void record_reply() { send_ticks_.erase(send_ticks_.begin()); }
  void record_tick() { ++tick_count_; }
  // Counts `unanswered_ping_count` pings as sent now, and forgets all others.
  void restart(unsigned unanswered_ping_count) {
    send_ticks_.assign(unanswered_ping_count, tick_count_);
  }

 private:
  std::int64_t tick_count_ = 0;
  std::vector<std::int64_t> send_ticks_;  // The tick_count_ at each unanswered ping.
};

}  // namespace keel::transport
