#pragma once

#include "control_plane/api/volume.h"
#include "control_plane/controller/logic/state/context.h"

// The rules for a volume's size and rates. Each function throws Error with kInvalidArgument.

namespace keel::controller {

void validate_range(std::string_view parameter, std::uint64_t value, std::uint64_t minimum,
                    std::uint64_t maximum);
// Throws Error with kInvalidArgument if `tier` promises more copies than `volume` has.
void check_tier_copies(const VolumeRecord& volume, const api::Tier& tier);

void validate_size(std::uint64_t size_bytes);
void validate_qos(const qos::Settings& qos);

const api::Tier& get_tier(const Policy& policy, const std::string& name);

// Returns the validated rates. A limit below the tier's reservation lowers the reservation, unless
// that is overridden too.
qos::Settings apply_overrides(qos::Settings qos, const api::RateOverrides& overrides);

// Throws Error with kPermissionDenied instead, unless the caller may set and remove overrides.
void check_override_permission(const Context& context);

}  // namespace keel::controller
