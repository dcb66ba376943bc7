#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Each controller rewrites the key with its name. These keys are not records: no plan is
// conditional on them, and no restore writes them.
inline constexpr std::string_view kControllerKeyPrefix = "controllers/";

struct ControllerHeartbeat {
  // The identifier of the last key in the controller's cluster_keys_file.
  std::string newest_key_id;
  std::vector<std::string> problems;
  std::string loss_evidence{};  // See LossDetector.
  Release release{};

  bool operator==(const ControllerHeartbeat&) const = default;
};

std::string encode_heartbeat(const ControllerHeartbeat& heartbeat);

// The last heartbeat of each controller that has run and has not been removed.
class ControllerTable {
 public:
  struct Entry {
    ControllerHeartbeat heartbeat;
    Revision revision{};
    TimePoint time;  // When this controller received it.

    bool is_down(const Context& context) const { return context.get_observed_time(time) >= 5s; }
  };

  // An absent `value` removes the controller.
  void apply_heartbeat(const std::string& key, const std::optional<std::string>& value,
                       Revision revision, TimePoint now);
  const std::map<std::string, Entry>& get_entries() const { return entries_; }

  // Throws Error with kBusy unless every controller has the same last key as `context`.
  void check_newest_key(const Context& context) const;

 private:
  std::map<std::string, Entry> entries_;  // By name.
};

}  // namespace keel::controller
