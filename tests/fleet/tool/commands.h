#pragma once

#include "fleet/model/fleet_options.h"

namespace keel::fleet {

// Runs a Fleet through growth, the loss of a node and the loss of a rack, and prints its figures.
void run_simulation(const FleetOptions& options);

// Prints how long the stripes of lost disks and nodes have one copy, if all volumes are full.
void run_rebuilds(const FleetOptions& options);

// Sends the fleet's heartbeats to the controllers of KEEL_CONFIG, and runs one workload for each
// line of the standard input. It answers each with a line of JSON. bench/control-plane drives it.
void run_control_load(const FleetOptions& options);

}  // namespace keel::fleet
