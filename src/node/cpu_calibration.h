#pragma once

#include "data_plane/media/media_costs.h"

namespace keel::node {

// Measures the CPU time that a shard spends on a request, in about 0.1 s of the calling thread. It
// runs a shard on a store in memory, and clients over loopback TCP. Throws Error.
media::CpuCosts measure_cpu_costs();
// The same for the time that a client engine spends on a write of 4 KiB.
Duration measure_client_write_cost();

}  // namespace keel::node
