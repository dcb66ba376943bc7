#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "common/base/time.h"
#include "data_plane/wire/datagram.h"

namespace keel::transport {

// Keeps the datagrams of one connection that have overtaken the stream or another datagram, and
// tells a loss from such overtaking. `next_index` is the number of the frame that is due next.
class ReorderBuffer {
 public:
  void record_header(const wire::DatagramHeader& header, std::uint64_t next_index, TimePoint now) {
    // Both the original and its repeat have arrived, so the network reorders.
    if (header.kind == wire::DatagramKind::kFrames && header.frame_index == gap_index_ &&
        gap_index_ < next_index)
      reordering_end_ = now + kReorderingLifetime;
    sent_frame_count_ = std::max(sent_frame_count_, header.sent_frame_count);
    stream_frame_count_ = std::max(stream_frame_count_, header.stream_frame_count);
  }
  // Returns false for a duplicate, and for a datagram outside the sender's window.
  bool add_datagram(std::uint64_t frame_index, Bytes frames, std::uint64_t next_index) {
    return frame_index > next_index && frame_index < next_index + wire::kDatagramWindowFrameCount &&
           datagrams_.try_emplace(frame_index, frames.begin(), frames.end()).second;
  }
  // Removes a datagram that no missing frame precedes. Some of its frames may be duplicates.
  std::optional<std::vector<std::byte>> take_datagram(std::uint64_t next_index) {
    if (datagrams_.empty() || datagrams_.begin()->first > next_index) return std::nullopt;
    return std::move(datagrams_.extract(datagrams_.begin()).mapped());
  }

  // Returns whether the next frame was sent in a datagram that has not arrived.
  bool has_gap(std::uint64_t next_index) const {
    return next_index >= stream_frame_count_ && next_index < sent_frame_count_;
  }
  // Returns whether to request a repeat of that frame now.
  bool take_gap(std::uint64_t next_index, TimePoint now) {
    if (!has_gap(next_index)) return false;
    if (std::exchange(gap_index_, next_index) != next_index)
      request_time_ = now < reordering_end_ ? now + kRequestInterval : now;
    if (now < request_time_) return false;
    request_time_ = now + kRequestInterval;
    return true;
  }

 private:
  // The datagrams that were already on their way cause no further request.
  static constexpr Duration kRequestInterval = 250us;
  static constexpr Duration kReorderingLifetime = 10s;

  std::uint64_t sent_frame_count_ = 0;
  std::uint64_t stream_frame_count_ = 0;
  std::uint64_t gap_index_ = UINT64_MAX;
  TimePoint request_time_;  // The earliest for the frame gap_index_.
  TimePoint reordering_end_;
  std::map<std::uint64_t, std::vector<std::byte>> datagrams_;  // By their first frame.
};

}  // namespace keel::transport
