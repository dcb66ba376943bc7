// The parsers of sizes, bandwidths, durations, CPU lists and endpoints. Each must throw Error, or
// return a value that survives being formatted and parsed again.

#include <cstdint>
#include <optional>
#include <string>

#include "common/base/assert.h"
#include "common/base/endpoint.h"
#include "common/config/units.h"
#include "keel/status.h"

namespace keel {
namespace {

void check_round_trip(std::string_view text, auto parse, auto format) {
  std::optional<decltype(parse(text))> value;
  try {
    value = parse(text);
  } catch (const Error&) {
    return;
  }
  KEEL_ASSERT(parse(format(*value)) == *value);
  // A C function would ignore the text after it.
  KEEL_ASSERT(text.find('\0') == std::string_view::npos);
}

}  // namespace
}  // namespace keel

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace keel;
  const std::string_view text{reinterpret_cast<const char*>(data), size};
  const auto format_bytes = [](std::uint64_t bytes) { return std::to_string(bytes); };
  check_round_trip(text, config::parse_size, format_bytes);
  check_round_trip(text, config::parse_bandwidth, format_bytes);
  check_round_trip(text, config::parse_duration, config::format_duration);
  check_round_trip(text, config::parse_cpu_list, config::format_cpu_list);
  check_round_trip(text, parse_endpoint, [](const Endpoint& value) { return to_string(value); });
  return 0;
}
