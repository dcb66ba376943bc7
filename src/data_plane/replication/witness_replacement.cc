#include "data_plane/replication/witness_replacement.h"

namespace keel::replication {
namespace {

// A shorter stall ends without a change of the membership. The two calls to a controller and the
// two view changes that follow take tens of milliseconds.
constexpr Duration kRequestDelay = 500ms;

}  // namespace

std::optional<Quorum> WitnessReplacement::choose_quorum(bool has_requests) {
  if (stall_ && has_ended(*stall_)) stall_.reset();
  if (!stall_) stall_ = detect_stall();
  needs_witness_ = false;
  if (!stall_) return std::nullopt;
  stall_->has_requests |= has_requests;
  const TimePoint request_time = stall_->start_time + kRequestDelay;
  group_.schedule_future_step(request_time);
  needs_witness_ = stall_->has_requests && group_.get_time() >= request_time;
  if (!needs_witness_ || !group_.get_link_slots().contains(kCandidateSlot)) return std::nullopt;
  const MemberLink& candidate = group_.get_link(kCandidateSlot);
  if (!candidate.is_witness || !candidate.is_available() ||
      stall_->surviving_slots.contains(group_.get_role_slot(candidate)))
    return std::nullopt;
  return Quorum{stall_->layout, stall_->surviving_slots.with(kCandidateSlot)};
}

// A late member counts, because it may be rated as silent only after seconds. One that answers with
// errors, such as a full one, does not.
std::optional<WitnessReplacement::Stall> WitnessReplacement::detect_stall() const {
  if (!group_.has_served() || group_.get_grant().capability.is_read_only != 0) return std::nullopt;
  const QuorumLayout layout = group_.get_layout();
  const SlotSet slots = group_.filter_slots(layout.get_members(), [](const MemberLink& link) {
    return link.is_reachable() && link.channel.get_health() == Health::kGood;
  });
  if (slots.size() + 1 != layout.get_copy_count() || !has_current_replica(slots))
    return std::nullopt;
  return Stall{layout, slots, group_.get_time()};
}

bool WitnessReplacement::has_current_replica(SlotSet slots) const {
  return !group_.filter_slots(slots & group_.get_layout().get_replicas(), &MemberLink::is_current)
              .empty();
}

// Only a packet shows that a member has returned, also one for another stripe. Its health improves
// up to kLate when a new grant opens its channel again.
bool WitnessReplacement::has_ended(const Stall& stall) const {
  if (group_.get_layout() != stall.layout) return true;
  // If a survivor is late too, this host's own link may be stalled.
  const auto has_failed = [&](const MemberLink& link) {
    return !link.is_reachable() || (!needs_witness_ && link.channel.get_health() != Health::kGood);
  };
  const auto has_returned = [&](const MemberLink& link) {
    return link.is_reachable() &&
           (link.reply_time >= stall.start_time || link.channel.get_health() == Health::kGood);
  };
  return !group_.filter_slots(stall.surviving_slots, has_failed).empty() ||
         !has_current_replica(stall.surviving_slots) ||
         !group_.filter_slots(stall.layout.get_members() - stall.surviving_slots, has_returned)
              .empty();
}

}  // namespace keel::replication
