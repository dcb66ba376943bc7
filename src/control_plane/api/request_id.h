#pragma once

#include <string>

#include "control_plane/security/secrets.h"

namespace keel::api {

// absl::BitGen would repeat its values in forked processes.
inline std::string generate_request_id() { return security::generate_random_hex(16); }

}  // namespace keel::api
