#pragma once

#include <array>
#include <memory>
#include <optional>
#include <tuple>

#include "replication/member_link.h"
#include "wire/lease.h"

namespace keel::replication {

// An acknowledgement pair, named by the member that it leaves out.
struct Pair {
  std::uint32_t excluded_slot = wire::kWitnessSlot;

  bool is_clean() const { return excluded_slot == wire::kWitnessSlot; }
  bool contains(std::uint32_t slot) const {
    return slot < wire::kMemberCount && slot != excluded_slot;
  }
  // The first is always a replica.
  std::array<std::uint32_t, 2> get_slots() const {
    return {excluded_slot == 0 ? 1U : 0U, is_clean() ? 1U : wire::kWitnessSlot};
  }
  std::uint32_t get_partner(std::uint32_t slot) const { return 0 + 1 + 2 - slot - excluded_slot; }
};

// How many members of a pair have each property, from the most important to the least.
struct PairRank {
  unsigned alive_count = 0;
  unsigned healthy_count = 0;
  unsigned current_count = 0;
  unsigned stalling_count = 0;

  bool is_above(const PairRank& other) const {
    return std::tie(alive_count, healthy_count, current_count, other.stalling_count) >
           std::tie(other.alive_count, other.healthy_count, other.current_count, stalling_count);
  }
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
  void step_at(TimePoint time) { timers_.schedule(timer_, time); }

  const wire::StripeGrant& get_grant() const { return grant_; }
  // Links follow their members to new slots and endpoints.
  void set_grant(const wire::StripeGrant& grant);

  // An idle stripe closes its channels, and keeps what it knows.
  bool is_connected() const { return is_connected_; }
  void connect();
  void disconnect();

  std::uint32_t get_link_count() const {
    return grant_.capability.has_candidate() ? wire::kSlotCount : wire::kMemberCount;
  }
  MemberLink& get_link(std::uint32_t slot) const { return *links_[slot]; }

  // Returns the usable pair of the highest rank.
  std::optional<Pair> choose_pair() const;
  bool is_usable(Pair candidate) const;
  PairRank get_rank(Pair candidate) const;

  // Makes `link` unusable for a while, after a reply that a working member does not give.
  void penalize(MemberLink& link);

  // Fills in the state below.
  void send(MemberLink& link, wire::FrameHeader header, std::initializer_list<Bytes> body = {},
            Bytes data = {});
  void send_write(MemberLink& link, wire::FrameHeader header, const store::Write& write,
                  Sequence previous_sequence = {});
  // Does nothing if the link is not usable or is already renewing.
  void renew(MemberLink& link, std::uint8_t flags = 0, bool has_priority = false);

  ViewId view_id;
  Pair pair;
  Sequence settled_through{};
  Sequence delta_base{};

 private:
  transport::ConnectionPool& pool_;
  TimerQueue& timers_;
  LinkObserver& observer_;
  Timer& timer_;
  const qos::ServiceCounters& counters_;
  std::array<std::unique_ptr<MemberLink>, wire::kSlotCount> links_;
  bool is_connected_ = false;
  wire::StripeGrant grant_;
};

}  // namespace keel::replication
