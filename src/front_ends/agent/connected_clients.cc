#include "front_ends/agent/connected_clients.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "common/logging/log.h"
#include "front_ends/agent/export_address.h"

namespace keel::agent {
namespace {

ConnectedClients::ClientSet load_clients(const std::filesystem::path& directory) {
  ConnectedClients::ClientSet clients;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    const std::vector<std::string> fields = absl::StrSplit(entry.path().filename().string(), '_');
    const std::optional<VolumeId> volume_id = parse_identity(fields[0]);
    pid_t process_id = 0;
    if (fields.size() == 3 && volume_id && absl::SimpleAtoi(fields[1], &process_id))
      clients.insert({*volume_id, {process_id, fields[2]}});
  }
  return clients;
}

std::string format_file_name(const ConnectedClient& client) {
  return fmt::format("{}_{}_{}", format_identity(client.volume_id), client.process.process_id,
                     client.process.start_time);
}

// All processes outside the PID namespace are equal, so a connected one may not be the awaited one.
bool is_identifiable(const ConnectedClient& client) { return client.process.process_id != 0; }

}  // namespace

ConnectedClients::ConnectedClients(const std::filesystem::path& state_directory,
                                   const std::filesystem::path& fallback_directory)
    : directory_(state_directory / "clients"),
      fallback_directory_(fallback_directory / "clients"),
      fallback_clients_(load_clients(fallback_directory_)),
      saved_clients_(load_clients(directory_)) {
  saved_clients_.insert(fallback_clients_.begin(), fallback_clients_.end());
  awaited_clients_ = saved_clients_;
}

bool ConnectedClients::add_client(const ConnectedClient& client) {
  const std::lock_guard lock(mutex_);
  if (is_identifiable(client)) awaited_clients_.erase(client);
  recent_clients_.insert(client);
  return save_client(client);
}

bool ConnectedClients::add_awaited_client(const ConnectedClient& client) {
  const std::lock_guard lock(mutex_);
  awaited_clients_.insert(client);
  return save_client(client);
}

void ConnectedClients::update_clients(absl::FunctionRef<std::optional<ClientSet>()> scan_clients,
                                      bool is_final) {
  const std::lock_guard scan_lock(scan_mutex_);
  if (is_final_) return;
  is_final_ = is_final;
  std::unique_lock lock(mutex_);
  recent_clients_.clear();
  lock.unlock();
  const std::optional<ClientSet> scanned_clients = scan_clients();
  if (!scanned_clients) return;
  const ClientSet& clients = *scanned_clients;
  lock.lock();
  std::erase_if(awaited_clients_, [&](const ConnectedClient& client) {
    return (is_identifiable(client) && clients.contains(client)) || !client.process.is_running();
  });
  std::erase_if(saved_clients_, [&](const ConnectedClient& client) {
    if (clients.contains(client) || recent_clients_.contains(client) ||
        awaited_clients_.contains(client)) {
      return false;
    }
    std::error_code error;
    remove(directory_ / format_file_name(client), error);
    if (fallback_clients_.erase(client) > 0)
      remove(fallback_directory_ / format_file_name(client), error);
    return !error;
  });
  for (const ConnectedClient& client : clients) save_client(client);
}

std::vector<ClientProcess> ConnectedClients::list_saved_clients(VolumeId volume_id) const {
  const std::lock_guard lock(mutex_);
  std::vector<ClientProcess> processes;
  for (const ConnectedClient& client : saved_clients_) {
    if (client.volume_id == volume_id) processes.push_back(client.process);
  }
  return processes;
}

std::vector<ClientProcess> ConnectedClients::list_awaited_clients(
    const AttachmentRecord& record) const {
  const std::lock_guard lock(mutex_);
  std::vector<ClientProcess> processes;
  for (const ConnectedClient& client : awaited_clients_) {
    if (client.volume_id == record.volume_id && client.process.is_running())
      processes.push_back(client.process);
  }
  return processes;
}

void ConnectedClients::remove_awaited_clients(const AttachmentRecord& record) {
  const std::lock_guard lock(mutex_);
  std::erase_if(awaited_clients_, [&](const ConnectedClient& client) {
    return client.volume_id == record.volume_id;
  });
}

// Each scan repeats a creation that has failed.
bool ConnectedClients::save_client(const ConnectedClient& client) {
  if (saved_clients_.contains(client) && !fallback_clients_.contains(client)) return true;
  const std::filesystem::path path = directory_ / format_file_name(client);
  const std::filesystem::path fallback_path = fallback_directory_ / path.filename();
  if (try_create_empty_file(path)) {
    saved_clients_.insert(client);
    if (fallback_clients_.erase(client) > 0) unlink(fallback_path.c_str());
    has_failed_ = false;
    return true;
  }
  if (!std::exchange(has_failed_, true)) {
    const std::string error = std::generic_category().message(errno);
    logging::log_warning("cannot record a connected client",
                         {{"path", path.native()}, {"error", error}});
  }
  mkdir(fallback_directory_.parent_path().c_str(), S_IRWXU);
  if (!try_create_empty_file(fallback_path)) return fallback_clients_.contains(client);
  saved_clients_.insert(client);
  fallback_clients_.insert(client);
  return true;
}

}  // namespace keel::agent
