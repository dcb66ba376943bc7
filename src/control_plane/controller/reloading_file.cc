#include "control_plane/controller/reloading_file.h"

#include <absl/hash/hash.h>
#include <sys/stat.h>

#include "common/logging/log.h"

namespace keel::controller {

std::size_t compute_file_fingerprint(const std::vector<std::filesystem::path>& paths) {
  std::size_t fingerprint = 0;
  for (const std::filesystem::path& path : paths) {
    struct stat status {};
    stat(path.c_str(), &status);
    fingerprint = absl::HashOf(fingerprint, status.st_ino, status.st_size, status.st_ctim.tv_sec,
                               status.st_ctim.tv_nsec);
  }
  return fingerprint;
}

void log_reload(const std::filesystem::path& path, const Error* error) {
  if (error == nullptr) return logging::log_info("reloaded a file", {{"path", path.native()}});
  logging::log_warning("the previous contents of the file stay in use",
                       {{"path", path.native()}, {"error", error->what()}});
}

}  // namespace keel::controller
