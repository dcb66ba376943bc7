#pragma once

#include <cstdint>

#include "data_plane/replication/stripe_group.h"

namespace keel::replication {

// Has members that report corrupt blocks pull them from the other members, in rounds. A round tries
// each source for each such member.
class BlockRepair {
 public:
  // The number of the latest round dates the discovery of a corrupt block.
  enum class RoundNumber : std::uint64_t {};

  explicit BlockRepair(StripeGroup& group) : group_(group) {}

  // Returns whether reads of corrupt blocks are worth repeating: a round has ended, or no member
  // reports such blocks any more.
  bool advance_round();
  void handle_reply(const wire::Frame& frame);
  void handle_reset(const MemberLink& link);
  void abandon_attempt();

  bool is_running() const { return is_running_; }
  RoundNumber get_round_number() const { return RoundNumber{started_round_count_}; }
  // Whether a round has started after `round` and has asked every member that still exists. A
  // block that is still corrupt then is lost.
  bool is_exhausted(RoundNumber round) const { return last_exhaustive_round_ > to_integer(round); }
  // Whether the stripe is read-only, and an excluded replica has yet to receive the snapshot. Such
  // a replica answers a repair with no block, although its parent may have an intact copy.
  bool is_waiting_for_origin() const;

  // Returns the body of a kSync or kRepair with which `target` pulls from `source_slot`.
  wire::PullRequest make_pull_request(const MemberLink& target, std::uint32_t source_slot) const;

 private:
  std::uint32_t get_member_count() const { return group_.get_layout().get_member_count(); }
  bool has_corrupt_member() const;
  bool is_permanently_unavailable(const MemberLink& link) const;
  MemberLink& get_target() const { return group_.get_link(attempt_index_ / get_member_count()); }
  void start_attempt();
  void end_attempt(bool has_asked_source);

  StripeGroup& group_;
  bool is_running_ = false;
  bool is_exhaustive_ = false;
  std::uint32_t attempt_index_ = 0;  // Each target has one attempt for each member.
  bool has_target_replied_ = false;  // To an attempt of this round.
  std::uint64_t pending_request_id_ = 0;
  TimePoint hung_target_deadline_;  // Of the pending attempt.
  std::uint64_t last_request_id_ = 0;
  std::uint64_t started_round_count_ = 0;
  std::uint64_t last_exhaustive_round_ = 0;
  TimePoint next_round_time_;
  Backoff round_backoff_{20ms, 2s};
};

}  // namespace keel::replication
