#pragma once

#include "control_plane/metrics/metric_set.h"
#include "node/heartbeat_thread.h"

namespace keel::node {

// Adds a fixed number of series for each shard. docs/reference/metrics.md lists them.
void add_node_metrics(metrics::MetricSet& metrics, const std::string& node_name,
                      const NodeReport& report);

}  // namespace keel::node
