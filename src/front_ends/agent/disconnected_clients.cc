#include "front_ends/agent/disconnected_clients.h"

#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "common/config/files.h"
#include "common/logging/log.h"
#include "keel/status.h"

namespace keel::agent {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientProcess, process_id, start_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DisconnectedClient, volume_id, lineage_id, protocol, process)

namespace {

std::vector<DisconnectedClient> load_client_list(const std::filesystem::path& path) try {
  if (!exists(path)) return {};
  return nlohmann::json::parse(config::read_text_file(path)).get<std::vector<DisconnectedClient>>();
} catch (const std::exception& error) {
  logging::log_error("the list of disconnected clients is damaged",
                     {{"path", path.native()}, {"error", error.what()}});
  return {};
}

bool try_save_client_list(const std::filesystem::path& path,
                          const std::vector<DisconnectedClient>& clients) try {
  config::write_private_file(path, nlohmann::json(clients).dump());
  return true;
} catch (const Error& error) {
  logging::log_warning("cannot save the list of disconnected clients", {{"error", error.what()}});
  return false;
}

}  // namespace

DisconnectedClients::DisconnectedClients(const std::filesystem::path& state_directory,
                                         const std::filesystem::path& fallback_directory)
    : path_(state_directory / "disconnected-clients"),
      fallback_path_(fallback_directory / path_.filename()),
      clients_(load_client_list(path_)) {
  // Either list can be the newer one, and a surplus client only causes a refusal.
  const std::vector<DisconnectedClient> fallback_clients = load_client_list(fallback_path_);
  clients_.insert(clients_.end(), fallback_clients.begin(), fallback_clients.end());
  has_failed_ = !fallback_clients.empty();
}

bool DisconnectedClients::add_clients(const AttachmentRecord& record,
                                      const std::vector<ClientProcess>& processes) {
  if (processes.empty()) return true;
  const std::lock_guard lock(mutex_);
  for (const ClientProcess& process : processes)
    clients_.push_back({record.volume_id, record.lineage_id, record.protocol, process});
  return save_clients();
}

std::vector<ClientProcess> DisconnectedClients::list_clients(VolumeId volume_id,
                                                             Protocol protocol) const {
  const std::lock_guard lock(mutex_);
  std::vector<ClientProcess> processes;
  for (const DisconnectedClient& client : clients_) {
    if ((client.volume_id == volume_id || client.lineage_id == volume_id) &&
        client.protocol == protocol && client.process.is_running()) {
      processes.push_back(client.process);
    }
  }
  return processes;
}

void DisconnectedClients::remove_clients(VolumeId lineage_id, Protocol protocol) {
  const std::lock_guard lock(mutex_);
  const auto has_socket = [&](const DisconnectedClient& client) {
    return client.lineage_id == lineage_id && client.protocol == protocol;
  };
  if (std::erase_if(clients_, has_socket) > 0) save_clients();
}

void DisconnectedClients::repeat_failed_save() {
  const std::lock_guard lock(mutex_);
  if (has_failed_) save_clients();
}

bool DisconnectedClients::save_clients() {
  std::erase_if(clients_, [](const auto& client) { return !client.process.is_running(); });
  has_failed_ = !try_save_client_list(path_, clients_);
  if (has_failed_) {
    mkdir(fallback_path_.parent_path().c_str(), S_IRWXU);
    return try_save_client_list(fallback_path_, clients_);
  }
  unlink(fallback_path_.c_str());
  return true;
}

}  // namespace keel::agent
