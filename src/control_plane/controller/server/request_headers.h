#pragma once

#include "common/base/time.h"
#include "control_plane/controller/logic/access/attempts.h"
#include "control_plane/http/message.h"

namespace keel::controller {

// Returns the current time plus the value of api::kTimeoutHeader, or TimePoint::max() without that
// header. Throws Error with kInvalidArgument.
TimePoint compute_request_deadline(const http::Request& request);

// Throws Error with kUnavailable once `deadline` has passed. The client may then have a result from
// another controller, and have acted on it.
void check_request_deadline(TimePoint deadline);

// Returns the value of api::kAttemptHeader, if any, without its start_revision. Throws Error with
// kInvalidArgument.
std::optional<Attempt> parse_attempt(const http::Request& request, const api::TokenInfo& token);

}  // namespace keel::controller
