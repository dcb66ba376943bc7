#include "data_plane/media/backing_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <numeric>
#include <thread>

#include "common/base/geometry.h"
#include "keel/status.h"

namespace keel::media {
namespace {

using reactor::FileDescriptor;
using reactor::throw_system_error;

// Returns an invalid descriptor if the file is in use.
FileDescriptor try_open_exclusively(const std::filesystem::path& path, int open_flags) {
  // On a block device, O_EXCL fails while it is mounted or belongs to another device.
  std::error_code ignored;
  open_flags |= O_RDWR | O_CLOEXEC | (is_block_file(path, ignored) ? O_EXCL : O_CREAT);
  FileDescriptor descriptor{open(path.c_str(), open_flags, S_IRUSR | S_IWUSR)};
  if (descriptor.is_valid() && flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno == EBUSY || errno == EWOULDBLOCK) return {};
  throw_system_error((open_flags & O_DIRECT) != 0 ? "open for direct I/O" : "open", path.native());
}

FileDescriptor open_exclusively(const DeviceOptions& options, int open_flags) {
  const TimePoint deadline = BootClock::now() + options.lock_timeout;
  while (true) {
    FileDescriptor descriptor = try_open_exclusively(options.path, open_flags);
    if (descriptor.is_valid()) return descriptor;
    if (BootClock::now() >= deadline) {
      throw Error(StatusCode::kConflict,
                  fmt::format("{} is in use: stop the process that has it open, or give each "
                              "shard a path of its own",
                              options.path.native()));
    }
    std::this_thread::sleep_for(5ms);
  }
}

// A killed predecessor may have created or extended the file without syncing it.
void sync_file_and_directories(const FileDescriptor& file, const std::filesystem::path& path) {
  if (fsync(file.get()) != 0) throw_system_error("sync", path.native());
  for (auto directory = canonical(path); directory.has_relative_path();) {
    directory = directory.parent_path();
    const FileDescriptor descriptor{open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
    // An ancestor that is unreadable or on a read-only image was not created for this file.
    if (descriptor.is_valid() && fsync(descriptor.get()) != 0 && errno != EINVAL) {
      throw_system_error("sync", directory.native());
    }
  }
}

std::uint64_t get_usable_bytes(std::uint64_t bytes) {
  return std::min(bytes, kDeviceBytesMax) / kBlockBytes * kBlockBytes;
}

}  // namespace

void check_durable_path(const std::filesystem::path& path) {
  std::error_code ignored;
  if (is_block_file(path, ignored)) return;
  const bool is_missing = !exists(path, ignored);
  if (is_missing &&
      (is_symlink(path, ignored) ||
       absolute(path).lexically_normal().native().starts_with("/dev/")) &&
      !path.native().starts_with("/dev/shm/")) {
    throw Error(StatusCode::kNotFound,
                fmt::format("the device or link target {} does not exist; attach its disk, or "
                            "correct the path",
                            path.native()));
  }
  struct statfs status {};
  if (statfs((is_missing ? absolute(path).parent_path() : path).c_str(), &status) != 0)
    throw_system_error("open the directory of", path.native());
  if (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} is on a file system in memory, which a reboot erases; use a path "
                            "on a disk, or media = \"ram\"",
                            path.native()));
  }
}

BackingFile open_backing_file(const DeviceOptions& options, int open_flags) {
  const std::filesystem::path& path = options.path;
  BackingFile file{.descriptor = open_exclusively(options, open_flags)};
  if (!is_block_file(path) && !is_regular_file(path)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} is neither a regular file nor a block device", path.native()));
  }
  const off_t size_bytes = lseek(file.descriptor.get(), 0, SEEK_END);
  if (size_bytes < 0) throw_system_error("get the size of", path.native());
  // A file from memfd_create has no directory.
  if (hard_link_count(path) > 0) sync_file_and_directories(file.descriptor, path);

  file.size_bytes = get_usable_bytes(size_bytes);
  // A block device ignores the limit: a lower one after a restart would cut off stored data.
  const std::uint64_t limit_bytes =
      is_block_file(path) ? size_bytes : options.size_limit_bytes.value_or(space(path).capacity);
  file.size_bytes_max = std::max(file.size_bytes, get_usable_bytes(limit_bytes));
  return file;
}

std::uint64_t compute_share_bytes(const BackingFile& file, std::uint64_t size_bytes,
                                  std::span<const SiblingFile> siblings) {
  std::vector<std::uint64_t> sizes{size_bytes};
  std::uint64_t promised_bytes = 0;
  for (const SiblingFile& sibling : siblings) {
    std::error_code error;
    std::uint64_t sibling_bytes = file_size(sibling.path, error);
    if (error) sibling_bytes = 0;
    if (sibling.size_limit_bytes) {
      promised_bytes += std::max(*sibling.size_limit_bytes, sibling_bytes) - sibling_bytes;
    } else {
      sizes.push_back(sibling_bytes);
    }
  }
  // It follows the sizes, so that a sibling's growth in between lowers the result.
  struct statvfs status {};
  if (fstatvfs(file.descriptor.get(), &status) != 0) return size_bytes;
  const std::uint64_t available_bytes = status.f_bavail * status.f_frsize;
  std::uint64_t shared_bytes = std::accumulate(
      sizes.begin(), sizes.end(), available_bytes - std::min(available_bytes, promised_bytes));
  std::ranges::sort(sizes);
  for (; sizes.back() > shared_bytes / sizes.size(); sizes.pop_back()) shared_bytes -= sizes.back();
  return get_usable_bytes(std::max(size_bytes, shared_bytes / sizes.size()));
}

bool needs_cache_flush(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return true;
  const dev_t device = S_ISBLK(status.st_mode) ? status.st_rdev : status.st_dev;
  std::filesystem::path disk = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  if (std::error_code ignored; exists(disk / "partition", ignored)) disk /= "..";
  const auto read_attribute = [&](const char* name) {
    std::string value;
    std::getline(std::ifstream{disk / "queue" / name}, value);
    return value;
  };
  return read_attribute("write_cache") != "write through" && read_attribute("fua") != "1";
}

}  // namespace keel::media
