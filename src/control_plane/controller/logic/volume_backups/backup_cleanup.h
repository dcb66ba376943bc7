#pragma once

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Returns the next change that follows the end of a job: of its attachments, its volumes, its
// snapshots, its backup and its schedule. `time_ms` is the Unix time.
Transaction plan_job_cleanup(const Context& context, std::uint64_t time_ms);

}  // namespace keel::controller
