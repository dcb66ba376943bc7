#pragma once

#include <array>
#include <compare>
#include <memory>
#include <optional>
#include <span>

#include "data_plane/replication/member_link.h"
#include "data_plane/wire/lease.h"

namespace keel::replication {

// An acknowledgement pair, named by the member that it leaves out.
struct Pair {
  std::uint32_t excluded_slot = wire::kWitnessSlot;
  // One slot of the pair may already belong to the candidate, so a view needs both the candidate
  // and the member that it replaces. It is then a majority of the old and of the new membership.
  bool is_joint = false;

  bool is_clean() const { return excluded_slot == wire::kWitnessSlot; }
  bool contains(std::uint32_t slot) const {
    return slot == wire::kCandidateSlot ? is_joint : slot != excluded_slot;
  }
  // The first slot is always that of a replica.
  std::span<const std::uint32_t> get_slots() const {
    return std::span{kSlots[excluded_slot]}.first(is_joint ? 3 : 2);
  }
  std::uint32_t get_partner(std::uint32_t slot) const { return 0 + 1 + 2 - slot - excluded_slot; }

 private:
  static constexpr std::array<std::array<std::uint32_t, 3>, wire::kMemberCount> kSlots{
      {{1, wire::kWitnessSlot, wire::kCandidateSlot},
       {0, wire::kWitnessSlot, wire::kCandidateSlot},
       {0, 1, wire::kCandidateSlot}}};
};

// Counts the members of a pair that have each defect, from the worst defect to the mildest.
struct PairDefects {
  unsigned silent_count = 0;     // Health::kSilent or worse.
  unsigned unhealthy_count = 0;  // Health::kHungMedia or worse.
  unsigned stale_count = 0;      // The member needs a sync before it accepts a view.
  unsigned recently_slow_count = 0;
  unsigned slow_count = 0;

  auto operator<=>(const PairDefects&) const = default;
};

// The holder's links to the members of one stripe, and the state that every message to them
// carries.
class StripeGroup {
 public:
  // `timer` is the holder's, which then steps all its parts. `counters` are the volume's.
  StripeGroup(transport::ConnectionPool& pool, LinkObserver& observer, Timer& timer,
              const qos::ServiceCounters& counters, const wire::StripeGrant& grant);

  TimePoint get_time() const { return timers_.get_time(); }
  RandomEngine& get_random() const;
  void schedule_step(TimePoint time) { timers_.schedule(timer_, time); }

  const wire::StripeGrant& get_grant() const { return grant_; }
  // Links follow their members to new slots and endpoints. A new membership ends a joint view.
  void set_grant(const wire::StripeGrant& grant);

  ViewId get_view_id() const { return view_id_; }
  Pair get_pair() const { return pair_; }
  Sequence get_settled_through() const { return settled_through_; }
  Sequence get_delta_base() const { return delta_base_; }
  // A view of this lease has been accepted, so its pair has the history of all earlier leases.
  bool has_served() const { return has_served_; }
  // The controller may swap the candidate in at any time, until a grant with a new
  // membership_version says whether it has.
  bool is_swap_requested() const { return is_swap_requested_; }

  // Only these transitions and set_grant change that state. Each asserts its precondition.
  void adopt_history(Sequence settled_through, Sequence delta_base);
  void propose_view(Pair pair);
  // `member_delta_base` is the highest delta_base in the replies that accepted the view.
  void accept_view(Sequence member_delta_base);
  void settle_write(Sequence sequence);
  void request_swap();

  // An idle stripe closes its channels, and keeps what it knows.
  bool is_connected() const { return is_connected_; }
  void connect();
  void disconnect();

  std::uint32_t get_link_count() const {
    return grant_.capability.has_candidate() ? wire::kSlotCount : wire::kMemberCount;
  }
  MemberLink& get_link(std::uint32_t slot) const { return *links_[slot]; }
  // Returns the slot whose role `link` has: for the candidate, the slot that it replaces.
  std::uint32_t get_role_slot(const MemberLink& link) const {
    return link.slot == wire::kCandidateSlot ? grant_.capability.replaced_slot : link.slot;
  }

  // Returns the pair without `excluded_slot`, which is joint if an unanswered swap requires it.
  Pair make_pair(std::uint32_t excluded_slot) const;
  // Returns the usable pair with the fewest defects.
  std::optional<Pair> choose_pair() const;
  bool is_usable(Pair option) const;
  PairDefects count_defects(Pair option) const;

  // Rates a member as slow for a while if its connection is delayed far more than the others'.
  void detect_slow_links();
  // Makes `link` unusable for a while, after a reply that a working member does not give.
  void penalize_link(MemberLink& link);

  // These functions fill in the view_id, settled_through, delta_base and counters of `header`.
  wire::FrameHeader complete_header(wire::FrameHeader header) const;
  void send_request(MemberLink& link, wire::FrameHeader header,
                    std::initializer_list<Bytes> body = {}, const Buffer& data = {});
  void send_write(MemberLink& link, wire::FrameHeader header, const Write& write,
                  Sequence previous_sequence = {});
  // Does nothing if the link is not usable or is already renewing.
  void send_renewal(MemberLink& link, std::uint8_t flags = 0);

 private:
  transport::ConnectionPool& pool_;
  TimerQueue& timers_;
  LinkObserver& observer_;
  Timer& timer_;
  const qos::ServiceCounters& counters_;
  std::array<std::unique_ptr<MemberLink>, wire::kSlotCount> links_;
  bool is_connected_ = false;
  wire::StripeGrant grant_;

  ViewId view_id_;
  Pair pair_;
  bool is_view_accepted_ = false;
  bool has_served_ = false;
  Sequence settled_through_;
  Sequence delta_base_;
  bool is_swap_requested_ = false;
};

}  // namespace keel::replication
