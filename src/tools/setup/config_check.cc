#include "tools/setup/config_check.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <fstream>
#include <regex>

#include "common/config/client_config.h"
#include "common/reactor/file_descriptor.h"
#include "control_plane/controller/controller_daemon.h"
#include "front_ends/agent/agent_daemon.h"
#include "keel/status.h"
#include "node/node_config.h"
#include "tools/setup/cluster_files.h"

namespace keel::setup {
namespace {

namespace fs = std::filesystem;

// Replaces each reference to a secret's file by a placeholder for the secret.
toml::table inline_secrets(toml::table table, const fs::path& file_name) {
  if (table.erase("token_file") > 0) table.insert("token", "placeholder");
  if (table.erase("cluster_secret_file") > 0 && file_name == "controller.toml")
    table.insert("cluster_secret", std::string(64, '0'));
  return table;
}

void load_config(const fs::path& file_name, const toml::table& table) {
  const reactor::FileDescriptor file{memfd_create("config", MFD_CLOEXEC)};
  if (!file.is_valid()) reactor::throw_system_error("create a copy of", file_name.native());
  const fs::path path = fmt::format("/proc/self/fd/{}", file.get());
  std::ofstream{path} << inline_secrets(table, file_name);
  if (file_name == "controller.toml") controller::load_controller_config(path);
  if (file_name == "node.toml") node::load_node_config(path);
  if (file_name == "agent.toml") agent::load_agent_config(path);
  if (file_name == kClientConfigFileName) config::load_client_config(path);
}

}  // namespace

void check_config_files(const ConfigFiles& files) {
  for (const auto& [path, table] : files) {
    try {
      load_config(path.filename(), table);
    } catch (const Error& error) {
      static const std::regex kCopyPosition{R"(^/proc/self/fd/\d+:\d+: )"};
      throw Error(error.get_code(),
                  fmt::format("{} would be invalid, so nothing was written: {}", path.string(),
                              std::regex_replace(error.what(), kCopyPosition, "")));
    }
  }
}

}  // namespace keel::setup
