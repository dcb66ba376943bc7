#pragma once

#include "control_plane/controller/logic/state/context.h"

// No copy of a log shows what followed its end. A controller confirms a change only once its own
// log has it, so after a restore each controller reports where that log ends. The revisions that
// nodes keep (stored_effects.h) expose a controller whose own disk was rolled back. See
// journal/bugs/restore-misses-end-of-logs.md.

namespace keel::controller {

// Returns whether the restore compares the controllers' own logs, and lacks this one's.
bool needs_log_end(const ClusterState& state, const std::string& controller_name);
Transaction plan_log_end(const ClusterState& state, const std::string& controller_name,
                         const LogEnd& log_end);
// Returns whether no controller of the lost database has yet to report.
bool has_all_log_ends(const ClusterState& state);

// Returns why the backup and the logs may lack a confirmed change. It is empty after the
// confirmation, and if the operator has accepted incomplete logs.
std::vector<std::string> list_log_problems(const ClusterState& state);
// Throws Error with kConflict, and those problems, if there is one.
void check_log_end(const ClusterState& state);

}  // namespace keel::controller
