#include "setup/cluster_files.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "config/files.h"
#include "config/table.h"
#include "setup/address_list.h"
#include "setup/credentials.h"

namespace keel::setup {
namespace {

namespace fs = std::filesystem;

constexpr std::uint16_t kEtcdClientPort = 2379;
constexpr std::uint16_t kEtcdPeerPort = 2380;
constexpr std::uint16_t kControllerPort = 7400;
constexpr std::uint16_t kFirstShardPort = 7500;

// [client] applies to both agent.toml and client.toml.
constexpr std::string_view kDefaultSettings = R"(
[etcd]
data-dir = "/var/lib/keel/etcd"
enable-grpc-gateway = true
[controller]
audit_log = "/var/log/keel/audit.log"
backup_directory = "/var/lib/keel/backup"
[[node.shard]]
path = "/var/lib/keel/shard0.store"
[agent]
state_directory = "/var/lib/keel/agent"
socket_directory = "/run/keel"
[client]
)";

toml::table merge_tables(toml::table table, const toml::table& overrides) {
  for (const auto& [key, value] : overrides) table.insert_or_assign(key, value);
  return table;
}

toml::table load_settings(const fs::path& path) {
  toml::table settings = toml::parse(kDefaultSettings);
  if (path.empty()) return settings;
  const std::string text = config::read_text_file(path);
  // Daemons check their own keys. These are the ones that this file depends on.
  const config::Table root = config::Table::parse_text(text, path);
  root.get_table("node").get_tables("shard");
  root.get_table("agent").get_string("socket_directory", "");
  for (const auto& [name, table] : toml::parse(text)) {
    if (!settings.contains(name) || !table.is_table())
      root.reject_value(name, "expected one of the tables etcd, controller, node, agent, client");
    settings.insert_or_assign(name, merge_tables(*settings[name].as_table(), *table.as_table()));
  }
  return settings;
}

void write_toml(const fs::path& path, const toml::table& table) {
  std::ostringstream text;
  text << "# Written by `keel cluster init`.\n" << table << '\n';
  config::write_private_file(path, text.str());
}

class FileWriter {
 public:
  explicit FileWriter(const ClusterFilesOptions& options)
      : options_(options),
        machines_(load_address_list(options.address_list)),
        settings_(load_settings(options.settings_file)),
        credentials_(options.output_directory) {}

  std::set<fs::path> write_files() {
    if (options_.adds_cluster_key) credentials_.add_cluster_key();
    credentials_.issue_admin_token({control::Role::kAdmin});
    write_toml(options_.output_directory / kClientConfigFileName,
               make_access_keys(0, kAdminTokenFileName));
    for (std::size_t index = 0; index < machines_.storage.size(); ++index)
      write_storage_files(index);
    for (std::size_t index = 0; index < machines_.compute.size(); ++index)
      write_compute_files(index);
    credentials_.write_tokens_file();
    for (std::size_t index = 0; index < machines_.control.size(); ++index)
      write_control_files(index);
    return directories_;
  }

 private:
  // Returns the machine's directory, which then has a copy of each of `file_names`.
  fs::path prepare_directory(const Machine& machine,
                             std::initializer_list<const char*> file_names) {
    fs::path directory = options_.output_directory / machine.address;
    create_private_directory(directory);
    directories_.insert(directory);
    for (const char* name : file_names) {
      config::write_private_file(directory / name,
                                 config::read_text_file(options_.output_directory / name));
    }
    return directory;
  }

  toml::table apply_settings(std::string_view table_name, const toml::table& keys) const {
    return merge_tables(*settings_[table_name].as_table(), keys);
  }

  std::string format_control_url(std::size_t index, std::uint16_t port) const {
    return "https://" + machines_.control[index % machines_.control.size()].format_endpoint(port);
  }

  // A client stays with the first server that answers, so `first_index` spreads the load.
  toml::array list_control_urls(std::size_t first_index, std::uint16_t port) const {
    toml::array urls;
    while (urls.size() < machines_.control.size())
      urls.push_back(format_control_url(first_index + urls.size(), port));
    return urls;
  }

  toml::table make_access_keys(std::size_t index, const char* token_file) const {
    return toml::table{{"controllers", list_control_urls(index, kControllerPort)},
                       {"ca_file", kAuthorityFileName},
                       {"token_file", token_file}};
  }

  // JSON is a subset of YAML.
  std::string format_etcd_config(std::size_t index) const {
    std::vector<std::string> members;
    for (const Machine& machine : machines_.control)
      members.push_back(machine.address + '=' + format_control_url(members.size(), kEtcdPeerPort));
    const std::string client_url = format_control_url(index, kEtcdClientPort);
    const std::string peer_url = format_control_url(index, kEtcdPeerPort);
    std::stringstream settings;
    settings << toml::json_formatter{*settings_["etcd"].as_table()};
    nlohmann::json config = make_etcd_credential_keys("");
    config.update(nlohmann::json::parse(settings));
    config.update({{"name", machines_.control[index].address},
                   {"initial-cluster", fmt::to_string(fmt::join(members, ","))},
                   {"listen-client-urls", client_url},
                   {"advertise-client-urls", client_url},
                   {"listen-peer-urls", peer_url},
                   {"initial-advertise-peer-urls", peer_url}});
    return config.dump(2) + '\n';
  }

  void write_control_files(std::size_t index) {
    const Machine& machine = machines_.control[index];
    const fs::path directory = prepare_directory(
        machine,
        {kAuthorityFileName, kClusterSecretFileName, kClusterKeysFileName, kTokensFileName});
    if (options_.renews_certificates || !fs::exists(directory / kCertificateFileName))
      credentials_.issue_certificate(machine.address, directory);
    config::write_private_file(directory / "etcd.yaml", format_etcd_config(index));
    toml::table keys{{"name", machine.address},
                     {"listen", machine.format_endpoint(kControllerPort)},
                     {"etcd_urls", list_control_urls(index, kEtcdClientPort)}};
    for (const auto& [key, path] : make_controller_credential_keys("")) keys.insert(key, path);
    write_toml(directory / "controller.toml", apply_settings("controller", keys));
  }

  void write_storage_files(std::size_t index) {
    const Machine& machine = machines_.storage[index];
    const fs::path directory =
        prepare_directory(machine, {kAuthorityFileName, kClusterSecretFileName});
    credentials_.issue_node_token(machine.address, directory);
    toml::table node =
        merge_tables(apply_settings("node", make_access_keys(index, kNodeTokenFileName)),
                     toml::table{{"name", machine.address},
                                 {"failure_domain", machine.failure_domain},
                                 {"cluster_secret_file", kClusterSecretFileName}});
    for (std::uint16_t port = kFirstShardPort; toml::node & shard : *node["shard"].as_array())
      shard.as_table()->insert_or_assign("listen", machine.format_endpoint(port++));
    write_toml(directory / "node.toml", node);
  }

  void write_compute_files(std::size_t index) {
    const Machine& machine = machines_.compute[index];
    const fs::path directory = prepare_directory(machine, {kAuthorityFileName});
    credentials_.issue_host_token(machine.address, directory);
    toml::table client = apply_settings("client", make_access_keys(index, kHostTokenFileName));
    toml::table agent = apply_settings("agent", client);
    agent.insert_or_assign("name", machine.address);
    write_toml(directory / "agent.toml", agent);
    client.insert("agent_socket", agent["socket_directory"].ref<std::string>() + "/agent.sock");
    write_toml(directory / kClientConfigFileName, client);
  }

  const ClusterFilesOptions& options_;
  // Both are valid before any file is written.
  const AddressList machines_;
  const toml::table settings_;
  Credentials credentials_;
  std::set<fs::path> directories_;
};

}  // namespace

std::set<fs::path> write_cluster_files(const ClusterFilesOptions& options) {
  if (options.adds_cluster_key || options.renews_certificates)
    Credentials::check_existing(options.output_directory);
  return FileWriter{options}.write_files();
}

}  // namespace keel::setup
