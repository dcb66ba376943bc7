#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "common/base/ids.h"
#include "front_ends/agent/protocol.h"
#include "front_ends/vhost/session_store.h"

namespace keel::agent {

// An NVMe export has none, because its connections come from the NvmeGateway.
struct ExportDescriptors {
  std::filesystem::path socket_path;
  reactor::FileDescriptor listener;
  // Only for NBD. The service manager does not keep it.
  std::filesystem::path read_only_socket_path{};
  reactor::FileDescriptor read_only_listener{};
  // Only for vhost-user.
  std::optional<vhost::SessionStore> session_store{};
  std::optional<vhost::SavedSession> saved_session{};
};

// Opens the exports' sockets, and has the service manager keep one descriptor of each for the next
// agent: an NBD export's listener, or a vhost-user export's SessionStore. Clients then wait for a
// restart without their own reconnection delay. Without a service manager, nothing is kept. See
// sd_pid_notify_with_fds(3) and journal/agent-restart.md.
//
// One thread at a time may use it. Methods wait for the service manager, and throw Error.
class DescriptorStore {
 public:
  // Creates `socket_directory` if it is missing, and takes the previous agent's descriptors.
  explicit DescriptorStore(const std::filesystem::path& socket_directory);

  const std::filesystem::path& get_socket_directory() const { return socket_directory_; }

  ExportDescriptors open_export(VolumeId volume_id, Protocol protocol);
  // Also removes the socket's file.
  void remove_export(VolumeId volume_id, Protocol protocol) const;
  // Removes the previous agent's descriptors that open_export has not taken.
  void remove_unused_descriptors();

 private:
  const std::filesystem::path socket_directory_;
  std::map<std::string, reactor::FileDescriptor> inherited_descriptors_;  // By name.
};

}  // namespace keel::agent
