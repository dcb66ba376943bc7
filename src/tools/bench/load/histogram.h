#pragma once

#include "common/base/histogram.h"

namespace keel::bench {

// For the samples of a whole phase: accurate to 0.8% in 13 KiB.
using Histogram = LatencyHistogram<6, std::uint64_t>;

}  // namespace keel::bench
