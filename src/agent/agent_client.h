#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace keel::agent {

enum class AttachmentState : std::uint8_t {
  kAttaching,  // Waits for a controller, or for the previous holder to be fenced.
  kAttached,
  kFenced,  // Another holder has the volume. All I/O fails.
};

// Returns "attaching", "attached" or "fenced".
std::string_view to_string(AttachmentState state);

struct AttachmentInfo {
  std::string volume_name;
  // "nbd+unix:///?socket=PATH". It is the same for each attach of the volume through this agent.
  std::string uri;
  std::uint64_t size_bytes = 0;
  AttachmentState state = AttachmentState::kAttaching;
  std::uint32_t core_index = 0;
  std::uint32_t connection_count = 0;
  std::uint64_t failover_count = 0;
};

void to_json(nlohmann::json& json, const AttachmentInfo& info);
void from_json(const nlohmann::json& json, AttachmentInfo& info);

// Calls the agent on this host. Each method blocks, and throws Error: with kUnavailable if no agent
// listens on `control_socket`, and otherwise with the code that the agent or the controller gave.
class AgentClient {
 public:
  explicit AgentClient(std::filesystem::path control_socket)
      : control_socket_(std::move(control_socket)) {}

  // Returns when the previous holder is fenced. Attaching an attached volume returns the same URI.
  // Throws kConflict if the volume is attached elsewhere and `force` is false.
  AttachmentInfo attach_volume(const std::string& volume_name, bool force) const;

  // Closes the volume's NBD connections and releases its lease. Throws kNotFound if this agent has
  // not attached the volume.
  void detach_volume(const std::string& volume_name) const;

  // Sorted by volume_name.
  std::vector<AttachmentInfo> list_attachments() const;

 private:
  std::filesystem::path control_socket_;
};

}  // namespace keel::agent
