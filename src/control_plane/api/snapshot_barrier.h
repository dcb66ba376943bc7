#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "common/base/ids.h"
#include "data_plane/wire/snapshot_barrier.h"

namespace keel::api {

inline constexpr std::size_t kBarrierArrivalCountMax = 4096;
inline constexpr Duration kBarrierWaitMax = 100ms;

struct BarrierArrival {
  SnapshotGroupId group_id{};
  VolumeId volume_id{};
  LeaseEpoch lease_epoch{};
  wire::BarrierStage stage = wire::BarrierStage::kDrained;  // kDrained or kMarked.

  bool operator==(const BarrierArrival&) const = default;
};

struct BarrierRequest {
  std::vector<BarrierArrival> arrivals;
  std::uint32_t wait_us = 0;  // How long the answer may wait for a passage, up to kBarrierWaitMax.
};

// The arrivals at one group's barrier. Whoever has seen those of all holders can pass it.
class BarrierState {
 public:
  explicit BarrierState(std::uint32_t member_count) : member_count_(member_count) {}

  // Arrivals may be repeated and reordered.
  void record_arrival(const BarrierArrival& arrival) {
    auto& latest = arrivals_[arrival.volume_id];
    latest = std::max(latest, {arrival.lease_epoch, arrival.stage});
  }
  bool has_arrival(VolumeId volume_id) const { return arrivals_.contains(volume_id); }
  // Returns the stage that all holders have reached.
  wire::BarrierStage get_passed_stage() const {
    if (arrivals_.size() < member_count_) return wire::BarrierStage::kDraining;
    auto stage = wire::BarrierStage::kMarked;
    for (const auto& [volume_id, arrival] : arrivals_) stage = std::min(stage, arrival.second);
    return stage;
  }

 private:
  std::uint32_t member_count_;
  std::map<VolumeId, std::pair<LeaseEpoch, wire::BarrierStage>> arrivals_;
};

}  // namespace keel::api
