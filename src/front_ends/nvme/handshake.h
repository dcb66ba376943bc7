#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "front_ends/nvme/pdu.h"

namespace keel::nvme {

// A Connect command that has no response yet.
struct ConnectRequest {
  PduFormat format;
  std::uint16_t command_id = 0;
  std::uint16_t queue_id = 0;     // Zero for the admin queue, which begins an association.
  std::uint16_t queue_depth = 0;  // From 2 to kQueueDepthMax.
  std::uint16_t controller_id = 0;
  bool has_flow_control = true;
  Duration keep_alive_timeout{};  // Zero if there is none.
  std::string subsystem_nqn;
  std::string host_nqn;  // Printable ASCII, and not empty.
  // Set by the caller of Export::add_connection if another host has replaced this one.
  bool is_fenced = false;
};

// The results of kInvalidConnectParameter. Linux would log the secret if the offset were that of
// the subsystem NQN's first byte.
inline constexpr std::uint32_t kInvalidQueueId = offsetof(Submission, dword10) + 2;
inline constexpr std::uint32_t kInvalidQueueDepth = offsetof(Submission, dword11);
inline constexpr std::uint32_t kInvalidControllerId =
    kInvalidConnectData | offsetof(ConnectData, controller_id);
inline constexpr std::uint32_t kInvalidSubsystem =
    kInvalidConnectData | (offsetof(ConnectData, subsystem_nqn) + 1);
inline constexpr std::uint32_t kInvalidHost = kInvalidConnectData | offsetof(ConnectData, host_nqn);

// The socket must be closed afterwards.
void refuse_connect(io::Socket& socket, const ConnectRequest& request, std::uint32_t result,
                    CommandStatus status = CommandStatus::kInvalidConnectParameter);

// The start of a connection, until its Connect command has selected an export. It reads no byte
// beyond that command, so another thread can continue with the socket.
class Handshake {
 public:
  enum class State : std::uint8_t { kIncomplete, kSucceeded, kFailed };

  // Call it whenever `socket` is readable, while the state is kIncomplete.
  State receive_input(io::Socket& socket);
  // Requires kSucceeded.
  const ConnectRequest& get_request() const { return request_; }

 private:
  State handle_initialization(io::Socket& socket, const Initialization& initialization);
  State handle_command(io::Socket& socket, const Submission& submission, Bytes data);

  bool is_initialized_ = false;
  std::vector<std::byte> input_;
  ConnectRequest request_;
};

}  // namespace keel::nvme
