#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace keel::transport {

// Decides when a core sends a connection's buffered frames. The kernel's time for a packet is that
// of serving several requests, and hardly depends on the packet's size, so frames wait for others
// to share it: each for its `slack`, and for at least kBusyDelay while the core has other work.
// journal/batching.md has the measurements.
class OutputBatch {
 public:
  // The largest payload that passes through the TCP stack as one packet, with room for IPv6.
  static constexpr std::size_t kPacketBytes = (64 << 10) - 128;
  // Keeps the peer supplied with work when frames are small and have no slack.
  static constexpr std::uint32_t kFrameCountMax = 30;
  static constexpr Duration kBusyDelay = 200us;
  static constexpr Duration kSlackMax = 1ms;

  void add_frame(TimePoint now, Duration slack = {}) {
    ++frame_count_;
    slack_ = std::min(slack_, slack);
    limit_wait(now, slack_);
  }
  void expedite() { deadline_ = idle_deadline_ = kImmediately; }

  // Returns when a core without other work calls expedite().
  TimePoint get_idle_deadline() const { return idle_deadline_; }

  // Returns how many of the connection's `unsent_bytes` to send at `now`.
  std::size_t get_due_bytes(std::size_t unsent_bytes, TimePoint now) const {
    if (now >= deadline_) return unsent_bytes;
    if (unsent_bytes >= kPacketBytes) return unsent_bytes - unsent_bytes % kPacketBytes;
    return frame_count_ >= kFrameCountMax && now >= idle_deadline_ ? unsent_bytes : 0;
  }

  // Starts the next batch with the `unsent_bytes` that a send has left.
  void record_send(std::size_t unsent_bytes, TimePoint now) {
    if (unsent_bytes > 0 && now >= deadline_) return;
    const Duration slack = std::exchange(*this, {}).slack_;
    if (unsent_bytes > 0) limit_wait(now, slack);
  }

 private:
  void limit_wait(TimePoint now, Duration slack) {
    idle_deadline_ = std::min(idle_deadline_, now + slack);
    deadline_ = std::min(deadline_, now + std::max(slack, kBusyDelay));
  }

  std::uint32_t frame_count_ = 0;
  Duration slack_ = kSlackMax;  // The least of the frames'.
  TimePoint idle_deadline_ = kNever;
  TimePoint deadline_ = kNever;
};

}  // namespace keel::transport
