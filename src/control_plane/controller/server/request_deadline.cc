#include "control_plane/controller/server/request_deadline.h"

#include <absl/strings/numbers.h>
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

}  // namespace keel::controller
