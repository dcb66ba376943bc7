#pragma once

#include <optional>

#include "data_plane/replication/stripe_group.h"

namespace keel::replication {

// Ends the stall of a stripe with two copies whose holder reaches only one replica. That replica
// and a candidate for the witness accept a *provisional* view, in which nothing is acknowledged.
// The swap makes them a majority, and it fails if another holder has got a lease, which the two
// unreachable members could have served. See journal/witness-replacement.md.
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
    std::uint32_t surviving_slot = 0;  // This replica has every acknowledged write.
    TimePoint start_time;
    bool has_requests = false;
  };

  std::optional<Stall> detect_stall() const;
  bool has_ended(const Stall& stall) const;

  StripeGroup& group_;
  std::optional<Stall> stall_;
  bool needs_witness_ = false;
};

}  // namespace keel::replication
