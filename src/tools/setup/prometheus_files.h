#pragma once

#include <vector>

#include "tools/setup/config_generator.h"

namespace keel::setup {

inline constexpr char kPrometheusConfigFileName[] = "prometheus.yml";

// Returns the token with which Prometheus scrapes: the one in `directory`, or else a new one.
std::string load_or_generate_metrics_token(const std::filesystem::path& directory);

// Makes each daemon of `files` that serves metrics require `metrics_token`.
void add_metrics_token_hash(const std::string& metrics_token, ConfigFiles& files);

// Writes Prometheus's configuration, its token, its alert rules and the scrape targets of `files`
// to `directory`. It keeps a configuration or rules that exist, and returns those that differ.
std::vector<std::filesystem::path> write_prometheus_files(const std::filesystem::path& directory,
                                                          const std::string& metrics_token,
                                                          const ConfigFiles& files);

}  // namespace keel::setup
