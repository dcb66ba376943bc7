#pragma once

#include <cstdint>

namespace keel::qos {

// What a volume is promised. It is part of the wire format.
struct Settings {
  std::uint64_t reservation_iops = 0;  // In 4 KiB equivalents. Zero reserves nothing.
  std::uint64_t limit_iops = 0;        // In application requests of any size.
  std::uint64_t limit_bytes_per_second = 0;
  std::uint64_t weight = 1;

  bool operator==(const Settings&) const = default;
};

inline constexpr std::uint64_t kLimitIopsMax = 10'000'000;
inline constexpr std::uint64_t kLimitBytesPerSecondMax = std::uint64_t{64} << 30;
inline constexpr std::uint64_t kWeightMax = 1000;

}  // namespace keel::qos
