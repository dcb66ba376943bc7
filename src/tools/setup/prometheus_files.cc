#include "tools/setup/prometheus_files.h"

#include <nlohmann/json.hpp>

#include "common/base/endpoint.h"
#include "common/config/files.h"

namespace keel::setup {
namespace {

#include "prometheus_texts.inc"

// Returns a file for Prometheus's file_sd_configs.
std::string format_metrics_targets(const ConfigFiles& files) {
  nlohmann::json targets = nlohmann::json::array();
  for (const auto& [path, table] : files) {
    // The address in metrics_listen may be a wildcard.
    if (const auto endpoint = table["metrics_listen"].value<std::string>())
      targets.push_back(format_endpoint(path.parent_path(), parse_endpoint(*endpoint).port));
  }
  return nlohmann::json::array({{{"targets", targets}}}).dump(2) + '\n';
}

}  // namespace

std::vector<std::filesystem::path> write_prometheus_files(const std::filesystem::path& directory,
                                                          const ConfigFiles& files) {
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
