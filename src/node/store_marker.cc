#include "node/store_marker.h"

#include <unistd.h>

#include <utility>

#include "common/logging/log.h"

namespace keel::node {

StoreMarker::StoreMarker(const NodeConfig& node)
    : file_(node.state_directory ? node.state_directory : node.config_directory, node.name,
            "marker") {
  const std::filesystem::path& path = file_.get_path();
  if (path.empty()) return;
  std::error_code error;
  is_set_ = exists(path, error);
  if (is_set_ || (!error && access(path.parent_path().c_str(), W_OK) == 0)) return;
  // The file's absence proves nothing.
  is_set_ = true;
  logging::log_warning(
      "the node cannot record that it has had a store, so as a new node it formats no shard; set "
      "state_directory to a writable directory, or run `keel node format`",
      {{"path", path.native()}});
}

void StoreMarker::set_marker() {
  if (!std::exchange(is_set_, true)) file_.start_write("This node has had a store.\n");
}

}  // namespace keel::node
