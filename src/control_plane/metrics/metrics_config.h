#pragma once

#include <optional>

#include "common/base/endpoint.h"
#include "control_plane/security/secrets.h"

namespace keel::config {
class Table;
}

namespace keel::metrics {

inline constexpr char kListenKey[] = "metrics_listen";
inline constexpr char kTokenHashKey[] = "metrics_token_sha256";

struct MetricsConfig {
  Endpoint endpoint;
  // The hash of the bearer token that a scrape needs. Only a loopback endpoint may have none,
  // because metrics name tenants and volumes.
  std::optional<security::Sha256> token_hash;
};

// Reads the two keys, which every daemon has. Returns nothing without kListenKey. Throws Error.
std::optional<MetricsConfig> read_metrics_config(const config::Table& table);

}  // namespace keel::metrics
