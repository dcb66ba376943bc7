#pragma once

#include "media/media_costs.h"

namespace keel::node_daemon {

// Measures the CPU time that a shard spends on a request, in about 0.1 s of the calling thread. It
// runs a shard on a store in memory, and clients over loopback TCP. Throws Error.
media::CpuCosts measure_cpu_costs();

}  // namespace keel::node_daemon
