#pragma once

#include <mutex>

#include "front_ends/agent/client_process.h"
#include "front_ends/agent/state_store.h"

namespace keel::agent {

struct DisconnectedClient {
  VolumeId volume_id{};
  VolumeId lineage_id{};
  Protocol protocol = Protocol::kNbd;
  ClientProcess process;
};

// The running processes that a forced detach has disconnected. To them it looks like a restart of
// the agent, so they would reconnect to the volume's next export. Thread-safe.
class DisconnectedClients {
 public:
  // While `state_directory` refuses the list, a copy is in `fallback_directory`.
  DisconnectedClients(const std::filesystem::path& state_directory,
                      const std::filesystem::path& fallback_directory);

  // Returns whether either directory has them.
  bool add_clients(const AttachmentRecord& record, const std::vector<ClientProcess>& processes);
  // `volume_id` may also be the lineage's.
  std::vector<ClientProcess> list_clients(VolumeId volume_id, Protocol protocol) const;
  void remove_clients(VolumeId lineage_id, Protocol protocol);
  // Does nothing unless the last save has failed.
  void repeat_failed_save();

 private:
  bool save_clients();

  const std::filesystem::path path_;
  const std::filesystem::path fallback_path_;
  mutable std::mutex mutex_;
  std::vector<DisconnectedClient> clients_;
  bool has_failed_ = false;
};

}  // namespace keel::agent
