#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

// The mount table of this process. Functions throw Error.
namespace keel::csi {

struct Mount {
  std::filesystem::path target;
  std::string type;
  // The block device of the file system, or the one whose node is bound to `target`.
  dev_t device_number = 0;
  bool is_raw_device = false;
  bool is_read_only = false;
};

// Neither accesses a mounted file system, which may have failed.
std::optional<Mount> find_mount(const std::filesystem::path& target);
std::vector<Mount> list_mounts(dev_t device_number);

void mount_file_system(const std::filesystem::path& device, const std::filesystem::path& target,
                       const std::string& type, const std::string& options);
// Unlike mount(2), it takes one step, so a crash leaves no writable mount behind.
void bind_mount(const std::filesystem::path& source, const std::filesystem::path& target,
                bool is_read_only);
// Succeeds if nothing is mounted there.
void unmount_target(const std::filesystem::path& target);

}  // namespace keel::csi
