#include "tools/dev/directories.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <future>

#include "keel/status.h"
#include "tools/dev/process.h"

namespace keel::dev {
namespace {

namespace fs = std::filesystem;

// /tmp and /dev/shm are writable by everyone, so an existing entry may be another user's.
void create_private_directory(const fs::path& path) {
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    reactor::throw_system_error("create", path.string());
  }
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != geteuid()) {
    throw Error(StatusCode::kPermissionDenied,
                fmt::format("{} is not a directory of this user; run the command as its owner",
                            path.string()));
  }
}

void sync_path(const fs::path& path) {
  const reactor::FileDescriptor descriptor{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!descriptor.is_valid() || fsync(descriptor.get()) != 0) {
    reactor::throw_system_error("sync", path.string());
  }
}

fs::path get_partial_path(const fs::path& path) { return path.string() + ".partial"; }

// A directory is complete whenever it has its own name: it is filled and emptied under another.
void delete_atomically(const fs::path& path) {
  fs::remove_all(get_partial_path(path));
  if (!fs::exists(path)) return;
  fs::rename(path, get_partial_path(path));
  fs::remove_all(get_partial_path(path));
}

void move_stores(const Service& node, const fs::path& source, const fs::path& target) {
  delete_atomically(target);
  const fs::path partial = get_partial_path(target);
  const Process copy = Process::spawn({{"cp", "--recursive", "--sparse=always", source, partial},
                                       node.directory,
                                       node.get_log_file(),
                                       node.cpus});
  if (!copy.wait_for_success()) {
    fs::remove_all(partial);
    throw Error(StatusCode::kNoSpace,
                fmt::format("cannot move the ram stores in {} to {} (see {}); free space and "
                            "retry, or discard the cluster with `keel dev down --delete`",
                            source.string(), target.string(), node.get_log_file().string()));
  }
  for (const fs::directory_entry& entry : fs::directory_iterator{partial}) sync_path(entry);
  sync_path(partial);
  fs::rename(partial, target);
  sync_path(target.parent_path());
  delete_atomically(source);
}

}  // namespace

void prepare_directories(const Layout& layout, const Service& service) {
  if (service.role == Role::kAgent) create_private_directory(layout.get_socket_directory());
  if (service.role != Role::kNode) return;
  if (layout.settings.media != "ram") {
    fs::create_directory(service.get_store_directory());
    return;
  }
  create_private_directory(layout.get_ram_directory());
  const fs::path ram_stores = layout.get_ram_directory() / service.name;
  if (fs::exists(service.get_store_directory())) {
    move_stores(service, service.get_store_directory(), ram_stores);
  }
  fs::create_directory(ram_stores);
}

void delete_stores(const Layout& layout, const Service& node) {
  delete_atomically(node.get_store_directory());
  delete_atomically(layout.get_ram_directory() / node.name);
}

void save_ram_stores(const Layout& layout) {
  std::vector<std::future<void>> moves;
  for (const Service& node : layout.list_services(Role::kNode)) {
    const fs::path ram_stores = layout.get_ram_directory() / node.name;
    if (!fs::exists(ram_stores)) continue;
    moves.push_back(
        std::async(std::launch::async, move_stores, node, ram_stores, node.get_store_directory()));
  }
  for (std::future<void>& move : moves) move.get();
}

void delete_temporary_directories(const Layout& layout) {
  fs::remove_all(layout.get_ram_directory());
  if (layout.get_socket_directory() != layout.services.back().directory) {
    fs::remove_all(layout.get_socket_directory());
  }
}

}  // namespace keel::dev
