#include "tools/bench/scenario/part.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "keel/status.h"

namespace keel::bench {

std::chrono::sys_seconds parse_start_time(const std::string& text) {
  std::uint32_t seconds = 0;
  if (!absl::SimpleAtoi(text, &seconds)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("--start-at {:?}: expected seconds since 1970", text));
  }
  return std::chrono::sys_seconds{seconds * 1s};
}

}  // namespace keel::bench
