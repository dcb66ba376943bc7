#include "simulation/cluster/host_assignments.h"

#include "control_plane/controller/logic/access/assignments.h"
#include "control_plane/controller/logic/restore/restore.h"
#include "keel/status.h"
#include "simulation/cluster/control_plane.h"

namespace keel::simulation {

std::string get_host_name(HostId host) { return fmt::format("host{}", to_integer(host)); }

HostAssignments::Key HostAssignments::make_key(std::string_view volume_name, HostId host) {
  return {std::string{volume_name.substr(0, volume_name.find('@'))}, host};
}

bool HostAssignments::set_assignment(std::string_view volume_name, HostId host, bool is_assigned) {
  const Key key = make_key(volume_name, host);
  const std::string request_id = fmt::format("assignment{}", ++request_count_);
  try {
    control_plane_.execute([&](const controller::Context& logic) {
      controller::check_not_restoring(logic.state);
      const VolumeId volume_id = logic.get_volume(key.first).volume_id;
      return controller::plan_assignment(logic, {volume_id, get_host_name(host), request_id},
                                         is_assigned);
    });
  } catch (const Error& refusal) {
    context_.trace("{}: assignment refused: {}", key.first, refusal.what());
    return false;
  }
  context_.trace("{}: {} host {}", key.first, is_assigned ? "assigned to" : "unassigned from",
                 to_integer(host));
  if (is_assigned) {
    states_[key] = State::kAssigned;
  } else if (const auto entry = states_.find(key); entry != states_.end()) {
    entry->second = State::kUnassigned;
    context_.record_probe(Probe::kHostUnassigned, host);
  }
  return true;
}

void HostAssignments::check_access(std::string_view volume_name, HostId host) const {
  if (host == kControllerHost) return;  // Its repair client has no token.
  const auto entry = states_.find(make_key(volume_name, host));
  if (entry != states_.end() && entry->second != State::kUnassigned) return;
  context_.report_violation(
      fmt::format("unassigned access: host {} gets grants for {}", to_integer(host), volume_name));
}

void HostAssignments::record_restore() {
  for (auto& [key, state] : states_)
    if (state == State::kUnassigned) state = State::kPossiblyAssigned;
}

void HostAssignments::repeat_assignments() {
  for (const auto& [key, state] : states_)
    set_assignment(key.first, key.second, state == State::kAssigned);
}

}  // namespace keel::simulation
