#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

// Returns the value that etcd stores for `record`, or nothing for a deletion.
std::optional<std::string> encode_record(const Record& record);

// Throws Error if `value` is damaged, has an unknown format version, does not belong to `key`, or
// is a feature level that this release does not support. Decode kFeatureLevelKey first, because
// that error explains the others.
Record decode_record(std::string_view key, const std::optional<std::string>& value);

}  // namespace keel::controller
