#pragma once

#include <span>

#include "control_plane/metrics/metric_set.h"
#include "data_plane/rpc/statistics.h"
#include "front_ends/agent/volume_sample.h"

namespace keel::agent {

// Adds a fixed number of series for each attached volume and each core. docs/reference/metrics.md
// lists them.
void add_agent_metrics(metrics::MetricSet& metrics, std::span<const VolumeSample> volumes,
                       std::span<const CoreSample> cores);

}  // namespace keel::agent
