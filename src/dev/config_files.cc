#include "dev/config_files.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <toml++/toml.h>

#include <limits>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/assert.h"
#include "config/files.h"
#include "config/units.h"

namespace keel::dev {
namespace {

constexpr std::size_t kSecretBytes = 32;
// Four nodes then admit four premium volumes, however slow their disk is.
constexpr std::int64_t kCapacityIopsMin = 40'000;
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

// With a file, unlike with flags, etcd ignores the user's ETCD_* environment variables.
std::string format_etcd_config(const Layout& layout, const Service& etcd) {
  std::vector<std::string> members;
  for (const Service& member : layout.list_services(Role::kEtcd)) {
    members.push_back(fmt::format("{}={}", member.name, format_loopback_url(member.ports[1])));
  }
  const nlohmann::json config{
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
  return config.dump(2) + '\n';
}

std::string format_controller_config(const Layout& layout, const Service& controller) {
  return format_toml(
      toml::table{{"name", controller.name},
                  {"listen", format_listen_address(controller.ports[0])},
                  {"etcd_urls", make_array(layout.list_urls(Role::kEtcd))},
                  {"token_file", format_shared_path(kTokenFileName)},
                  {"cluster_secret_file", format_shared_path(kSecretFileName)},
                  {"space_overcommit", std::numeric_limits<double>::infinity()},
                  {"recovery_limit_min", "256MiB/s"},
                  {"qos_algorithm", layout.settings.qos_algorithm},
                  {"node_timeout",
                   config::format_duration(std::min(kNodeTimeout, layout.settings.repair_delay))},
                  {"replacement_timeout", config::format_duration(layout.settings.repair_delay)}});
}

std::string format_node_config(const Layout& layout, const Service& node) {
  const std::filesystem::path store_directory = layout.settings.media == "ram"
                                                    ? layout.get_ram_directory() / node.name
                                                    : node.get_store_directory().filename();
  toml::array shards;
  for (std::size_t index = 0; index < node.ports.size(); ++index) {
    toml::table shard{{"path", (store_directory / fmt::format("shard-{}.store", index)).string()},
                      {"listen", format_listen_address(node.ports[index])}};
    if (!node.polling_cpus.empty()) shard.insert("cpu", node.polling_cpus[index]);
    shards.push_back(std::move(shard));
  }
  return format_toml(toml::table{{"name", node.name},
                                 {"controllers", make_array(layout.list_urls(Role::kController))},
                                 {"token_file", format_shared_path(kTokenFileName)},
                                 {"cluster_secret_file", format_shared_path(kSecretFileName)},
                                 {"media", layout.settings.media},
                                 {"device_profile", layout.settings.device_profile},
                                 {"capacity_iops_min", kCapacityIopsMin},
                                 {"disk_shard_count", layout.count_shards()},
                                 {"calibration_file", format_shared_path(kCalibrationFileName)},
                                 {"shard", std::move(shards)}});
}

std::string format_agent_config(const Layout& layout, const Service& agent) {
  toml::table table{{"name", agent.name},
                    {"controllers", make_array(layout.list_urls(Role::kController))},
                    {"token_file", format_shared_path(kTokenFileName)},
                    {"state_directory", "state"},
                    {"socket_directory", layout.get_socket_directory().string()}};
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

// It holds the token itself, so that a copy of the file works from anywhere.
std::string format_client_config(const Layout& layout) {
  return format_toml(
      toml::table{{"controllers", make_array(layout.list_urls(Role::kController))},
                  {"token", config::read_secret_file(layout.directory / kTokenFileName)},
                  {"agent_socket", layout.get_agent_socket().string()}});
}

}  // namespace

void write_config_files(const Layout& layout) {
  for (const std::string_view file_name : {kTokenFileName, kSecretFileName}) {
    if (std::filesystem::exists(layout.directory / file_name)) continue;
    config::write_private_file(layout.directory / file_name,
                               generate_random_hex(kSecretBytes) + '\n');
  }
  for (const Service& service : layout.services) write_config_file(layout, service);
  config::write_private_file(layout.directory / kClientConfigFileName,
                             format_client_config(layout));
}

void write_config_file(const Layout& layout, const Service& service) {
  std::filesystem::create_directory(service.directory);
  config::write_private_file(service.get_config_file(), format_service_config(layout, service));
}

std::string generate_random_hex(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), byte_count) == 1);
  return absl::BytesToHexString(bytes);
}

}  // namespace keel::dev
