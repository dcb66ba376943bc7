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

}  // namespace

std::optional<std::uint32_t> Bypass::find_stalled_replica() const {
  const std::uint32_t stalled_slot =
      group_.get_link(0).get_health() > group_.get_link(1).get_health() ? 0 : 1;
  const wire::StripeGrant& grant = group_.get_grant();
  if (!is_stalled(group_.get_link(stalled_slot)) || !group_.get_pair().is_clean() ||
      grant.capability.has_candidate() || grant.avoided_slot) {
    return std::nullopt;
  }
  for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot) {
    const MemberLink& link = group_.get_link(slot);
    if (!link.is_usable() || link.is_slow() || link.is_full) return std::nullopt;
    if (slot != stalled_slot && !link.is_healthy()) return std::nullopt;
  }
  return stalled_slot;
}

bool Bypass::can_avoid_stalled_witness() const {
  return is_active() && !group_.get_pair().is_clean() &&
         group_.get_link(wire::kWitnessSlot).get_health() == Health::kStalled &&
         group_.is_usable(group_.make_pair(wire::kWitnessSlot)) &&
         !is_stalled(group_.get_link(0)) && !is_stalled(group_.get_link(1));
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
std::optional<Pair> Bypass::choose_return_pair(int unsettled_write_count) {
  const TimePoint now = group_.get_time();
  const TimePoint end_time = start_time_ + kReportDelay;
  if (is_stalled(group_.get_link(slot_))) {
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
    return group_.make_pair(wire::kWitnessSlot);
  }
  return std::nullopt;
}

bool Bypass::has_failed(bool tolerates_silence) const {
  if (!is_active()) return false;
  const MemberLink& replica = group_.get_link(slot_);
  // After a long silence, all busy stripes would wait for their replays at once. A sync instead
  // runs beside the I/O.
  const bool is_tolerated =
      replica.get_health() == Health::kSilent
          ? tolerates_silence && missed_block_count_ < kShortReplayBlockCountMax
          : replica.is_healthy();
  return !replica.is_usable() || !is_tolerated || replica.is_slow();
}

void Bypass::handle_proposed_view() {
  if (!group_.get_pair().is_clean()) slot_ = group_.get_pair().excluded_slot;
}

void Bypass::handle_accepted_view() {
  return_time_ = kNever;
  if (group_.get_pair().is_clean()) stop();
}

void Bypass::stop() {
  missed_writes_.reset();
  missed_block_count_ = 0;
}

}  // namespace keel::replication
