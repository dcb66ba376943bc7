#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "front_ends/nvme/handshake.h"
#include "front_ends/nvme/subsystem.h"

namespace keel::nvme {

struct AdminResponse {
  CommandStatus status = CommandStatus::kSuccess;
  std::uint64_t result = 0;
  std::vector<std::byte> data;  // At most kAdminDataBytesMax.
};

// The state of one association, which executes the commands of its admin queue. It performs no I/O.
class Controller {
 public:
  // `subsystem` must outlive the controller.
  Controller(const Subsystem& subsystem, std::uint16_t id, const ConnectRequest& request);

  std::uint16_t get_id() const { return id_; }
  const std::string& get_host_nqn() const { return host_nqn_; }
  // Whether its host has been replaced, so that all its I/O commands fail.
  bool is_fenced() const { return is_fenced_; }
  Duration get_keep_alive_timeout() const { return keep_alive_timeout_; }
  // Whether it may have I/O queues.
  bool is_ready() const { return (configuration_ & (kEnable | kShutdown)) == kEnable; }

  // Returns nothing for an event request, which take_event_request returns later.
  std::optional<AdminResponse> execute_command(const Submission& submission);
  // Returns the command_id of a request that must now complete with kNamespaceChangeEvent.
  std::optional<std::uint16_t> take_event_request();

 private:
  AdminResponse access_property(const Submission& submission);
  AdminResponse identify(const Submission& submission) const;
  AdminResponse get_log_page(const Submission& submission);
  AdminResponse set_feature(const Submission& submission);
  AdminResponse get_feature(const Submission& submission) const;
  bool has_namespace_change() const { return subsystem_.size_bytes != logged_size_bytes_; }

  const Subsystem& subsystem_;
  const std::uint16_t id_;
  const std::string host_nqn_;
  const bool is_fenced_;
  Duration keep_alive_timeout_;
  std::uint32_t configuration_ = 0;
  std::uint32_t enabled_events_ = 0;
  std::deque<std::uint16_t> event_request_ids_;
  std::uint64_t logged_size_bytes_;  // When the host last read LogPage::kChangedNamespaces.
  bool is_event_masked_ = false;     // From an event until that read.
};

}  // namespace keel::nvme
