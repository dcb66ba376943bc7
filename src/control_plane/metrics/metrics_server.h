#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "control_plane/metrics/metric_set.h"
#include "control_plane/metrics/metrics_config.h"

namespace keel::http {
class PooledServer;
}

namespace keel::metrics {

// Answers GET /metrics from construction to destruction.
class MetricsServer {
 public:
  // Several of the server's threads may call it at once.
  using Collector = std::function<void(MetricSet&)>;

  // Does nothing without a `config`. Its threads run on `cpus`, or on the caller's if that is
  // empty. Throws Error if it cannot listen.
  MetricsServer(const std::optional<MetricsConfig>& config, Collector collect_metrics,
                const std::vector<unsigned>& cpus = {});
  ~MetricsServer();

 private:
  std::unique_ptr<http::PooledServer> server_;
};

}  // namespace keel::metrics
