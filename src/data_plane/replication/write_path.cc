#include "data_plane/replication/write_path.h"

#include <algorithm>

#include "data_plane/qos/arrival_curve.h"

namespace keel::replication {
namespace {

// How long a member's report that it is full is believed.
constexpr Duration kFullReportLifetime = 10ms;
// A store frees a trim's blocks with its next checkpoint, which starts within a second. A write
// that follows the trim waits for that.
constexpr Duration kTrimReclaimTimeout = 1500ms;
// A write waits this long for a full witness while no replica is catching up, which covers the
// restart of a node.
constexpr Duration kFullWitnessTimeout = 30s;

bool is_conforming_write(const StripeOperation& operation) {
  return operation.is_conforming() && operation.write.extent.kind == ExtentKind::kData;
}

bool is_large_conforming_write(const StripeOperation& operation) {
  return is_conforming_write(operation) &&
         operation.write.extent.block_count > qos::ArrivalCurve::kSmallBlockCountMax;
}

}  // namespace

WritePath::WritePath(StripeGroup& group, Recovery& recovery, Bypass& bypass,
                     ReadConfirmer& confirmer)
    : group_(group),
      recovery_(recovery),
      bypass_(bypass),
      confirmer_(confirmer),
      last_assigned_(get_first_of_epoch<Sequence>(group.get_grant().capability.lease_epoch)) {
  refused_sequences_.fill(kNoRefusal);
}

void WritePath::adopt_writes(std::vector<Write> writes) {
  const wire::StripeGrant& grant = group_.get_grant();
  snapshots_through_ = grant.last_snapshot_id == SnapshotId{} ? grant.capability.origin.sequence
                                                              : group_.get_settled_through();
  for (Write& write : writes) {
    ++unsettled_write_count_;
    unsettled_block_count_ += write.extent.get_data_block_count();
    adopted_.emplace_back().write = std::move(write);
    unsettled_.push_back(adopted_.back());
  }
}

bool WritePath::has_sequences_left() const {
  return (to_integer(last_assigned_) & kEpochCounterMax) != kEpochCounterMax;
}

qos::Priority WritePath::get_waiting_priority() const {
  if (is_idle()) return qos::Priority::kBulk;
  return (queued_.empty() ? unsettled_ : queued_).back().priority;
}

bool WritePath::fits_tail(std::span<const Write> writes) const {
  std::uint64_t block_count = unsettled_block_count_;
  for (const Write& write : writes) block_count += write.extent.get_data_block_count();
  return unsettled_write_count_ + writes.size() <= kTailWriteCountMax &&
         block_count <= kTailBlockCountMax;
}

bool WritePath::is_delayed_only_by(std::uint32_t slot) const {
  if (unsettled_.empty()) return true;
  const auto median = std::next(unsettled_.begin(), (unsettled_write_count_ - 1) / 2);
  return std::ranges::all_of(group_.get_quorum().get_members().without(slot),
                             [&](std::uint32_t other_slot) {
                               return stored_through_[other_slot] >= median->write.extent.sequence;
                             });
}

bool WritePath::start_next() {
  if (queued_.empty() || !has_sequences_left()) return false;
  if (queued_.front().is_conforming()) recovery_.abandon_stalled_sync();
  if (!has_window(queued_.front()) && !promote_small_write()) {
    group_.schedule_future_step(queued_.front().get_reservation_time());
    return false;
  }
  StripeOperation& operation = queued_.front();
  Extent& extent = operation.write.extent;
  // A marker changes nothing that a previous holder can read.
  if (!is_exclusive_ && extent.kind != ExtentKind::kSnapshot) return false;
  if (!bypass_.admits_write(operation.is_conforming())) return false;
  const SlotSet slots = group_.get_quorum().get_slots();
  for (const std::uint32_t slot : slots) {
    MemberLink& link = group_.get_link(slot);
    if (!link.is_full) continue;
    if (!link.has_space_for(extent)) return handle_full_member(link);
    // A full member has no room for a window of trims.
    if (extent.kind == ExtentKind::kTrim && !unsettled_.empty()) return false;
  }

  const Sequence previous_sequence =
      unsettled_.empty() ? group_.get_settled_through() : unsettled_.back().write.extent.sequence;
  if (extent.kind == ExtentKind::kData) witness_wait_start_ = kNever;
  extent.sequence = last_assigned_ = get_successor(last_assigned_);
  operation.send_time = group_.get_time();
  confirmer_.record_write_send(operation);
  unsettled_.push_back(take_front(queued_));
  ++unsettled_write_count_;
  unsettled_block_count_ += extent.get_data_block_count();
  const wire::Flags flags = operation.take_cap_flags();
  const bool is_reserved = operation.charge_reservation(group_.get_time());
  std::uint32_t sent_count = 0;
  for (const std::uint32_t slot : slots) {
    // A member counts half of a write against the caps, so only the first two count it.
    group_.send_write(group_.get_link(slot),
                      {.type = wire::MessageType::kAppend,
                       .is_reserved = is_reserved,
                       .flags = ++sent_count <= 2 ? flags : 0,
                       .priority = operation.priority,
                       .slack_us = operation.slack_us},
                      operation.write, previous_sequence);
  }
  return true;
}

// The members may be throttling the large writes, and stop when a small one arrives behind them. So
// one small write may exceed the credit. See
// journal/bugs/small-writes-wait-behind-throttled-write.md.
bool WritePath::promote_small_write() {
  if (unsettled_.empty() || !is_large_conforming_write(unsettled_.back())) return false;
  const auto next = std::find_if_not(queued_.begin(), queued_.end(), is_large_conforming_write);
  return next != queued_.end() && is_conforming_write(*next) &&
         has_window(*next, /*exceeds_credit=*/true) && move_to_front(*next);
}

bool WritePath::move_to_front(StripeOperation& operation) {
  const Extent& extent = operation.write.extent;
  const auto position = queued_.iterator_to(operation);
  const auto overlaps_extent = [&](const StripeOperation& earlier) {
    return earlier.write.extent.first_block < extent.get_end_block() &&
           extent.first_block < earlier.write.extent.get_end_block();
  };
  if (std::any_of(queued_.begin(), position, overlaps_extent)) return false;
  queued_.splice(queued_.begin(), queued_, position);
  return true;
}

bool WritePath::has_window(const StripeOperation& operation, bool exceeds_credit) const {
  const Extent& extent = operation.write.extent;
  const bool is_reserved = operation.get_reservation_time() <= group_.get_time();
  const bool is_prompt =
      is_reserved || (operation.is_conforming() && !is_large_conforming_write(operation));
  const auto has_credit = [&](std::uint32_t slot) {
    const transport::Channel& channel = group_.get_link(slot).channel;
    if (exceeds_credit) return channel.is_open();
    return channel.has_credit(is_reserved) && (is_prompt || !channel.is_congested());
  };
  // A member that is catching up paces the writes too, or it might never finish.
  const MemberLink* const forward_target = recovery_.get_forward_target();
  return unsettled_write_count_ < kTailWriteCountMax &&
         unsettled_block_count_ + extent.get_data_block_count() <= kTailBlockCountMax &&
         std::ranges::all_of(group_.get_quorum().get_slots(), has_credit) &&
         (forward_target == nullptr || forward_target->channel.has_credit());
}

// Space is checked before a write has a sequence, because withdrawing it takes a view change.
// Members keep room for the writes that are already in flight.
bool WritePath::handle_full_member(MemberLink& link) {
  const TimePoint expiry_time = link.reply_time + kFullReportLifetime;
  if (group_.get_time() >= expiry_time) {
    group_.send_renewal(link);
    return false;
  }
  // A full witness empties when the stale replicas rejoin, so the write waits, unless one of those
  // has no space either.
  const bool is_witness = link.is_witness;
  for (const std::uint32_t slot : group_.get_quorum().get_excluded_replicas()) {
    MemberLink& excluded = group_.get_link(slot);
    if (is_witness && excluded.is_full && excluded.is_available())
      return handle_full_member(excluded);
  }
  // The timeout starts again during a sync, so that it covers the pause before the next one.
  if (is_witness && (witness_wait_start_ == kNever || recovery_.get_forward_target() != nullptr))
    witness_wait_start_ = group_.get_time();
  const bool awaits_rejoin =
      is_witness && group_.get_time() - witness_wait_start_ < kFullWitnessTimeout;
  if (awaits_rejoin || link.is_reclaiming() ||
      group_.get_time() < last_trim_time_ + kTrimReclaimTimeout) {
    group_.schedule_step(expiry_time);
    return promote_trim();
  }
  // Writes complete in order, so that a read behind this one has no earlier write to wait for.
  if (!unsettled_.empty()) return promote_trim();
  take_front(queued_).on_completion(StatusCode::kNoSpace, qos::Phase::kWeight);
  return true;
}

bool WritePath::promote_trim() {
  const auto trim = std::find_if(queued_.begin(), queued_.end(), [&](const auto& operation) {
    return std::ranges::all_of(group_.get_quorum().get_slots(), [&](std::uint32_t slot) {
      return group_.get_link(slot).has_space_for(operation.write.extent);
    });
  });
  return trim != queued_.end() && move_to_front(*trim);
}

// A member needs no space to stage a write of its tail, so it lacks one that it refuses, unless it
// has settled it. A store that is not full is only waiting for its file to grow.
void WritePath::record_refusal(std::uint32_t slot, const wire::FrameHeader& reply) {
  has_refusal_ = true;
  const Sequence sequence{reply.request_id};
  if (reply.type == wire::MessageType::kStage && slot != kCandidateSlot &&
      (reply.flags & wire::kFlagFull) != 0 &&
      sequence > std::max(reply.settled_through, reply.delta_base)) {
    refused_sequences_[slot] = std::min(refused_sequences_[slot], sequence);
  }
}

// One member of any majority has each acknowledged write and all earlier ones.
Sequence WritePath::find_unacknowledged_sequence() const {
  auto sequences = refused_sequences_;
  std::ranges::sort(sequences);
  return sequences[group_.get_layout().get_copy_count() - 1];
}

// A withdrawn write fails or is sequenced again only once the quorum has accepted the view,
// after which no takeover adopts its old sequence. An adopted write stays if it may have been
// acknowledged.
void WritePath::begin_view() {
  stored_through_ = {};
  if (group_.get_quorum().is_clean()) witness_wait_start_ = kNever;
  if (!std::exchange(has_refusal_, false)) return;
  const Sequence unacknowledged_sequence = find_unacknowledged_sequence();
  while (!unsettled_.empty()) {
    StripeOperation& operation = unsettled_.back();
    const Sequence sequence = operation.write.extent.sequence;
    const bool is_adopted = get_epoch(sequence) != get_epoch(last_assigned_);
    if (is_adopted && sequence < unacknowledged_sequence) break;
    unsettled_.pop_back();
    --unsettled_write_count_;
    unsettled_block_count_ -= operation.write.extent.get_data_block_count();
    is_adopted ? adopted_.pop_back() : queued_.push_front(operation);
  }
}

void WritePath::record_stored(std::uint32_t slot, Sequence last_sequence) {
  stored_through_[slot] = std::max(stored_through_[slot], last_sequence);
}

void WritePath::acknowledge_writes(MemberId reply_member_id, qos::Phase phase,
                                   const wire::ShardTimes& shard_times) {
  const SlotSet slots = group_.get_quorum().get_slots();
  Sequence stored_by_all = stored_through_[slots.front()];
  for (const std::uint32_t slot : slots)
    stored_by_all = std::min(stored_by_all, stored_through_[slot]);
  bool has_trimmed = false;
  while (!unsettled_.empty() && unsettled_.front().write.extent.sequence <= stored_by_all) {
    StripeOperation& operation = take_front(unsettled_);
    --unsettled_write_count_;
    unsettled_block_count_ -= operation.write.extent.get_data_block_count();
    group_.settle_write(operation.write.extent.sequence);
    bypass_.record_settled_write(operation.write);
    has_trimmed |= operation.write.extent.kind == ExtentKind::kTrim;
    if (operation.write.extent.kind == ExtentKind::kSnapshot)
      snapshots_through_ = group_.get_settled_through();
    recovery_.forward_write(operation.write, snapshots_through_);
    confirmer_.record_settled_write(operation);
    operation.reply_member_id = reply_member_id;
    operation.shard_times = shard_times;
    operation.on_completion(StatusCode::kOk, phase);
  }
  if (!has_trimmed) return;
  last_trim_time_ = group_.get_time();
  // A trim frees nothing until the members know that it is settled.
  if (!unsettled_.empty()) return;
  for (const std::uint32_t slot : slots)
    group_.send_renewal(group_.get_link(slot), wire::kFlagCommit);
}

void WritePath::clear() {
  queued_.clear();
  unsettled_.clear();
}

}  // namespace keel::replication
