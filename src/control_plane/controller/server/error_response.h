#pragma once

#include <optional>
#include <string>

#include "common/base/time.h"
#include "control_plane/http/message.h"
#include "keel/status.h"

namespace keel::controller {

// Returns the HTTP status of `code` with a api::ErrorBody. `retry_delay` goes with kBusy.
http::Response make_error_response(StatusCode code, const std::string& message,
                                   std::optional<Duration> retry_delay = {});

}  // namespace keel::controller
