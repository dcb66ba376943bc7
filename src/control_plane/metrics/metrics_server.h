#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/base/endpoint.h"
#include "common/config/table.h"
#include "control_plane/metrics/metric_set.h"

namespace keel::http {
class PooledServer;
}

namespace keel::metrics {

// Reads the key metrics_listen, which every daemon has.
std::optional<Endpoint> read_metrics_endpoint(const config::Table& table);

// Answers GET /metrics from construction to destruction.
class MetricsServer {
 public:
  // Several of the server's threads may call it at once.
  using Collector = std::function<void(MetricSet&)>;

  // Does nothing without an `endpoint`. Its threads run on `cpus`, or on the caller's if that is
  // empty. Throws Error if it cannot listen.
  MetricsServer(const std::optional<Endpoint>& endpoint, Collector collect_metrics,
                const std::vector<unsigned>& cpus = {});
  ~MetricsServer();

 private:
  std::unique_ptr<http::PooledServer> server_;
};

}  // namespace keel::metrics
