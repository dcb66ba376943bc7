#include "data_plane/replication/witness_replacement.h"

namespace keel::replication {
namespace {

// A shorter stall ends without a change of the membership. The two calls to a controller and the
// two view changes that follow take tens of milliseconds.
constexpr Duration kRequestDelay = 500ms;

}  // namespace

std::optional<Quorum> WitnessReplacement::choose_quorum(std::optional<Quorum> best,
                                                        bool has_requests) {
  const std::optional<std::uint32_t> surviving_slot = find_surviving_slot(best);
  has_survivor_ = surviving_slot.has_value();
  if (!surviving_slot) {
    request_time_ = kNever;
    return std::nullopt;
  }
  if (has_requests && request_time_ == kNever) request_time_ = group_.get_time() + kRequestDelay;
  if (request_time_ != kNever && !needs_witness()) group_.schedule_step(request_time_);
  if (!group_.get_link_slots().contains(kCandidateSlot)) return std::nullopt;
  const MemberLink& candidate = group_.get_link(kCandidateSlot);
  if (!candidate.is_witness || !candidate.is_available()) return std::nullopt;
  return Quorum{kTwoCopies, {*surviving_slot, kCandidateSlot}};
}

std::optional<std::uint32_t> WitnessReplacement::find_surviving_slot(
    std::optional<Quorum> best) const {
  if (group_.get_layout() != kTwoCopies || !group_.has_served() ||
      group_.get_grant().capability.is_read_only != 0 ||
      (best && group_.count_defects(*best).unhealthy_count == 0)) {
    return std::nullopt;
  }
  // A member that answers with errors, such as a full one, has not failed.
  const SlotSet slots = group_.filter_slots(kTwoCopies.get_members(), &MemberLink::is_reachable);
  if (slots.size() != 1) return std::nullopt;
  return group_.filter_slots(slots & kTwoCopies.get_replicas(), &MemberLink::is_current)
      .find_first();
}

}  // namespace keel::replication
