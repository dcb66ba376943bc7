#pragma once

#include "control_plane/controller/logic/state/context.h"

// A token with a host_name reaches only the volumes that are assigned to that host, and their
// snapshots. Context::is_visible is the check. See journal/host-assignments.md.

namespace keel::controller {

inline constexpr std::size_t kVolumeHostCountMax = 16;

// Returns the next writes. `request` must have a request_id. The reply is describe_volume. Throws
// Error with kConflict for the unforced removal of a host that has the volume or one of its
// snapshots attached.
Transaction plan_assignment(const Context& context, const api::AssignmentRequest& request,
                            bool is_assigned);
void set_assignment(VolumeRecord& volume, std::string_view host_name, bool is_assigned);

// Returns the volumes of all tenants.
std::vector<const VolumeRecord*> list_assigned_volumes(const ClusterState& state,
                                                       std::string_view host_name);

}  // namespace keel::controller
