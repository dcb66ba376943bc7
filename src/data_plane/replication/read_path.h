#pragma once

#include <algorithm>

#include <boost/container/small_vector.hpp>

#include "data_plane/replication/hedge_budget.h"
#include "data_plane/replication/read_confirmation.h"
#include "data_plane/replication/stripe_group.h"
#include "data_plane/replication/stripe_operation.h"

namespace keel::replication {

// The reads and listings of one stripe: the choice of a replica, hedges and retries.
class ReadPath {
 public:
  ReadPath(StripeGroup& group, BlockRepair& repair, VolumeConfirmations& confirmations,
           HedgeBudget& budget)
      : group_(group), repair_(repair), confirmer_(group, confirmations), budget_(budget) {}

  void enqueue(StripeOperation& operation) {
    confirmer_.record_submission(operation);
    queued_.push_back(operation);
    barrier_count_ += operation.is_barrier ? 1 : 0;
  }
  bool has_barrier() const { return barrier_count_ > 0 || confirmer_.has_barrier(); }
  bool has_queued() const { return !queued_.empty(); }
  bool is_idle() const {
    return queued_.empty() && awaiting_repair_.empty() && confirmer_.is_idle() &&
           std::ranges::none_of(in_flight_, &SentRead::operation);
  }

  // Whether only the replica in `slot` can complete one of the reads in flight.
  bool is_waiting_for(std::uint32_t slot) const;

  // Sends the first queued read if it can, and returns whether it did. During a view change, only a
  // replica that has every settled write gets reads.
  bool start_next();
  // Also sends the conforming reads that wait for a late replica to another one.
  void hedge_late_reads();
  std::uint64_t get_hedge_count() const { return hedge_count_; }
  // Requires a reply in the current view. Returns false if a working member does not give it.
  [[nodiscard]] bool handle_reply(MemberLink& link, const wire::Frame& frame);
  ReadConfirmer& get_confirmer() { return confirmer_; }

  void retry_in_flight();
  void retry_corrupt();
  void clear();

  // For CombinedReadPath. Each operation that it takes is completed or returned.
  StripeOperation& take_operation() { return take_front(queued_); }
  void return_operation(StripeOperation& operation) { queued_.push_front(operation); }
  void send_request(MemberLink& link, StripeOperation& operation, wire::FrameHeader header);
  void complete_read(StripeOperation& operation, StatusCode code, qos::Phase phase);

 private:
  struct SentRead {
    StripeOperation* operation = nullptr;  // The first reply sets it to null.
    SlotSet unanswered_slots;
  };

  void send_read(MemberLink& replica, std::uint32_t request_id);
  bool can_serve(const MemberLink& replica, const StripeOperation& operation) const;
  MemberLink* choose_replica(const StripeOperation& operation);
  bool handle_first_reply(StripeOperation& operation, MemberLink& link, const wire::Frame& frame);
  void handle_corruption(StripeOperation& operation, const MemberLink& link);

  StripeGroup& group_;
  BlockRepair& repair_;
  ReadConfirmer confirmer_;
  HedgeBudget& budget_;
  OperationList queued_;
  OperationList awaiting_repair_;
  // The index is the request_id within the view. The first few reads touch no other allocation.
  boost::container::small_vector<SentRead, 4> in_flight_;
  boost::container::small_vector<std::uint32_t, 4> free_ids_;
  std::uint32_t preferred_slot_ = 0;
  std::uint32_t barrier_count_ = 0;
  std::uint64_t hedge_count_ = 0;
};

}  // namespace keel::replication
