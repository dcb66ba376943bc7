#pragma once

#include "simulation/cluster/cluster.h"

namespace keel::simulation {

// Reports a violation unless the bookings that the controller has updated with each transaction
// equal those that a restarted controller would compute from the same records.
void check_bookings(Cluster& cluster);

}  // namespace keel::simulation
