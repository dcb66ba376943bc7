#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <set>

#include "front_ends/agent/client_process.h"
#include "front_ends/agent/state_store.h"

namespace keel::agent {

struct ConnectedClient {
  VolumeId volume_id{};
  ClientProcess process;

  auto operator<=>(const ConnectedClient&) const = default;
};

// Keeps an empty file for each connected process, so that the next agent knows the clients that
// have yet to reconnect to it. The files need no fsync, because a reboot also ends the clients.
// Thread-safe. It only logs the errors of the file system.
class ConnectedClients {
 public:
  using ClientSet = std::set<ConnectedClient>;

  // A file that `state_directory` refuses is in `fallback_directory` until a scan can create it.
  ConnectedClients(const std::filesystem::path& state_directory,
                   const std::filesystem::path& fallback_directory);

  // Call it after the accept of the client's connection. Returns whether it has its file.
  bool add_client(const ConnectedClient& client);
  // `scan_clients` returns all that are connected, or nothing if it fails. After a call with
  // `is_final`, later ones do nothing.
  void update_clients(absl::FunctionRef<std::optional<ClientSet>()> scan_clients, bool is_final);
  std::vector<ClientProcess> list_saved_clients(VolumeId volume_id) const;
  // For a client of an earlier attachment, which may reconnect to this one. Returns likewise.
  bool add_awaited_client(const ConnectedClient& client);
  // Returns the running clients of an earlier agent or attachment that have not reconnected.
  std::vector<ClientProcess> list_awaited_clients(const AttachmentRecord& record) const;
  void remove_awaited_clients(const AttachmentRecord& record);

 private:
  bool save_client(const ConnectedClient& client);

  const std::filesystem::path directory_;
  const std::filesystem::path fallback_directory_;
  std::mutex scan_mutex_;  // Guards is_final_, and is locked before mutex_.
  bool is_final_ = false;
  mutable std::mutex mutex_;
  ClientSet fallback_clients_;  // The saved ones whose file is in fallback_directory_.
  ClientSet saved_clients_;
  ClientSet awaited_clients_;
  ClientSet recent_clients_;  // Added since the start of the last scan, which may have missed them.
  bool has_failed_ = false;   // The last creation of a file.
};

}  // namespace keel::agent
