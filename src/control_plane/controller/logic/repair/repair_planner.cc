#include "control_plane/controller/logic/repair/repair_planner.h"

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/repair/pending_increases.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "control_plane/controller/logic/restore/restore.h"
#include "control_plane/controller/logic/volumes/snapshot_groups.h"
#include "control_plane/controller/logic/volumes/snapshots.h"

namespace keel::controller {
namespace {

// A volume that was just detached is often attached again, and a repair would delay its first
// write. This also paces the attempts on a volume whose repair fails.
constexpr Duration kDetachedDelay = 1s;
// An idle repair lease is kept for this long, so that it can serve the volume's next replacement.
constexpr Duration kIdleLeaseTimeout = 3s;
// A stopped lease that its engine has not released by then is ended without a report.
constexpr Duration kReleaseTimeout = 15s;
// Bounds the time of one plan after a large failure. The next plan continues behind these volumes.
constexpr std::size_t kVisitedVolumeCountMax = 1000;
// The source of a live migration waits this long for the report of a silent destination, which
// covers the destination's failover to another controller. In that time, the shards answer the
// query about the destination in their heartbeats.
constexpr Duration kHandoverTimeout = 6s;
// A destination that has reported, but not handed over, is asked again after this long.
constexpr Duration kHandoverQueryDelay = 1s;
// The source waits this long for a destination that reports but reaches no quorum. That exceeds
// kHeartbeatAgeMax, so a failure of the nodes themselves shows before, whatever node_timeout is.
constexpr Duration kPartitionTimeout = 4s;
constexpr Duration kHeartbeatAgeMax = 3s;

bool is_holder_active(const Context& context, const VolumeRecord& volume, Duration timeout) {
  const auto is_recent = [&](const HolderSilence& silence) {
    return silence.volume_id == volume.volume_id &&
           std::cmp_less(silence.silence_ms, timeout / 1ms);
  };
  return std::ranges::any_of(volume.stripes, [&](const StripeRecord& stripe) {
    return std::ranges::any_of(stripe.members, [&](const Member& member) {
      const StoreEntry& store = context.state.get_store(member.store_id);
      return context.is_up(store) &&
             std::ranges::any_of(store.record.heartbeat.statistics.holder_silences, is_recent);
    });
  });
}

// Returns whether the holder reports a stripe as unavailable although all its members are up, or
// reaches none of them although a majority is up.
bool is_holder_partitioned(const Context& context, const VolumeRecord& volume) {
  const auto is_up = [&](const Member& member) {
    const StoreEntry& store = context.state.get_store(member.store_id);
    return context.is_up(store) && context.now - *store.heartbeat_time < kHeartbeatAgeMax;
  };
  return volume.lease.holder_kind == HolderKind::kClient &&
         std::ranges::any_of(volume.stripes, [&](const StripeRecord& stripe) {
           const QuorumLayout layout = stripe.get_layout();
           return !stripe.is_available && !stripe.full_member_id &&
                  stripe.filter_slots(is_up).size() >=
                      (stripe.is_isolated ? layout.get_copy_count() : layout.get_member_count());
         });
}

// Returns the changed volume if the source of a live migration has waited for `elapsed` without an
// answer, or for `partition_duration` while the destination reached no quorum.
std::optional<VolumeRecord> plan_return_to_source(const Context& context,
                                                  const VolumeRecord& volume, Duration elapsed,
                                                  Duration partition_duration) {
  const LeaseRecord& lease = volume.lease;
  if (!lease.standby || !lease.standby->is_source || !lease.standby->has_requests ||
      lease.get_last_epoch() == kLeaseEpochMax) {
    return std::nullopt;
  }
  VolumeRecord changed = volume;
  const bool is_client = lease.holder_kind == HolderKind::kClient;
  if (partition_duration < kPartitionTimeout) {
    if (is_client && !std::exchange(changed.lease.is_report_requested, true))
      return elapsed < kHandoverQueryDelay ? std::nullopt : std::optional{changed};
    if (elapsed < kHandoverTimeout ||
        (is_client && is_holder_active(context, volume, kHandoverTimeout)))
      return std::nullopt;
  }
  end_attachment(changed, /*is_releasable=*/false);
  return changed;
}

}  // namespace

RepairPlan RepairPlanner::plan_repairs(const Context& context) {
  const ClusterState& state = context.state;
  if (state.is_restoring()) return {plan_restore_step(context)};
  if (!std::exchange(has_conflict_, false)) expected_revisions_.clear();
  const std::vector<VolumeId> volume_ids = select_volumes(context);
  std::size_t lease_count = std::ranges::count_if(
      state.get_repair_volume_ids(),
      [&](VolumeId volume_id) { return is_own_lease(state.find_volume(volume_id)->lease); });

  RepairPlan plan;
  // Or a group's decision. Two could write the same DeletionsRecord, so a plan has at most one.
  Transaction deletion;
  for (const VolumeId volume_id : volume_ids) {
    const VolumeRecord& volume = *state.find_volume(volume_id);
    Progress& progress =
        progress_.insert_or_assign(volume_id, update_progress(context, volume)).first->second;
    stalls_.observe_volume(context, volume, progress.observation.has_work);
    std::optional<VolumeRecord> changed;
    if (is_own_lease(volume.lease)) {
      changed = plan_own_lease(context, volume, progress);
      if (!progress.is_stopped) plan.leases.push_back(build_lease(context, volume));
    } else if (lease_count < context.policy.repair_lease_count_max || volume.is_snapshot_pending) {
      changed = plan_takeover(context, volume, progress);
      lease_count += changed && is_own_lease(changed->lease);
    } else if (progress.observation.has_work && volume.lease.holder_kind != HolderKind::kClient) {
      stalls_.record_lease_wait(context, volume_id);
    }
    if (is_contended(state, volume)) continue;
    if (!changed) {
      changed = plan_return_to_source(
          context, volume, context.get_observed_time(progress.since),
          context.get_observed_time(progress.partition_time.value_or(context.now)));
    }
    if (deletion.empty()) deletion = plan_group_decision(state, volume);
    if (volume.is_snapshot_pending && deletion.empty() &&
        context.get_observed_time(progress.snapshot_time) >= api::kSnapshotTimeout) {
      deletion = plan_snapshot_deletion(context.with_tenant(volume.tenant), volume_id,
                                        progress.snapshot_id);
    } else if (changed && volume.is_reader && is_own_lease(changed->lease)) {
      deletion = state.make_deletion(volume);  // A reader has nothing to repair without its holder.
    } else if (changed && plan.transaction.size() < kTransactionVolumeCountMax) {
      plan.transaction.push_back(state.make_write(std::move(*changed)));
    }
  }
  if (!deletion.empty()) plan.transaction = std::move(deletion);
  // With many degraded volumes, every plan has some lease to change, so the two take turns.
  has_skipped_candidates_ = !plan.transaction.empty() && !has_skipped_candidates_;
  if (!has_skipped_candidates_) {
    if (Transaction candidates = plan_candidates(context); !candidates.empty())
      plan.transaction = std::move(candidates);
  }
  if (plan.transaction.empty()) plan.transaction = rebalancer_.plan_moves(context);
  expected_revisions_.clear();
  for (const Write& write : plan.transaction)
    expected_revisions_[write.key] = write.expected_revision;
  return plan;
}

std::vector<VolumeId> RepairPlanner::select_volumes(const Context& context) {
  const ClusterState& state = context.state;
  // A pass that fits one plan always starts again at the lowest identifier. That finishes one
  // volume before it starts the next, so that each needs a repair lease only once.
  if (unvisited_volume_ids_.empty() || pass_volume_count_ <= kVisitedVolumeCountMax) {
    unvisited_volume_ids_ = find_affected_volumes(state, [&](const StoreEntry& store) {
      return get_urgency(context, store) != Urgency::kNone;
    });
    unvisited_volume_ids_.merge(std::set{state.get_standby_volume_ids()});
    unvisited_volume_ids_.merge(std::set{state.get_unconfirmed_volume_ids()});
    pass_volume_count_ = unvisited_volume_ids_.size();
    std::erase_if(progress_,
                  [&](const auto& entry) { return !unvisited_volume_ids_.contains(entry.first); });
    stalls_.erase_volumes_except(unvisited_volume_ids_);
  }
  std::set<VolumeId> volume_ids = state.get_repair_volume_ids();
  volume_ids.merge(std::set{state.get_snapshotting_volume_ids()});
  std::copy_n(unvisited_volume_ids_.begin(),
              std::min(unvisited_volume_ids_.size(), kVisitedVolumeCountMax),
              std::inserter(volume_ids, volume_ids.end()));
  std::vector<VolumeId> sorted_ids(volume_ids.begin(), volume_ids.end());
  std::erase_if(sorted_ids,
                [&](VolumeId volume_id) { return state.find_volume(volume_id) == nullptr; });
  sort_by_priority(context, sorted_ids);
  return sorted_ids;
}

void RepairPlanner::sort_by_priority(const Context& context,
                                     std::vector<VolumeId>& volume_ids) const {
  std::vector<std::tuple<TimePoint, std::pair<std::uint32_t, std::uint32_t>, VolumeId>> ranks;
  for (const VolumeId volume_id : volume_ids) {
    const VolumeRecord* volume = context.state.find_volume(volume_id);
    ranks.emplace_back(
        stalls_.get_stall_time(volume_id),
        volume == nullptr ? std::pair{kSlotCount, kSlotCount} : get_redundancy(context, *volume),
        volume_id);
  }
  std::ranges::sort(ranks);
  std::ranges::transform(ranks, volume_ids.begin(),
                         [](const auto& rank) { return std::get<2>(rank); });
}

bool RepairPlanner::is_contended(const ClusterState& state, const VolumeRecord& volume) const {
  if (expected_revisions_.empty()) return false;
  const auto entry = expected_revisions_.find(get_record_key(volume));
  return entry != expected_revisions_.end() &&
         state.get_key_revision(entry->first) != entry->second;
}

bool RepairPlanner::is_own_lease(const LeaseRecord& lease) const {
  return lease.holder_kind == HolderKind::kRepair && lease.holder == holder_;
}

RepairPlanner::Progress RepairPlanner::update_progress(const Context& context,
                                                       const VolumeRecord& volume) const {
  const LeaseRecord& lease = volume.lease;
  // A snapshot does not justify suspending a silent client.
  const bool has_work = has_repair_work(context, volume) ||
                        (volume.is_snapshot_pending && lease.holder_kind != HolderKind::kClient);
  const Observation observation{lease.epoch,
                                lease.holder_kind,
                                lease.confirmed_revision,
                                lease.is_report_requested,
                                has_work,
                                lease.is_handover_requested()};
  const auto entry = progress_.find(volume.volume_id);
  Progress progress = entry == progress_.end() ? Progress{observation, context.now} : entry->second;
  progress.is_stopped &= progress.observation.epoch == lease.epoch;
  const bool is_partitioned = lease.is_handover_requested() &&
                              progress.observation.epoch == lease.epoch &&
                              is_holder_partitioned(context, volume);
  progress.partition_time =
      is_partitioned ? std::optional{progress.partition_time.value_or(context.now)} : std::nullopt;
  if (std::exchange(progress.observation, observation) != observation) progress.since = context.now;
  if (volume.is_snapshot_pending) {
    progress.snapshot_epoch = lease.epoch;
    if (std::exchange(progress.snapshot_id, volume.last_snapshot_id) != volume.last_snapshot_id)
      progress.snapshot_time = context.now;
  }
  return progress;
}

std::optional<VolumeRecord> RepairPlanner::plan_own_lease(const Context& context,
                                                          const VolumeRecord& volume,
                                                          Progress& progress) const {
  const Duration elapsed = context.get_observed_time(progress.since);
  // A lease for a snapshot ends at once, unless its wait for a previous holder would pass on.
  const bool is_due = elapsed >= kIdleLeaseTimeout ||
                      (progress.snapshot_epoch == volume.lease.epoch && !volume.lease.is_takeover);
  progress.is_stopped |= !progress.observation.has_work && is_due;
  if (!volume.is_snapshot_pending && stalls_.is_lease_stalled(volume.volume_id) &&
      !std::exchange(progress.is_stopped, true)) {
    progress.since = context.now;
    return std::nullopt;
  }
  if (!progress.is_stopped || elapsed < kReleaseTimeout) return std::nullopt;
  VolumeRecord changed = volume;
  end_lease(changed, false);
  return changed;
}

std::optional<VolumeRecord> RepairPlanner::plan_takeover(const Context& context,
                                                         const VolumeRecord& volume,
                                                         const Progress& progress) const {
  const LeaseRecord& lease = volume.lease;
  const bool is_client = lease.holder_kind == HolderKind::kClient;
  // A previous leader's lease is taken even without work, in order to release it.
  if (!progress.observation.has_work && lease.holder_kind != HolderKind::kRepair)
    return std::nullopt;
  if (lease.get_last_epoch() == kLeaseEpochMax) return std::nullopt;
  // A client has half of holder_timeout before the request for a report, and half to answer it.
  const Duration delay = is_client ? context.policy.holder_timeout / 2 : kDetachedDelay;
  const bool is_urgent = volume.is_snapshot_pending && lease.holder_kind == HolderKind::kNone;
  if (!is_urgent && context.get_observed_time(progress.since) < delay) return std::nullopt;

  VolumeRecord changed = volume;
  if (is_client && !lease.is_report_requested) {
    changed.lease.is_report_requested = true;
    return changed;
  }
  if (is_client) {
    // The holder may be cut off from the controllers only, and a move does not justify suspending
    // it.
    VolumeRecord unmoved = volume;
    cancel_moves(context, unmoved);
    if (!has_repair_work(context, unmoved))
      return volume.interim_allocation ? std::nullopt : std::optional{unmoved};
    if (is_holder_active(context, volume, context.policy.holder_timeout)) return std::nullopt;
  }
  start_lease(changed, HolderKind::kRepair, holder_);
  return changed;
}

Transaction RepairPlanner::plan_candidates(const Context& context) {
  if (unvisited_volume_ids_.empty()) return {};
  Transaction transaction;
  Placer placer(context);
  std::vector<VolumeId> volume_ids(std::min(unvisited_volume_ids_.size(), kVisitedVolumeCountMax));
  std::copy_n(unvisited_volume_ids_.begin(), volume_ids.size(), volume_ids.begin());
  sort_by_priority(context, volume_ids);
  std::vector<const VolumeRecord*> waiting_increases;
  for (const VolumeId volume_id : volume_ids) {
    if (transaction.size() == kTransactionVolumeCountMax) break;
    unvisited_volume_ids_.erase(volume_id);
    const VolumeRecord* volume = context.state.find_volume(volume_id);
    if (volume == nullptr || is_contended(context.state, *volume)) continue;
    std::optional<VolumeRecord> changed =
        update_candidates(context, *volume, placer, stalls_.get_candidate_stalls(volume_id));
    if (changed) {
      transaction.push_back(context.state.make_write(std::move(*changed)));
      continue;
    }
    const bool is_waiting = awaits_candidate(context, *volume);
    if (is_waiting) stalls_.record_candidate_wait(context, volume_id);
    if (has_unplanned_increase(*volume) || (is_waiting && has_waiting_increase(*volume)))
      waiting_increases.push_back(volume);
  }
  if (transaction.empty() && !waiting_increases.empty()) {
    const VolumeRecord& volume =
        *waiting_increases[readmission_count_++ % waiting_increases.size()];
    if (auto changed =
            readmit_increase(context, volume, stalls_.get_candidate_stalls(volume.volume_id)))
      transaction.push_back(context.state.make_write(std::move(*changed)));
  }
  if (!transaction.empty()) transaction.push_back(context.state.make_admission_write());
  return transaction;
}

}  // namespace keel::controller
