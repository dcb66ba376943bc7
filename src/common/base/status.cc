#include "keel/status.h"

namespace keel {

std::string_view to_string(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return "ok";
    case StatusCode::kBusy:
      return "busy";
    case StatusCode::kInvalidArgument:
      return "invalid_argument";
    case StatusCode::kFenced:
      return "fenced";
    case StatusCode::kNoSpace:
      return "no_space";
    case StatusCode::kCorrupt:
      return "corrupt";
    case StatusCode::kDetached:
      return "detached";
    case StatusCode::kNotFound:
      return "not_found";
    case StatusCode::kConflict:
      return "conflict";
    case StatusCode::kInsufficientCapacity:
      return "insufficient_capacity";
    case StatusCode::kPermissionDenied:
      return "permission_denied";
    case StatusCode::kUnavailable:
      return "unavailable";
    case StatusCode::kInternal:
      return "internal";
  }
  return "unknown";
}

}  // namespace keel
