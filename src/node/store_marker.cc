#include "node/store_marker.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "common/config/files.h"
#include "common/logging/log.h"

namespace keel::node {
namespace {

void write_marker(const std::filesystem::path& path) {
  try {
    config::write_private_file(path, "This node has had a store.\n");
  } catch (const std::exception& error) {
    logging::log_warning(
        "cannot write to state_directory, so the node may format an unmounted disk's path after "
        "a loss of etcd",
        {{"error", error.what()}});
  }
}

}  // namespace

StoreMarker::StoreMarker(const NodeConfig& node) {
  if (!node.state_directory) return;
  // Nodes may share the directory. 48 characters of UTF-8 fit into a file name.
  std::string file_name = fmt::format("node-{:.48}.marker", node.name);
  std::ranges::replace(file_name, '/', '_');
  path_ = *node.state_directory / file_name;
  // An unreadable directory may hold the file.
  std::error_code error;
  is_set_ = exists(path_, error) || error;
}

void StoreMarker::set_marker() {
  if (std::exchange(is_set_, true) || path_.empty()) return;
  write_result_ = std::async(std::launch::async, write_marker, path_);
}

}  // namespace keel::node
