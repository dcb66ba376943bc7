#include "tools/dev/config_files.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <limits>
#include <nlohmann/json.hpp>
#include <sstream>

#include "common/config/files.h"
#include "common/config/units.h"
#include "tools/setup/credentials.h"

namespace keel::dev {
namespace {

constexpr Duration kNodeTimeout = 5s;

std::string format_toml(const toml::table& table) {
  std::ostringstream text;
  text << "# Written by `keel dev up` whenever it starts the whole cluster.\n" << table << '\n';
  return text.str();
}

toml::array make_array(const std::vector<std::string>& elements) {
  toml::array array;
  array.insert(array.end(), elements.begin(), elements.end());
  return array;
}

std::string format_listen_address(std::uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

// Paths are relative to the service's directory, so that a stopped cluster can be moved.
std::string format_shared_path(std::string_view file_name) {
  return fmt::format("../{}", file_name);
}

std::string format_credential_path(std::string_view file_name) {
  return format_shared_path(fmt::format("{}/{}", kCredentialsDirectoryName, file_name));
}

// With a file, unlike with flags, etcd ignores the user's ETCD_* environment variables.
std::string format_etcd_config(const Layout& layout, const Service& etcd) {
  std::vector<std::string> members;
  for (const Service& member : layout.list_services(Role::kEtcd)) {
    members.push_back(fmt::format("{}={}", member.name, format_loopback_url(member.ports[1])));
  }
  nlohmann::json config{
      {"name", etcd.name},
      {"data-dir", "data"},
      {"listen-client-urls", format_loopback_url(etcd.ports[0])},
      {"advertise-client-urls", format_loopback_url(etcd.ports[0])},
      {"listen-peer-urls", format_loopback_url(etcd.ports[1])},
      {"initial-advertise-peer-urls", format_loopback_url(etcd.ports[1])},
      {"initial-cluster", fmt::format("{}", fmt::join(members, ","))},
      {"initial-cluster-token", layout.settings.cluster_id},
      // A start waits for an election, which takes 1 to 2 s with the default timeout.
      {"heartbeat-interval", members.size() == 1 ? 20 : 100},
      {"election-timeout", members.size() == 1 ? 100 : 1000},
      {"enable-grpc-gateway", true},
      {"logger", "zap"},
      {"log-level", "warn"}};
  config.update(setup::make_etcd_credential_keys(format_credential_path("")));
  return config.dump(2) + '\n';
}

std::string format_controller_config(const Layout& layout, const Service& controller) {
  toml::table table{{"name", controller.name},
                    {"metrics_listen", format_listen_address(controller.metrics_port.value())},
                    {"listen", format_listen_address(controller.ports[0])},
                    {"etcd_urls", make_array(layout.list_urls(Role::kEtcd))},
                    {"audit_log", "audit.log"},
                    {"space_overcommit", std::numeric_limits<double>::infinity()},
                    {"recovery_limit_min", "256MiB/s"},
                    {"qos_algorithm", layout.settings.qos_algorithm},
                    {"node_timeout",
                     config::format_duration(std::min(kNodeTimeout, layout.settings.repair_delay))},
                    {"replacement_timeout", config::format_duration(layout.settings.repair_delay)}};
  for (const auto& [key, path] : setup::make_controller_credential_keys(format_credential_path("")))
    table.insert(key, path);
  return format_toml(table);
}

std::string format_node_config(const Layout& layout, const Service& node) {
  const std::filesystem::path store_directory = layout.settings.media == "ram"
                                                    ? layout.get_ram_directory() / node.name
                                                    : node.get_store_directory().filename();
  const std::vector<Endpoint> endpoints = node.list_endpoints();
  toml::array shards;
  for (std::size_t index = 0; index < node.ports.size(); ++index) {
    toml::table shard{{"path", (store_directory / fmt::format("shard-{}.store", index)).string()},
                      {"listen", to_string(endpoints[index])}};
    if (!node.polling_cpus.empty()) shard.insert("cpu", node.polling_cpus[index]);
    if (!node.links.empty())
      shard.insert("network_namespace", node.links[index].get_namespace_path().string());
    shards.push_back(std::move(shard));
  }
  return format_toml(
      toml::table{{"name", node.name},
                  {"metrics_listen", format_listen_address(node.metrics_port.value())},
                  {"controllers", make_array(layout.list_urls(Role::kController))},
                  {"ca_file", format_credential_path(setup::kAuthorityFileName)},
                  {"token_file", setup::kNodeTokenFileName},
                  {"media", layout.settings.media},
                  {"network", layout.settings.network},
                  {"device_profile", layout.settings.device_profile},
                  {"capacity_iops_min", layout.settings.capacity_iops_min},
                  {"disk_shard_count", layout.count_shards()},
                  {"calibration_file", format_shared_path(kCalibrationFileName)},
                  {"state_directory", "."},
                  {"shard", std::move(shards)}});
}

std::string format_agent_config(const Layout& layout, const Service& agent) {
  toml::table table{{"name", agent.name},
                    {"metrics_listen", format_listen_address(agent.metrics_port.value())},
                    {"controllers", make_array(layout.list_urls(Role::kController))},
                    {"ca_file", format_credential_path(setup::kAuthorityFileName)},
                    {"token_file", setup::kHostTokenFileName},
                    {"nbd_listen", format_listen_address(agent.ports[0])},
                    // One agent stands for all hosts, so only the nodes limit reservations.
                    {"core_capacity_iops", 1'000'000'000},
                    {"state_directory", "state"},
                    {"socket_directory", layout.get_socket_directory().string()}};
  // The default port is privileged.
  if (geteuid() != 0) table.insert("nvme_port", 4420);
  if (agent.polling_cpus.empty()) {
    table.insert("core_count", layout.agent_core_count);
  } else {
    table.insert("cpus", config::format_cpu_list(agent.polling_cpus));
  }
  return format_toml(table);
}

std::string format_service_config(const Layout& layout, const Service& service) {
  if (service.role == Role::kEtcd) return format_etcd_config(layout, service);
  if (service.role == Role::kController) return format_controller_config(layout, service);
  if (service.role == Role::kNode) return format_node_config(layout, service);
  return format_agent_config(layout, service);
}

// The file contains the token itself, so that a copy of the file works from anywhere.
std::string format_client_config(const Layout& layout) {
  const std::filesystem::path credentials = layout.get_credentials_directory();
  std::filesystem::path ca_file = credentials / setup::kAuthorityFileName;
  // TOML cannot hold arbitrary bytes.
  if (!std::ranges::all_of(ca_file.native(), absl::ascii_isprint))
    ca_file = ca_file.lexically_relative(layout.directory);
  return format_toml(
      toml::table{{"controllers", make_array(layout.list_urls(Role::kController))},
                  {"ca_file", ca_file.string()},
                  {"token", config::read_secret_file(credentials / setup::kAdminTokenFileName)},
                  {"agent_socket", layout.get_agent_socket().string()}});
}

}  // namespace

void write_config_files(const Layout& layout) {
  const std::filesystem::path credentials = layout.get_credentials_directory();
  setup::Credentials{credentials}.issue_certificate("127.0.0.1", credentials);
  for (const Service& service : layout.services) write_config_file(layout, service);
  issue_tokens(layout);
  config::write_private_file(layout.directory / kClientConfigFileName,
                             format_client_config(layout));
}

void write_config_file(const Layout& layout, const Service& service) {
  std::filesystem::create_directory(service.directory);
  config::write_private_file(service.get_config_file(), format_service_config(layout, service));
}

void issue_tokens(const Layout& layout) {
  setup::Credentials credentials{layout.get_credentials_directory()};
  // Benchmarks use this token to attach volumes without the agent, and to simulate nodes.
  credentials.issue_admin_token({api::Role::kAdmin, api::Role::kHost, api::Role::kNode});
  for (const Service& service : layout.services) {
    if (service.role == Role::kNode) credentials.issue_node_token(service.name, service.directory);
    if (service.role == Role::kAgent)
      credentials.issue_host_token(service.name, service.directory, /*is_limited=*/false);
  }
  credentials.write_tokens_file();
}

}  // namespace keel::dev
