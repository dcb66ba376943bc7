#include "tools/setup/cluster_files.h"

#include <fmt/format.h>

#include "common/config/files.h"
#include "keel/status.h"
#include "tools/setup/config_check.h"
#include "tools/setup/config_format.h"
#include "tools/setup/config_generator.h"
#include "tools/setup/config_merge.h"
#include "tools/setup/credentials.h"
#include "tools/setup/prometheus_files.h"

namespace keel::setup {
namespace {

namespace fs = std::filesystem;

constexpr char kAppliedSettingsFileName[] = "applied-settings.toml";

// Returns the machine's directory, which then has a copy of each of `file_names`.
fs::path prepare_directory(const fs::path& output_directory, const Machine& machine,
                           std::initializer_list<const char*> file_names) {
  fs::path directory = output_directory / machine.name;
  create_private_directory(directory);
  for (const char* name : file_names) {
    const std::string text = config::read_text_file(output_directory / name);
    if (!fs::exists(directory / name) || config::read_text_file(directory / name) != text)
      config::write_private_file(directory / name, text);
  }
  return directory;
}

// The operator installs a machine's whole directory, which must not keep the cluster's secrets.
void check_former_control_machines(const fs::path& root, const AddressList& machines) {
  for (const auto* list : {&machines.storage, &machines.compute}) {
    for (const Machine& machine : *list) {
      if (std::ranges::count(machines.control, machine.name, &Machine::name) > 0 ||
          !fs::exists(root / machine.name / kClusterKeysFileName)) {
        continue;
      }
      throw Error(
          StatusCode::kConflict,
          fmt::format(
              "{} is no longer a control machine; first delete {} from {} and from its /etc/keel",
              machine.name,
              fmt::join(std::array{"controller.toml", kEtcdConfigFileName, kCertificateFileName,
                                   kPrivateKeyFileName, kTokensFileName, kClusterSecretFileName,
                                   kClusterKeysFileName},
                        ", "),
              (root / machine.name).native()));
    }
  }
}

// A removed machine may have kept its token. A new token instead would lock out a running machine
// that one run has omitted by mistake, so the operator decides.
void check_machine_tokens(const fs::path& root, const AddressList& machines) {
  std::vector<fs::path> token_files;
  for (const Machine& machine : machines.storage)
    token_files.push_back(root / machine.name / kNodeTokenFileName);
  for (const Machine& machine : machines.compute)
    token_files.push_back(root / machine.name / kHostTokenFileName);
  Credentials::check_not_withdrawn(root, token_files);
}

void write_credentials(const ClusterFilesOptions& options, const AddressList& machines,
                       ClusterFilesResult& result) {
  const fs::path& root = options.output_directory;
  Credentials credentials{root};
  // A token with a host_name gets no grants for attached volumes that are not assigned yet.
  result.has_unlimited_host_tokens =
      !options.limits_host_tokens && credentials.has_unlimited_host_token();
  if (options.adds_cluster_key) credentials.add_cluster_key();
  credentials.issue_admin_token({api::Role::kAdmin});
  for (const Machine& machine : machines.storage) {
    const fs::path directory = prepare_directory(root, machine, {kAuthorityFileName});
    credentials.issue_node_token(machine.name, directory);
  }
  for (const Machine& machine : machines.compute)
    credentials.issue_host_token(machine.name,
                                 prepare_directory(root, machine, {kAuthorityFileName}),
                                 !result.has_unlimited_host_tokens);
  credentials.write_tokens_file();
  for (const Machine& machine : machines.control) {
    const fs::path directory = prepare_directory(
        root, machine,
        {kAuthorityFileName, kClusterSecretFileName, kClusterKeysFileName, kTokensFileName});
    if (!options.renews_certificates && fs::exists(directory / kCertificateFileName)) continue;
    credentials.issue_certificate(machine.address, directory,
                                  machine.name == machine.address ? "" : machine.name);
  }
}

// Returns the files to write, which are the new and the changed ones. Adds the edits to `files`.
std::vector<fs::path> merge_existing_files(const fs::path& root, const ConfigFiles& base_files,
                                           ConfigFiles& files, ClusterFilesResult& result) {
  constexpr std::string_view kStateKey = "initial-cluster-state";
  const bool has_etcd_member = std::ranges::any_of(files, [&](const auto& file) {
    return file.first.filename() == kEtcdConfigFileName && fs::exists(root / file.first);
  });
  std::vector<fs::path> paths;
  for (auto& [path, table] : files) {
    if (!fs::exists(root / path)) {
      if (has_etcd_member && path.filename() == kEtcdConfigFileName)
        table.insert(kStateKey, "existing");
      paths.push_back(path);
      continue;
    }
    const toml::table existing = read_config_file(root / path);
    if (const toml::node* state = existing.get(kStateKey)) table.insert(kStateKey, *state);
    table = merge_config(root / path, existing, base_files.at(path), table, result);
    if (table != existing) paths.push_back(path);
  }
  return paths;
}

// Returns whether `settings` give `key` a value, or remove it, in the machine's file at `path`.
bool has_setting(const Settings& settings, const fs::path& path, const std::string& key) {
  const Machine machine{.name = path.parent_path()};
  const toml::table placeholder{{key, toml::table{}}};
  return settings.apply_section(path.stem().native(), machine, placeholder) != placeholder ||
         (path.stem() == "agent" &&
          settings.apply_section("client", machine, placeholder) != placeholder);
}

// Returns the keys that are edited in every existing machine's file with this name.
std::vector<std::string> list_common_edits(const fs::path& root, const fs::path& file_name,
                                           const ConfigFiles& files,
                                           const ClusterFilesResult& result) {
  std::optional<std::vector<std::string>> common_keys;
  for (const auto& [path, table] : files) {
    if (!path.has_parent_path() || path.filename() != file_name || !fs::exists(root / path))
      continue;
    const auto edits = result.edited_keys.find(root / path);
    if (edits == result.edited_keys.end()) return {};
    if (!common_keys) common_keys = edits->second;
    std::erase_if(*common_keys, [&](const std::string& key) {
      return std::ranges::count(edits->second, key) == 0;
    });
  }
  return common_keys.value_or(std::vector<std::string>{});
}

// Such an edit is probably a setting that was not recorded, as version 0.1.0 recorded none.
void check_added_files(const fs::path& root, const ConfigFiles& files, const Settings& settings,
                       const ClusterFilesResult& result) {
  std::map<fs::path, std::vector<std::string>> common_edits;  // By file name.
  for (const auto& [path, table] : files) {
    if (!path.has_parent_path() || fs::exists(root / path)) continue;
    const auto [entry, is_new] = common_edits.try_emplace(path.filename());
    if (is_new) entry->second = list_common_edits(root, path.filename(), files, result);
    std::vector<std::string> keys = entry->second;
    std::erase_if(keys, std::bind_front(has_setting, std::cref(settings), path));
    if (keys.empty()) continue;
    throw Error(
        StatusCode::kConflict,
        fmt::format("every other {} has its own value of {}, which the new {} would lack; "
                    "pass the cluster's settings, or this machine's, with --settings",
                    path.filename().native(), fmt::join(keys, ", "), (root / path).native()));
  }
}

}  // namespace

ClusterFilesResult write_cluster_files(const ClusterFilesOptions& options) {
  const fs::path& root = options.output_directory;
  if (options.adds_cluster_key || options.renews_certificates) Credentials::check_existing(root);
  const AddressList machines = load_address_list(options.address_list);
  check_former_control_machines(root, machines);
  check_machine_tokens(root, machines);

  const fs::path applied_path = root / kAppliedSettingsFileName;
  Settings previous_settings;
  if (fs::exists(applied_path)) previous_settings.add_file(applied_path);
  Settings settings = previous_settings;
  if (!options.settings_file.empty()) settings.add_file(options.settings_file, &machines);
  // Without the previous settings, every difference counts as an edit.
  if (!fs::exists(applied_path)) previous_settings = settings;

  ClusterFilesResult result{.is_new_cluster = !fs::exists(root / kAuthorityFileName)};
  ConfigFiles files = generate_config_files(machines, settings);
  const std::string metrics_token = load_or_generate_metrics_token(root);
  add_metrics_token_hash(metrics_token, files);
  const std::vector<fs::path> paths =
      merge_existing_files(root, generate_config_files(machines, previous_settings), files, result);
  check_added_files(root, files, settings, result);
  check_config_files(files);

  write_credentials(options, machines, result);
  for (const fs::path& path : paths) write_config_file(root / path, files.at(path));
  result.kept_files = write_prometheus_files(root, metrics_token, files);
  write_config_file(applied_path, settings.get_table());
  for (const auto& [path, table] : files)
    if (path.has_parent_path()) result.machine_directories.insert(root / path.parent_path());
  return result;
}

}  // namespace keel::setup
