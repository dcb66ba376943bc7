#include "data_plane/replication/read_confirmation.h"

#include <algorithm>
#include <array>
#include <span>
#include <tuple>
#include <utility>

namespace keel::replication {
namespace {

// Returns how long an answered read waits for its confirmation before all members are asked. A bulk
// check and its reply may each wait for a batch, and for the read's slack.
Duration get_check_timeout(const StripeOperation& operation, const MemberLink& replica) {
  const Duration timeout = replica.channel.get_timeout();
  return operation.is_conforming() ? timeout : 2 * (timeout + operation.slack_us * 1us);
}

// A check may exceed the credit window, but not pile up at a silent member. A full member
// is penalized for each sync that it refuses, but still answers checks.
bool can_check(const MemberLink& link) {
  return (link.is_usable() || (link.is_full && link.is_reachable())) &&
         (link.channel.has_credit() || link.checked_read_count <= link.confirmed_read_count);
}

// Returns a measure of the time that a check would take. On a short path, it only tells a shard
// whose packets wait. On a long one, it counts half if the check would share a waiting packet.
Duration get_check_cost(const MemberLink& link, bool is_in_quorum, bool is_lone_bulk_read) {
  const Duration round_trip = get_long_round_trip(link);
  if (round_trip == Duration{}) {
    const bool is_busy =
        !is_lone_bulk_read && link.channel.get_queue_delay() > kAvoidedQueueDelayMin;
    return is_busy ? kAvoidedQueueDelayMin : Duration{};
  }
  const bool shares_packet =
      link.channel.get_connection()->is_path_long() && !link.channel.needs_new_packet();
  return round_trip / (shares_packet ? 2 : 1) + (is_in_quorum ? Duration{} : kAvoidedQueueDelayMin);
}

}  // namespace

Duration get_long_round_trip(const MemberLink& link) {
  const Duration round_trip = link.channel.get_connection()->get_window().get_typical_round_trip();
  return round_trip >= rpc::kLongRoundTrip ? round_trip : Duration{};
}

// It shares the number of the next read, so that it causes no check of its own.
void ReadConfirmer::record_follower(StripeOperation& operation) const {
  operation.read_number_ = volume_.submitted_count + 1;
}

// A snapshot never changes, so its reads count as confirmed.
void ReadConfirmer::record_submission(StripeOperation& operation) {
  if (needs_no_request(operation)) return;
  const bool is_read_only = group_.get_grant().capability.is_read_only != 0;
  operation.read_number_ = is_read_only ? 0 : ++volume_.submitted_count;
}

// Bulk reads share the next checks while earlier ones are in flight.
void ReadConfirmer::record_send(const StripeOperation& operation, const MemberLink& replica) {
  if (operation.is_conforming() || operation.is_reserved_ ||
      volume_.requested_count == volume_.confirmed_count)
    request_confirmation(operation, replica);
}

void ReadConfirmer::record_hedge(const StripeOperation& operation) {
  if (operation.read_number_ <= volume_.confirmed_count) return;
  for (const std::uint32_t slot : group_.get_layout().get_witnesses())
    check_once(group_.get_link(slot), operation);
}

void ReadConfirmer::record_result(StripeOperation& operation, MemberLink& replica,
                                  qos::Phase phase) {
  record_answer(replica, operation.read_number_);
  if (complete_or_wait(operation, replica, phase)) request_confirmation(operation, replica);
}

// No shard serves it, so it uses none of the reservation.
void ReadConfirmer::await_confirmation(StripeOperation& operation) {
  operation.send_time = group_.get_time();
  complete_or_wait(operation, group_.get_link(group_.get_quorum().get_slots().front()),
                   qos::Phase::kWeight);
}

bool ReadConfirmer::complete_or_wait(StripeOperation& operation, const MemberLink& replica,
                                     qos::Phase phase) {
  if (operation.read_number_ <= volume_.confirmed_count) {
    operation.on_completion(StatusCode::kOk, phase);
    return false;
  }
  operation.phase_ = phase;
  operation.check_deadline_ = group_.get_time() + get_check_timeout(operation, replica);
  answered_.push_back(operation);
  barrier_count_ += operation.is_barrier ? 1 : 0;
  link_once(volume_.waiting_stripes, *this);
  group_.schedule_step(operation.check_deadline_);
  return true;
}

void ReadConfirmer::record_write_send(StripeOperation& write) const {
  write.read_number_ = volume_.submitted_count;
}

void ReadConfirmer::record_settled_write(const StripeOperation& write) {
  confirm_reads(write.read_number_);
}

// A lone read's replica needs no check. Several reads get those of a whole majority, so that none
// waits for another's media.
void ReadConfirmer::request_confirmation(const StripeOperation& operation,
                                         const MemberLink& replica) {
  if (operation.read_number_ <= volume_.requested_count) return;
  const bool is_lone = volume_.submitted_count == volume_.requested_count + 1;
  const QuorumLayout layout = group_.get_layout();
  SlotSet slots = is_lone ? layout.get_members().without(replica.slot) : layout.get_members();
  std::array<MemberLink*, kCopyCountMax> storage{};
  const std::span members{storage.data(), layout.get_copy_count() - (is_lone ? 1 : 0)};
  for (MemberLink*& member : members) {
    member = choose_member(slots, is_lone && !operation.is_conforming());
    if (member == nullptr) return;
    slots.erase(member->slot);
  }
  volume_.requested_count = volume_.submitted_count;
  for (MemberLink* const member : members) send_check(*member, operation);
}

// Among equals, the quorum is preferred: admission has booked its shards, and they have packets to
// share. A lone bulk read's check avoids a quorum member that has a backlog.
MemberLink* ReadConfirmer::choose_member(SlotSet slots, bool avoids_backlog) const {
  const SlotSet quorum_slots = group_.get_quorum().get_slots();
  const auto get_rank = [&](const MemberLink& link) {
    const bool is_in_quorum = quorum_slots.contains(link.slot);
    return std::tuple{link.get_health(),
                      avoids_backlog && is_in_quorum && link.channel.get_shard_backlog() > 0,
                      get_check_cost(link, is_in_quorum, avoids_backlog)};
  };
  MemberLink* best = nullptr;
  std::tuple<Health, bool, Duration> best_rank;
  for (const SlotSet part : {slots & quorum_slots, slots - quorum_slots}) {
    for (const std::uint32_t slot : part) {
      MemberLink& link = group_.get_link(slot);
      if (!can_check(link)) continue;
      const auto rank = get_rank(link);
      // None can be better, and the others' links and connections are not in the cache.
      if (rank == std::tuple{Health::kGood, false, Duration{}}) return &link;
      if (best != nullptr && best_rank <= rank) continue;
      best = &link;
      best_rank = rank;
    }
  }
  return best;
}

void ReadConfirmer::check_once(MemberLink& link, const StripeOperation& operation) {
  if (std::max(link.checked_read_count, link.confirmed_read_count) < operation.read_number_ &&
      can_check(link))
    send_check(link, operation);
}

void ReadConfirmer::send_check(MemberLink& link, const StripeOperation& operation) {
  link.checked_read_count = volume_.submitted_count;
  // Without settled_through and delta_base, the member has nothing to write to its log.
  link.channel.send({.type = wire::MessageType::kRead,
                     .is_reserved = operation.is_reserved_,
                     .request_id = kEpochCheckBit | link.checked_read_count,
                     .view_id = group_.get_view_id(),
                     .priority = operation.priority,
                     .slack_us = operation.is_conforming() ? std::uint16_t{0} : operation.slack_us},
                    {get_object_bytes(wire::ReadRequest{})});
}

void ReadConfirmer::repeat_overdue_checks() {
  for (const StripeOperation& operation : answered_) {
    if (group_.get_time() < operation.check_deadline_) {
      group_.schedule_step(operation.check_deadline_);
      continue;
    }
    for (const std::uint32_t slot : group_.get_link_slots())
      check_once(group_.get_link(slot), operation);
  }
}

// kStaleView names an earlier view of this holder, since MemberLink handles that of a later one.
void ReadConfirmer::handle_reply(MemberLink& link, const wire::FrameHeader& header) {
  if (header.result == wire::Result::kOk) {
    record_answer(link, std::min(header.request_id & ~kEpochCheckBit, volume_.submitted_count));
  } else {
    link.checked_read_count = 0;
    if (header.result != wire::Result::kStaleView) group_.penalize_link(link);
  }
  // The reply may allow a check that could not be sent.
  if (!answered_.empty()) group_.schedule_step(answered_.front().check_deadline_);
}

void ReadConfirmer::record_answer(MemberLink& link, std::uint64_t read_count) {
  link.confirmed_read_count = std::max(link.confirmed_read_count, read_count);
  if (read_count <= volume_.confirmed_count) return;
  const auto get_count = [&](std::uint32_t slot) {
    const std::uint64_t count = group_.get_link(slot).confirmed_read_count;
    // A later holder may have either the candidate or the replaced member in this slot.
    const bool is_joint = group_.is_swap_requested() && !group_.get_grant().leaving_slots &&
                          slot == group_.get_grant().capability.replaced_slot;
    return is_joint ? std::min(count, group_.get_link(kCandidateSlot).confirmed_read_count) : count;
  };
  const auto get_median = [&](SlotSet slots) {
    std::array<std::uint64_t, kCopyCountMax> highest_counts{};  // In descending order.
    for (const std::uint32_t slot : slots) {
      std::uint64_t count = get_count(slot);
      for (std::uint64_t& highest : highest_counts)
        count = std::min(count, std::exchange(highest, std::max(highest, count)));
    }
    return highest_counts[slots.size() / 2];
  };
  std::uint64_t median = get_median(group_.get_layout().get_members());
  if (const std::optional<SlotSet> remaining_slots = group_.find_remaining_slots())
    median = std::min(median, get_median(*remaining_slots));
  confirm_reads(median);
}

void ReadConfirmer::confirm_reads(std::uint64_t read_count) {
  if (read_count <= volume_.confirmed_count) return;
  volume_.confirmed_count = read_count;
  volume_.requested_count = std::max(volume_.requested_count, read_count);
  for (auto next = volume_.waiting_stripes.begin(); next != volume_.waiting_stripes.end();)
    (next++)->complete_confirmed_reads();
}

void ReadConfirmer::complete_confirmed_reads() {
  for (auto next = answered_.begin(); next != answered_.end();) {
    StripeOperation& operation = *next;
    if (operation.read_number_ > volume_.confirmed_count) {
      ++next;
      continue;
    }
    next = answered_.erase(next);
    if (operation.is_barrier && --barrier_count_ == 0) group_.schedule_step(group_.get_time());
    operation.on_completion(StatusCode::kOk, operation.phase_);
  }
  if (answered_.empty()) unlink();
}

}  // namespace keel::replication
