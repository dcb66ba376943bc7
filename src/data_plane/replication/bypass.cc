#include "data_plane/replication/bypass.h"

#include <algorithm>

#include "common/base/assert.h"

namespace keel::replication {
namespace {

// Two view changes and the witness's renewal.
constexpr unsigned kRequestsPerBypass = 8;
// I/O waits for the replay, and the missed and the unsettled writes must fit in one tail.
constexpr std::uint32_t kMissedBlockCountMax = kTailWriteCountMax / 2;
// Leaves room for a credit window of bulk writes that are already in flight.
constexpr std::uint32_t kMissedBulkBlockCountMax = 64;
constexpr Duration kRetryInterval = 500us;

}  // namespace

bool Bypass::try_start(std::uint32_t slot, qos::Priority priority) {
  KEEL_ASSERT(!is_active() && group_.delta_base == group_.settled_through);
  const TimePoint now = group_.get_time();
  const wire::StripeGrant& grant = group_.get_grant();
  if (grant.capability.has_candidate() || grant.avoided_slot) return false;
  unsigned late_count = 0;
  for (std::uint32_t member_slot = 0; member_slot < wire::kMemberCount; ++member_slot) {
    const MemberLink& link = group_.get_link(member_slot);
    if (!link.is_available(now) || link.is_slow() || link.is_full) return false;
    late_count += link.is_late() ? 1 : 0;
  }
  if (late_count > 1 || !budget_.take_requests(kRequestsPerBypass)) {
    group_.step_at(now + kRetryInterval);
    return false;
  }
  missed_writes_ = std::make_shared<MissedWrites>();
  slot_ = slot;
  priority_ = priority;
  end_time_ = now + kDurationMax;
  ++start_count_;
  return true;
}

void Bypass::record_settled_write(const Write& write) {
  if (!is_active()) return;
  missed_writes_->push_back(
      {write.extent, buffer_pool_.copy(write.data.get_bytes()), write.checksums});
  missed_block_count_ += std::max(write.extent.get_data_block_count(), 1U);
  if (has_failed()) group_.step_at(group_.get_time());
}

bool Bypass::admits_bulk_writes() const { return missed_block_count_ < kMissedBulkBlockCountMax; }

std::optional<Pair> Bypass::choose_return_pair() const {
  if (!group_.get_link(slot_).is_late()) return group_.make_pair(wire::kWitnessSlot);
  group_.step_at(end_time_);
  return std::nullopt;
}

bool Bypass::has_failed() const {
  if (!is_active()) return false;
  const TimePoint now = group_.get_time();
  const MemberLink& replica = group_.get_link(slot_);
  return !replica.is_available(now) || replica.is_slow() || now >= end_time_ ||
         missed_block_count_ > kMissedBlockCountMax;
}

void Bypass::handle_accepted_view() {
  if (group_.pair.contains(slot_)) stop();
}

void Bypass::stop() {
  missed_writes_.reset();
  missed_block_count_ = 0;
}

}  // namespace keel::replication
