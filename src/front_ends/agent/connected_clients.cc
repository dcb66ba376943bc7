#include "front_ends/agent/connected_clients.h"

#include <absl/algorithm/container.h>

namespace keel::agent {

ConnectedClients::ConnectedClients(const std::filesystem::path& state_directory)
    : path_(state_directory / "connected-clients"),
      saved_clients_(load_client_list(path_)),
      awaited_clients_(saved_clients_) {}

void ConnectedClients::save_clients(std::vector<DisconnectedClient> clients, bool is_final) {
  const std::lock_guard lock(mutex_);
  if (is_final_) return;
  is_final_ = is_final;
  std::erase_if(awaited_clients_, [&](const DisconnectedClient& client) {
    return absl::c_linear_search(clients, client) || !client.process.is_running();
  });
  clients.insert(clients.end(), awaited_clients_.begin(), awaited_clients_.end());
  if (clients == saved_clients_) return;
  saved_clients_ = std::move(clients);
  save_client_list(path_, saved_clients_);
}

std::vector<ClientProcess> ConnectedClients::list_awaited_clients(
    const AttachmentRecord& record) const {
  const std::lock_guard lock(mutex_);
  std::vector<ClientProcess> processes;
  for (const DisconnectedClient& client : awaited_clients_) {
    if (client.volume_id == record.volume_id && client.process.is_running())
      processes.push_back(client.process);
  }
  return processes;
}

void ConnectedClients::remove_awaited_clients(const AttachmentRecord& record) {
  const std::lock_guard lock(mutex_);
  std::erase_if(awaited_clients_, [&](const DisconnectedClient& client) {
    return client.volume_id == record.volume_id;
  });
}

}  // namespace keel::agent
