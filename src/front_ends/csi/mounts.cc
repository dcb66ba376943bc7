#include "front_ends/csi/mounts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <libmount.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <array>
#include <memory>

#include "common/reactor/file_descriptor.h"
#include "keel/status.h"

namespace keel::csi {
namespace {

using std::filesystem::path;

Mount describe_mount(libmnt_fs* entry) {
  Mount mount{.target = mnt_fs_get_target(entry),
              .type = mnt_fs_get_fstype(entry),
              .device_number = mnt_fs_get_devno(entry),
              .is_read_only = std::string_view{mnt_fs_get_vfs_options(entry)}.starts_with("ro")};
  if (struct stat status{}; mount.type == "devtmpfs" && stat(mount.target.c_str(), &status) == 0 &&
                            S_ISBLK(status.st_mode)) {
    mount.is_raw_device = true;
    // A device that has been removed has no link, and another may have its number by now.
    mount.device_number = status.st_nlink > 0 ? status.st_rdev : 0;
  }
  return mount;
}

std::vector<Mount> read_mount_table() {
  constexpr const char* kPath = "/proc/self/mountinfo";
  const std::unique_ptr<libmnt_table, decltype(&mnt_unref_table)> table{
      mnt_new_table_from_file(kPath), mnt_unref_table};
  if (table == nullptr) reactor::throw_system_error("read", kPath);
  const std::unique_ptr<libmnt_iter, decltype(&mnt_free_iter)> iterator{
      mnt_new_iter(MNT_ITER_BACKWARD), mnt_free_iter};
  std::vector<Mount> mounts;
  for (libmnt_fs* entry = nullptr; mnt_table_next_fs(table.get(), iterator.get(), &entry) == 0;)
    mounts.push_back(describe_mount(entry));
  return mounts;
}

}  // namespace

std::optional<Mount> find_mount(const path& target) {
  path normal = target.lexically_normal();
  if (!normal.has_filename()) normal = normal.parent_path();
  const path resolved = weakly_canonical(normal.parent_path()) / normal.filename();
  for (Mount& mount : read_mount_table())
    if (mount.target == resolved) return std::move(mount);
  return std::nullopt;
}

std::vector<Mount> list_mounts(dev_t device_number) {
  std::vector<Mount> mounts = read_mount_table();
  std::erase_if(mounts, [&](const Mount& mount) { return mount.device_number != device_number; });
  return mounts;
}

void mount_file_system(const path& device, const path& target, const std::string& type,
                       const std::string& options) {
  const std::unique_ptr<libmnt_context, decltype(&mnt_free_context)> context{mnt_new_context(),
                                                                             mnt_free_context};
  mnt_context_set_source(context.get(), device.c_str());
  mnt_context_set_target(context.get(), target.c_str());
  mnt_context_set_fstype(context.get(), type.c_str());
  mnt_context_set_options(context.get(), options.c_str());
  mnt_context_disable_helpers(context.get(), 1);
  mnt_context_disable_mtab(context.get(), 1);
  std::array<char, 512> reason{};
  const int result = mnt_context_mount(context.get());
  if (mnt_context_get_excode(context.get(), result, reason.data(), reason.size()) == MNT_EX_SUCCESS)
    return;
  throw Error(StatusCode::kInternal, fmt::format("cannot mount {} as {}: {}; see dmesg",
                                                 device.native(), type, reason.data()));
}

void bind_mount(const path& source, const path& target, bool is_read_only) {
  const reactor::FileDescriptor tree{
      open_tree(AT_FDCWD, source.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)};
  mount_attr attributes{};
  if (is_read_only) attributes.attr_set = MOUNT_ATTR_RDONLY;
  if (!tree.is_valid() ||
      mount_setattr(tree.get(), "", AT_EMPTY_PATH, &attributes, sizeof attributes) != 0 ||
      move_mount(tree.get(), "", AT_FDCWD, target.c_str(), MOVE_MOUNT_F_EMPTY_PATH) != 0)
    reactor::throw_system_error("bind the volume to", target.native());
}

void unmount_target(const path& target) {
  while (find_mount(target)) {
    if (umount2(target.c_str(), UMOUNT_NOFOLLOW) != 0)
      reactor::throw_system_error("unmount", target.native());
  }
}

}  // namespace keel::csi
