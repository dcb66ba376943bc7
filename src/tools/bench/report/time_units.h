#pragma once

#include "common/base/time.h"

namespace keel::bench {

// Dividing by a literal such as 1.0s gives a long double, for which fmt 9 ignores the precision of
// small values.
inline double get_seconds(Duration duration) { return static_cast<double>(duration / 1.0s); }
inline double get_milliseconds(Duration duration) { return static_cast<double>(duration / 1.0ms); }
inline double get_microseconds(Duration duration) { return static_cast<double>(duration / 1.0us); }

}  // namespace keel::bench
