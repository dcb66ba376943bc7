#pragma once

#include <cstdint>

#include "base/time.h"

namespace keel::media {

// The injected behavior of a device: a request occupies one of `channel_count` channels for its
// latency, and all requests share the bandwidth.
struct DeviceProfile {
  Duration read_latency{};
  Duration write_latency{};
  std::uint32_t channel_count = 0;
  std::uint64_t bytes_per_second = 0;

  bool operator==(const DeviceProfile&) const = default;
};

inline constexpr DeviceProfile kNvmeProfile{.read_latency = 80us,
                                            .write_latency = 20us,
                                            .channel_count = 16,
                                            .bytes_per_second = 2'000'000'000};

}  // namespace keel::media
