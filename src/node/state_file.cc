#include "node/state_file.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/config/files.h"
#include "common/logging/log.h"

namespace keel::node {
namespace {

void write_file(const std::filesystem::path& path, const std::string& contents) {
  try {
    config::write_private_file(path, contents);
  } catch (const std::exception& error) {
    logging::log_warning(
        "cannot write to state_directory, so after a loss of etcd the node may format an unmounted "
        "disk's path, and a restore may miss that its logs are incomplete",
        {{"error", error.what()}});
  }
}

}  // namespace

StateFile::StateFile(const NodeConfig& node, std::string_view extension) {
  if (!node.state_directory) return;
  // Nodes may share the directory. 48 characters of UTF-8 fit into a file name.
  std::string file_name = fmt::format("node-{:.48}.{}", node.name, extension);
  std::ranges::replace(file_name, '/', '_');
  path_ = *node.state_directory / file_name;
}

bool StateFile::start_write(std::string contents) {
  if (write_result_.valid() && write_result_.wait_for(0s) != std::future_status::ready)
    return false;
  if (!path_.empty())
    write_result_ = std::async(std::launch::async, write_file, path_, std::move(contents));
  return true;
}

}  // namespace keel::node
