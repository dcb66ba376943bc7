#pragma once

#include <span>

#include "agent/volume_sample.h"
#include "metrics/metric_set.h"

namespace keel::agent {

// Adds a fixed number of series for each attached volume. docs/monitoring.md lists them.
void add_agent_metrics(metrics::MetricSet& metrics, std::span<const VolumeSample> volumes);

}  // namespace keel::agent
