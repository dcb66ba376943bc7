#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/config/client_config.h"
#include "front_ends/agent/protocol.h"
#include "keel/status.h"

namespace keel::agent {

enum class AttachmentState : std::uint8_t {
  kAttaching,  // Waits for a controller, or for the previous holder to be fenced.
  kAttached,
  kFenced,   // Another holder has the volume. All I/O fails.
  kStandby,  // The other host of a live migration has the lease. A request fetches it.
};

// Returns "attaching", "attached", "fenced" or "standby".
std::string_view to_string(AttachmentState state);

struct AttachmentInfo {
  std::string volume_name;
  std::string tenant;
  // "nbd+unix:///?socket=PATH", or the path of the vhost-user socket. It is the same for each
  // attach of the volume through this agent. With NVMe, see nvme::format_uri: it has the secret NQN
  // in the result of an attach, and otherwise the public one.
  std::string uri;
  // The same for clients that cannot write, and never exclude a writer. Only NBD has one.
  std::string read_only_uri;
  std::string serial_number;  // Of an NVMe or vhost-user-blk device.
  std::uint64_t size_bytes = 0;
  bool is_read_only = false;  // Whether it is a snapshot.
  AttachmentState state = AttachmentState::kAttaching;
  std::uint32_t core_index = 0;
  std::uint32_t connection_count = 0;
  std::uint64_t failover_count = 0;
  bool has_stale_memory = false;  // See exports::VolumeExport.
  bool is_modified = false;  // A write or trim was submitted since the attach or the agent's start.
};

struct AttachOptions {
  bool is_forced = false;
  Protocol protocol = Protocol::kNbd;
  bool is_standby = false;
  // Otherwise the attach fails while a client of an earlier attachment could reconnect.
  bool allows_reconnect = false;
  // See exports::Volume. It also applies to an existing attachment, and ends with the attachment.
  bool allows_stale_memory = false;
  // The caller and its ancestors may reconnect. AgentClient sets it, since the service cannot see
  // the parents of other users' processes.
  std::vector<int> caller_process_ids{};
};

void to_json(nlohmann::json& json, const AttachmentInfo& info);
void from_json(const nlohmann::json& json, AttachmentInfo& info);

// The kUnavailable of an agent that does not answer.
class NoAgentError : public Error {
 public:
  using Error::Error;
};

// Calls the agent on this host. Each method blocks, and throws Error: with kUnavailable if no agent
// listens on `control_socket`, and otherwise with the code that the agent or the controller gave.
class AgentClient {
 public:
  // `caller` gives the token, which must be a host's, and the tenant of the volumes.
  AgentClient(std::filesystem::path control_socket, const config::ClientConfig& caller);

  // Returns when the previous holder is fenced. Attaching an attached volume returns the same URI.
  // Throws kConflict if the volume is attached elsewhere and the attach is not forced, or if it is
  // attached here with another protocol.
  AttachmentInfo attach_volume(const std::string& volume_name,
                               const AttachOptions& options = {}) const;

  // Makes an attached volume reachable over TCP until its detach. Each URI is "nbds://...", and
  // names a file on this host with its pre-shared key.
  AttachmentInfo export_over_tcp(const std::string& volume_name) const;

  // Closes the volume's connections and releases its lease. Throws kNotFound if this agent has
  // not attached the volume, and kConflict if it has connections and `force` is false.
  void detach_volume(const std::string& volume_name, bool force) const;

  // Follows a rename if a controller answers.
  std::optional<AttachmentInfo> find_attachment(const std::string& volume_name) const;

  const std::string& get_tenant() const { return tenant_; }

  // Those of all tenants, sorted by volume_name.
  std::vector<AttachmentInfo> list_attachments() const;

 private:
  // Sends a POST request if there is a `body`, and otherwise a GET request.
  nlohmann::json call_agent(const char* route, const nlohmann::json& body) const;
  nlohmann::json make_selector(const std::string& volume_name) const;

  std::filesystem::path control_socket_;
  std::string token_;
  std::string tenant_;
};

// Throws Error if `config` has no agent_socket.
AgentClient make_agent_client(const config::ClientConfig& config);

}  // namespace keel::agent
