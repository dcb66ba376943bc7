#pragma once

#include <functional>

#include "io/device.h"
#include "media/backing_file.h"
#include "media/media_costs.h"

namespace keel::media {

// Polls the device once and returns the time.
using PollFunction = std::function<TimePoint()>;

// Measures `device`, which must hold at least one chunk, in about 0.4 s. If `may_write`, it
// overwrites the device's contents. Otherwise it estimates the costs of writes from those of reads.
// Throws Error if a request fails.
MediaCosts measure_device(io::Device& device, bool may_write, const PollFunction& poll);

// Returns the costs of the file device that `options` describes, without changing its contents.
// A block device is measured with reads, and must not be open. For a file, the result comes from
// "<path>.calibration", or is measured on a scratch file and saved there. Throws Error.
MediaCosts calibrate_file_media(const DeviceOptions& options);

}  // namespace keel::media
