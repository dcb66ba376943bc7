#pragma once

#include <vector>

#include "replication/stripe_group.h"
#include "replication/stripe_operation.h"

namespace keel::replication {

// The reads and listings of one stripe: the read lease, the choice of a replica, and retries.
class ReadPath {
 public:
  ReadPath(StripeGroup& group, BlockRepair& repair, ReadLease& lease)
      : group_(group), repair_(repair), lease_(lease) {}

  void enqueue(StripeOperation& operation) {
    queued_.push_back(operation);
    barrier_count_ += operation.is_barrier ? 1 : 0;
  }
  bool has_barrier() const { return barrier_count_ > 0; }
  bool has_queued() const { return !queued_.empty(); }
  bool is_idle() const {
    return queued_.empty() && awaiting_repair_.empty() && free_ids_.size() == in_flight_.size();
  }

  // Sends the first queued read if it can, and returns whether it did. Requires an accepted view.
  bool start_next();
  // Requires a reply in the current view. Returns false if a working member does not give it.
  [[nodiscard]] bool handle_reply(MemberLink& link, const wire::Frame& frame);
  // Records that `link` had no later holder's promise at `send_time`.
  void extend_lease(MemberLink& link, TimePoint send_time) const;
  void record_shard_time(MemberLink& link, std::uint64_t shard_time_ns) const {
    link.shard_clock.record_reading({shard_time_ns, group_.get_time()}, lease_);
  }

  void retry_in_flight();
  void retry_corrupt();
  void clear();

 private:
  std::optional<std::uint64_t> get_lease_end_ns(const MemberLink& replica) const {
    return replica.shard_clock.get_lease_end_ns(lease_, group_.get_time());
  }
  void renew_ended_lease();
  void renew_lease_early(const MemberLink& read_replica);
  MemberLink* choose_replica(const StripeOperation& operation);
  void complete_read(StripeOperation& operation, StatusCode code, qos::Phase phase);
  void handle_corruption(StripeOperation& operation, const MemberLink& link);

  StripeGroup& group_;
  BlockRepair& repair_;
  ReadLease& lease_;
  OperationList queued_;
  OperationList awaiting_repair_;
  std::vector<StripeOperation*> in_flight_;  // By request_id, which is unique within a view.
  std::vector<std::uint32_t> free_ids_;
  std::uint32_t preferred_slot_ = 0;
  std::uint32_t barrier_count_ = 0;
};

}  // namespace keel::replication
