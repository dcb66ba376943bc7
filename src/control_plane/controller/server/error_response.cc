#include "control_plane/controller/server/error_response.h"

#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"

namespace keel::controller {
namespace {

int get_http_status(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return 400;
    case StatusCode::kPermissionDenied:
      return 403;
    case StatusCode::kNotFound:
      return 404;
    case StatusCode::kConflict:
      return 409;
    case StatusCode::kInsufficientCapacity:
      return 422;
    case StatusCode::kBusy:
      return 429;
    case StatusCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

}  // namespace

http::Response make_error_response(StatusCode code, const std::string& message,
                                   std::optional<Duration> retry_delay) {
  http::Response response{get_http_status(code)};
  api::ErrorBody body{std::string{to_string(code)}, message};
  if (retry_delay) {
    body.retry_delay_ms = *retry_delay / 1ms;
    response.headers.emplace(
        "Retry-After",
        std::to_string(std::chrono::ceil<std::chrono::seconds>(*retry_delay).count()));
  }
  response.body = api::encode_json(body);
  return response;
}

}  // namespace keel::controller
