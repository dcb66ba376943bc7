#include "node/state_file.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/config/files.h"
#include "common/logging/log.h"

namespace keel::node {
namespace {

bool write_file(const std::filesystem::path& path, const std::string& contents, bool logs_failure) {
  try {
    config::write_private_file(path, contents);
    return true;
  } catch (const std::exception& error) {
    if (!logs_failure) return false;
    logging::log_warning(
        "cannot write the node's state, so after a loss of etcd it may format an unmounted disk's "
        "path, and a restore may miss incomplete logs or a rolled-back disk; set state_directory "
        "to a writable directory",
        {{"error", error.what()}});
    return false;
  }
}

}  // namespace

StateFile::StateFile(const std::optional<std::filesystem::path>& directory,
                     std::string_view node_name, std::string_view extension) {
  if (!directory) return;
  // Nodes may share the directory. 48 characters of UTF-8 fit into a file name.
  std::string file_name = fmt::format("node-{:.48}.{}", node_name, extension);
  std::ranges::replace(file_name, '/', '_');
  path_ = *directory / file_name;
}

bool StateFile::start_write(std::string contents) {
  if (!wait_for_write(0s)) return false;
  if (path_.empty()) return true;
  const bool logs_failure = !write_result_.valid() || write_result_.get();
  write_result_ =
      std::async(std::launch::async, write_file, path_, std::move(contents), logs_failure);
  return true;
}

bool StateFile::wait_for_write(Duration timeout) const {
  return !write_result_.valid() || write_result_.wait_for(timeout) == std::future_status::ready;
}

}  // namespace keel::node
