#pragma once

#include <cstdint>
#include <optional>

#include "data_plane/replication/block_repair.h"
#include "data_plane/replication/forward_tracker.h"
#include "data_plane/replication/stripe_group.h"

namespace keel::replication {

// Returns a stripe to full redundancy while it serves I/O: has a stale member or a candidate sync
// until little is left, and then asks for the view change or the swap that completes the recovery.
class Recovery {
 public:
  Recovery(StripeGroup& group, BlockRepair& repair) : group_(group), repair_(repair) {}

  // Call it only in an accepted view. Returns a quorum to propose, if any.
  std::optional<Quorum> restore_redundancy();
  // Abandons the sync in progress, after a change of the view or the membership.
  void abandon_sync();
  // Whether a sync within `quorum` would fail until the running round of repair has ended.
  bool awaits_repair(Quorum quorum) const;
  // Abandons the sync if its target has stalled, and further writes would wait for its credit.
  void abandon_stalled_sync() {
    if (target_ == nullptr || target_->channel.has_credit() ||
        target_->get_health() != Health::kStalled)
      return;
    abandon_sync();
    group_.schedule_step(group_.get_time());
  }
  void handle_accepted_view() { swap_sequence_min_ = group_.get_settled_through(); }
  void handle_failover();
  void handle_reset(const MemberLink& link);

  // Has `target` pull from the member in `source_slot`. Only the reply to the latest call counts.
  void send_sync(MemberLink& target, std::uint32_t source_slot, wire::Flags flags);
  // Returns whether `frame` answers the latest send_sync.
  bool handle_sync_reply(const wire::Frame& frame);

  // Returns the member that receives each write once it is settled, or null.
  MemberLink* get_forward_target() const { return target_; }
  // Returns null unless `link` is a stale member that has completed a sync, and has stored every
  // later write except the tracker's unanswered ones.
  const ForwardTracker* find_complete_forwards(const MemberLink& link) const;
  // Call it for each write once it is settled. `snapshots_through` is at least the last marker.
  void forward_write(const Write& write, Sequence snapshots_through);
  void handle_forward_reply(const MemberLink& link, const wire::FrameHeader& header);

 private:
  // Returns the excluded members that a degraded quorum lacks.
  SlotSet list_stale_slots() const;
  // Returns the witnesses that can take the writes of a replica that leaves the quorum.
  SlotSet list_ready_witnesses() const;
  // Returns the one of `slots` that is to rejoin next, or null.
  MemberLink* find_rejoining_member(SlotSet slots) const;
  // Returns a replica of the quorum from which the member in `slot`, or its candidate, can sync.
  std::uint32_t choose_source_slot(std::uint32_t slot) const;
  // Returns the quorum without `slot`, if it has that and enough members remain. A clean quorum
  // gains the witnesses in `witness_slots`.
  std::optional<Quorum> exclude_member(std::uint32_t slot, SlotSet witness_slots = {}) const;
  void replace_witness();
  // Asks for the swap that leaves two copies, once the stripe can do without `leaving_slots`.
  // Returns a quorum to propose before that, if any.
  std::optional<Quorum> remove_copy(SlotSet leaving_slots);
  bool may_replace_replica(std::uint32_t replaced_slot, SlotSet stale_slots) const;
  std::optional<Quorum> replace_replica(std::uint32_t replaced_slot);
  std::optional<Quorum> rejoin_member(SlotSet stale_slots);
  // Keeps a sync of `target` running. Returns false until it has completed one.
  bool continue_sync(MemberLink& target, std::uint32_t source_slot);
  void start_next_sync(std::uint32_t source_slot);

  StripeGroup& group_;
  BlockRepair& repair_;

  MemberLink* target_ = nullptr;
  ForwardTracker forwards_;  // Of target_.
  bool is_syncing_ = false;
  std::uint64_t sync_request_id_ = 0;
  std::uint32_t source_slot_ = 0;
  MemberId source_id_{};
  // These four fields describe the target's completed syncs.
  std::uint32_t sync_count_ = 0;
  wire::PullReply last_sync_;
  Sequence synced_through_{};
  BlockRepair::RoundNumber sync_round_{};

  bool is_sync_refused_ = false;  // An excluded replica had no space for its last sync.
  ViewId repeated_view_id_{};     // The view before this one had the same quorum.

  // Before the swap, a candidate must have synced every write that this view's quorum did not
  // store.
  Sequence swap_sequence_min_{};
  // Dates the corrupt blocks of the replicas that remain after such a swap.
  std::optional<BlockRepair::RoundNumber> removal_round_;

  // These three fields describe the latest failure among the blocks that a sync has skipped.
  std::uint64_t corrupt_block_ = wire::kNoBlock;
  wire::CorruptionId corruption_id_{};
  BlockRepair::RoundNumber corruption_round_{};

  TimePoint start_time_;
  TimePoint stable_time_;  // A failover before this time counts as flapping.
  Duration rejoin_delay_{};
};

}  // namespace keel::replication
