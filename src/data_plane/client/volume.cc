#include "data_plane/client/volume.h"

#include <algorithm>

#include "data_plane/wire/view_id.h"

namespace keel::client {
namespace {

// The flush only spares the next holder some work, so a detach does not wait long for it.
constexpr Duration kFlushTimeout = 1s;
constexpr auto kHandoverRetryDelay = 1ms;
// A host that cannot take over returns the lease to the other one after this time, and then leaves
// it there for kLeaseRequestDelay.
constexpr Duration kTakeoverTimeout = 3s;
constexpr Duration kLeaseRequestDelay = 10s;
// After its takeover, a host keeps the lease until a refused request is repeated, and accepts
// requests for kAdmissionTime. Otherwise two busy hosts would only exchange the lease.
constexpr Duration kRetryTimeout = 100ms;
constexpr Duration kAdmissionTime = 2ms;
// While a request is older than this, the holder cannot hand over, and so refuses no other.
constexpr Duration kDrainTimeout = 3s;
// A suspended holder asks the members of one stripe this often whether it has been replaced.
constexpr Duration kFencingQueryInterval = 5s;
constexpr auto kMarkerRetryDelay = 10ms;

}  // namespace

using replication::Holder;

LeasedVolume::LeasedVolume(EngineContext& context, const wire::Lease& lease,
                           const VolumeOptions& options, VolumeObserver& observer)
    : context_(context),
      observer_(observer),
      holder_name_(lease.holder),
      timer_([this] { advance_state(); }),
      accounting_(context.timers, observer, lease.volume_id),
      pipeline_(context, lease, options, *this, accounting_),
      granted_sizes_bytes_(lease.stripes.size(), lease.size_bytes),
      report_{.volume_id = lease.volume_id} {
  if (!lease.stripes.front().attach_epoch) report_.attach_epoch = lease.lease_epoch;
  start_lease(lease);
  if (lease.is_standby) stop_lease(/*is_standby=*/true);
  update_report();
}

void LeasedVolume::call_holders(void (Holder::*function)()) {
  stripes_.visit_holders([function](std::uint32_t, Holder& holder) { (holder.*function)(); });
}

void LeasedVolume::start_lease(const wire::Lease& lease) {
  report_.lease_epoch = lease.lease_epoch;
  suspension_.reset();
  apply_settings(lease.stripes.front());
  for (const wire::StripeGrant& grant : lease.stripes)
    settings_revision_ = std::max(settings_revision_, grant.capability.issued_revision);
  stripes_.start_lease(lease);
  is_exclusive_ = false;
  if (!lease.is_takeover) set_exclusive();
  snapshots_.start_lease(lease.stripes.front());
  update_grants(lease.stripes);
}

void LeasedVolume::stop_lease(bool is_standby) {
  call_holders(&Holder::stop);
  suspension_ = {holder_name_, is_standby};
  fencing_query_time_ = kNever;
  snapshots_.cancel_snapshot();
  is_awaiting_takeover_ |= is_standby;
  if (is_standby) has_refused_request_ = false;
  if (is_awaiting_takeover_) handover_time_ = kNever;
  if (state_ != VolumeState::kDetaching)
    state_ = is_standby ? VolumeState::kStandby : VolumeState::kAttaching;
}

void LeasedVolume::suspend() {
  if (is_stopped() || suspension_) return;
  stop_lease(/*is_standby=*/false);
  on_stripe_change();
}

void LeasedVolume::resume(const wire::Lease& lease) {
  if (is_stopped()) return;
  stop_lease(/*is_standby=*/false);
  start_lease(lease);
  stripes_.resubmit_pieces();
  update_report();
  on_stripe_change();
}

Status LeasedVolume::submit(Request& request) {
  prefetch_hot_members(*this, holder_name_);
  pipeline_.prefetch();
  accounting_.prefetch();
  if (is_fenced_) return {StatusCode::kFenced};
  if (state_ == VolumeState::kDetaching || is_stopped()) return {StatusCode::kDetached};
  if (is_awaiting_takeover_) {
    const bool is_delayed = context_.timers.get_time() < lease_request_time_;
    if (!is_delayed && !std::exchange(has_refused_request_, true)) on_stripe_change();
    return {StatusCode::kBusy, kHandoverRetryDelay};
  }
  if (is_handover_requested_ && handover_time_ == kImmediately &&
      !pipeline_.has_overdue_request(kDrainTimeout)) {
    return {StatusCode::kBusy, kHandoverRetryDelay};
  }
  if (std::exchange(has_refused_request_, false)) on_stripe_change();
  if (snapshots_.must_delay(request)) return {StatusCode::kBusy, kMarkerRetryDelay};
  return pipeline_.submit(request);
}

void LeasedVolume::start_detach(Duration timeout) {
  if (state_ == VolumeState::kDetaching || is_stopped()) return;
  state_ = VolumeState::kDetaching;
  detach_timeout_ = timeout;
  pipeline_.set_idle_timer(timer_);
  on_stripe_change();
}

HolderStatistics LeasedVolume::get_statistics() const {
  HolderStatistics statistics{accounting_.get_totals()};
  statistics.pending_request_count = pipeline_.get_request_count();
  stripes_.update_statuses();
  replication::HolderCounters counters;
  for (const StripeStatus& status : stripes_.get_statuses()) {
    counters += status.counters;
    statistics.is_report_delayed |= status.is_report_delayed;
  }
  statistics.failover_count = counters.failover_count;
  statistics.hedged_read_count = counters.hedged_read_count;
  statistics.bypass_count = counters.bypass_count;
  statistics.overlap_comparison_count = stripes_.get_overlap_comparison_count();
  statistics.helper_count = stripes_.get_helper_count();
  return statistics;
}

void LeasedVolume::update_grants(std::span<const wire::StripeGrant> grants) {
  if (grants.empty()) return;
  const auto is_of_lease = [this](const wire::StripeGrant& grant) {
    return grant.capability.volume_id == report_.volume_id &&
           grant.capability.lease_epoch == report_.lease_epoch &&
           grant.capability.stripe_index < granted_sizes_bytes_.size();
  };
  stripes_.visit_holders([&](std::uint32_t stripe_index, Holder& holder) {
    for (const wire::StripeGrant& grant : grants)
      if (grant.capability.stripe_index == stripe_index && is_of_lease(grant))
        holder.update_grant(grant);
  });
  for (const wire::StripeGrant& grant : grants) {
    if (!is_of_lease(grant)) continue;
    const wire::Capability& capability = grant.capability;
    if (!is_stopped()) snapshots_.update_grant(grant);
    if (grant.volume_size_bytes > granted_sizes_bytes_[capability.stripe_index]) {
      granted_sizes_bytes_[capability.stripe_index] = grant.volume_size_bytes;
      on_stripe_change();
    }
    if (capability.issued_revision > settings_revision_) apply_settings(grant);
  }
}

void LeasedVolume::apply_settings(const wire::StripeGrant& grant) {
  settings_revision_ = grant.capability.issued_revision;
  pipeline_.set_settings(grant.capability.qos);
  pipeline_.set_p99_budget(grant.p99_budget_us * 1us);
  is_handover_requested_ = grant.is_handover_requested && report_.attach_epoch;
  if (is_handover_requested_) on_stripe_change();
}

void LeasedVolume::pass_barrier(const wire::BarrierPassage& passage) {
  // A holder that is about to detach leaves the group's snapshot to the next one.
  if (!is_flushing_ && !suspension_) snapshots_.pass_barrier(passage);
}

void LeasedVolume::fence() {
  if (is_stopped()) return;
  is_fenced_ = true;
  on_stripe_change();
}

void LeasedVolume::set_exclusive() {
  is_exclusive_ = true;
  call_holders(&Holder::set_exclusive);
}

void LeasedVolume::advance_state() {
  if (is_stopped()) return;
  stripes_.update_statuses();
  check_fencing();
  if (is_fenced_) {
    stop(VolumeState::kFenced, StatusCode::kFenced);
  } else if (suspension_) {
    suspension_->has_requests = state_ == VolumeState::kStandby && has_refused_request_;
    if (!suspension_->is_standby) step_fencing_query();
  } else {
    snapshots_.step();
    step_lease();
  }
  if (state_ == VolumeState::kDetaching) continue_detach();
  pipeline_.set_writes_blocked(
      std::ranges::any_of(stripes_.get_statuses(), &StripeStatus::is_witness_full));
  const bool has_report_changed = update_report();
  const std::uint64_t size_bytes = std::ranges::min(granted_sizes_bytes_);
  const bool has_grown = size_bytes > pipeline_.get_size_bytes();
  pipeline_.set_size_bytes(size_bytes);
  if (std::exchange(notified_state_, state_) != state_ || has_report_changed || has_grown) {
    observer_.on_volume_change();
  }
}

// A later lease on behalf of this attachment is a repair's, and only interrupts the requests.
void LeasedVolume::check_fencing() {
  for (const StripeStatus& status : stripes_.get_statuses()) {
    if (status.fencing_view_id == ViewId{}) continue;
    is_fenced_ |= wire::get_attach_epoch(status.fencing_view_id) != report_.attach_epoch;
    if (!suspension_) stop_lease(/*is_standby=*/false);
  }
}

// Without a controller, only the members can tell that another client has attached the volume.
void LeasedVolume::step_fencing_query() {
  const TimePoint now = context_.timers.get_time();
  if (now >= fencing_query_time_) {
    const std::size_t queried_index = fencing_query_count_++ % granted_sizes_bytes_.size();
    stripes_.visit_holders([&](std::uint32_t stripe_index, Holder& holder) {
      if (stripe_index == queried_index) holder.query_promises();
    });
    fencing_query_time_ = kNever;
  }
  fencing_query_time_ = std::min(fencing_query_time_, now + kFencingQueryInterval);
  context_.timers.schedule(timer_, fencing_query_time_);
}

void LeasedVolume::step_lease() {
  // A previous holder can confirm its reads through any one stripe.
  if (!is_exclusive_ && is_true_for_all_stripes(&StripeStatus::has_promises)) set_exclusive();
  if (state_ == VolumeState::kAttaching) {
    pipeline_.discard_bursts();  // Some stripes serve before the last one has taken over.
    if (is_true_for_all_stripes(&StripeStatus::has_taken_over)) {
      state_ = VolumeState::kAttached;
      if (std::exchange(is_awaiting_takeover_, false)) handover_time_ = kNever;
      lease_request_time_ = kImmediately;
    }
  }
  step_handover();
}

void LeasedVolume::step_handover() {
  const TimePoint now = context_.timers.get_time();
  const Duration timeout = is_awaiting_takeover_  ? kTakeoverTimeout
                           : has_refused_request_ ? kRetryTimeout
                                                  : kAdmissionTime;
  handover_time_ = std::min(handover_time_, now + timeout);
  if (now < handover_time_) return context_.timers.schedule(timer_, handover_time_);
  handover_time_ = kImmediately;
  if (!is_handover_requested_) return;
  if (is_awaiting_takeover_) lease_request_time_ = now + kLeaseRequestDelay;
  pipeline_.is_idle() ? stop_lease(/*is_standby=*/true) : pipeline_.set_idle_timer(timer_);
}

void LeasedVolume::continue_detach() {
  const TimePoint now = context_.timers.get_time();
  TimePoint deadline = detach_deadline_.value_or(now + detach_timeout_);
  if (pipeline_.is_idle() && !snapshots_.is_withholding() && !std::exchange(is_flushing_, true)) {
    deadline = std::min(deadline, suspension_ ? now : now + kFlushTimeout);
    call_holders(&Holder::start_flush);
  }
  detach_deadline_ = deadline;
  if (now < deadline && !is_true_for_all_stripes(&StripeStatus::is_flushed)) {
    return context_.timers.schedule(timer_, deadline);
  }
  // If this holder's own wait has not ended, its predecessor may still read.
  report_.is_releasable = is_exclusive_;
  ++report_.report_number;
  stop(VolumeState::kDetached, StatusCode::kDetached);
}

void LeasedVolume::stop(VolumeState state, StatusCode code) {
  call_holders(&Holder::stop);
  pipeline_.fail_requests(code);
  snapshots_.cancel_snapshot();
  accounting_.stop();
  state_ = state;
}

bool LeasedVolume::update_report() {
  if (std::ranges::equal(report_.stripes, stripes_.get_statuses(), {}, {}, &StripeStatus::report) &&
      report_.is_exclusive == is_exclusive_ && report_.suspension == suspension_ &&
      report_.barrier_progress == snapshots_.get_progress()) {
    return false;
  }
  report_.is_exclusive = is_exclusive_;
  report_.suspension = suspension_;
  report_.barrier_progress = snapshots_.get_progress();
  report_.stripes.clear();
  for (const StripeStatus& status : stripes_.get_statuses())
    report_.stripes.push_back(status.report);
  ++report_.report_number;
  return true;
}

}  // namespace keel::client
