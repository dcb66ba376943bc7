#include "data_plane/replication/block_repair.h"

namespace keel::replication {
namespace {

// An attempt reads its target's bad sectors, each of which can take seconds to fail and so makes
// the shard report hung media. A device that stays hung delays the round only until this timeout.
constexpr Duration kHungTargetTimeout = 60s;

bool has_only_hung_media(const MemberLink& link) {
  return !link.is_lost && link.channel.is_open() && link.channel.get_health() == Health::kHungMedia;
}

}  // namespace

bool BlockRepair::advance_round() {
  const TimePoint now = group_.get_time();
  if (!is_running_) {
    if (!has_corrupt_member()) return true;
    if (now < next_round_time_) {
      group_.schedule_step(next_round_time_);
      return false;
    }
    is_running_ = true;
    is_exhaustive_ = true;
    attempt_index_ = 0;
    ++started_round_count_;
  }
  if (pending_request_id_ != 0 && !get_target().is_reachable() &&
      (!has_only_hung_media(get_target()) || now >= hung_target_deadline_)) {
    end_attempt(false);
  }
  while (pending_request_id_ == 0 && attempt_index_ < get_member_count() * get_member_count())
    start_attempt();
  if (pending_request_id_ != 0) {
    if (!get_target().is_reachable()) group_.schedule_step(hung_target_deadline_);
    return false;
  }

  is_running_ = false;
  group_.schedule_step(now);  // A view change may have waited for the round.
  if (is_exhaustive_) last_exhaustive_round_ = started_round_count_;
  if (has_corrupt_member()) {
    next_round_time_ = now + 1ms + round_backoff_.draw_delay(group_.get_random());
    group_.schedule_step(next_round_time_);
  } else {
    round_backoff_.reset();
  }
  return true;
}

void BlockRepair::handle_reply(const wire::Frame& frame) {
  if (frame.header.request_id == pending_request_id_ && pending_request_id_ != 0) {
    has_target_replied_ = true;
    end_attempt(frame.header.result == wire::Result::kOk);
  }
}

void BlockRepair::handle_reset(const MemberLink& link) {
  if (pending_request_id_ != 0 && &link == &get_target()) end_attempt(false);
}

void BlockRepair::abandon_attempt() {
  if (pending_request_id_ != 0) end_attempt(false);
}

wire::PullRequest BlockRepair::make_pull_request(const MemberLink& target,
                                                 std::uint32_t source_slot) const {
  const wire::StripeGrant& grant = group_.get_grant();
  const MemberId source_id = group_.get_link(source_slot).member_id;
  const wire::PullScope scope{group_.get_view_id(), group_.get_settled_through(),
                              group_.get_delta_base()};
  const wire::Digest ticket = wire::derive_pull_ticket(grant.member_signatures[source_slot], scope);
  return {.source_id = source_id,
          .source_endpoint = grant.endpoints[source_slot],
          .masked_ticket = wire::mask_pull_ticket(ticket, grant.member_signatures[target.slot],
                                                  source_id, scope)};
}

bool BlockRepair::is_waiting_for_origin() const {
  const wire::Capability& capability = group_.get_grant().capability;
  const auto lacks_origin = [&](const MemberLink& link) {
    return !is_permanently_unavailable(link) &&
           link.get_known_settled_through() < capability.origin.sequence;
  };
  return capability.is_read_only != 0 &&
         !group_.filter_slots(group_.get_quorum().get_excluded_replicas(), lacks_origin).empty();
}

bool BlockRepair::has_corrupt_member() const {
  for (const std::uint32_t slot : group_.get_layout().get_members()) {
    const MemberLink& link = group_.get_link(slot);
    if (link.has_corrupt_blocks && !is_permanently_unavailable(link)) return true;
  }
  return false;
}

// A refusal proves nothing, because another store may be at the member's former endpoint.
bool BlockRepair::is_permanently_unavailable(const MemberLink& link) const {
  const bool is_given_up = group_.get_grant().given_up_slots.contains(link.slot);
  return link.is_lost || (is_given_up && !link.is_reachable());
}

void BlockRepair::start_attempt() {
  // The candidate may have been swapped in, and may then have the only good copy.
  is_exhaustive_ &= !group_.is_swap_requested();
  MemberLink& target = get_target();
  if (attempt_index_ % get_member_count() == 0) has_target_replied_ = false;
  // The report of hung media outlasts the previous attempt's reads.
  const bool is_target_usable =
      target.is_reachable() || (has_target_replied_ && has_only_hung_media(target));
  // The witnesses come first, because they show which copies of a stale replica are current.
  const MemberLink& source =
      group_.get_link(get_member_count() - 1 - attempt_index_ % get_member_count());
  if (&source == &target || !target.has_corrupt_blocks || is_permanently_unavailable(target) ||
      is_permanently_unavailable(source)) {
    ++attempt_index_;
  } else if (!is_target_usable || !source.is_reachable()) {
    end_attempt(false);
  } else {
    pending_request_id_ = ++last_request_id_;
    hung_target_deadline_ = group_.get_time() + kHungTargetTimeout;
    group_.send_request(target,
                        {.type = wire::MessageType::kRepair, .request_id = pending_request_id_},
                        {get_object_bytes(make_pull_request(target, source.slot))});
  }
}

void BlockRepair::end_attempt(bool has_asked_source) {
  is_exhaustive_ &= has_asked_source;
  pending_request_id_ = 0;
  ++attempt_index_;
}

}  // namespace keel::replication
