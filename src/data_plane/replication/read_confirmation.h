#pragma once

#include <cstdint>

#include "common/base/intrusive_list.h"
#include "data_plane/replication/stripe_group.h"
#include "data_plane/replication/stripe_operation.h"

// A later holder collects promises from a majority of every stripe before it writes. So if a
// majority of any one stripe has answered a request that was sent after a read's submission, no
// later holder had written by that submission, and the read is *confirmed*. No clock is involved.
// See journal/bugs/paused-machines-read-old-data.md.

namespace keel::replication {

// Reads and epoch checks avoid a shard whose Channel::get_queue_delay() exceeds this. See
// journal/saturated-shards.md.
inline constexpr Duration kAvoidedQueueDelayMin = 125us;

// Requires an open channel. Returns its typical round trip if that is at least rpc::kLongRoundTrip,
// and otherwise zero. Such a round trip varies too much for Channel::get_queue_delay to rank the
// members. See journal/fleet-one-transport.md.
Duration get_long_round_trip(const MemberLink& link);

class ReadConfirmer;

// The stripes of a volume share this state. Reads are numbered from 1 in the order of submission,
// so each count also stands for the reads up to that number.
struct VolumeConfirmations {
  std::uint64_t submitted_count = 0;
  std::uint64_t requested_count = 0;  // The requests in flight confirm these, unless one fails.
  std::uint64_t confirmed_count = 0;
  IntrusiveList<ReadConfirmer, ReadConfirmer> waiting_stripes;  // Those with answered reads.
};

// Confirms the reads of one stripe, and completes them. A replica's reply counts as one of the
// answers. The others are to *epoch checks*: reads of no blocks, which travel beside the reads.
// A settled write has the answers of a whole majority.
class ReadConfirmer : public ListNode<ReadConfirmer> {
 public:
  ReadConfirmer(StripeGroup& group, VolumeConfirmations& volume) : group_(group), volume_(volume) {}

  static bool is_epoch_check(const wire::FrameHeader& header) {
    return header.type == wire::MessageType::kRead && (header.request_id & kEpochCheckBit) != 0;
  }

  // Call it when a read starts to wait for a write, after which it is submitted as a kLeaseCheck.
  void record_follower(StripeOperation& operation) const;
  void record_submission(StripeOperation& operation);
  // Whether `operation` has its data, and requests that confirm it have been sent.
  bool needs_no_request(const StripeOperation& operation) const {
    return operation.kind == StripeOperation::Kind::kLeaseCheck &&
           operation.read_number_ <= volume_.requested_count;
  }
  // Requires needs_no_request. It replaces record_send and record_result.
  void await_confirmation(StripeOperation& operation);
  // Call it when `operation` has been sent to `replica`.
  void record_send(const StripeOperation& operation, const MemberLink& replica);
  // Call it when `operation` has also been sent to another replica, because the first is late.
  void record_hedge(const StripeOperation& operation);
  // Call it when `replica` has delivered the result of `operation`, which completes once confirmed.
  void record_result(StripeOperation& operation, MemberLink& replica, qos::Phase phase);
  // A write that settles confirms the reads that were submitted before it got its sequence.
  void record_write_send(StripeOperation& write) const;
  void record_settled_write(const StripeOperation& write);
  void handle_reply(MemberLink& link, const wire::FrameHeader& header);
  // Asks every member about the reads whose confirmation is overdue.
  void repeat_overdue_checks();

  bool is_idle() const { return answered_.empty(); }
  bool has_barrier() const { return barrier_count_ > 0; }
  // Forgets the answered reads.
  void clear() { answered_.clear(); }

 private:
  // The other bits of such a request_id are the submitted_count at the time of sending.
  static constexpr std::uint64_t kEpochCheckBit = std::uint64_t{1} << 63;

  void request_confirmation(const StripeOperation& operation, const MemberLink& replica);
  // Returns the best member among `slots` that can get a check, or null.
  MemberLink* choose_member(SlotSet slots, bool avoids_backlog) const;
  void check_once(MemberLink& link, const StripeOperation& operation);
  void send_check(MemberLink& link, const StripeOperation& operation);
  void record_answer(MemberLink& link, std::uint64_t read_count);
  // Completes `operation` if it is confirmed, and otherwise makes it wait. Returns whether it
  // waits.
  bool complete_or_wait(StripeOperation& operation, const MemberLink& replica, qos::Phase phase);
  void confirm_reads(std::uint64_t read_count);
  void complete_confirmed_reads();

  StripeGroup& group_;
  VolumeConfirmations& volume_;
  OperationList answered_;           // These wait for their confirmation.
  std::uint32_t barrier_count_ = 0;  // Of answered_.
};

}  // namespace keel::replication
