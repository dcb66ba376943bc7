#include "control_plane/controller/server/request_headers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "control_plane/api/protocol.h"
#include "keel/status.h"

namespace keel::controller {

TimePoint compute_request_deadline(const http::Request& request) {
  const std::string text = request.get_header(api::kTimeoutHeader);
  if (text.empty()) return TimePoint::max();
  std::uint32_t timeout_ms = 0;
  if (absl::SimpleAtoi(text, &timeout_ms)) return BootClock::now() + timeout_ms * 1ms;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("the header {} must be an integer from 0 to {}", api::kTimeoutHeader,
                          UINT32_MAX));
}

void check_request_deadline(TimePoint deadline) {
  if (BootClock::now() < deadline) return;
  throw Error(StatusCode::kUnavailable,
              fmt::format("the request has exceeded its {}; etcd is slow, or the controller was "
                          "paused or is overloaded",
                          api::kTimeoutHeader));
}

std::optional<Attempt> parse_attempt(const http::Request& request, const api::TokenInfo& token) {
  constexpr std::size_t kIdBytesMin = 16;
  constexpr std::size_t kIdBytesMax = 64;
  const std::string text = request.get_header(api::kAttemptHeader);
  if (text.empty()) return std::nullopt;
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('/', 1));
  Attempt attempt{.command_id = parts.first};
  if (parts.first.size() < kIdBytesMin || parts.first.size() > kIdBytesMax ||
      !std::ranges::all_of(parts.first, absl::ascii_isgraph) ||
      !absl::SimpleAtoi(parts.second, &attempt.number) || attempt.number == 0) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the header {} must be COMMAND_ID/NUMBER, with {} to {} random ASCII "
                            "characters and an integer from 1 to {}",
                            api::kAttemptHeader, kIdBytesMin, kIdBytesMax, UINT32_MAX));
  }
  attempt.tombstone_key = get_tombstone_key(token, attempt.command_id);
  return attempt;
}

}  // namespace keel::controller
