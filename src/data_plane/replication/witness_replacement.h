#pragma once

#include <optional>

#include "data_plane/replication/stripe_group.h"

namespace keel::replication {

// Ends the stall of a stripe whose holder reaches one member less than a majority, including a
// current replica. They and a candidate for a witness accept a *provisional* view, in which nothing
// is acknowledged. The swap makes them a majority, and it fails if another holder has got a lease,
// which the unreachable members could have served. See journal/witness-replacement.md.
class WitnessReplacement {
 public:
  explicit WitnessReplacement(StripeGroup& group) : group_(group) {}

  // Returns the provisional quorum, once requests have waited and the candidate is ready.
  std::optional<Quorum> choose_quorum(bool has_requests);
  // See wire::StripeReport.
  bool needs_witness() const { return needs_witness_; }
  // The stripe is stalled, but has had no request that would justify a replacement.
  bool awaits_request() const { return stall_ && !stall_->has_requests; }

 private:
  struct Stall {
    QuorumLayout layout;
    SlotSet surviving_slots;
    TimePoint start_time;
    bool has_requests = false;
  };

  std::optional<Stall> detect_stall() const;
  // Returns whether one of `slots` is a replica with every acknowledged write.
  bool has_current_replica(SlotSet slots) const;
  bool has_ended(const Stall& stall) const;

  StripeGroup& group_;
  std::optional<Stall> stall_;
  bool needs_witness_ = false;
};

}  // namespace keel::replication
