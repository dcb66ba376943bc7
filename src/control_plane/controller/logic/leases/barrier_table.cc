#include "control_plane/controller/logic/leases/barrier_table.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/volumes/snapshot_groups.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using wire::BarrierStage;

// Waiting holders repeat their arrivals many times in this time.
constexpr Duration kEntryLifetime = 10s;

void validate_arrivals(std::span<const api::BarrierArrival> arrivals) {
  const auto is_waiting = [](const api::BarrierArrival& arrival) {
    return wire::BarrierProgress{.stage = arrival.stage}.is_waiting();
  };
  if (arrivals.size() <= api::kBarrierArrivalCountMax && std::ranges::all_of(arrivals, is_waiting))
    return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("expected at most {} arrivals, each with the stage drained or marked",
                          api::kBarrierArrivalCountMax));
}

}  // namespace

void BarrierTable::record_arrivals(const Context& context,
                                   std::span<const api::BarrierArrival> arrivals) {
  validate_arrivals(arrivals);
  if (context.now >= expiry_check_time_) {
    expiry_check_time_ = context.now + kEntryLifetime;
    std::erase_if(entries_, [&](const auto& entry) {
      return context.now - entry.second.arrival_time > kEntryLifetime;
    });
  }
  for (const api::BarrierArrival& arrival : arrivals) {
    const VolumeRecord* volume = context.state.find_volume(arrival.volume_id);
    if (volume == nullptr || !context.is_visible(*volume) ||
        volume->lease.epoch != arrival.lease_epoch)
      continue;
    const std::optional<wire::SnapshotBarrier> barrier = find_snapshot_barrier(*volume);
    if (!barrier || barrier->group_id != arrival.group_id) continue;
    Entry& entry =
        entries_.try_emplace(arrival.group_id, Entry{api::BarrierState{barrier->member_count}})
            .first->second;
    entry.barrier.record_arrival(arrival);
    entry.arrival_time = context.now;
  }
}

std::vector<wire::BarrierPassage> BarrierTable::list_passages(
    std::span<const api::BarrierArrival> arrivals) const {
  std::map<SnapshotGroupId, BarrierStage> awaited_stages;
  for (const api::BarrierArrival& arrival : arrivals) {
    BarrierStage& stage = awaited_stages.try_emplace(arrival.group_id, arrival.stage).first->second;
    stage = std::min(stage, arrival.stage);
  }
  std::vector<wire::BarrierPassage> passages;
  for (const auto& [group_id, awaited_stage] : awaited_stages) {
    const auto entry = entries_.find(group_id);
    if (entry == entries_.end()) continue;
    const BarrierStage stage = entry->second.barrier.get_passed_stage();
    if (stage >= awaited_stage) passages.push_back({group_id, stage});
  }
  return passages;
}

bool BarrierTable::has_arrival(SnapshotGroupId group_id, VolumeId volume_id) const {
  const auto entry = entries_.find(group_id);
  return entry != entries_.end() && entry->second.barrier.has_arrival(volume_id);
}

}  // namespace keel::controller
