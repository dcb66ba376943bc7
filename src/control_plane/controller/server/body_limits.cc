#include "control_plane/controller/server/body_limits.h"

#include <fmt/format.h>

#include <algorithm>

#include "keel/status.h"

namespace keel::controller {
namespace {

// Valid reports reach kReportBodyBytesMax before either limit.
constexpr std::ptrdiff_t kContainerCountMax = 600'000;
constexpr std::ptrdiff_t kCommaCountMax = 2'000'000;

}  // namespace

BodyReservation::BodyReservation(std::atomic<std::uint64_t>& total_bytes, std::uint64_t body_bytes)
    : total_bytes_(total_bytes), body_bytes_(body_bytes) {
  if ((total_bytes += body_bytes) <= kTotalBytesMax || body_bytes <= kBodyBytesMax) return;
  total_bytes -= body_bytes;
  throw Error(StatusCode::kUnavailable,
              fmt::format("a body of {} bytes would exceed the limit of {} bytes for all requests "
                          "in progress; retry later",
                          body_bytes, kTotalBytesMax));
}

// Punctuation inside strings counts too. Only names have any, and a large body holds no names.
void check_json_value_count(std::string_view body) {
  const auto container_count = std::ranges::count(body, '{') + std::ranges::count(body, '[');
  const auto comma_count = std::ranges::count(body, ',');
  if (container_count <= kContainerCountMax && comma_count <= kCommaCountMax) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("the JSON body has {} objects and arrays and {} commas; the limits are "
                          "{} and {}",
                          container_count, comma_count, kContainerCountMax, kCommaCountMax));
}

}  // namespace keel::controller
