#pragma once

#include <mutex>

#include "front_ends/agent/disconnected_clients.h"

namespace keel::agent {

// Keeps the connected processes in a file, so that the next agent knows the clients that have yet
// to reconnect to it. Thread-safe.
class ConnectedClients {
 public:
  explicit ConnectedClients(const std::filesystem::path& state_directory);

  // `clients` are all that are connected now. After a call with `is_final`, later ones do nothing.
  void save_clients(std::vector<DisconnectedClient> clients, bool is_final);
  // Returns the running clients of an earlier agent that have not reconnected.
  std::vector<ClientProcess> list_awaited_clients(const AttachmentRecord& record) const;
  void remove_awaited_clients(const AttachmentRecord& record);

 private:
  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::vector<DisconnectedClient> saved_clients_;
  std::vector<DisconnectedClient> awaited_clients_;
  bool is_final_ = false;
};

}  // namespace keel::agent
