#pragma once

#include <absl/time/time.h>

#include "control_plane/controller/logic/restore/effects.h"

namespace keel::controller {

// The key that distinguishes a line of an effect log from one of an audit log.
inline constexpr char kEffectsKey[] = "effects";

// Returns a line of JSON, without its newline.
std::string encode_effects(Effects effects, absl::Time time);
// Throws Error if the line is damaged.
Effects decode_effects(std::string_view line);

}  // namespace keel::controller
