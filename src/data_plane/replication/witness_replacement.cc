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
  if (!candidate.is_witness || !candidate.is_available()) return std::nullopt;
  return Quorum{kTwoCopies, {stall_->surviving_slot, kCandidateSlot}};
}

// A late member counts, because it may be rated as silent only after seconds. One that answers with
// errors, such as a full one, does not.
std::optional<WitnessReplacement::Stall> WitnessReplacement::detect_stall() const {
  if (group_.get_layout() != kTwoCopies || !group_.has_served() ||
      group_.get_grant().capability.is_read_only != 0) {
    return std::nullopt;
  }
  const SlotSet slots = group_.filter_slots(kTwoCopies.get_members(), [](const MemberLink& link) {
    return link.is_reachable() && link.channel.get_health() == Health::kGood;
  });
  if (slots.size() != 1 || !kTwoCopies.is_replica(slots.front()) ||
      !group_.get_link(slots.front()).is_current) {
    return std::nullopt;
  }
  return Stall{slots.front(), group_.get_time()};
}

// Only a packet shows that a member has returned, also one for another stripe. Its health improves
// up to kLate when a new grant opens its channel again.
bool WitnessReplacement::has_ended(const Stall& stall) const {
  if (group_.get_layout() != kTwoCopies) return true;
  const MemberLink& survivor = group_.get_link(stall.surviving_slot);
  const auto has_returned = [&](const MemberLink& link) {
    return link.is_reachable() &&
           (link.reply_time >= stall.start_time || link.channel.get_health() == Health::kGood);
  };
  // If the survivor is late too, this host's own link may be stalled.
  if (!needs_witness_ && survivor.channel.get_health() != Health::kGood) return true;
  return !survivor.is_reachable() || !survivor.is_current ||
         !group_.filter_slots(kTwoCopies.get_members().without(stall.surviving_slot), has_returned)
              .empty();
}

}  // namespace keel::replication
