#pragma once

#include <prometheus/registry.h>

#include "control_plane/controller/routes/api.h"
#include "control_plane/metrics/metric_set.h"

namespace keel::controller {

// The series of one controller. No label names a volume or a tenant. Thread-safe.
class ControllerMetrics {
 public:
  // The arguments must outlive this object, which must outlive the routes that it returns.
  ControllerMetrics(Database& database, const Api& api, const TlsFiles& tls)
      : database_(database), api_(api), tls_(tls) {}

  // Returns the same routes, which now record their durations and errors.
  std::vector<Route> measure_routes(std::vector<Route> routes);

  // Only the leader adds the series of the whole cluster, so that each exists once.
  void collect_metrics(const std::string& controller_name, metrics::MetricSet& metrics) const;

 private:
  Database& database_;
  const Api& api_;
  const TlsFiles& tls_;
  prometheus::Registry registry_;
};

}  // namespace keel::controller
