#include "common/config/client_config.h"

#include <fmt/core.h>

#include <cstdlib>
#include <regex>

#include "keel/status.h"

namespace keel::config {
namespace {

constexpr const char* kDefaultPath = "/etc/keel/client.toml";
constexpr std::size_t kUrlLengthMax = 300;

std::vector<std::string> read_controller_urls(const Table& table) {
  static const auto& kUrlPattern =
      *new std::regex{R"((https?://([\w.-]+|\[[\da-fA-F:.]+\])(:\d{1,5})?)/?)"};
  std::vector<std::string> urls;
  for (const std::string& url : table.get_strings("controllers")) {
    std::smatch match;
    if (url.size() > kUrlLengthMax || !std::regex_match(url, match, kUrlPattern)) {
      table.reject_value("controllers",
                         fmt::format("invalid URL \"{}\": expected a scheme, a host and a port, "
                                     "such as https://10.0.0.1:7400",
                                     url));
    }
    urls.push_back(match.str(1));
  }
  if (urls.empty()) table.reject_value("controllers", "expected at least one URL");
  return urls;
}

}  // namespace

ClientConfig read_controller_access(const Table& table) {
  return {.controller_urls = read_controller_urls(table),
          .token = table.get_secret("token"),
          .ca_file = table.get_path("ca_file", "")};
}

Duration read_ping_timeout(const Table& table) {
  const Duration timeout = table.get_duration("ping_timeout", ClientConfig{}.ping_timeout);
  if (timeout < 10ms || timeout > 2s) table.reject_value("ping_timeout", "expected 10 ms to 2 s");
  return timeout;
}

ClientConfig load_client_config(const std::filesystem::path& path) {
  const Table table = Table::load_file(path);
  ClientConfig config = read_controller_access(table);
  config.agent_socket = table.get_path("agent_socket", "");
  config.ping_timeout = read_ping_timeout(table);
  config.tenant = table.get_string("tenant", "");
  if (const char* tenant = std::getenv("KEEL_TENANT"); tenant != nullptr && *tenant != '\0')
    config.tenant = tenant;
  table.reject_unknown_keys();
  return config;
}

ClientConfig load_client_config() {
  const char* path = std::getenv("KEEL_CONFIG");
  if (path != nullptr && *path != '\0') return load_client_config(path);
  if (std::filesystem::exists(kDefaultPath)) return load_client_config(kDefaultPath);
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("KEEL_CONFIG is not set and {} does not exist; set KEEL_CONFIG to a "
                          "client configuration, such as the DIR/client.toml of `keel dev up`",
                          kDefaultPath));
}

}  // namespace keel::config
