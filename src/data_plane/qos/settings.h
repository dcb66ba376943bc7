#pragma once

#include <cstdint>

namespace keel::qos {

// How shards and lease holders schedule. All but kKeel are off by default, because they break the
// promises. They gain nothing, and exist so that benchmarks can show what each mechanism prevents:
// select one only for that. See journal/weaker-policies.md.
enum class Algorithm : std::uint64_t {
  kKeel,
  kDmclock,  // No cap gates, no base shares, and no credit for idle time.
  kMclock,   // Like kDmclock, and each shard applies the volume's whole rates to its own service.
  kFifo,     // Arrival order, with no reservations, limits or weights.
};

// What a volume is promised. It is part of the wire format.
struct Settings {
  std::uint64_t reservation_iops = 0;  // In 4 KiB equivalents. Zero reserves nothing.
  std::uint64_t limit_iops = 0;        // In application requests of any size.
  std::uint64_t limit_bytes_per_second = 0;
  std::uint64_t weight = 1;
  Algorithm algorithm = Algorithm::kKeel;  // The same for all volumes of a cluster.

  bool operator==(const Settings&) const = default;
};

// Reservations are served and booked above the promised rate, so that every second meets it.
inline constexpr double kReservationMargin = 1.05;

inline constexpr std::uint64_t kLimitIopsMax = 10'000'000;
inline constexpr std::uint64_t kLimitBytesPerSecondMax = std::uint64_t{64} << 30;
inline constexpr std::uint64_t kWeightMax = 1000;

}  // namespace keel::qos
