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

  // `best` is the group's choice. Returns the provisional quorum if the holder has nothing better.
  std::optional<Quorum> choose_quorum(std::optional<Quorum> best, bool has_requests);
  // See wire::StripeReport.
  bool needs_witness() const { return group_.get_time() >= request_time_; }

  // The stripe is stalled, but has had no request that would justify a replacement.
  bool awaits_request() const { return has_survivor_ && request_time_ == kNever; }

 private:
  // Returns a replica that has every acknowledged write, if no healthy quorum exists.
  std::optional<std::uint32_t> find_surviving_slot(std::optional<Quorum> best) const;

  StripeGroup& group_;
  TimePoint request_time_ = kNever;
  bool has_survivor_ = false;
};

}  // namespace keel::replication
