#pragma once

#include "control_plane/metrics/metric_set.h"
#include "data_plane/rpc/statistics.h"

namespace keel::metrics {

// Adds a fixed number of series for one end of the data plane's transport.
void add_network_metrics(MetricSet& metrics, const rpc::Statistics& statistics,
                         const Labels& labels);

}  // namespace keel::metrics
