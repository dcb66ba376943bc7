#include "control_plane/controller/logic/repair/stall_tracker.h"

#include "control_plane/controller/logic/leases/leases.h"

namespace keel::controller {
namespace {

constexpr unsigned kTimeoutDoublingCountMax = 4;

Duration get_timeout(const Policy& policy, bool is_urgent, unsigned stall_count) {
  if (is_urgent) return StallTracker::kStallTimeout;
  return std::max(policy.replacement_timeout, StallTracker::kStallTimeout) *
         (1 << std::min(stall_count, kTimeoutDoublingCountMax));
}

bool is_recent(const Context& context, TimePoint time) {
  return time > context.now - StallTracker::kStallTimeout;
}

bool has_no_free_slot(const Context& context, const StripeRecord& stripe) {
  const auto& [member, replaced_slot] = *stripe.candidate;
  if (stripe.get_layout().is_witness(replaced_slot)) return false;
  const StoreEntry& source =
      context.state.get_store(stripe.members[stripe.get_source_slot(replaced_slot)].store_id);
  const StoreEntry& target = context.state.get_store(member.store_id);
  return std::max(source.outgoing_rebuild_count, target.incoming_rebuild_count) >=
         context.policy.rebuilds_per_store;
}

}  // namespace

TimePoint get_copy_time(const ClusterState& state, const StripeRecord& stripe) {
  TimePoint pull_time = kImmediately;
  TimePoint send_time = kImmediately;
  for (const std::uint32_t slot : stripe.get_layout().get_members()) {
    const StoreEntry& store = state.get_store(stripe.members[slot].store_id);
    // A candidate waits for the resync of a stale replica that it does not replace.
    const bool precedes_candidate =
        stripe.get_quorum().get_excluded_replicas().contains(slot) && !stripe.is_replacing(slot);
    if (!stripe.candidate || precedes_candidate) pull_time = std::max(pull_time, store.pull_time);
    send_time = std::max(send_time, store.send_time);
  }
  if (stripe.candidate)
    pull_time = std::max(pull_time, state.get_store(stripe.candidate->member.store_id).pull_time);
  return std::min(pull_time, send_time);
}

void StallTracker::observe_volume(const Context& context, const VolumeRecord& volume,
                                  bool has_work) {
  Entry& entry = volumes_[volume.volume_id];
  entry.candidates.resize(volume.stripes.size());
  TimePoint copy_time = kImmediately;
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    const StripeRecord& stripe = volume.stripes[index];
    if (stripe.candidate) observe_candidate(context, volume, index, entry);
    if (stripe.candidate || !stripe.is_clean || needs_inspection(context.state, stripe))
      copy_time = std::max(copy_time, get_copy_time(context.state, stripe));
  }

  Attempt& lease = entry.lease;
  const std::uint64_t epoch = to_integer(volume.lease.epoch);
  if (lease.id != epoch || volume.lease.holder_kind != HolderKind::kRepair || !has_work)
    lease = {epoch, context.now, context.now};
  const Duration timeout =
      get_timeout(context.policy, is_recent(context, lease_wait_time_), entry.stall_count);
  if (lease.is_stalled || !context.has_timed_out(std::max(lease.idle_time, copy_time), timeout))
    return;
  lease.is_stalled = true;
  entry.stall_time = context.now;
  ++entry.stall_count;
}

void StallTracker::observe_candidate(const Context& context, const VolumeRecord& volume,
                                     std::size_t stripe_index, Entry& entry) const {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  const Member& member = stripe.candidate->member;
  Attempt& attempt = entry.candidates[stripe_index];
  if (attempt.id != to_integer(member.member_id))
    attempt = {to_integer(member.member_id), context.now, context.now};
  // A new lease, such as the one that replaces a silent client's, gets the whole timeout.
  if (volume.lease.holder_kind == HolderKind::kNone || !can_fill_candidate(context, stripe) ||
      entry.lease.id != to_integer(volume.lease.epoch))
    attempt.idle_time = context.now;

  const TimePoint copy_time = get_copy_time(context.state, stripe);
  const bool is_urgent =
      copy_time < attempt.start_time ||
      (is_recent(context, candidate_wait_time_) && has_no_free_slot(context, stripe));
  Duration timeout = get_timeout(context.policy, is_urgent, entry.stall_count);
  if (volume.lease.holder_kind == HolderKind::kClient) timeout += context.policy.holder_timeout;
  if (attempt.is_stalled || !context.has_timed_out(std::max(attempt.idle_time, copy_time), timeout))
    return;
  attempt.is_stalled = true;
  entry.avoided_store_ids.insert(member.store_id);
  entry.stall_time = context.now;
  ++entry.stall_count;
}

void StallTracker::erase_volumes_except(const std::set<VolumeId>& volume_ids) {
  std::erase_if(volumes_, [&](const auto& entry) { return !volume_ids.contains(entry.first); });
}

void StallTracker::record_lease_wait(const Context& context, VolumeId volume_id) {
  if (get_entry(volume_id).stall_count == 0) lease_wait_time_ = context.now;
}

void StallTracker::record_candidate_wait(const Context& context, VolumeId volume_id) {
  if (get_entry(volume_id).stall_count == 0) candidate_wait_time_ = context.now;
}

CandidateStalls StallTracker::get_candidate_stalls(VolumeId volume_id) const {
  const Entry& entry = get_entry(volume_id);
  CandidateStalls stalls{.avoided_store_ids = entry.avoided_store_ids};
  for (const Attempt& attempt : entry.candidates)
    if (attempt.is_stalled) stalls.member_ids.insert(MemberId{attempt.id});
  return stalls;
}

const StallTracker::Entry& StallTracker::get_entry(VolumeId volume_id) const {
  static const Entry kEmptyEntry;
  const auto entry = volumes_.find(volume_id);
  return entry == volumes_.end() ? kEmptyEntry : entry->second;
}

}  // namespace keel::controller
