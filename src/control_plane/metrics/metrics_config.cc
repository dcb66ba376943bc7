#include "control_plane/metrics/metrics_config.h"

#include "control_plane/api/token_hash.h"

namespace keel::metrics {

std::optional<MetricsConfig> read_metrics_config(const config::Table& table) {
  MetricsConfig config;
  if (table.has_key(kTokenHashKey)) config.token_hash = api::read_token_hash(table, kTokenHashKey);
  if (!table.has_key(kListenKey)) return std::nullopt;
  config.endpoint = table.get_endpoint(kListenKey);
  if (!config.token_hash && !config.endpoint.is_loopback()) {
    table.reject_value(kListenKey,
                       "an address other than loopback needs metrics_token_sha256, the SHA-256 "
                       "hash of the bearer token that scrapes must send");
  }
  return config;
}

}  // namespace keel::metrics
