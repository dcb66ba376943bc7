#pragma once

#include "control_plane/api/volume.h"
#include "control_plane/controller/logic/state/context.h"

// The rules for a volume's size and rates. Each function throws Error with kInvalidArgument.

namespace keel::controller {

void validate_range(std::string_view parameter, std::uint64_t value, std::uint64_t minimum,
                    std::uint64_t maximum);
// Returns the copies of a volume in `tier`. `previous` is the same volume before an update, or a
// clone's parent. Its count stays within one tier, and a third copy that overrides its tier stays
// in any. Throws Error with kPermissionDenied if the caller may not override the tier's count.
std::uint32_t choose_copy_count(const Context& context,
                                std::optional<std::uint32_t> requested_count, const api::Tier& tier,
                                const VolumeRecord* previous = nullptr);

void validate_size(std::uint64_t size_bytes);
// Throws Error unless the stripes of `volume` can hold its size.
void validate_stripe_size(const VolumeRecord& volume);
void validate_qos(const qos::Settings& qos);

const api::Tier& get_tier(const Policy& policy, const std::string& name);

// Returns the validated rates. A limit below the tier's reservation lowers the reservation, unless
// that is overridden too.
qos::Settings apply_overrides(qos::Settings qos, const api::RateOverrides& overrides);

// Throws Error with kPermissionDenied instead, unless the caller may set and remove overrides.
void check_override_permission(const Context& context);

}  // namespace keel::controller
