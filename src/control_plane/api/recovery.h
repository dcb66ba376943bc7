#pragma once

#include <cstdint>
#include <optional>

namespace keel::api {

inline constexpr std::uint64_t kRecoveryReservationPercentMax = 50;

// The share of each shard that resync, rebuild and repair get, in percent of its capacity_iops.
struct RecoverySettings {
  std::uint64_t reservation_percent = 5;
  std::uint64_t limit_percent = 25;
  // A floor under that limit, for shards whose capacity_iops understates their bandwidth.
  std::uint64_t limit_min_bytes_per_second = 0;

  bool operator==(const RecoverySettings&) const = default;
};

// An absent field keeps its value.
struct UpdateRecoveryRequest {
  std::optional<std::uint64_t> reservation_percent;
  std::optional<std::uint64_t> limit_percent;
  std::optional<std::uint64_t> limit_min_bytes_per_second;
};

}  // namespace keel::api
