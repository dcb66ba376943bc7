#pragma once

#include <map>
#include <set>

#include "control_plane/controller/logic/repair/replacement.h"

namespace keel::controller {

// Returns the last time at which the stores show that the stripe may have copied something.
TimePoint get_copy_time(const ClusterState& state, const StripeRecord& stripe);

// Finds the repair leases and the candidates that make no progress, so that they give up their
// lease, their copy slots and their target. Heartbeats count pulls for whole stores. That suffices,
// because a store whose slots all belong to stalled copies pulls or sends nothing.
//
// Giving up discards a partial copy, and restarts the holder's own timeouts. So it takes
// kStallTimeout only if nothing was copied or another repair waits, and otherwise much longer.
class StallTracker {
 public:
  static constexpr Duration kStallTimeout = 20s;

  // Each plan calls it for each volume that it visits.
  void observe_volume(const Context& context, const VolumeRecord& volume, bool has_work);
  void erase_volumes_except(const std::set<VolumeId>& volume_ids);

  // Both record that the repair of a volume cannot start, unless that volume has stalled before.
  void record_lease_wait(const Context& context, VolumeId volume_id);
  void record_candidate_wait(const Context& context, VolumeId volume_id);

  bool is_lease_stalled(VolumeId volume_id) const { return get_entry(volume_id).lease.is_stalled; }
  CandidateStalls get_candidate_stalls(VolumeId volume_id) const;
  // Returns the time of the volume's last stall, or kImmediately if it has had none.
  TimePoint get_stall_time(VolumeId volume_id) const { return get_entry(volume_id).stall_time; }

 private:
  // One repair lease, or one candidate.
  struct Attempt {
    std::uint64_t id = 0;  // The lease epoch or the member_id.
    TimePoint start_time;
    TimePoint idle_time;  // When it was last seen to be unable to work for a known reason.
    bool is_stalled = false;
  };
  struct Entry {
    Attempt lease;
    std::vector<Attempt> candidates;  // By stripe.
    std::set<StoreId> avoided_store_ids;
    TimePoint stall_time = kImmediately;
    unsigned stall_count = 0;
  };

  const Entry& get_entry(VolumeId volume_id) const;
  void observe_candidate(const Context& context, const VolumeRecord& volume,
                         std::size_t stripe_index, Entry& entry) const;

  std::map<VolumeId, Entry> volumes_;
  TimePoint lease_wait_time_ = kImmediately;
  TimePoint candidate_wait_time_ = kImmediately;
};

}  // namespace keel::controller
