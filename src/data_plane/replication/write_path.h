#pragma once

#include <array>
#include <list>
#include <span>
#include <vector>

#include "data_plane/replication/bypass.h"
#include "data_plane/replication/read_confirmation.h"
#include "data_plane/replication/recovery.h"
#include "data_plane/replication/stripe_group.h"
#include "data_plane/replication/stripe_operation.h"

namespace keel::replication {

// The writes and trims of one stripe: assigns sequences, sends each write to all members of the
// quorum, and acknowledges in sequence order. Only a view change withdraws a sequence.
class WritePath {
 public:
  WritePath(StripeGroup& group, Recovery& recovery, Bypass& bypass, ReadConfirmer& confirmer);

  // Starts with the unsettled writes of earlier holders.
  void adopt_writes(std::vector<Write> writes);
  void set_exclusive() { is_exclusive_ = true; }

  void enqueue(StripeOperation& operation) { queued_.push_back(operation); }
  bool has_queued() const { return !queued_.empty(); }
  bool is_idle() const { return queued_.empty() && unsettled_.empty(); }
  bool has_sequences_left() const;
  // Returns the priority of the newest incomplete write, or kBulk if there is none.
  qos::Priority get_waiting_priority() const;
  int get_unsettled_count() const { return static_cast<int>(unsettled_write_count_); }
  // Whether a tail has room for `writes` and the unsettled writes.
  bool fits_tail(std::span<const Write> writes) const;
  // Whether the quorum's other members have stored at least half of the unsettled writes. Behind a
  // queue in the network, all members lag, and a bypass would only add its copies to that queue.
  bool is_delayed_only_by(std::uint32_t slot) const;
  const OperationList& get_unsettled() const { return unsettled_; }

  // Sends or fails the first queued write if it can, and returns whether it did. Requires an
  // accepted view.
  bool start_next();

  // Forgets what the members have stored, because a new view replaces their tails.
  void begin_view();
  // A member has refused a write for lack of space. The next view then leaves out this holder's own
  // unsettled writes, which return to the queue, so that they do not block reads and trims. It also
  // leaves out the adopted writes that a majority of full members lacks.
  void record_refusal(std::uint32_t slot, const wire::FrameHeader& reply);
  void record_stored(std::uint32_t slot, Sequence last_sequence);
  // Settles the writes that the whole quorum has stored. Requires an accepted view.
  void acknowledge_writes(MemberId reply_member_id, qos::Phase phase,
                          const wire::ShardTimes& shard_times);

  void clear();

 private:
  static constexpr Sequence kNoRefusal{UINT64_MAX};

  struct AdoptedWrite final : StripeOperation {
    void on_completion(StatusCode /*code*/, qos::Phase /*phase*/) override { write.data = {}; }
  };

  // Returns the lowest sequence that a majority is known to lack, or kNoRefusal.
  Sequence find_unacknowledged_sequence() const;
  // With `exceeds_credit`, the windows of the quorum's channels do not apply.
  bool has_window(const StripeOperation& operation, bool exceeds_credit = false) const;
  // Moves a small conforming write ahead of large ones that wait for a window, if it may be sent.
  bool promote_small_write();
  // Fails the first queued write or leaves it waiting. Returns whether the queue has changed.
  bool handle_full_member(MemberLink& link);
  // Moves the first queued trim or marker that has space ahead of the waiting writes, unless it
  // overlaps one.
  bool promote_trim();
  // Makes a queued write the first, unless it overlaps one that it would pass.
  bool move_to_front(StripeOperation& operation);

  StripeGroup& group_;
  Recovery& recovery_;
  Bypass& bypass_;
  ReadConfirmer& confirmer_;
  OperationList queued_;
  OperationList unsettled_;
  std::uint32_t unsettled_write_count_ = 0;
  std::uint32_t unsettled_block_count_ = 0;
  bool has_refusal_ = false;
  // By slot, the lowest sequence that the member lacks and has had no space to stage.
  std::array<Sequence, kMemberCountMax> refused_sequences_;
  Sequence last_assigned_;
  Sequence snapshots_through_{};  // No settled snapshot marker is above it.
  std::array<Sequence, kSlotCount> stored_through_{};
  bool is_exclusive_ = false;  // See Holder::set_exclusive.
  TimePoint last_trim_time_;
  TimePoint witness_wait_start_ = kNever;  // A full witness has stopped all data since.
  std::list<AdoptedWrite> adopted_;
};

}  // namespace keel::replication
