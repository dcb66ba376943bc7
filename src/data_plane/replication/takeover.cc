#include "data_plane/replication/takeover.h"

#include <algorithm>

namespace keel::replication {
namespace {

// A trusted majority suffices, but the remaining promises tell which members need no sync.
constexpr Duration kRemainingPromiseTimeout = 200ms;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

bool Takeover::Promise::has_in_tail(Sequence sequence) const {
  return std::ranges::binary_search(tail, sequence, {}, &Extent::sequence);
}

void Takeover::History::settle_through(Sequence sequence) {
  settled_through = sequence;
  std::erase_if(tail, [&](const Extent& extent) { return extent.sequence <= sequence; });
  writes.clear();
}

std::optional<std::vector<Write>> Takeover::recover_history() {
  if (group_.get_time() < retry_time_) {
    group_.schedule_step(retry_time_);
    return std::nullopt;
  }
  if (!history_) {
    request_promises();
    if (!has_enough_promises()) return std::nullopt;
    history_ = choose_history();
  }
  History& history = *history_;
  if (!read_tail(history)) return std::nullopt;

  group_.adopt_history(history.settled_through, history.delta_base);
  for (const std::uint32_t slot : group_.get_layout().get_members()) {
    const auto& promise = members_[slot].promise;
    // A member whose disk hangs has answered the open before it was abandoned.
    if (!promise) group_.get_link(slot).check_absences();
    group_.get_link(slot).is_current =
        promise && (promise->settled_through == history.settled_through ||
                    promise->has_in_tail(history.settled_through));
  }
  return std::move(history.writes);
}

void Takeover::request_promises() {
  for (const std::uint32_t slot : group_.get_layout().get_members()) {
    MemberLink& link = group_.get_link(slot);
    MemberProgress& member = members_[slot];
    if (member.promise || member.is_waiting || !link.is_usable()) continue;
    member.is_waiting = true;
    group_.send_request(link, {.type = wire::MessageType::kPromise});
  }
}

SlotSet Takeover::get_promised_slots() const {
  return group_.get_layout().get_members().filter(
      [&](std::uint32_t slot) { return members_[slot].promise.has_value(); });
}

bool Takeover::has_enough_promises() {
  if (!group_.get_layout().is_majority(get_promised_slots())) return false;
  if (get_absent_slots().empty()) return true;
  remaining_promise_deadline_ =
      std::min(remaining_promise_deadline_, group_.get_time() + kRemainingPromiseTimeout);
  if (!group_.filter_slots(get_absent_slots(), &MemberLink::is_healthy).empty() &&
      group_.get_time() < remaining_promise_deadline_) {
    group_.schedule_step(remaining_promise_deadline_);
    return false;
  }
  return can_trust_promises(get_promised_slots()) || request_abandonment();
}

// A store that has lost the end of its log, or that runs from an image, looks as it did after an
// earlier crash. A bare majority may have only that store in common with the last quorum. One more
// promise makes two, so a write is then left out only if two stores have lost it.
bool Takeover::can_trust_promises(SlotSet slots) const {
  const QuorumLayout layout = group_.get_layout();
  return slots.size() > layout.get_copy_count() || layout.is_majority(slots & get_trusted_slots());
}

SlotSet Takeover::get_trusted_slots() const {
  const wire::StripeGrant& grant = group_.get_grant();
  if (grant.may_have_two_copies) return {};
  if (grant.is_progress_complete || grant.capability.is_read_only != 0) return get_promised_slots();
  return get_promised_slots().filter(
      [&](std::uint32_t slot) { return members_[slot].promise->is_confirmed; });
}

// The report names one absent member at a time.
bool Takeover::request_abandonment(Sequence adopted_sequence_max) {
  const LeaseEpoch lease_epoch = group_.get_grant().capability.lease_epoch;
  awaited_member_.reset();
  const SlotSet awaited_slots =
      group_.filter_slots(get_absent_slots(), [&](const MemberLink& link) {
        return std::ranges::count(link.absences, lease_epoch, &wire::AbsentMember::lease_epoch) ==
               0;
      });
  if (awaited_slots.empty()) return true;
  const History history = choose_history();
  const Sequence last_sequence =
      history.tail.empty() ? history.settled_through : history.tail.back().sequence;
  awaited_member_ = {group_.get_link(awaited_slots.front()).member_id, lease_epoch,
                     std::min(last_sequence, adopted_sequence_max)};
  return false;
}

Takeover::History Takeover::choose_history() const {
  History history;
  // A replica of a clone may lack its origin.
  history.settled_through = history.delta_base = group_.get_grant().capability.origin.sequence;
  ViewId highest_view_id{};
  for (const MemberProgress& member : members_) {
    if (!member.promise) continue;
    const Promise& promise = *member.promise;
    history.settled_through = std::max(history.settled_through, promise.settled_through);
    history.delta_base = std::max(history.delta_base, promise.delta_base);
    // The highest view decides, not the longest tail: a longer tail of an older view holds writes
    // that a later holder has already read as absent. Within one view, the longer tail extends the
    // shorter, so preferring it keeps an acknowledged write that one member has lost.
    const bool is_longer =
        !promise.tail.empty() &&
        (history.tail.empty() || promise.tail.back().sequence > history.tail.back().sequence);
    if (promise.accepted_view_id > highest_view_id ||
        (promise.accepted_view_id == highest_view_id && is_longer)) {
      highest_view_id = promise.accepted_view_id;
      history.tail = promise.tail;
    }
  }
  history.settle_through(history.settled_through);
  return history;
}

bool Takeover::read_tail(History& history) {
  while (history.writes.size() < history.tail.size()) {
    const Extent extent = history.tail[history.writes.size()];
    if (extent.kind != ExtentKind::kData) {
      history.writes.push_back({.extent = extent});
      continue;
    }
    switch (request_tail_write(extent)) {
      case TailStep::kWait:
        return false;
      case TailStep::kDrop:
        return true;
      case TailStep::kRestart:
        restart();
        return false;
      case TailStep::kSettle:
        history.settle_through(extent.sequence);
    }
  }
  return true;
}

Takeover::TailStep Takeover::request_tail_write(const Extent& extent) {
  std::vector<ViewId> unreadable_view_ids;
  MemberLink* source = nullptr;
  for (const std::uint32_t slot : group_.get_layout().get_members()) {
    const MemberProgress& member = members_[slot];
    if (!member.promise || !member.promise->has_in_tail(extent.sequence)) continue;
    MemberLink& link = group_.get_link(slot);
    if (member.unreadable_sequence == extent.sequence) {
      unreadable_view_ids.push_back(member.promise->accepted_view_id);
    } else if (source == nullptr || (!source->is_available() && link.is_usable() &&
                                     link.get_health() < Health::kSilent)) {
      source = &link;
    }
  }
  if (source != nullptr) {
    if (!source->is_usable() || source->get_health() >= Health::kSilent) return TailStep::kRestart;
    if (!std::exchange(members_[source->slot].is_waiting, true)) {
      group_.send_request(*source, {.type = wire::MessageType::kReadTail,
                                    .credit = static_cast<std::uint8_t>(extent.block_count),
                                    .request_id = to_integer(extent.sequence)});
    }
    // A member whose disk hangs is not asked for its promise again while it owes this reply.
    const bool is_dispensable = can_trust_promises(get_promised_slots().without(source->slot));
    return !source->is_healthy() && is_dispensable ? TailStep::kRestart : TailStep::kWait;
  }
  // A write that no majority can have was never acknowledged, nor were later ones. While a member
  // is absent, an unconfirmed one may be the third that has had it, so the absent one is awaited.
  const std::uint32_t copy_count = group_.get_layout().get_copy_count();
  const SlotSet absent_slots = get_absent_slots();
  if (unreadable_view_ids.size() + absent_slots.size() < copy_count) {
    if (absent_slots.empty() || get_trusted_slots() == get_promised_slots()) return TailStep::kDrop;
    // Settling it would destroy the blocks' acknowledged data after only two faults.
    if (!group_.get_grant().may_have_two_copies) {
      return request_abandonment(Sequence{to_integer(extent.sequence) - 1}) ? TailStep::kDrop
                                                                            : TailStep::kRestart;
    }
  }
  const bool is_stored_by_quorum = std::ranges::any_of(unreadable_view_ids, [&](ViewId view_id) {
    return std::ranges::count(unreadable_view_ids, view_id) >= copy_count;
  });
  return absent_slots.empty() || is_stored_by_quorum || request_abandonment() ? TailStep::kSettle
                                                                              : TailStep::kRestart;
}

void Takeover::restart() {
  for (MemberProgress& member : members_) member = {.is_waiting = member.is_waiting};
  history_.reset();
  remaining_promise_deadline_ = kNever;
  retry_time_ = group_.get_time() + kRetryDelay;
  group_.schedule_step(retry_time_);
}

void Takeover::handle_reply(MemberLink& link, const wire::Frame& frame) {
  MemberProgress& member = members_[link.slot];
  member.is_waiting = false;
  if (frame.header.type == wire::MessageType::kReadTail) {
    if (history_) handle_tail_write(link, frame, *history_);
    return;
  }
  auto promise = wire::parse_promise(frame);
  if (frame.header.result != wire::Result::kOk || !promise) return group_.penalize_link(link);
  // The history is chosen from one set of promises, so a late one is requested again if needed.
  if (history_) return;
  if (awaited_member_ && awaited_member_->member_id == link.member_id) awaited_member_.reset();
  member.promise = {.settled_through = frame.header.settled_through,
                    .delta_base = frame.header.delta_base,
                    .accepted_view_id = promise->status.accepted_view_id,
                    .tail = std::move(promise->tail),
                    .is_confirmed = promise->status.is_confirmed != 0};
}

void Takeover::handle_tail_write(MemberLink& link, const wire::Frame& frame, History& history) {
  if (history.writes.size() == history.tail.size()) return;
  const Extent& extent = history.tail[history.writes.size()];
  if (Sequence{frame.header.request_id} != extent.sequence) return;

  wire::ReceivedBlocks blocks;
  if (frame.header.result == wire::Result::kCorrupt) {
    members_[link.slot].unreadable_sequence = extent.sequence;
  } else if (frame.header.result != wire::Result::kOk ||
             frame.get_block_count() != extent.block_count ||
             !wire::parse_blocks(frame, extent.block_count, blocks)) {
    group_.penalize_link(link);
  } else {
    Write& write = history.writes.emplace_back();
    write.extent = extent;
    write.data = buffer_pool_.copy(frame.data);
    for (std::uint32_t index = 0; index < extent.block_count; ++index) {
      write.checksums[index] = blocks[index].info.checksum;
    }
  }
}

void Takeover::handle_reset(const MemberLink& link) {
  if (link.slot != kCandidateSlot) members_[link.slot].is_waiting = false;
}

}  // namespace keel::replication
