#pragma once

#include <vector>

#include "tools/setup/config_generator.h"

namespace keel::setup {

inline constexpr char kPrometheusConfigFileName[] = "prometheus.yml";

// Writes Prometheus's configuration, its alert rules and the scrape targets of `files` to
// `directory`. It replaces only the targets, and returns the other files that exist and differ.
std::vector<std::filesystem::path> write_prometheus_files(const std::filesystem::path& directory,
                                                          const ConfigFiles& files);

}  // namespace keel::setup
