#include "client/volume.h"

#include <algorithm>

namespace keel::client {
namespace {

// The flush only spares the next holder some work, so a detach does not wait long for it.
constexpr Duration kFlushTimeout = 1s;

}  // namespace

using replication::Holder;

LeasedVolume::LeasedVolume(EngineContext& context, const wire::Lease& lease,
                           const VolumeOptions& options, VolumeObserver& observer)
    : context_(context),
      observer_(observer),
      timer_([this] { step(); }),
      read_lease_(context.read_lease_duration),
      accounting_(context.timers, observer, lease.volume_id),
      pipeline_(context, lease, options, holders_, accounting_),
      granted_sizes_bytes_(lease.stripes.size(), lease.size_bytes),
      report_{.volume_id = lease.volume_id, .lease_epoch = lease.lease_epoch} {
  HolderObserver& holder_observer = *this;
  pipeline_.set_p99_budget(lease.stripes.front().p99_budget_us * 1us);
  for (const wire::StripeGrant& grant : lease.stripes) {
    holders_.emplace_back(context.holders, holder_observer, pipeline_.service_counters, read_lease_,
                          grant);
    settings_revision_ = std::max(settings_revision_, grant.capability.issued_revision);
  }
  if (!lease.is_takeover) set_exclusive_time(kImmediately);
  start_snapshot(lease.stripes.front());
  update_report();
}

Status LeasedVolume::submit(Request& request) {
  if (is_fenced_) return {StatusCode::kFenced};
  if (state_ == VolumeState::kDetaching || is_stopped()) return {StatusCode::kDetached};
  return pipeline_.submit(request);
}

void LeasedVolume::start_detach(Duration timeout) {
  if (state_ == VolumeState::kDetaching || is_stopped()) return;
  state_ = VolumeState::kDetaching;
  detach_timeout_ = timeout;
  pipeline_.set_idle_timer(timer_);
  on_stripe_change();
}

VolumeStatistics LeasedVolume::get_statistics() const {
  VolumeStatistics statistics = accounting_.get_totals();
  statistics.pending_request_count = pipeline_.get_request_count();
  for (const Holder& holder : holders_) statistics.failover_count += holder.get_failover_count();
  return statistics;
}

void LeasedVolume::update_grants(std::span<const wire::StripeGrant> grants) {
  for (const wire::StripeGrant& grant : grants) {
    const wire::Capability& capability = grant.capability;
    if (capability.volume_id != report_.volume_id ||
        capability.lease_epoch != report_.lease_epoch ||
        capability.stripe_index >= holders_.size()) {
      continue;
    }
    holders_[capability.stripe_index].update_grant(grant);
    start_snapshot(grant);
    if (grant.volume_size_bytes > granted_sizes_bytes_[capability.stripe_index]) {
      granted_sizes_bytes_[capability.stripe_index] = grant.volume_size_bytes;
      on_stripe_change();
    }
    if (capability.issued_revision > settings_revision_) {
      settings_revision_ = capability.issued_revision;
      pipeline_.set_settings(capability.qos);
      pipeline_.set_p99_budget(grant.p99_budget_us * 1us);
    }
  }
}

// The markers are queued at one instant. So if a write is in the snapshot, so are all that
// completed before its submission, on any stripe. A stripe that loses its marker loses all later
// writes too, so the next holder's marker, which precedes its writes, completes the same snapshot.
void LeasedVolume::start_snapshot(const wire::StripeGrant& grant) {
  if (grant.last_snapshot_id <= last_snapshot_id_) return;
  last_snapshot_id_ = grant.last_snapshot_id;
  if (!grant.is_snapshot_pending || is_stopped()) return;
  for (Holder& holder : holders_) holder.start_snapshot(last_snapshot_id_);
}

void LeasedVolume::fence() {
  if (is_stopped()) return;
  is_fenced_ = true;
  on_stripe_change();
}

void LeasedVolume::set_exclusive_time(TimePoint time) {
  exclusive_time_ = time;
  for (Holder& holder : holders_) holder.set_first_write_time(time);
}

void LeasedVolume::step() {
  if (is_stopped()) return;
  // A previous holder can renew its read lease through any one stripe.
  if (exclusive_time_ == kNever && std::ranges::all_of(holders_, &Holder::has_promises))
    set_exclusive_time(context_.timers.get_time() + read_lease_.get_takeover_delay());
  is_fenced_ |= std::ranges::any_of(holders_, &Holder::is_fenced);
  if (is_fenced_) {
    stop(VolumeState::kFenced, StatusCode::kFenced);
  } else if (state_ == VolumeState::kDetaching) {
    continue_detach();
  } else if (state_ == VolumeState::kAttaching &&
             std::ranges::all_of(holders_, &Holder::has_taken_over)) {
    pipeline_.discard_bursts();
    state_ = VolumeState::kAttached;
  }
  pipeline_.set_writes_blocked(std::ranges::any_of(holders_, &Holder::is_witness_full));
  const bool has_report_changed = update_report();
  const std::uint64_t size_bytes = std::ranges::min(granted_sizes_bytes_);
  const bool has_grown = size_bytes > pipeline_.get_size_bytes();
  pipeline_.set_size_bytes(size_bytes);
  if (std::exchange(notified_state_, state_) != state_ || has_report_changed || has_grown) {
    observer_.on_volume_change();
  }
}

void LeasedVolume::continue_detach() {
  const TimePoint now = context_.timers.get_time();
  TimePoint deadline = detach_deadline_.value_or(now + detach_timeout_);
  if (pipeline_.is_idle() && !std::exchange(is_flushing_, true)) {
    deadline = std::min(deadline, now + kFlushTimeout);
    for (Holder& holder : holders_) holder.start_flush();
  }
  detach_deadline_ = deadline;
  if (now < deadline && !std::ranges::all_of(holders_, &Holder::is_flushed)) {
    return context_.timers.schedule(timer_, deadline);
  }
  // If this holder's own wait has not ended, its predecessor may still read.
  report_.is_releasable = exclusive_time_ <= now;
  ++report_.report_number;
  stop(VolumeState::kDetached, StatusCode::kDetached);
}

void LeasedVolume::stop(VolumeState state, StatusCode code) {
  for (Holder& holder : holders_) holder.stop();
  pipeline_.fail_requests(code);
  accounting_.stop();
  state_ = state;
}

bool LeasedVolume::update_report() {
  if (std::ranges::equal(report_.stripes, holders_, {}, {}, &Holder::get_report)) return false;
  report_.stripes.clear();
  for (const Holder& holder : holders_) report_.stripes.push_back(holder.get_report());
  ++report_.report_number;
  return true;
}

}  // namespace keel::client
