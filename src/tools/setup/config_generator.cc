#include "tools/setup/config_generator.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "tools/setup/cluster_files.h"
#include "tools/setup/config_format.h"
#include "tools/setup/credentials.h"

namespace keel::setup {
namespace {

constexpr std::uint16_t kEtcdClientPort = 2379;
constexpr std::uint16_t kEtcdPeerPort = 2380;
constexpr std::uint16_t kControllerPort = 7400;
constexpr std::uint16_t kControllerMetricsPort = 7401;
constexpr std::uint16_t kNodeMetricsPort = 7402;
constexpr std::uint16_t kAgentMetricsPort = 7403;
constexpr std::uint16_t kFirstShardPort = 7500;

std::string format_url(const std::string& host, std::uint16_t port) {
  return "https://" + format_endpoint(host, port);
}

class ConfigGenerator {
 public:
  ConfigGenerator(const AddressList& machines, const Settings& settings)
      : machines_(machines), settings_(settings) {}

  ConfigFiles generate_files() {
    files_[kClientConfigFileName] = make_access_keys(0, kAdminTokenFileName);
    for (std::size_t index = 0; index < machines_.control.size(); ++index) {
      add_etcd_file(machines_.control[index]);
      add_controller_file(machines_.control[index], index);
    }
    for (std::size_t index = 0; index < machines_.storage.size(); ++index)
      add_node_file(machines_.storage[index], index);
    for (std::size_t index = 0; index < machines_.compute.size(); ++index)
      add_compute_files(machines_.compute[index], index);
    return std::move(files_);
  }

 private:
  toml::table& get_file(const Machine& machine, const char* file_name) {
    return files_[std::filesystem::path{machine.name} / file_name];
  }

  // A client stays with the first server that answers, so `first_index` spreads the load.
  toml::array list_control_urls(std::size_t first_index, std::string Machine::*host,
                                std::uint16_t port) const {
    const std::vector<Machine>& control = machines_.control;
    toml::array urls;
    while (urls.size() < control.size())
      urls.push_back(format_url(control[(first_index + urls.size()) % control.size()].*host, port));
    return urls;
  }

  toml::table make_access_keys(std::size_t index, const char* token_file) const {
    return toml::table{{"controllers", list_control_urls(index, &Machine::name, kControllerPort)},
                       {"ca_file", kAuthorityFileName},
                       {"token_file", token_file}};
  }

  void add_etcd_file(const Machine& machine) {
    std::vector<std::string> members;
    members.reserve(machines_.control.size());
    for (const Machine& member : machines_.control)
      members.push_back(member.name + '=' + format_url(member.address, kEtcdPeerPort));
    const std::string client_url = format_url(machine.address, kEtcdClientPort);
    const std::string peer_url = format_url(machine.address, kEtcdPeerPort);
    const toml::table defaults = merge_tables(
        convert_to_toml(make_etcd_credential_keys("")),
        toml::table{{"data-dir", "/var/lib/keel/etcd"}, {"enable-grpc-gateway", true}});
    get_file(machine, kEtcdConfigFileName) =
        merge_tables(settings_.apply_section("etcd", machine, defaults),
                     toml::table{{"name", machine.name},
                                 {"initial-cluster", fmt::to_string(fmt::join(members, ","))},
                                 {"listen-client-urls", client_url},
                                 {"advertise-client-urls", client_url},
                                 {"listen-peer-urls", peer_url},
                                 {"initial-advertise-peer-urls", peer_url}});
  }

  void add_controller_file(const Machine& machine, std::size_t index) {
    const toml::table defaults{
        {"audit_log", "/var/log/keel/audit.log"},
        {"backup_directory", "/var/lib/keel/backup"},
        {"metrics_listen", format_endpoint(machine.address, kControllerMetricsPort)}};
    toml::table keys{{"name", machine.name},
                     {"listen", format_endpoint(machine.address, kControllerPort)},
                     {"etcd_urls", list_control_urls(index, &Machine::address, kEtcdClientPort)}};
    for (const auto& [key, path] : make_controller_credential_keys("")) keys.insert(key, path);
    get_file(machine, "controller.toml") =
        merge_tables(settings_.apply_section("controller", machine, defaults), keys);
  }

  void add_node_file(const Machine& machine, std::size_t index) {
    const toml::table defaults{
        {"shard", toml::array{toml::table{{"path", "/var/lib/keel/shard0.store"}}}},
        {"metrics_listen", format_endpoint(machine.address, kNodeMetricsPort)}};
    const toml::table keys = merge_tables(
        make_access_keys(index, kNodeTokenFileName),
        toml::table{{"name", machine.name}, {"failure_domain", machine.failure_domain}});
    toml::table& node = get_file(machine, "node.toml") =
        merge_tables(settings_.apply_section("node", machine, defaults), keys);
    for (std::uint16_t port = kFirstShardPort; toml::node & shard : *node["shard"].as_array())
      shard.as_table()->insert_or_assign("listen", format_endpoint(machine.address, port++));
  }

  void add_compute_files(const Machine& machine, std::size_t index) {
    const toml::table defaults{
        {"state_directory", "/var/lib/keel/agent"},
        {"socket_directory", "/run/keel"},
        {"metrics_listen", format_endpoint(machine.address, kAgentMetricsPort)}};
    toml::table& client = get_file(machine, kClientConfigFileName) =
        merge_tables(settings_.apply_section("client", machine, toml::table{}),
                     make_access_keys(index, kHostTokenFileName));
    toml::table& agent = get_file(machine, "agent.toml") =
        merge_tables(settings_.apply_section("agent", machine, defaults), client);
    agent.insert_or_assign("name", machine.name);
    client.insert("agent_socket", agent["socket_directory"].ref<std::string>() + "/agent.sock");
  }

  const AddressList& machines_;
  const Settings& settings_;
  ConfigFiles files_;
};

}  // namespace

ConfigFiles generate_config_files(const AddressList& machines, const Settings& settings) {
  return ConfigGenerator{machines, settings}.generate_files();
}

}  // namespace keel::setup
