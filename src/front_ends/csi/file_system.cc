#include "front_ends/csi/file_system.h"

#include <blkid.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <memory>

#include "front_ends/csi/call.h"
#include "front_ends/mapping/nvme_device.h"
#include "front_ends/mapping/subprocess.h"

namespace keel::csi {
namespace {

using std::filesystem::path;

// mkfs.xfs writes its superblock first, with the flag sb_inprogress, and clears that last.
// mkfs.ext4 writes its superblock last.
constexpr std::string_view kXfsMagic = "XFSB";
constexpr std::size_t kXfsInProgressOffset = 126;

// Returns the type of the device's file system, partition table or other signature, if any.
std::string probe_signature(const reactor::FileDescriptor& descriptor, const path& device) {
  const std::unique_ptr<blkid_struct_probe, decltype(&blkid_free_probe)> probe{blkid_new_probe(),
                                                                               blkid_free_probe};
  blkid_probe_enable_partitions(probe.get(), 1);
  if (blkid_probe_set_device(probe.get(), descriptor.get(), 0, 0) != 0 ||
      blkid_do_safeprobe(probe.get()) < 0) {
    throw CallError(CallCode::kInternal,
                    fmt::format("{} is unreadable, or has several signatures", device.native()));
  }
  for (const char* key : {"TYPE", "PTTYPE"}) {
    if (const char* type = nullptr; blkid_probe_lookup_value(probe.get(), key, &type, nullptr) == 0)
      return type;
  }
  return "";
}

}  // namespace

void validate_file_system_type(const std::string& type) {
  if (type == "ext4" || type == "xfs") return;
  throw CallError(CallCode::kInvalidArgument,
                  fmt::format("fs_type is \"{}\"; expected ext4 or xfs", type));
}

bool needs_format(const path& device, const std::string& type) {
  // This fails while the mkfs of an interrupted call is still running.
  const reactor::FileDescriptor descriptor = mapping::claim_device(device);
  std::array<char, 4096> block{};
  if (pread(descriptor.get(), block.data(), block.size(), 0) <= 0)
    reactor::throw_system_error("read", device.native());
  if (std::string_view{block.data(), kXfsMagic.size()} == kXfsMagic &&
      block[kXfsInProgressOffset] != 0 && type == "xfs")
    return true;
  const std::string signature = probe_signature(descriptor, device);
  if (signature == type) return false;
  if (signature.empty() && block == decltype(block){}) return true;
  throw CallError(CallCode::kFailedPrecondition,
                  fmt::format("the volume contains {}, and is not formatted again; expected {}",
                              signature.empty() ? "unknown data" : signature, type));
}

void format_device(const path& device, const std::string& type) {
  if (type == "xfs") return mapping::run_subprocess({"mkfs.xfs", "-q", "-f", device});
  // A small volume would otherwise get blocks of 1 KiB, and keep them as it grows.
  mapping::run_subprocess(
      {"mkfs.ext4", "-q", "-F", "-b", "4096", "-T", "default", "-m", "0", device});
}

std::string get_mount_options(const std::string& type) {
  // A clone has the UUID of its parent, which may be mounted too.
  return type == "xfs" ? "nouuid" : "defaults";
}

void grow_file_system(const path& device, const path& mount_point, const std::string& type) {
  if (type == "xfs") return mapping::run_subprocess({"xfs_growfs", mount_point});
  mapping::run_subprocess({"resize2fs", device});
}

}  // namespace keel::csi
