#include "node/store_marker.h"

#include <utility>

namespace keel::node {

StoreMarker::StoreMarker(const NodeConfig& node) : file_(node, "marker") {
  // An unreadable directory may hold the file.
  std::error_code error;
  is_set_ = !file_.get_path().empty() && (exists(file_.get_path(), error) || error);
}

void StoreMarker::set_marker() {
  if (!std::exchange(is_set_, true)) file_.start_write("This node has had a store.\n");
}

}  // namespace keel::node
