#include "control_plane/controller/logic/state/election.h"

namespace keel::controller {

Transaction Election::plan_election(const Context& context) {
  const ClusterState& state = context.state;
  if (const Revision revision = state.get_key_revision(kLeaderKey); revision != record_revision_) {
    record_revision_ = revision;
    record_time_ = context.now;
  }
  const bool is_due = is_leader(state) ? context.now - record_time_ >= kRenewalInterval
                                       : context.get_observed_time(record_time_) >= kLeaderTimeout;
  if (state.get_leader() && !is_due) return {};
  return {state.make_write(kLeaderKey, LeaderRecord{name_})};
}

bool Election::is_leader(const ClusterState& state) const {
  return state.get_leader() && state.get_leader()->name == name_;
}

}  // namespace keel::controller
