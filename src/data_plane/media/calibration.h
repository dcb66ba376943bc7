#pragma once

#include <functional>

#include "common/io/device.h"
#include "data_plane/media/backing_file.h"
#include "data_plane/media/media_costs.h"

namespace keel::media {

// Polls the device once and returns the time.
using PollFunction = std::function<TimePoint()>;

// Measures `device`, which must hold at least one chunk, in about 0.4 s. If `may_write`, it
// overwrites the device's contents. Otherwise it estimates the costs of writes from those of reads.
// It calls `on_phase` before each workload. Throws Error if a write fails, or most reads.
MediaCosts measure_device(io::Device& device, bool may_write, const PollFunction& poll,
                          const std::function<void()>& on_phase = {});

// Runs measure_device on a device with `profile`, on simulated time.
MediaCosts measure_profile(const DeviceProfile& profile);

// Returns the costs of the whole disk that `shards` are on, with `shard_count` shards active,
// without changing their contents. Block devices are measured with reads, and must not be open. For
// files, the result comes from `cache_path`, or is measured on scratch files and saved there.
// Processes that share that path measure once. Without space for that, the first shard's file is
// measured like a block device. Throws Error.
MediaCosts calibrate_disk(std::span<const DeviceOptions> shards, std::size_t shard_count,
                          const std::filesystem::path& cache_path);

}  // namespace keel::media
