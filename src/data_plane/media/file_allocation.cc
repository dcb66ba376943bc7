#include "data_plane/media/file_allocation.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include "common/logging/log.h"
#include "common/reactor/file_descriptor.h"
#include "keel/status.h"

namespace keel::media {
namespace {

constexpr std::uint32_t kZfsMagic = 0x2fc1'2fc1;
constexpr std::uint32_t kBcachefsMagic = 0xca45'1a4e;

// Returns false if the file stays copy-on-write. Btrfs ignores the flag for a file with data.
bool disable_copy_on_write(int descriptor, std::uint32_t file_system_type) {
  if (file_system_type == kZfsMagic || file_system_type == kBcachefsMagic) return false;
  if (file_system_type != BTRFS_SUPER_MAGIC) return true;
  int flags = 0;
  const auto has_flag = [&] {
    return ioctl(descriptor, FS_IOC_GETFLAGS, &flags) == 0 && (flags & FS_NOCOW_FL) != 0;
  };
  if (has_flag()) return true;
  flags |= FS_NOCOW_FL;
  return ioctl(descriptor, FS_IOC_SETFLAGS, &flags) == 0 && has_flag();
}

// A failed fallocate keeps what it has allocated, so it starts only if all holes fit.
bool allocate_holes(int descriptor, const struct stat& status, std::int64_t available_bytes) {
  const std::int64_t hole_bytes = status.st_size - status.st_blocks * S_BLKSIZE;
  return hole_bytes <= 0 || (hole_bytes <= available_bytes &&
                             TEMP_FAILURE_RETRY(fallocate(descriptor, 0, 0, status.st_size)) == 0);
}

}  // namespace

void secure_overwrites(int descriptor, const std::filesystem::path& path) {
  struct stat status {};
  struct statfs file_system {};
  if (fstat(descriptor, &status) != 0 || fstatfs(descriptor, &file_system) != 0)
    reactor::throw_system_error("get the status of", path.native());
  if (!S_ISREG(status.st_mode)) return;
  std::string_view defect;
  if (!disable_copy_on_write(descriptor, file_system.f_type)) {
    defect = "is copy-on-write";
  } else if (!allocate_holes(descriptor, status, file_system.f_bavail * file_system.f_frsize)) {
    defect = "has holes that its file system has no space for";
  } else {
    return;
  }
  if (status.st_size == 0 || status.st_blocks == 0) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} {}, so its overwrites could fail; remove the file, and use a block "
                            "device or a path on ext4, XFS or Btrfs",
                            path.native(), defect));
  }
  logging::log_warning(
      "the store stalls if its file system fills up; drain the shard, remove the file and format "
      "it",
      {{"path", path.native()}, {"reason", fmt::format("the file {}", defect)}});
}

}  // namespace keel::media
