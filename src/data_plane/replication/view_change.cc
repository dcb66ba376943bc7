#include "data_plane/replication/view_change.h"

#include <algorithm>

namespace keel::replication {

using wire::MessageType;
using wire::Result;

ViewChange::ViewChange(StripeGroup& group, WritePath& writes, Recovery& recovery,
                       const Bypass& bypass, Quorum quorum, qos::Priority priority)
    : group_(group), writes_(writes), recovery_(recovery), priority_(priority) {
  group.propose_view(quorum);
  writes.begin_view();
  for (const std::uint32_t slot : quorum.get_slots()) {
    prepare_replay(group.get_link(slot), bypass);
    members_[slot].next_write = writes.get_unsettled().begin();
  }
}

// A sync is bulk work at both nodes and takes five round trips, for which all writes would wait.
void ViewChange::prepare_replay(const MemberLink& link, const Bypass& bypass) {
  MemberProgress& member = members_[link.slot];
  member.missed_writes = bypass.find_missed_writes(link.slot);
  const ForwardTracker* const forwards = recovery_.find_complete_forwards(link);
  // Only a sync may use the reserve of a full store.
  if (member.missed_writes || forwards == nullptr || link.is_full) return;
  std::vector<Write> writes = forwards->get_unanswered_writes();
  if (!writes_.fits_tail(writes)) return;
  member.missed_writes = std::make_shared<const Bypass::MissedWrites>(std::move(writes));
  member.forwarded_range = forwards->get_stored_range();
}

void ViewChange::send_requests() {
  for (const std::uint32_t slot : group_.get_quorum().get_slots()) {
    MemberLink& link = group_.get_link(slot);
    if (members_[slot].step == Step::kStaging && stage_writes(link))
      send_accept(link, Step::kAccepting);
  }
}

bool ViewChange::stage_writes(MemberLink& link) {
  MemberProgress& member = members_[link.slot];
  while (member.is_replaying() || member.next_write != writes_.get_unsettled().end()) {
    if (!link.channel.has_credit()) return false;
    const Write& write = member.is_replaying() ? (*member.missed_writes)[member.staged_write_count]
                                               : member.next_write++->write;
    group_.send_write(link,
                      {.type = MessageType::kStage,
                       .request_id = to_integer(write.extent.sequence),
                       .priority = priority_},
                      write);
    ++member.staged_write_count;
  }
  return true;
}

void ViewChange::send_accept(MemberLink& link, Step step) {
  MemberProgress& member = members_[link.slot];
  member.step = step;
  wire::FrameHeader header =
      group_.complete_header({.type = MessageType::kAccept, .priority = priority_});
  // The member checks that it has everything before the staged writes.
  if (member.missed_writes)
    header.settled_through = std::max(header.delta_base, member.forwarded_range.last_sequence);
  const wire::AcceptRequest request{member.staged_write_count, member.forwarded_range};
  link.channel.send(header, {get_object_bytes(request)});
}

bool ViewChange::handle_reply(MemberLink& link, const wire::Frame& frame) {
  MemberProgress& member = members_[link.slot];
  const wire::FrameHeader& header = frame.header;
  if (header.type == MessageType::kAccept && header.result == Result::kBehind &&
      member.step == Step::kAccepting) {
    link.is_current = false;
    member.step = Step::kBehind;
    return start_next_sync();
  }
  if (header.result != Result::kOk) return false;
  if (header.type == MessageType::kSync) {
    send_accept(link, Step::kAcceptingAfterSync);
    return start_next_sync();
  }
  if (header.type == MessageType::kAccept) {
    const auto status = wire::read_body<wire::MemberStatus>(frame);
    if (!status) return false;
    writes_.record_stored(link.slot, status->last_sequence);
    delta_base_ = std::max(delta_base_, header.delta_base);
    member.step = Step::kAccepted;
    link.is_current = true;
    return start_next_sync();
  }
  return true;
}

bool ViewChange::start_next_sync() {
  const auto behind = std::ranges::find(members_, Step::kBehind, &MemberProgress::step);
  if (behind == members_.end()) return true;
  MemberLink& link = group_.get_link(behind - members_.begin());
  const auto filter_step = [&](SlotSet slots, auto... steps) {
    return slots.filter(
        [&](std::uint32_t slot) { return ((members_[slot].step == steps) || ...); });
  };
  SlotSet source_slots = group_.get_quorum().get_members().without(group_.get_role_slot(link));
  // Of several, only the replies tell which has the writes. The first is a replica, if any is.
  if (source_slots.size() > 1) {
    if (!filter_step(source_slots, Step::kStaging, Step::kAccepting).empty()) return true;
    source_slots = filter_step(source_slots, Step::kAccepted);
  }
  if (source_slots.empty()) return false;
  const std::uint32_t source_slot = source_slots.front();
  if (members_[source_slot].step == Step::kSyncing) return false;
  if (std::ranges::count(members_, Step::kSyncing, &MemberProgress::step) > 0) return true;
  behind->step = Step::kSyncing;
  sync_time_ = std::min(sync_time_, group_.get_time());
  recovery_.send_sync(link, source_slot, wire::kFlagUrgent);
  return true;
}

bool ViewChange::is_accepted() const {
  return std::ranges::all_of(group_.get_quorum().get_slots(), [&](std::uint32_t slot) {
    return members_[slot].step == Step::kAccepted;
  });
}

}  // namespace keel::replication
