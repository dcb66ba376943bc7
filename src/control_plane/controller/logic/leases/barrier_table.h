#pragma once

#include <map>
#include <span>

#include "control_plane/api/snapshot_barrier.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// The arrivals that one controller has received at the barriers of group snapshots. They are only
// in memory, because two commits would pause the volumes for too long. Holders repeat them.
class BarrierTable {
 public:
  // Ignores an arrival unless the state has its lease and its pending group. Throws Error with
  // kInvalidArgument.
  void record_arrivals(const Context& context, std::span<const api::BarrierArrival> arrivals);
  // Returns one passage for each group in which all holders have reached the stage of an arrival.
  std::vector<wire::BarrierPassage> list_passages(
      std::span<const api::BarrierArrival> arrivals) const;
  bool has_arrival(SnapshotGroupId group_id, VolumeId volume_id) const;

 private:
  struct Entry {
    api::BarrierState barrier;
    TimePoint arrival_time;  // Of the latest arrival.
  };

  std::map<SnapshotGroupId, Entry> entries_;
  TimePoint expiry_check_time_;
};

}  // namespace keel::controller
