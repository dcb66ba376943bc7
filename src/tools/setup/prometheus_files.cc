#include "tools/setup/prometheus_files.h"

#include <nlohmann/json.hpp>

#include "common/base/endpoint.h"
#include "common/config/files.h"
#include "control_plane/metrics/metrics_config.h"

namespace keel::setup {
namespace {

#include "prometheus_texts.inc"

constexpr char kMetricsTokenFileName[] = "metrics.token";

// Returns a file for Prometheus's file_sd_configs.
std::string format_metrics_targets(const ConfigFiles& files) {
  nlohmann::json targets = nlohmann::json::array();
  for (const auto& [path, table] : files) {
    // The address in metrics_listen may be a wildcard.
    if (const auto endpoint = table[metrics::kListenKey].value<std::string>())
      targets.push_back(format_endpoint(path.parent_path(), parse_endpoint(*endpoint).port));
  }
  return nlohmann::json::array({{{"targets", targets}}}).dump(2) + '\n';
}

}  // namespace

std::string load_or_generate_metrics_token(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kMetricsTokenFileName;
  return exists(path) ? config::read_secret_file(path) : security::generate_token();
}

void add_metrics_token_hash(const std::string& metrics_token, ConfigFiles& files) {
  const std::string hash = security::format_hex(security::compute_sha256(metrics_token));
  for (auto& [path, table] : files)
    if (table.contains(metrics::kListenKey)) table.insert_or_assign(metrics::kTokenHashKey, hash);
}

std::vector<std::filesystem::path> write_prometheus_files(const std::filesystem::path& directory,
                                                          const std::string& metrics_token,
                                                          const ConfigFiles& files) {
  config::write_private_file(directory / kMetricsTokenFileName, metrics_token + '\n');
  config::write_private_file(directory / "keel-targets.json", format_metrics_targets(files));
  std::vector<std::filesystem::path> kept_paths;
  for (const auto& [path, text] :
       {std::pair{directory / kPrometheusConfigFileName, kPrometheusConfig},
        std::pair{directory / "alerts.yml", kAlertRules}}) {
    if (!std::filesystem::exists(path)) {
      config::write_private_file(path, text);
    } else if (config::read_text_file(path) != text) {
      kept_paths.push_back(path);
    }
  }
  return kept_paths;
}

}  // namespace keel::setup
