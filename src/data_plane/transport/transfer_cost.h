#pragma once

#include <cstddef>

#include "common/base/time.h"

// The estimated CPU time of a socket call and of the handling of its bytes, for qos::CoreScheduler.
// journal/socket-copies.md has the measurements.

namespace keel::transport {

inline Duration get_receive_cost(std::size_t byte_count) { return 2us + Duration{byte_count / 4}; }
inline Duration get_send_cost(std::size_t byte_count) { return 4us + Duration{byte_count / 8}; }

}  // namespace keel::transport
