#include "data_plane/replication/recovery.h"

#include <algorithm>
#include <functional>

#include "data_plane/wire/corruption_id.h"

namespace keel::replication {
namespace {

// The delay between a failover and the rejoin doubles while failovers recur.
constexpr Duration kRejoinDelayMin = 50ms;
constexpr Duration kRejoinDelayMax = 8s;
constexpr Duration kStablePeriod = 10s;
// Spreads the handshakes of the many stripes that see one node return.
constexpr Duration kStartJitter = 100ms;

// After a sync this small, the last one takes a few round trips, and I/O can wait for it.
constexpr std::uint64_t kShortSyncExtentCount = 512;
constexpr std::uint64_t kShortSyncBlockCount = 64;
// If syncs do not get shorter, try the view change anyway: the holder abandons a slow one.
constexpr std::uint32_t kSyncCountMax = 16;

// A member that is catching up paces the writes, so it may be slow only if the quorum is no better.
bool can_sync(const StripeGroup& group, const MemberLink& link) {
  return link.is_available() &&
         (!link.is_slow() || group.count_defects(group.get_quorum()).recently_slow_count > 0);
}

}  // namespace

std::optional<Quorum> Recovery::restore_redundancy() {
  if (target_ != nullptr && !can_sync(group_, *target_)) abandon_sync();
  const wire::Capability& capability = group_.get_grant().capability;
  const std::uint32_t replaced_slot = capability.replaced_slot;
  SlotSet stale_slots = list_stale_slots();
  if (const std::optional<SlotSet> leaving_slots = group_.get_grant().leaving_slots) {
    if (const auto smaller = remove_copy(*leaving_slots)) return smaller;
    return rejoin_member(stale_slots - *leaving_slots);
  }
  removal_round_.reset();
  // A member that is being replaced stays out, but one that has failed since the request returns.
  if (group_.is_swap_requested()) return rejoin_member(stale_slots.without(replaced_slot));

  const Quorum quorum = group_.get_quorum();
  const std::optional<std::uint32_t> avoided_slot = group_.get_grant().avoided_slot;
  // Writes wait for a full witness that the quorum needs, and only a rejoin empties it.
  const SlotSet full_slots = group_.filter_slots(quorum.get_witnesses(), &MemberLink::is_full);
  if (!full_slots.empty()) {
    if (const auto smaller = exclude_member(full_slots.front())) return smaller;
  } else if (avoided_slot) {
    stale_slots.erase(*avoided_slot);
    if (target_ != nullptr && target_->slot == avoided_slot) abandon_sync();
  }

  if (capability.has_candidate() && can_sync(group_, group_.get_link(kCandidateSlot))) {
    if (group_.get_layout().is_witness(replaced_slot)) {
      if (const auto smaller = exclude_member(replaced_slot)) return smaller;
      if (!quorum.contains(replaced_slot)) replace_witness();
      stale_slots.erase(replaced_slot);
    } else if (may_replace_replica(replaced_slot, stale_slots)) {
      return replace_replica(replaced_slot);
    }
  }
  if (avoided_slot) {
    if (const auto other = exclude_member(*avoided_slot, list_ready_witnesses())) return other;
  }
  return rejoin_member(stale_slots);
}

SlotSet Recovery::list_stale_slots() const {
  const Quorum quorum = group_.get_quorum();
  if (quorum.is_clean()) return {};
  return group_.filter_slots(quorum.get_excluded_members(), [](const MemberLink& link) {
    return !link.is_witness || !link.is_full;
  });
}

SlotSet Recovery::list_ready_witnesses() const {
  return group_.filter_slots(group_.get_layout().get_witnesses(), [&](const MemberLink& witness) {
    return can_sync(group_, witness) && !witness.is_full;
  });
}

MemberLink* Recovery::find_rejoining_member(SlotSet slots) const {
  slots = group_.filter_slots(slots, std::bind_front(can_sync, std::cref(group_)));
  if (slots.empty()) return nullptr;
  return target_ != nullptr && slots.contains(target_->slot) ? target_
                                                             : &group_.get_link(slots.front());
}

std::uint32_t Recovery::choose_source_slot(std::uint32_t slot) const {
  return std::ranges::min(
      group_.get_quorum().get_replicas().without(slot), {},
      [&](std::uint32_t option) { return group_.get_link(option).has_corrupt_blocks; });
}

std::optional<Quorum> Recovery::exclude_member(std::uint32_t slot, SlotSet witness_slots) const {
  const Quorum quorum = group_.get_quorum();
  if (!quorum.contains(slot)) return std::nullopt;
  const SlotSet slots =
      quorum.get_members().without(slot) | (quorum.is_clean() ? witness_slots : SlotSet{});
  if (!group_.get_layout().is_majority(slots)) return std::nullopt;
  return group_.make_quorum(slots);
}

// A witness needs no sync. But until its first promise is durable, a crash removes it from its
// disk, and only the controller's records could create it again.
void Recovery::replace_witness() {
  MemberLink& candidate = group_.get_link(kCandidateSlot);
  candidate.has_promised() ? group_.request_swap() : group_.send_renewal(candidate);
}

// The leaving replica may have the only good copy of a block, so it must have been asked for that.
// It then leaves the quorum. That view shows that the other replicas are still alive, and tells a
// restore which of them stay.
std::optional<Quorum> Recovery::remove_copy(SlotSet leaving_slots) {
  const QuorumLayout layout = group_.get_layout();
  const Quorum quorum = group_.get_quorum();
  const SlotSet remaining_slots =
      layout.get_members() - leaving_slots - group_.get_grant().given_up_slots;
  const SlotSet replica_slots = remaining_slots & layout.get_replicas();
  if (!(replica_slots - quorum.get_slots()).empty() ||
      (remaining_slots & quorum.get_slots()).size() < kCopyCountMin)
    return std::nullopt;
  if (group_.filter_slots(replica_slots, &MemberLink::has_corrupt_blocks).empty()) {
    removal_round_.reset();
  } else {
    if (!removal_round_) removal_round_ = repair_.get_round_number();
    if (!repair_.is_exhausted(*removal_round_)) return std::nullopt;
  }
  // Without a witness, a majority needs the leaving replica.
  if (quorum.contains(leaving_slots.front()) && remaining_slots != replica_slots)
    return exclude_member(leaving_slots.front(), list_ready_witnesses());
  group_.request_swap();
  return std::nullopt;
}

// The rejoin of another member is shorter, so it goes first. It does not interrupt the candidate,
// because it may fail each time.
bool Recovery::may_replace_replica(std::uint32_t replaced_slot, SlotSet stale_slots) const {
  const Quorum quorum = group_.get_quorum();
  if (quorum.contains(replaced_slot) &&
      (group_.get_grant().avoided_slot ||
       !exclude_member(replaced_slot, group_.get_layout().get_witnesses())))
    return false;
  return target_ == &group_.get_link(kCandidateSlot) ||
         find_rejoining_member(stale_slots.without(replaced_slot)) == nullptr;
}

std::optional<Quorum> Recovery::replace_replica(std::uint32_t replaced_slot) {
  const std::uint32_t source_slot = choose_source_slot(replaced_slot);
  if (!continue_sync(group_.get_link(kCandidateSlot), source_slot)) return std::nullopt;
  // The swap deletes the replaced member, which may have the only good copy of a block.
  if (group_.get_link(source_slot_).has_corrupt_blocks && !repair_.is_exhausted(sync_round_))
    return std::nullopt;
  if (group_.get_quorum().contains(replaced_slot)) {
    return exclude_member(replaced_slot, group_.filter_slots(group_.get_layout().get_witnesses(),
                                                             &MemberLink::is_available));
  }
  if (synced_through_ >= swap_sequence_min_) {
    group_.request_swap();
  } else {
    start_next_sync(source_slot);
  }
  return std::nullopt;
}

std::optional<Quorum> Recovery::rejoin_member(SlotSet stale_slots) {
  MemberLink* const member = find_rejoining_member(stale_slots);
  if (member == nullptr) return std::nullopt;
  const std::uint32_t source_slot = choose_source_slot(member->slot);
  const SlotSet quorum_slots = group_.get_quorum().get_members();
  // Its stale tail may occupy the space. Member::discard_stale_tail needs a view_id between the
  // replica's accepted one and the present one, which repeating the view provides.
  if (is_sync_refused_ && repeated_view_id_ != group_.get_view_id()) {
    repeated_view_id_ = get_successor(group_.get_view_id());
    return group_.make_quorum(quorum_slots);
  }
  if (std::exchange(is_sync_refused_, false)) group_.send_renewal(*member, wire::kFlagExcluded);
  if (!continue_sync(*member, source_slot)) return std::nullopt;
  const bool is_short = last_sync_.listed_extent_count <= kShortSyncExtentCount &&
                        last_sync_.pulled_block_count <= kShortSyncBlockCount;
  if (is_short || sync_count_ >= kSyncCountMax)
    return group_.make_quorum(quorum_slots.with(member->slot));
  start_next_sync(source_slot);
  return std::nullopt;
}

bool Recovery::continue_sync(MemberLink& target, std::uint32_t source_slot) {
  if (target_ == &target) return !is_syncing_;
  if (target_ != nullptr) abandon_sync();
  const TimePoint now = group_.get_time();
  if (start_time_ == TimePoint{})
    start_time_ = now + draw_duration(group_.get_random(), kStartJitter);
  const TimePoint start_time = std::max(start_time_, stable_time_ - kStablePeriod);
  if (now < start_time) {
    group_.schedule_step(start_time);
  } else {
    start_time_ = {};
    target_ = &target;
    forwards_.restart(group_.get_settled_through());
    start_next_sync(source_slot);
  }
  return false;
}

void Recovery::start_next_sync(std::uint32_t source_slot) {
  is_syncing_ = true;
  send_sync(*target_, source_slot, 0);
}

void Recovery::send_sync(MemberLink& target, std::uint32_t source_slot, wire::Flags flags) {
  source_slot_ = source_slot;
  const MemberId source_id = group_.get_link(source_slot).member_id;
  if (std::exchange(source_id_, source_id) != source_id) corrupt_block_ = wire::kNoBlock;
  wire::PullRequest request = repair_.make_pull_request(target, source_slot);
  if (&target == target_) request.forwarded_range = forwards_.get_stored_range();
  if (repair_.is_exhausted(corruption_round_)) {
    request.lost_block = corrupt_block_;
    request.lost_corruption_id = corruption_id_;
  }
  group_.send_request(
      target, {.type = wire::MessageType::kSync, .flags = flags, .request_id = ++sync_request_id_},
      {get_object_bytes(request)});
}

const ForwardTracker* Recovery::find_complete_forwards(const MemberLink& link) const {
  const bool is_complete = &link == target_ && link.slot != kCandidateSlot && !is_syncing_ &&
                           synced_through_ >= forwards_.get_stored_range().after_sequence;
  return is_complete ? &forwards_ : nullptr;
}

void Recovery::forward_write(const Write& write, Sequence snapshots_through) {
  if (target_ == nullptr) return;
  const Sequence sequence = write.extent.sequence;
  if (write.extent.kind == ExtentKind::kSnapshot) return forwards_.restart(sequence);
  forwards_.record_request(write);
  group_.send_write(*target_,
                    {.type = wire::MessageType::kForward, .request_id = to_integer(sequence)},
                    write, snapshots_through);
}

// The next sync copies a write that was refused.
void Recovery::handle_forward_reply(const MemberLink& link, const wire::FrameHeader& header) {
  if (&link == target_)
    forwards_.record_reply(Sequence{header.request_id}, header.result == wire::Result::kOk);
}

bool Recovery::handle_sync_reply(const wire::Frame& frame) {
  if (frame.header.request_id != sync_request_id_) return false;
  const auto reply = wire::read_body<wire::PullReply>(frame).value_or(wire::PullReply{});
  if (frame.header.result == wire::Result::kCorrupt) {
    group_.get_link(source_slot_).has_corrupt_blocks = true;
    if (reply.corrupt_block != wire::kNoBlock &&
        (corrupt_block_ == wire::kNoBlock ||
         !wire::is_covered_by(reply.corruption_id, corruption_id_))) {
      corrupt_block_ = reply.corrupt_block;
      corruption_id_ = reply.corruption_id;
      corruption_round_ = repair_.get_round_number();
    }
  } else if (frame.header.result == wire::Result::kOk) {
    corrupt_block_ = wire::kNoBlock;
  } else if (frame.header.result == wire::Result::kSourceFailed) {
    // Only an unanswered request reveals a silent source, and a clone may wait for this stripe.
    group_.send_renewal(group_.get_link(source_slot_));
  }
  is_syncing_ = false;
  is_sync_refused_ = frame.header.result == wire::Result::kNoSpace && target_ != nullptr &&
                     group_.get_layout().is_replica(target_->slot);
  if (frame.header.result != wire::Result::kOk) {
    abandon_sync();
  } else if (target_ != nullptr) {
    ++sync_count_;
    sync_round_ = repair_.get_round_number();
    last_sync_ = reply;
    synced_through_ = frame.header.settled_through;
  }
  return true;
}

void Recovery::abandon_sync() {
  target_ = nullptr;
  forwards_.restart(group_.get_settled_through());
  is_syncing_ = false;
  sync_count_ = 0;
  ++sync_request_id_;
}

bool Recovery::awaits_repair(Quorum quorum) const {
  return repair_.is_running() && corrupt_block_ != wire::kNoBlock &&
         !repair_.is_exhausted(corruption_round_) && quorum.contains(source_slot_);
}

void Recovery::handle_failover() {
  const TimePoint now = group_.get_time();
  rejoin_delay_ =
      now < stable_time_ ? std::min(2 * rejoin_delay_, kRejoinDelayMax) : kRejoinDelayMin;
  stable_time_ = now + rejoin_delay_ + kStablePeriod;
}

void Recovery::handle_reset(const MemberLink& link) {
  if (&link == target_) abandon_sync();
  if (link.member_id == source_id_) corrupt_block_ = wire::kNoBlock;  // It may have restarted.
}

}  // namespace keel::replication
