#include "control_plane/controller/logic/placement/move_batch.h"

#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/repair/replacement.h"

namespace keel::controller {
namespace {

// A search that fails visits every store, and a plan blocks the controller's cache.
constexpr std::size_t kSearchCountMax = 500;

}  // namespace

bool MoveBatch::is_full() const {
  return changed_volumes_.size() >= kTransactionVolumeCountMax || search_count_ >= kSearchCountMax;
}

bool MoveBatch::is_full(const StoreEntry& store) const {
  const auto entry = move_counts_.find(&store);
  return entry != move_counts_.end() && entry->second >= context_.policy.rebuilds_per_store;
}

const StoreEntry* MoveBatch::move_member(const StoreEntry& source, MemberId member_id,
                                         absl::FunctionRef<bool(const StoreEntry&)> is_eligible,
                                         bool may_exceed_iops) {
  const auto member = source.members.find(member_id);
  if (member == source.members.end() || is_full() || is_full(source)) return nullptr;
  SlotKey key{member->second.volume_id, member->second.stripe_index};
  const auto changed = changed_volumes_.find(key.volume_id);
  const VolumeRecord& volume = changed == changed_volumes_.end()
                                   ? *context_.state.find_volume(key.volume_id)
                                   : changed->second;
  const StripeRecord& stripe = volume.stripes[key.stripe_index];
  const std::optional<std::uint32_t> slot = stripe.find_slot(member_id);
  if (!slot) return nullptr;  // A candidate, or a replaced member.
  key.slot = *slot;
  const auto last_move = move_times_.find(key);
  const bool has_moved = last_move != move_times_.end() && last_move->second.member_id != member_id;
  if (has_moved || !is_movable(volume, stripe, key.slot)) return nullptr;

  ++search_count_;
  VolumeRecord moved_volume = volume;
  const StoreEntry* destination = placer_.plan_move(
      moved_volume, key.stripe_index, key.slot,
      [&](const StoreEntry& store) {
        return is_eligible(store) && !is_full(store) && store.failure_count == 0 &&
               !store.record.heartbeat.has_slow_device &&
               placer_.is_failover_admitted(volume, stripe, key.slot, store, may_exceed_iops);
      },
      may_exceed_iops);
  if (destination == nullptr) return nullptr;
  changed_volumes_.insert_or_assign(key.volume_id, std::move(moved_volume));
  move_times_[key] = {context_.now, member_id};
  ++move_counts_[&source];
  ++move_counts_[destination];
  return destination;
}

Transaction MoveBatch::build_transaction() const {
  Transaction transaction;
  for (const auto& [volume_id, volume] : changed_volumes_)
    transaction.push_back(context_.state.make_write(volume));
  if (!transaction.empty()) transaction.push_back(context_.state.make_admission_write());
  return transaction;
}

bool MoveBatch::is_movable(const VolumeRecord& volume, const StripeRecord& stripe,
                           std::uint32_t slot) const {
  const auto is_intact = [&](const Member& member) {
    const StoreEntry& store = context_.state.get_store(member.store_id);
    return context_.is_up(store) && get_urgency(context_, store) == Urgency::kNone;
  };
  // A holder does not sync a replica whose device is very slow, so its stripe never becomes clean.
  const bool is_left_out =
      stripe.is_available && stripe.excluded_slots.contains(slot) &&
      context_.state.get_store(stripe.members[slot].store_id).record.heartbeat.has_slow_device;
  return !volume.is_reader && !volume.interim_allocation && !volume.lease.is_report_requested &&
         (stripe.is_clean || is_left_out) && !volume.pending_copy_count && !stripe.candidate &&
         !stripe.has_destination() && !needs_inspection(context_.state, stripe) &&
         context_.state.list_unconfirmed_slots(volume, stripe).empty() &&
         std::ranges::all_of(stripe.members, is_intact);
}

}  // namespace keel::controller
