#pragma once

#include <array>
#include <optional>
#include <vector>

#include "data_plane/replication/stripe_group.h"

namespace keel::replication {

// Fences the previous holder of a stripe and recovers its history: collects promises from at least
// a majority, and reads the writes that may have been acknowledged but are not known to be settled.
class Takeover {
 public:
  Takeover(StripeGroup& group, BufferPool& buffer_pool)
      : group_(group), buffer_pool_(buffer_pool) {}

  // Once the history is recovered, stores it in the group and returns the unsettled writes.
  std::optional<std::vector<Write>> recover_history();

  // Returns a member whose promise the takeover cannot do without, although it has a majority.
  const std::optional<wire::AbsentMember>& get_awaited_member() const { return awaited_member_; }

  void handle_reply(MemberLink& link, const wire::Frame& frame);
  void handle_reset(const MemberLink& link);

 private:
  struct Promise {
    Sequence settled_through{};
    Sequence delta_base{};
    ViewId accepted_view_id{};
    std::vector<Extent> tail;
    bool is_confirmed = false;

    bool has_in_tail(Sequence sequence) const;
  };
  struct MemberProgress {
    bool is_waiting = false;  // The member owes a reply to kPromise or kReadTail.
    std::optional<Promise> promise;
    Sequence unreadable_sequence{};  // The member last failed to return this write.
  };
  struct History {
    Sequence settled_through{};
    Sequence delta_base{};
    std::vector<Extent> tail;
    std::vector<Write> writes;  // The holder has read this prefix of `tail`.

    void settle_through(Sequence sequence);
  };
  enum class TailStep : std::uint8_t {
    kWait,
    kDrop,     // The history ends before the write.
    kRestart,  // Start again, with whichever members answer then.
    // Nobody can read the write, which may be acknowledged. The members that have it settle it, and
    // its corrupt blocks are then repaired, or fail their reads, like any others.
    kSettle,
  };

  void request_promises();
  bool has_enough_promises();
  SlotSet get_promised_slots() const;
  SlotSet get_absent_slots() const {
    return group_.get_layout().get_members() - get_promised_slots();
  }
  // Returns the members that have promised, and are known to have lost no write.
  SlotSet get_trusted_slots() const;
  // Whether the promises in `slots` have every acknowledged write.
  bool can_trust_promises(SlotSet slots) const;
  // Returns whether the controller has allowed this takeover to continue without the absent
  // members.
  bool request_abandonment(Sequence adopted_sequence_max = Sequence{UINT64_MAX});
  History choose_history() const;
  // Returns whether every write of the history has been read.
  bool read_tail(History& history);
  TailStep request_tail_write(const Extent& extent);
  void restart();
  void handle_tail_write(MemberLink& link, const wire::Frame& frame, History& history);

  StripeGroup& group_;
  BufferPool& buffer_pool_;
  std::array<MemberProgress, kMemberCountMax> members_;
  TimePoint remaining_promise_deadline_ = kNever;
  TimePoint retry_time_;
  std::optional<History> history_;
  std::optional<wire::AbsentMember> awaited_member_;
};

}  // namespace keel::replication
