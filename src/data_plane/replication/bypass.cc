#include "data_plane/replication/bypass.h"

#include <algorithm>

#include "common/base/assert.h"

namespace keel::replication {
namespace {

// I/O waits for the replay, and the missed and the unsettled writes must fit in one tail.
constexpr std::uint32_t kMissedBlockCountMax = kTailWriteCountMax / 2;
// This leaves room for a credit window of writes that are already in flight.
constexpr std::uint32_t kShortReplayBlockCountMax = 64;
// A view change sends the unsettled writes again, so a return lets all but these few settle first.
constexpr int kRestagedWriteCountMax = 4;

bool is_stalled(const MemberLink& link) {
  return link.get_health() == Health::kStalled || link.get_health() == Health::kSilent;
}

bool is_ready(const MemberLink& link) {
  return link.is_usable() && !link.is_slow() && !link.is_full;
}

}  // namespace

std::optional<std::uint32_t> Bypass::find_stalled_replica() const {
  const SlotSet replica_slots = group_.get_layout().get_replicas();
  const SlotSet stalled_slots = group_.filter_slots(replica_slots, is_stalled);
  const wire::StripeGrant& grant = group_.get_grant();
  if (stalled_slots.empty() || !group_.get_quorum().is_clean() ||
      grant.capability.has_candidate() || grant.leaving_slots || grant.avoided_slot ||
      list_ready_witnesses().empty()) {
    return std::nullopt;
  }
  const std::uint32_t stalled_slot = std::ranges::max(stalled_slots, {}, [&](std::uint32_t slot) {
    return std::pair{group_.get_link(slot).get_health(), slot};
  });
  for (const std::uint32_t slot : replica_slots) {
    const MemberLink& link = group_.get_link(slot);
    if (!is_ready(link) || (slot != stalled_slot && !link.is_healthy())) return std::nullopt;
  }
  return stalled_slot;
}

std::optional<std::uint32_t> Bypass::find_stalled_witness() const {
  if (!is_active() || !group_.is_usable(group_.make_clean_quorum()) ||
      !group_.filter_slots(group_.get_layout().get_replicas(), is_stalled).empty())
    return std::nullopt;
  const auto is_only_stalled = [](const MemberLink& link) {
    return link.get_health() == Health::kStalled;
  };
  return group_.filter_slots(group_.get_quorum().get_witnesses(), is_only_stalled).find_first();
}

Quorum Bypass::make_quorum_without(std::uint32_t stalled_slot) const {
  if (group_.get_link(stalled_slot).is_witness) return group_.make_clean_quorum();
  const std::uint32_t witness_slot =
      std::ranges::min(list_ready_witnesses(), {},
                       [&](std::uint32_t slot) { return group_.get_link(slot).get_health(); });
  return group_.make_quorum(
      group_.get_layout().get_replicas().without(stalled_slot).with(witness_slot));
}

SlotSet Bypass::list_ready_witnesses() const {
  return group_.filter_slots(group_.get_layout().get_witnesses(), [](const MemberLink& link) {
    return is_ready(link) && link.is_healthy();
  });
}

void Bypass::start() {
  KEEL_ASSERT(!is_active() && group_.get_delta_base() == group_.get_settled_through());
  missed_writes_ = std::make_shared<MissedWrites>();
  start_time_ = group_.get_time();
  return_time_ = kNever;
  ++start_count_;
}

void Bypass::record_settled_write(const Write& write) {
  if (!is_active()) return;
  missed_writes_->push_back(
      {write.extent, buffer_pool_.copy(write.data.get_bytes()), write.checksums});
  missed_block_count_ += std::max(write.extent.get_data_block_count(), 1U);
  if (missed_block_count_ >= kShortReplayBlockCountMax || is_return_due())
    group_.schedule_step(group_.get_time());
}

bool Bypass::admits_write(bool is_conforming) const {
  return !is_return_due() &&
         missed_block_count_ < (is_conforming ? kMissedBlockCountMax : kShortReplayBlockCountMax);
}

// The replays of all stripes are spread over as long as the stall has lasted. They then reach the
// replica at about the rate at which it missed the writes.
std::optional<Quorum> Bypass::choose_return_quorum(int unsettled_write_count) {
  const TimePoint now = group_.get_time();
  const TimePoint end_time = start_time_ + kReportDelay;
  if (!group_.filter_slots(slots_, is_stalled).empty()) {
    return_time_ = kNever;
  } else if (missed_block_count_ >= kShortReplayBlockCountMax || now >= end_time) {
    return_time_ = now;
  } else if (return_time_ == kNever) {
    return_time_ =
        now + draw_duration(group_.get_random(), std::min(now - start_time_, (end_time - now) / 2));
  }
  if (!is_return_due()) {
    group_.schedule_step(return_time_);
  } else if (unsettled_write_count <= kRestagedWriteCountMax) {
    budget_.record_messages(static_cast<int>(missed_writes_->size()));
    return group_.make_clean_quorum();
  }
  return std::nullopt;
}

bool Bypass::has_failed(bool tolerates_silence) const {
  if (!is_active()) return false;
  return std::ranges::any_of(slots_, [&](std::uint32_t slot) {
    const MemberLink& replica = group_.get_link(slot);
    // After a long silence, all busy stripes would wait for their replays at once. A sync instead
    // runs beside the I/O.
    const bool is_tolerated =
        replica.get_health() == Health::kSilent
            ? tolerates_silence && missed_block_count_ < kShortReplayBlockCountMax
            : replica.is_healthy();
    return !replica.is_usable() || !is_tolerated || replica.is_slow();
  });
}

void Bypass::handle_proposed_view() {
  if (!group_.get_quorum().is_clean()) slots_ = group_.get_quorum().get_excluded_replicas();
}

void Bypass::handle_accepted_view() {
  return_time_ = kNever;
  if (group_.get_quorum().is_clean()) stop();
}

void Bypass::stop() {
  missed_writes_.reset();
  missed_block_count_ = 0;
}

}  // namespace keel::replication
