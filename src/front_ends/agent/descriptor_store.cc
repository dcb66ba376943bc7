#include "front_ends/agent/descriptor_store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <systemd/sd-daemon.h>

#include <cstdlib>

#include "common/reactor/socket_setup.h"
#include "front_ends/agent/export_address.h"

namespace keel::agent {
namespace {

std::filesystem::path create_socket_directory(const std::filesystem::path& directory) {
  std::error_code error;
  create_directories(directory, error);
  if (error) reactor::throw_system_error("create", directory.native(), error.value());
  return absolute(directory);
}

void remove_descriptor(const std::string& name) {
  sd_notify(/*unset_environment=*/0, fmt::format("FDSTOREREMOVE=1\nFDNAME={}", name).c_str());
}

// Without FDPOLL=0, the service manager would close a SessionStore when its writer exits.
void replace_descriptor(const std::string& name, const reactor::FileDescriptor& descriptor) {
  remove_descriptor(name);
  const int number = descriptor.get();
  sd_pid_notify_with_fds(/*pid=*/0, /*unset_environment=*/0,
                         fmt::format("FDSTORE=1\nFDPOLL=0\nFDNAME={}", name).c_str(), &number, 1);
}

// A receive closes the descriptors that a client has attached, and a close can block the core.
// Accepted sockets inherit the option, which Linux has since 6.16.
void refuse_descriptors(const reactor::FileDescriptor& listener) {
  constexpr int kPassRightsOption = 83;  // SO_PASSRIGHTS.
  const int is_enabled = 0;
  setsockopt(listener.get(), SOL_SOCKET, kPassRightsOption, &is_enabled, sizeof(is_enabled));
}

bool is_listening_on(const reactor::FileDescriptor& descriptor, const std::filesystem::path& path) {
  std::error_code ignored;
  return descriptor.is_valid() && is_socket(path, ignored) &&
         sd_is_socket_unix(descriptor.get(), SOCK_STREAM, /*listening=*/1, path.c_str(), 0) > 0;
}

}  // namespace

DescriptorStore::DescriptorStore(const std::filesystem::path& socket_directory)
    : socket_directory_(create_socket_directory(socket_directory)) {
  char** names = nullptr;
  const int count = sd_listen_fds_with_names(/*unset_environment=*/0, &names);
  for (int index = 0; index < count; ++index) {
    fcntl(SD_LISTEN_FDS_START + index, F_SETFL, O_NONBLOCK);
    inherited_descriptors_[names[index]] = reactor::FileDescriptor{SD_LISTEN_FDS_START + index};
    std::free(names[index]);
  }
  std::free(static_cast<void*>(names));
}

ExportDescriptors DescriptorStore::open_export(VolumeId volume_id, Protocol protocol) {
  if (protocol == Protocol::kNvme) return {};
  const std::string name = format_identity(volume_id);
  const std::filesystem::path path = get_socket_path(socket_directory_, volume_id, protocol);
  reactor::FileDescriptor inherited;
  if (auto entry = inherited_descriptors_.extract(name)) inherited = std::move(entry.mapped());
  ExportDescriptors descriptors{path};
  if (protocol == Protocol::kNbd) {
    descriptors.read_only_socket_path = get_read_only_socket_path(socket_directory_, volume_id);
    descriptors.read_only_listener = reactor::open_unix_listener(descriptors.read_only_socket_path);
    refuse_descriptors(descriptors.read_only_listener);
  }
  if (is_listening_on(inherited, path)) {
    descriptors.listener = std::move(inherited);
    return descriptors;
  }

  descriptors.listener = reactor::open_unix_listener(path);
  if (protocol == Protocol::kNbd) {
    refuse_descriptors(descriptors.listener);
    replace_descriptor(name, descriptors.listener);
  } else {
    vhost::SessionStore& store = descriptors.session_store.emplace();
    descriptors.saved_session = store.inherit_session(inherited);
    replace_descriptor(name, store.get_descriptor());
  }
  return descriptors;
}

void DescriptorStore::remove_export(VolumeId volume_id, Protocol protocol) const {
  if (protocol == Protocol::kNvme) return;
  unlink(get_socket_path(socket_directory_, volume_id, protocol).c_str());
  unlink(get_read_only_socket_path(socket_directory_, volume_id).c_str());
  remove_descriptor(format_identity(volume_id));
}

void DescriptorStore::remove_unused_descriptors() {
  for (const auto& [name, descriptor] : inherited_descriptors_) remove_descriptor(name);
  inherited_descriptors_.clear();
}

}  // namespace keel::agent
