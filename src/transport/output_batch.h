#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace keel::transport {

// Decides when a busy core sends a connection's buffered frames. The kernel's time for a packet is
// that of serving several requests, and hardly depends on the packet's size, so frames wait for
// others to share it. An idle core sends at once. journal/batching.md has the measurements.
class OutputBatch {
 public:
  // The largest payload that passes through the TCP stack as one packet, with room for IPv6.
  static constexpr std::size_t kPacketBytes = (64 << 10) - 128;
  // Keeps the peer supplied with work when frames are small.
  static constexpr std::uint32_t kFrameCountMax = 30;
  // A frame waits for a fraction of the time that requests spend in the shard's scheduler anyway.
  static constexpr int kQueueTimeDivisor = 8;
  static constexpr Duration kDelayMin = 200us;
  static constexpr Duration kDelayMax = 800us;

  void add_frame(TimePoint now, Duration queue_time = {}) {
    ++frame_count_;
    deadline_ =
        std::min(deadline_, now + std::clamp(queue_time / kQueueTimeDivisor, kDelayMin, kDelayMax));
  }
  void expedite() { deadline_ = kImmediately; }

  // Returns how many of the connection's `unsent_bytes` to send at `now`.
  std::size_t get_due_bytes(std::size_t unsent_bytes, TimePoint now) const {
    if (now >= deadline_) return unsent_bytes;
    if (unsent_bytes >= kPacketBytes) return unsent_bytes - unsent_bytes % kPacketBytes;
    return frame_count_ >= kFrameCountMax ? unsent_bytes : 0;
  }

  // Starts the next batch with the `unsent_bytes` that a send has left.
  void record_send(std::size_t unsent_bytes, TimePoint now) {
    if (unsent_bytes > 0 && now >= deadline_) return;
    *this = {};
    if (unsent_bytes > 0) add_frame(now);
  }

 private:
  std::uint32_t frame_count_ = 0;
  TimePoint deadline_ = kNever;
};

}  // namespace keel::transport
