#pragma once

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Throws Error with kConflict if the tenant has a volume or a snapshot with this name.
void check_name_unused(const Context& context, const std::string& name);

// Returns the writes that store `volume` under `new_name`, and delete its previous key. Throws
// Error with kConflict if a name is taken, or if one of the volume's snapshots is attached.
Transaction plan_rename(const Context& context, const VolumeRecord& volume,
                        const std::string& new_name);

}  // namespace keel::controller
