#include "data_plane/replication/holder.h"

#include <algorithm>

#include "common/base/assert.h"
#include "common/base/prefetch.h"
#include "common/base/reconstruct.h"
#include "data_plane/transport/connection_pool.h"

namespace keel::replication {
namespace {

using wire::MessageType;

// A clean stripe without I/O closes its channels after this time.
constexpr Duration kIdleTimeout = 30s;

constexpr Duration kInspectionInterval = 1s;

// How long I/O waits for a member's sync while a quorum exists that needs none. It doubles with
// each abandoned view, so that a rejoin also succeeds on slow media or a slow network.
constexpr Duration kRejoinTimeoutMin = 30ms;
constexpr Duration kRejoinTimeoutMax = 4s;
// The shortest sync and its accept take five round trips, which that timeout excludes with a
// margin.
constexpr int kSyncRoundTripCount = 8;

// All stripes of a node find its failure at once. The idle ones spread their view changes over this
// time, or the requests of the others would wait behind them.
constexpr Duration kIdleFailoverDelayMax = 200ms;

// A bypass sends a message to each member of the quorum for both of its view changes, and a renewal
// to each witness. It also stages each unsettled write at the whole quorum.
int count_bypass_messages(QuorumLayout layout, int unsettled_write_count) {
  const auto copy_count = static_cast<int>(layout.get_copy_count());
  return (2 + unsettled_write_count) * copy_count + copy_count - 1;
}

// A quorum is as slow as its slowest member, so a failover must remove all members of a worse kind.
// Where all members are slow now and then, leaving each in turn would keep the stripe degraded.
bool justifies_failover(const QuorumDefects& present, const QuorumDefects& best) {
  if (best.unhealthy_count > 0) return best.silent_count == 0 && present.silent_count > 0;
  return present.unhealthy_count > 0 || (best.recently_slow_count == 0 && present.slow_count > 0);
}

// A member that is only silent, while one of the best quorum is late, probably shares a stall or a
// queue in the network with it. A view change would wait for the late one anyway, which soon either
// answers or is silent too.
bool suspects_network(const StripeGroup& group, Quorum best) {
  const auto is_only_silent = [](const MemberLink& link) {
    return link.get_health() == Health::kSilent ||
           (link.get_health() == Health::kUnreachable && link.channel.is_open());
  };
  const auto is_late = [](const MemberLink& link) {
    return link.get_health() == Health::kLate || link.get_health() == Health::kStalled;
  };
  const unsigned silent_count =
      group.filter_slots(group.get_quorum().get_slots(), is_only_silent).size();
  return silent_count > 0 &&
         silent_count == group.count_defects(group.get_quorum()).unhealthy_count &&
         !group.filter_slots(best.get_slots(), is_late).empty();
}

}  // namespace

Holder::Holder(const HolderBinding& binding, const wire::StripeGrant& grant)
    : context_(&binding.context),
      observer_(&binding.observer),
      timer_([this] { request_step(); }),
      group_(context_->connection_pool, *this, timer_, binding.counters, grant),
      repair_(group_),
      recovery_(group_, repair_),
      bypass_(group_, context_->buffer_pool, context_->hedge_budget),
      reads_(group_, repair_, binding.confirmations, context_->hedge_budget),
      combined_reads_(group_, reads_),
      writes_(group_, recovery_, bypass_, reads_.get_confirmer()),
      snapshots_([this](StripeOperation& operation) { submit(operation); },
                 [this] { request_step(); }),
      witness_replacement_(group_),
      takeover_(std::make_unique<Takeover>(group_, context_->buffer_pool)),
      rejoin_timeout_(kRejoinTimeoutMin) {
  context_->hedge_budget.add_stripe();
  request_step();
}

void Holder::prefetch_links() const {
  for (const std::uint32_t slot : group_.get_quorum().get_members())
    prefetch_object(group_.get_link(slot));
  for (const std::uint32_t slot : group_.get_quorum().get_excluded_members())
    prefetch_bytes(&group_.get_link(slot).confirmed_read_count, 1);
}

void Holder::prefetch_connections() const {
  for (const std::uint32_t slot : group_.get_quorum().get_members())
    group_.get_link(slot).channel.prefetch();
}

void Holder::submit(StripeOperation& operation) {
  if (operation.kind == StripeOperation::Kind::kWrite) {
    writes_.enqueue(operation);
  } else {
    reads_.enqueue(operation);
  }
  if (operation.is_conforming()) context_->hedge_budget.record_conforming_request();
  priority_ = operation.priority;
  activity_time_ = group_.get_time();
  needs_step_ |= !group_.is_connected() || !writes_.has_sequences_left() ||
                 idle_failover_time_ != kNever || witness_replacement_.awaits_request() ||
                 view_change_ != nullptr;
  link_once(context_->runnable, *this);
}

void Holder::send_requests() {
  if (state_ >= State::kFenced) return;
  if (std::exchange(needs_step_, false)) run_step();
  if (state_ < State::kFenced) combined_reads_.send_requests();
  if (state_ == State::kViewChangeFailed) start_reads_without_view();
  if (state_ != State::kServing && state_ != State::kChangingView) return;
  if (const auto slot = bypass_.find_stalled_replica()) bypass_member(*slot);
  if (const auto slot = bypass_.find_stalled_witness()) bypass_member(*slot);
  if (view_change_) {
    start_reads_without_view();
    return view_change_->send_requests();
  }
  // Reads and writes take turns at the credit that they share.
  for (bool has_started = true; has_started;) {
    has_started = reads_.start_next();
    has_started |= !reads_.has_barrier() && writes_.start_next();
  }
}

void Holder::start_reads_without_view() {
  while (may_read() && !combined_reads_.is_active() && reads_.start_next()) continue;
}

HolderCounters Holder::get_counters() const {
  HolderCounters counters{.hedged_read_count = reads_.get_hedge_count(),
                          .bypass_count = bypass_.get_start_count()};
  return counters += counters_;
}

void Holder::update_grant(const wire::StripeGrant& grant) {
  const wire::StripeGrant& current = group_.get_grant();
  if (state_ >= State::kFenced || grant.capability.lease_epoch != current.capability.lease_epoch ||
      grant.capability.issued_revision < current.capability.issued_revision ||
      grant.membership_version < current.membership_version) {
    return;
  }
  const bool has_new_membership = grant.membership_version > current.membership_version;
  const bool has_new_layout = grant.capability.get_layout() != group_.get_layout();
  if (has_new_membership) {
    if (!takeover_ && (has_new_layout || group_.get_quorum().is_joint()))
      set_state(State::kViewBroken);
    repair_.abandon_attempt();
    combined_reads_.stop();
    bypass_.stop();
    if (!view_change_) recovery_.abandon_sync();
    // The controller replaces any member of a read-only stripe, also one of the quorum.
    for (const std::uint32_t slot : group_.get_layout().get_members()) {
      if (grant.capability.is_read_only != 0 &&
          grant.capability.members[slot] != current.capability.members[slot])
        on_reset(group_.get_link(slot));
    }
  }
  // An idle stripe changes its quorum too, or its next request would wait for a stopped node.
  const bool must_change_quorum =
      grant.avoided_slot && group_.get_quorum().contains(*grant.avoided_slot);
  const bool has_restarted_member = grant.first_generations != current.first_generations;
  for (const std::uint32_t slot : group_.get_link_slots()) {
    if (has_new_layout || grant.first_generations[slot] != current.first_generations[slot])
      group_.get_link(slot).is_confirmed = false;
  }
  group_.set_grant(grant);
  // Only a read-only stripe changes its layout during a takeover.
  if (has_new_layout && takeover_) {
    takeover_ = std::make_unique<Takeover>(group_, context_->buffer_pool);
  } else if (has_new_layout) {
    // check_view would count this change as a failover.
    if (const std::optional<Quorum> best = group_.choose_quorum()) propose_view(*best);
  }
  needs_connection_ =
      !group_.is_connected() && (needs_connection_ || grant.needs_inspection ||
                                 has_new_membership || must_change_quorum || has_restarted_member);
  request_step();
}

void Holder::set_exclusive() {
  writes_.set_exclusive();
  request_step();
}

void Holder::start_flush() {
  is_flush_requested_ = true;
  is_flushed_ = report_.is_clean && !group_.is_connected();
  request_step();
}

// Each of these jobs has requests in flight, or buffers of the core's pool.
bool Holder::is_movable() const {
  return is_serving() && !bypass_.is_active() && !repair_.is_running() &&
         !combined_reads_.is_active() && recovery_.get_forward_target() == nullptr &&
         !group_.get_grant().capability.has_candidate() && !is_flush_requested_;
}

bool Holder::try_leave_core() {
  if (!is_movable() || !reads_.is_idle() || !writes_.is_idle()) return false;
  needs_connection_ |= group_.is_connected();
  group_.disconnect();
  reads_.get_confirmer().unlink();
  timer_.cancel();
  unlink();
  context_->hedge_budget.remove_stripe();
  return true;
}

// The parts that are reconstructed are idle, and so have no state but their counters.
void Holder::enter_core(const HolderBinding& binding) {
  context_ = &binding.context;
  observer_ = &binding.observer;
  context_->hedge_budget.add_stripe();
  counters_ = get_counters();
  group_.enter_core(context_->connection_pool, binding.counters);
  reconstruct_object(bypass_, group_, context_->buffer_pool, context_->hedge_budget);
  reconstruct_object(reads_, group_, repair_, binding.confirmations, context_->hedge_budget);
  request_step();
}

void Holder::stop() {
  if (std::exchange(report_delay_end_, {})) update_report();
  if (needs_replica_renewal()) report_.needs_replica_renewal = true;
  if (group_.has_served() || group_.get_grant().is_progress_complete) {
    report_.member_progress.emplace();
    for (const std::uint32_t slot : group_.get_layout().get_members())
      report_.member_progress->push_back(
          group_.get_link(slot).get_progress(group_.get_settled_through()));
  }
  set_state(State::kStopped);
  bypass_.stop();
  timer_.cancel();
  combined_reads_.stop();
  reads_.clear();
  writes_.clear();
  group_.disconnect();
}

void Holder::query_promises() {
  KEEL_ASSERT(state_ == State::kStopped);
  group_.disconnect();
  group_.connect();
}

void Holder::set_state(State state) {
  using enum State;
  KEEL_ASSERT(state != kTakingOver && (state_ < kFenced || state >= state_));
  KEEL_ASSERT(state != kChangingView || state_ != kTakingOver);
  KEEL_ASSERT((state != kServing && state != kViewChangeFailed) || state_ == kChangingView);
  if (state != kChangingView && state != kViewChangeFailed) view_change_.reset();
  state_ = state;
}

void Holder::break_view() {
  is_sync_refused_ = false;
  if (state_ == State::kServing) set_state(State::kViewBroken);
  if (state_ == State::kChangingView) set_state(State::kViewChangeFailed);
}

void Holder::request_step() {
  needs_step_ = true;
  link_once(context_->runnable, *this);
}

void Holder::run_step() {
  if (!writes_.has_sequences_left()) return on_fenced(group_.get_view_id());
  if (!group_.is_connected()) {
    if (!std::exchange(needs_connection_, false) && reads_.is_idle() && writes_.is_idle()) {
      return update_report();
    }
    activity_time_ = group_.get_time();
    group_.connect();
  }
  group_.judge_members();
  inspect_members();
  if (takeover_) advance_takeover();
  if (!takeover_) {
    check_view();
    if (repair_.advance_round()) reads_.retry_corrupt();
  }
  if (may_read()) reads_.hedge_late_reads();
  reads_.get_confirmer().repeat_overdue_checks();
  if (is_serving() && idle_failover_time_ == kNever) {
    // After an idle period, a view is still accepted while its channels open again.
    const std::optional<Quorum> quorum =
        bypass_.is_active() ? bypass_.choose_return_quorum(writes_.get_unsettled_count())
                            : recovery_.restore_redundancy();
    if (quorum && group_.is_usable(*quorum)) propose_view(*quorum);
  }
  for (const std::uint32_t slot : group_.get_link_slots())
    group_.schedule_future_step(group_.get_link(slot).retry_time);
  if (is_serving() && group_.get_quorum().is_clean()) release_witnesses();
  if (group_.has_served()) confirm_members();
  const bool is_witness_full =
      !group_.filter_slots(group_.get_quorum().get_witnesses(), &MemberLink::is_full).empty() ||
      (combined_reads_.is_active() && full_member_id_);
  if (std::exchange(is_witness_full_, is_witness_full) != is_witness_full) {
    observer_->on_stripe_change();
  }
  update_report();
  check_idle();
}

// Any reply says whether the member has corrupt blocks. The grant does not change if a scrub finds
// another block directly after a repair, so the holder asks for as long as the grant says so.
//
// It also asks while the stripe is degraded, because only an unanswered request reveals a silent
// quorum member, and the reader of a snapshot may wait for the failover to sync the stale replica.
// While all replicas are silent, the report must say whether the witnesses are too.
void Holder::inspect_members() {
  if (!group_.get_grant().needs_inspection && group_.get_quorum().is_clean() &&
      !are_members_silent(group_.get_layout().get_replicas())) {
    return;
  }
  if (group_.get_time() >= inspection_time_) {
    activity_time_ = group_.get_time();
    inspection_time_ = activity_time_ + kInspectionInterval;
    for (const std::uint32_t slot : group_.get_layout().get_members()) {
      MemberLink& link = group_.get_link(slot);
      if (group_.get_time() - link.reply_time > kInspectionInterval / 2) group_.send_renewal(link);
    }
  }
  group_.schedule_step(inspection_time_);
}

// Each link has checked its member when it opened. The next takeover can then do without any one.
void Holder::confirm_members() {
  for (const std::uint32_t slot : group_.get_link_slots()) {
    MemberLink& link = group_.get_link(slot);
    if (!link.is_confirmed) group_.send_renewal(link);
  }
}

// A witness learns from any message of a clean view that it may drop its blocks.
void Holder::release_witnesses() {
  for (const std::uint32_t slot : list_uncommitted_witnesses()) {
    MemberLink& witness = group_.get_link(slot);
    witness.clean_view_id = group_.get_view_id();
    group_.send_renewal(witness, wire::kFlagCommit | wire::kFlagCleanView);
  }
}

SlotSet Holder::list_uncommitted_witnesses() const {
  return group_.filter_slots(group_.get_layout().get_witnesses(), [&](const MemberLink& witness) {
    return witness.committed_view_id != group_.get_view_id();
  });
}

void Holder::advance_takeover() {
  auto writes = takeover_->recover_history();
  if (!writes) return;
  takeover_.reset();
  set_state(State::kViewBroken);
  writes_.adopt_writes(std::move(*writes));
  observer_->on_stripe_change();
}

void Holder::check_view() {
  if (bypass_.has_failed(/*tolerates_silence=*/!is_flush_requested_)) {
    bypass_.stop();
    record_failover();
  }
  for (const std::uint32_t slot : group_.get_quorum().get_slots()) {
    if (group_.get_link(slot).is_lost) break_view();
  }
  const std::optional<Quorum> best = group_.choose_quorum();
  const TimePoint idle_failover_time = std::exchange(idle_failover_time_, kNever);
  if (check_provisional_view() || !best || prefers_bypass()) return;

  const QuorumDefects defects = group_.count_defects(group_.get_quorum());
  const QuorumDefects best_defects = group_.count_defects(*best);
  const bool is_view_broken = state_ == State::kViewBroken || state_ == State::kViewChangeFailed;
  // A new view would make the members refuse the round's request, and no round would ever succeed.
  if (state_ == State::kViewChangeFailed && is_sync_refused_ && best_defects.stale_count > 0 &&
      recovery_.awaits_repair(*best))
    return;
  if (is_view_broken || justifies_failover(defects, best_defects)) {
    if (!is_view_broken && suspects_network(group_, *best)) return;
    if (postpone_idle_failover(idle_failover_time)) return;
    if (group_.has_served() && !bypass_.is_active()) record_failover();
    propose_view(*best);
  } else if (best_defects.unhealthy_count == 0 && best_defects.stale_count == 0 &&
             is_rejoin_stalled(*best)) {
    propose_view(*best);
  } else if (view_change_ && view_change_->get_sync_time() != kNever &&
             best_defects.unhealthy_count == 0 && best_defects.stale_count < defects.stale_count) {
    Duration round_trip{};
    for (const std::uint32_t slot : group_.get_layout().get_replicas())
      round_trip = std::max(round_trip, group_.get_link(slot).channel.get_round_trip());
    const TimePoint deadline =
        view_change_->get_sync_time() + rejoin_timeout_ + kSyncRoundTripCount * round_trip;
    if (group_.get_time() < deadline) return group_.schedule_step(deadline);
    rejoin_timeout_ = std::min(2 * rejoin_timeout_, kRejoinTimeoutMax);
    propose_view(*best);
  }
}

bool Holder::is_rejoin_stalled(Quorum previous) const {
  if (!view_change_ || bypass_.is_active() || !group_.has_served() ||
      writes_.get_waiting_priority() == qos::Priority::kBulk)
    return false;
  const auto has_health = [&](Health health) {
    return [=, this](std::uint32_t slot) { return group_.get_link(slot).get_health() == health; };
  };
  return std::ranges::any_of(group_.get_quorum().get_slots() - previous.get_slots(),
                             has_health(Health::kStalled)) &&
         std::ranges::all_of(previous.get_slots(), has_health(Health::kGood));
}

bool Holder::check_provisional_view() {
  const std::optional<Quorum> provisional =
      witness_replacement_.choose_quorum(!reads_.is_idle() || !writes_.is_idle());
  if (!provisional) {
    // The controller may never answer.
    if (group_.is_provisional()) break_view();
    return false;
  }
  if (state_ != State::kChangingView || group_.get_quorum() != provisional) {
    bypass_.stop();
    propose_view(*provisional);
  }
  return true;
}

bool Holder::postpone_idle_failover(TimePoint time) {
  if (!group_.has_served() || view_change_ || is_flush_requested_ || !reads_.is_idle() ||
      !writes_.is_idle())
    return false;
  if (time == kNever)
    time = group_.get_time() + draw_duration(group_.get_random(), kIdleFailoverDelayMax);
  if (group_.get_time() >= time) return false;
  idle_failover_time_ = time;
  group_.schedule_step(time);
  return true;
}

// A silent replica is bypassed once an operation waits for it, so an idle stripe costs nothing.
bool Holder::prefers_bypass() const {
  const std::optional<std::uint32_t> slot = bypass_.find_stalled_replica();
  return slot && !is_flush_requested_ &&
         (is_serving() || (state_ == State::kChangingView && bypass_.is_active()));
}

void Holder::bypass_member(std::uint32_t slot) {
  // A replica may stall again during the return.
  if (view_change_ && !bypass_.is_active()) return;
  const Quorum quorum = bypass_.make_quorum_without(slot);
  if (group_.get_link(slot).get_health() == Health::kSilent) {
    if (writes_.is_idle() && !reads_.is_waiting_for(slot) && !view_change_) return;
  } else {
    const qos::Priority priority = writes_.get_waiting_priority();
    if (priority == qos::Priority::kBulk) return;
    const auto is_late = [&](std::uint32_t other_slot) {
      return group_.get_link(other_slot).get_health() != Health::kGood;
    };
    if (std::ranges::any_of(quorum.get_slots(), is_late) ||
        (!view_change_ && !writes_.is_delayed_only_by(slot)) ||
        (!context_->hedge_budget.take_messages(
             count_bypass_messages(group_.get_layout(), writes_.get_unsettled_count())) &&
         group_.get_time() < group_.get_link(slot).get_long_stall_time())) {
      return group_.schedule_step(group_.get_time() + group_.get_link(slot).channel.get_timeout());
    }
    priority_ = priority;
  }
  if (!bypass_.is_active()) bypass_.start();
  if (report_.is_clean && !report_delay_end_)
    report_delay_end_ = group_.get_time() + Bypass::kReportDelay;
  propose_view(quorum);
}

void Holder::record_failover() {
  ++counters_.failover_count;
  recovery_.handle_failover();
  report_delay_end_.reset();
}

void Holder::propose_view(Quorum quorum) {
  set_state(State::kChangingView);
  reads_.retry_in_flight();
  view_start_time_ = group_.get_time();
  view_change_ =
      std::make_unique<ViewChange>(group_, writes_, recovery_, bypass_, quorum, priority_);
  recovery_.abandon_sync();
  bypass_.handle_proposed_view();
}

void Holder::enter_accepted_view() {
  if (!group_.has_served()) observer_->on_stripe_change();
  group_.accept_view(view_change_->get_delta_base());
  set_state(State::kServing);
  combined_reads_.stop();
  full_member_id_.reset();
  view_start_time_ = group_.get_time();
  for (const std::uint32_t slot : group_.get_link_slots()) {
    group_.get_link(slot).is_current = group_.get_quorum().contains(slot);
  }
  if (group_.get_quorum().is_clean()) rejoin_timeout_ = kRejoinTimeoutMin;
  bypass_.handle_accepted_view();
  writes_.acknowledge_writes(MemberId{}, qos::Phase::kWeight, {});
  recovery_.handle_accepted_view();
  // A replica in maintenance settles its tail through delta_base, as CombinedReadPath requires.
  if (const std::optional<std::uint32_t> slot = group_.get_grant().avoided_slot;
      slot && group_.get_quorum().get_excluded_replicas().contains(*slot)) {
    group_.send_renewal(group_.get_link(*slot));
  }
}

void Holder::check_idle() {
  const TimePoint idle_time = activity_time_ + kIdleTimeout;
  const SlotSet member_slots = group_.get_layout().get_members();
  const bool is_idle =
      is_serving() && !bypass_.is_active() && reads_.is_idle() && writes_.is_idle();
  if (is_flush_requested_) {
    if (!is_flushed_ && is_idle && flush_members()) {
      is_flushed_ = true;
      observer_->on_stripe_change();
    }
  } else if (group_.get_time() < idle_time) {
    group_.schedule_step(idle_time);
  } else if (!is_idle || !report_.is_clean || repair_.is_running() ||
             group_.get_grant().capability.has_candidate() ||
             group_.filter_slots(member_slots, &MemberLink::is_confirmed) != member_slots) {
    // A restarted member may lack only its renewal, which does not degrade the stripe.
    group_.schedule_step(group_.get_time() + kIdleTimeout);
  } else if (flush_members()) {
    group_.disconnect();
  }
}

// Returns whether the quorum has settled everything durably, and each reachable witness knows that
// it is not needed.
bool Holder::flush_members() {
  bool is_flushed = true;
  for (const std::uint32_t slot : group_.get_quorum().get_slots()) {
    MemberLink& link = group_.get_link(slot);
    if (link.committed_through >= group_.get_settled_through()) continue;
    is_flushed = false;
    group_.send_renewal(link, wire::kFlagCommit);
  }
  return is_flushed &&
         (!group_.get_quorum().is_clean() ||
          group_.filter_slots(list_uncommitted_witnesses(), &MemberLink::is_healthy).empty());
}

bool Holder::are_members_silent(SlotSet slots) const {
  return std::ranges::all_of(slots, [&](std::uint32_t slot) {
    const Health health = group_.get_link(slot).channel.get_health();
    return health == Health::kSilent || health == Health::kUnreachable;
  });
}

bool Holder::needs_replica_renewal() const {
  return !group_.has_served() ||
         std::ranges::any_of(group_.get_quorum().get_excluded_replicas(), [&](std::uint32_t slot) {
           return group_.get_link(slot).renewed_delta_base < group_.get_delta_base();
         });
}

void Holder::update_report() {
  // Without a better quorum, the view stays, and its requests wait.
  const bool is_cut_off =
      !group_
           .filter_slots(group_.get_quorum().get_slots(),
                         [](const MemberLink& link) {
                           return link.channel.get_health() == Health::kUnreachable;
                         })
           .empty();
  wire::StripeReport report{
      .is_available = (is_serving() && !is_cut_off) || idle_failover_time_ != kNever,
      .excluded_slots = group_.get_quorum().get_excluded_members(),
      .snapshot = snapshots_.get_summary()};
  if (!report.is_available) report.full_member_id = full_member_id_;
  if (!report.is_available && are_members_silent(group_.get_layout().get_members()))
    report.is_isolated = true;
  if (group_.get_grant().avoided_slot && needs_replica_renewal())
    report.needs_replica_renewal = true;
  if (takeover_) report.awaited_member = takeover_->get_awaited_member();
  if (group_.is_swap_requested()) {
    const wire::StripeGrant& grant = group_.get_grant();
    report.swap_membership_version = grant.membership_version;
    if (grant.leaving_slots || grant.capability.replaced_slot == kCandidateSlot)
      report.is_converting = true;
  }
  if (witness_replacement_.needs_witness()) report.needs_witness = true;
  report.is_clean = report.is_available && is_serving() && group_.get_quorum().is_clean() &&
                    list_uncommitted_witnesses().empty();
  for (const std::uint32_t slot : group_.get_link_slots()) {
    const MemberLink& link = group_.get_link(slot);
    if (link.is_lost) report.lost_member_ids.push_back(link.member_id);
    if (slot == kCandidateSlot) continue;
    report.is_clean &= !link.is_lost && !link.has_corrupt_blocks;
    if (link.is_confirmed && !link.is_lost)
      report.confirmed_generations[slot] = group_.get_grant().first_generations[slot];
  }
  if (report.is_clean || report.needs_witness) report_delay_end_.reset();
  if (report_delay_end_ && group_.get_time() < *report_delay_end_)
    return group_.schedule_step(*report_delay_end_);
  if (report == report_) return;
  report_ = std::move(report);
  observer_->on_stripe_change();
}

void Holder::on_reply(MemberLink& link, const wire::Frame& frame) {
  if (is_fenced()) return;
  const wire::FrameHeader& header = frame.header;
  // The reply has returned credit.
  if (view_change_ || reads_.has_queued() || writes_.has_queued())
    link_once(context_->runnable, *this);
  if (ReadConfirmer::is_epoch_check(header))
    return reads_.get_confirmer().handle_reply(link, header);
  if (combined_reads_.handle_reply(link, frame)) return;
  switch (header.type) {
    case MessageType::kPromise:
    case MessageType::kReadTail:
      if (takeover_ && link.slot != kCandidateSlot) takeover_->handle_reply(link, frame);
      return request_step();
    case MessageType::kRenew:
      handle_renewal(link, header);
      return request_step();
    case MessageType::kRepair:
      repair_.handle_reply(frame);
      return request_step();
    case MessageType::kForward:
      return recovery_.handle_forward_reply(link, header);
    default:
      if (header.view_id != group_.get_view_id() || handle_view_reply(link, frame)) return;
      group_.penalize_link(link);
      if (!group_.get_quorum().contains(link.slot)) return;
      break_view();
      is_sync_refused_ = header.type == MessageType::kSync;
  }
}

void Holder::handle_renewal(MemberLink& link, const wire::FrameHeader& header) {
  link.is_renewing = false;
  if (header.result == wire::Result::kStaleView) return;
  if (header.result != wire::Result::kOk) return group_.penalize_link(link);
  link.renewed_delta_base = header.delta_base;
  if ((header.flags & wire::kFlagCommit) != 0) {
    link.committed_view_id = header.view_id;
    link.committed_through = header.settled_through;
  }
}

bool Holder::handle_view_reply(MemberLink& link, const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if (header.type == MessageType::kSync) {
    request_step();
    if (!recovery_.handle_sync_reply(frame)) return true;
    if (!view_change_) return header.result == wire::Result::kOk;
  }
  if (!group_.get_quorum().contains(link.slot)) return false;
  if (header.type == MessageType::kRead || header.type == MessageType::kList) {
    return reads_.handle_reply(link, frame);
  }
  if (header.result == wire::Result::kNoSpace) writes_.record_refusal(link.slot, header);
  if (view_change_) {
    if (state_ == State::kViewChangeFailed) return true;
    if (!view_change_->handle_reply(link, frame)) {
      handle_view_refusal(link, header);
      return false;
    }
    if (view_change_->is_accepted())
      group_.is_provisional() ? group_.request_provisional_swap() : enter_accepted_view();
    if (header.type == MessageType::kAccept) request_step();
    return true;
  }
  const auto status = wire::read_body<wire::MemberStatus>(frame);
  if (header.type != MessageType::kAppend || header.result != wire::Result::kOk || !status) {
    return false;
  }
  writes_.record_stored(link.slot, status->last_sequence);
  writes_.acknowledge_writes(link.member_id, header.phase, header.shard_times);
  return true;
}

// Until a view is accepted, a later holder may still adopt writes that this one does not know of.
// A read-only stripe has none, and its replica refuses the sync while the parent's replica is
// stale.
void Holder::handle_view_refusal(const MemberLink& link, const wire::FrameHeader& header) {
  const bool is_full = header.result == wire::Result::kNoSpace;
  if (is_full) full_member_id_ = link.member_id;
  if (header.type != MessageType::kSync ||
      group_.get_quorum().get_replicas() != SlotSet{link.slot}) {
    return;
  }
  if (group_.get_grant().capability.is_read_only != 0 || (is_full && group_.has_served()))
    combined_reads_.start(link);
}

void Holder::on_reset(MemberLink& link) {
  if (state_ == State::kStopped) return;
  combined_reads_.handle_reset(link);
  if (takeover_) takeover_->handle_reset(link);
  repair_.handle_reset(link);
  recovery_.handle_reset(link);
  if (group_.get_quorum().contains(link.slot)) break_view();
  request_step();
}

void Holder::on_fenced(ViewId promised_view_id) {
  fencing_view_id_ = std::max(fencing_view_id_, promised_view_id);
  set_state(std::max(state_, State::kFenced));
  observer_->on_stripe_change();
}

}  // namespace keel::replication
