#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "common/base/time.h"
#include "common/io/device.h"
#include "data_plane/media/flash_array.h"

namespace keel::media {

// The injected behavior of a device: a request occupies one of `channel_count` channels for its
// latency, and all requests share the bandwidth. With `flash`, it first waits for its dies or for
// the write buffer.
struct DeviceProfile {
  Duration read_latency{};
  Duration write_latency{};
  std::uint32_t channel_count = 0;
  std::uint64_t bytes_per_second = 0;
  std::optional<FlashProfile> flash{};
  // From this long after its first request, the device is ten times slower.
  Duration throttle_delay = Duration::max();

  bool operator==(const DeviceProfile&) const = default;
};

inline constexpr DeviceProfile kNvmeProfile{.read_latency = 80us,
                                            .write_latency = 20us,
                                            .channel_count = 16,
                                            .bytes_per_second = 2'000'000'000};

// Returns a device that passes requests to `device`, and completes each when both `device` and the
// profile have. `profile` needs at least one channel and a bandwidth.
std::unique_ptr<io::Device> apply_profile(std::unique_ptr<io::Device> device,
                                          const DeviceProfile& profile);

}  // namespace keel::media
