#pragma once

#include <chrono>
#include <cstdint>

namespace keel::controller {

inline std::uint64_t get_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds{1};
}

}  // namespace keel::controller
