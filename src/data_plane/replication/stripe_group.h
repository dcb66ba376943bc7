#pragma once

#include <array>
#include <compare>
#include <functional>
#include <memory>
#include <optional>

#include "data_plane/replication/member_link.h"
#include "data_plane/wire/lease.h"

namespace keel::replication {

// Counts the members of a quorum that have each defect, from the worst defect to the mildest.
struct QuorumDefects {
  unsigned silent_count = 0;     // Health::kSilent or worse.
  unsigned unhealthy_count = 0;  // Health::kHungMedia or worse.
  unsigned stale_count = 0;      // The member needs a sync before it accepts a view.
  unsigned recently_slow_count = 0;
  unsigned slow_count = 0;

  auto operator<=>(const QuorumDefects&) const = default;
};

// The holder's links to the members of one stripe, and the state that every message to them
// carries.
class StripeGroup {
 public:
  // `timer` is the holder's, which then steps all its parts. `counters` are the volume's.
  StripeGroup(transport::ConnectionPool& pool, LinkObserver& observer, Timer& timer,
              const qos::ServiceCounters& counters, const wire::StripeGrant& grant);

  TimePoint get_time() const { return timers_->get_time(); }
  RandomEngine& get_random() const;
  void schedule_step(TimePoint time) { timers_->schedule(timer_, time); }
  void schedule_future_step(TimePoint time) {
    if (time > get_time()) schedule_step(time);
  }

  const wire::StripeGrant& get_grant() const { return grant_; }
  // Links follow their members to new slots and endpoints. A new membership ends a joint view, and
  // a new layout ends any view.
  void set_grant(const wire::StripeGrant& grant);

  ViewId get_view_id() const { return view_id_; }
  QuorumLayout get_layout() const { return quorum_.get_layout(); }
  Quorum get_quorum() const { return quorum_; }
  Sequence get_settled_through() const { return settled_through_; }
  Sequence get_delta_base() const { return delta_base_; }
  // A view of this lease has been accepted, so its quorum has the history of all earlier leases.
  bool has_served() const { return has_served_; }
  // The controller may swap the candidate in at any time, until a grant with a new
  // membership_version says whether it has.
  bool is_swap_requested() const { return is_swap_requested_; }
  // Returns the members that stay if a requested swap leaves two copies. Until the answer, every
  // view and every read confirmation needs two of them.
  std::optional<SlotSet> find_remaining_slots() const {
    if (!is_swap_requested_ || !grant_.leaving_slots) return std::nullopt;
    return get_layout().get_members() - *grant_.leaving_slots;
  }
  // The quorum is a majority only once the candidate is swapped in. See WitnessReplacement.
  bool is_provisional() const { return !get_layout().is_majority(quorum_.get_slots()); }

  // Only these transitions and set_grant change that state. Each asserts its precondition.
  void adopt_history(Sequence settled_through, Sequence delta_base);
  void propose_view(Quorum quorum);
  // `member_delta_base` is the highest delta_base in the replies that accepted the view.
  void accept_view(Sequence member_delta_base);
  void settle_write(Sequence sequence);
  void request_swap();
  // Requires that the provisional quorum has accepted the view.
  void request_provisional_swap();

  // An idle stripe closes its channels, and keeps what it knows.
  bool is_connected() const { return is_connected_; }
  void connect();
  void disconnect();
  // Requires !is_connected(). See Holder::enter_core.
  void enter_core(transport::ConnectionPool& pool, const qos::ServiceCounters& counters);

  // Returns the slots of the members and of any candidate.
  SlotSet get_link_slots() const { return link_slots_; }
  MemberLink& get_link(std::uint32_t slot) const { return *links_[slot]; }
  // Returns those of `slots` whose link satisfies `predicate`.
  SlotSet filter_slots(SlotSet slots, auto&& predicate) const {
    return slots.filter([&](std::uint32_t slot) { return std::invoke(predicate, get_link(slot)); });
  }
  // Returns the slot whose role `link` has: for the candidate, the slot that it replaces.
  std::uint32_t get_role_slot(const MemberLink& link) const {
    return link.slot == kCandidateSlot ? grant_.capability.replaced_slot : link.slot;
  }

  // Returns the quorum of `member_slots`, which is joint if an unanswered swap requires it. It
  // omits the witnesses if it has all replicas.
  Quorum make_quorum(SlotSet member_slots) const;
  Quorum make_clean_quorum() const { return make_quorum(get_layout().get_replicas()); }
  // Returns the usable quorum with the fewest defects.
  std::optional<Quorum> choose_quorum() const;
  bool is_usable(Quorum option) const;
  QuorumDefects count_defects(Quorum option) const;

  // Updates the health of the members that are late. See rpc::FailureDetector.
  void judge_members();
  // Makes `link` unusable for a while, after a reply that a working member does not give.
  void penalize_link(MemberLink& link);

  // These functions fill in the view_id, settled_through, delta_base and counters of `header`.
  wire::FrameHeader complete_header(wire::FrameHeader header) const;
  void send_request(MemberLink& link, wire::FrameHeader header,
                    std::initializer_list<Bytes> body = {}, const Buffer& data = {});
  void send_write(MemberLink& link, wire::FrameHeader header, const Write& write,
                  Sequence previous_sequence = {});
  // Does nothing if the link is not usable or is already renewing.
  void send_renewal(MemberLink& link, wire::Flags flags = 0);

 private:
  // Makes the replies of the present view count for nothing. The next quorum has yet to be chosen.
  void abandon_view(QuorumLayout layout);
  bool is_majority_after_swap(Quorum option) const;

  transport::ConnectionPool* pool_;
  rpc::FailureDetector failure_detector_;
  TimerQueue* timers_;
  LinkObserver& observer_;
  Timer& timer_;
  const qos::ServiceCounters* counters_;
  std::array<std::unique_ptr<MemberLink>, kSlotCount> links_;
  SlotSet link_slots_;
  bool is_connected_ = false;
  wire::StripeGrant grant_;

  ViewId view_id_;
  Quorum quorum_;
  bool is_view_accepted_ = false;
  bool has_served_ = false;
  Sequence settled_through_;
  Sequence delta_base_;
  bool is_swap_requested_ = false;
};

}  // namespace keel::replication
