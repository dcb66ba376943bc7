#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "data_plane/rpc/packet.h"

namespace keel::rpc {

// Finds the largest packet that a path carries in both directions, without ICMP, as RFC 8899 does.
// The size starts at kBasePacketBytes, and rises to that of any probe that is answered. A series of
// losses with no large packet between them returns it to the base.
class PathMtu {
 public:
  enum class Direction { kToServer, kToClient };

  // `local_bytes_max` is the limit of this host's interface, and `ethernet_bytes` the payload at an
  // MTU of 1,500.
  PathMtu(std::size_t local_bytes_max, std::size_t ethernet_bytes)
      : local_bytes_max_(std::max(local_bytes_max, kBasePacketBytes)),
        ethernet_bytes_(std::min<std::size_t>(ethernet_bytes, local_bytes_max_)) {}

  std::size_t get_packet_bytes() const { return packet_bytes_; }
  // They ascend. The largest is repeated, so that one loss does not cost the size until next time.
  std::array<std::size_t, 4> get_probe_sizes() const {
    return {kBasePacketBytes, ethernet_bytes_, local_bytes_max_, local_bytes_max_};
  }
  bool needs_probes() const {
    return packet_bytes_ < local_bytes_max_ || get_loss_streak() >= kLossStreakMax;
  }
  // The path passes some packets, but not even those of the base size.
  bool is_blocked() const { return get_loss_streak() >= 2 * kLossStreakMax; }

  void record_probe_answer(std::size_t packet_bytes) {
    if (packet_bytes < packet_bytes_) return;
    packet_bytes_ = std::min<std::size_t>(packet_bytes, local_bytes_max_);
    loss_streaks_ = {};
  }
  // A delivery ends a streak only if the next lower size would not have carried it.
  void record_delivery(Direction direction, std::size_t packet_bytes) {
    const std::size_t lower_bytes = packet_bytes_ > ethernet_bytes_    ? ethernet_bytes_
                                    : packet_bytes_ > kBasePacketBytes ? kBasePacketBytes
                                                                       : kSmallPacketBytesMax;
    if (packet_bytes > lower_bytes) loss_streaks_[static_cast<std::size_t>(direction)] = 0;
  }
  // Returns whether the caller is to send probes now. A false alarm costs one round trip with small
  // packets.
  [[nodiscard]] bool record_loss(Direction direction) {
    std::uint8_t& streak = loss_streaks_[static_cast<std::size_t>(direction)];
    streak = std::min(streak + 1, 2 * kLossStreakMax);
    if (streak < kLossStreakMax) return false;
    reset();
    return true;
  }
  void reset() { packet_bytes_ = kBasePacketBytes; }

 private:
  static constexpr int kLossStreakMax = 4;

  int get_loss_streak() const { return std::max(loss_streaks_[0], loss_streaks_[1]); }

  std::uint16_t local_bytes_max_;
  std::uint16_t ethernet_bytes_;
  std::uint16_t packet_bytes_ = kBasePacketBytes;
  std::array<std::uint8_t, 2> loss_streaks_{};  // By Direction.
};

}  // namespace keel::rpc
