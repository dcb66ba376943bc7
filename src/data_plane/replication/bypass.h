#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "data_plane/replication/hedge_budget.h"
#include "data_plane/replication/stripe_group.h"

namespace keel::replication {

// A bypass briefly replaces a stalled replica with a witness. The holder keeps the writes that
// the replica misses, so it returns without a sync. If another replica stalls meanwhile, the same
// writes serve for it. See journal/late-replicas.md.
class Bypass {
 public:
  // The holder keeps every settled write above the group's delta_base, in sequence order.
  using MissedWrites = std::vector<Write>;

  // No controller hears of a bypass that ends within this time.
  static constexpr Duration kReportDelay = 4s;

  Bypass(StripeGroup& group, BufferPool& buffer_pool, HedgeBudget& budget)
      : group_(group), buffer_pool_(buffer_pool), budget_(budget) {}

  bool is_active() const { return missed_writes_ != nullptr; }
  // Returns null unless the member in `slot` is a replica that needs a replay.
  std::shared_ptr<const MissedWrites> find_missed_writes(std::uint32_t slot) const {
    return group_.get_layout().is_replica(slot) && !group_.get_link(slot).is_current
               ? missed_writes_
               : nullptr;
  }
  std::uint64_t get_start_count() const { return start_count_; }

  // Returns the slot of a replica that is kStalled or kSilent, if the quorum is clean and the other
  // members can take its writes.
  std::optional<std::uint32_t> find_stalled_replica() const;
  // Returns the slot of a witness that has stalled in a bypass, if all replicas are prompt.
  std::optional<std::uint32_t> find_stalled_witness() const;
  // Returns the quorum without `stalled_slot`, which one of these two functions has just returned.
  Quorum make_quorum_without(std::uint32_t stalled_slot) const;
  // Requires an accepted clean view. The caller then proposes a quorum with a witness.
  void start();
  void record_settled_write(const Write& write);
  // Writes wait for a return that is due, and before they make the replay too long.
  bool admits_write(bool is_conforming) const;
  // Requires is_active(). Returns the clean quorum once the replica is to return.
  std::optional<Quorum> choose_return_quorum(int unsettled_write_count);
  // Whether the bypass must become a failover.
  bool has_failed(bool tolerates_silence) const;
  void handle_proposed_view();
  void handle_accepted_view();
  void stop();

 private:
  SlotSet list_ready_witnesses() const;
  bool is_return_due() const { return is_active() && group_.get_time() >= return_time_; }

  StripeGroup& group_;
  BufferPool& buffer_pool_;
  HedgeBudget& budget_;
  std::shared_ptr<MissedWrites> missed_writes_;  // A view change may use them beyond stop().
  std::uint32_t missed_block_count_ = 0;         // A write without data counts as one.
  SlotSet slots_;                                // Of the replicas that a view last left out.
  TimePoint start_time_;
  TimePoint return_time_;  // It is kNever while one of them is stalled.
  std::uint64_t start_count_ = 0;
};

}  // namespace keel::replication
