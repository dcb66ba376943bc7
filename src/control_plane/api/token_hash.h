#pragma once

#include "common/config/table.h"
#include "control_plane/security/secrets.h"

namespace keel::api {

// Reads the hexadecimal SHA-256 hash of a token from `key`. Throws Error.
security::Sha256 read_token_hash(const config::Table& table, std::string_view key);

}  // namespace keel::api
