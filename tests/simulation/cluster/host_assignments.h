#pragma once

#include <map>
#include <string>
#include <utility>

#include "simulation/cluster/context.h"

namespace keel::simulation {

class ControlPlane;

// The name in the token of a compute host.
std::string get_host_name(HostId host);

// The administrator who assigns volumes to hosts, and the check that the controller gives no other
// host a lease or grants. It keeps its own records. A snapshot's name stands for its volume.
class HostAssignments {
 public:
  HostAssignments(Context& context, ControlPlane& control_plane)
      : context_(context), control_plane_(control_plane) {}

  // Returns false if the controller refuses.
  bool set_assignment(std::string_view volume_name, HostId host, bool is_assigned);
  // Reports a violation unless the volume is assigned to `host`.
  void check_access(std::string_view volume_name, HostId host) const;

  // A restore without the audit logs may revive an assignment, and loses others.
  void record_restore();
  void repeat_assignments();

 private:
  enum class State : std::uint8_t { kUnassigned, kAssigned, kPossiblyAssigned };
  using Key = std::pair<std::string, HostId>;

  static Key make_key(std::string_view volume_name, HostId host);

  Context& context_;
  ControlPlane& control_plane_;
  std::map<Key, State> states_;  // Of the pairs that were ever assigned.
  std::uint64_t request_count_ = 0;
};

}  // namespace keel::simulation
