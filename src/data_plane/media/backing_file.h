#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "common/base/time.h"
#include "common/reactor/file_descriptor.h"

namespace keel::media {

inline constexpr std::uint64_t kDeviceBytesMax = std::uint64_t{16} << 40;

// Another shard's file on the same file system. It may be missing.
struct SiblingFile {
  std::filesystem::path path;
  std::optional<std::uint64_t> size_limit_bytes;
};

struct DeviceOptions {
  std::filesystem::path path;
  // How far a file may grow; by default, to its share of the file system. A block device, and
  // a file that is already larger, are used whole. At most kDeviceBytesMax are used.
  std::optional<std::uint64_t> size_limit_bytes;
  // Where background threads run. If it is empty, they inherit the caller's CPUs.
  std::vector<unsigned> background_cpus;
  // A killed process holds its lock until the kernel has finished its writes.
  Duration lock_timeout = 5s;
  std::vector<SiblingFile> siblings{};
};

// An open file or block device that no other BackingFile uses.
struct BackingFile {
  reactor::FileDescriptor descriptor;
  // Both are multiples of kBlockBytes. They are equal for a block device.
  std::uint64_t size_bytes = 0;
  std::uint64_t size_bytes_max = 0;  // The limit of the options, or the size of the file system.
};

// Throws Error unless `path` is a block device or names a file that would survive a reboot. A path
// below /dev or a symbolic link must exist, because a file in its place would hide a missing disk.
void check_durable_path(const std::filesystem::path& path);

// Creates the file if it is missing. Its name and contents are durable on return. `open_flags` are
// added to those of open(2). Throws Error, with kConflict if the file is in use.
BackingFile open_backing_file(const DeviceOptions& options, int open_flags);

// Returns the size to which a file of `size_bytes` may grow now, as a multiple of kBlockBytes. The
// siblings with a limit get that. The other files, which never shrink, get equal sizes if they can.
std::uint64_t compute_share_bytes(const BackingFile& file, std::uint64_t size_bytes,
                                  std::span<const SiblingFile> siblings);

// Whether each durable write to the file's disk needs a flush of its cache, because that is
// volatile and the disk has no FUA writes. It is also true if the kernel does not tell.
bool needs_cache_flush(int descriptor);

}  // namespace keel::media
