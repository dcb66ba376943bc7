#include "control_plane/leases/lease_reporter.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/logging/log.h"

namespace keel::leases {
namespace {

// A controller keeps I/O totals in memory before it writes them, and loses them if it restarts.
constexpr Duration kIoTotalsRepeatInterval = 10s;

// A claim or an answer takes about 1.7 KiB for each stripe, so this limit keeps both near 7 MiB.
constexpr std::size_t kBatchStripeCountMax = 4096;
static_assert(kBatchStripeCountMax <= api::kBatchReportCountMax);
// A claim may take a transaction of its own, and all of a batch must end within the timeout.
constexpr std::size_t kBatchClaimCountMax = 64;

bool is_urgent(const wire::LeaseReport& report) {
  return std::ranges::any_of(report.stripes, [](const wire::StripeReport& stripe) {
    return stripe.swap_membership_version || stripe.needs_witness;
  });
}

}  // namespace

LeaseReporter::LeaseReporter(api::ControlClient& control_client)
    : control_client_(control_client), thread_([this] { run_loop(); }) {}

LeaseReporter::~LeaseReporter() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void LeaseReporter::set_report(std::shared_ptr<LeaseListener> listener, api::HolderReport report,
                               bool is_immediate) {
  add_change({std::move(listener), std::move(report)}, is_immediate);
}

void LeaseReporter::remove_report(std::shared_ptr<LeaseListener> listener) {
  add_change({std::move(listener), std::nullopt}, /*is_immediate=*/false);
}

void LeaseReporter::add_change(Change change, bool is_immediate) {
  {
    const std::scoped_lock lock(mutex_);
    if (change.report) schedule_.record_change(BootClock::now(), is_urgent(change.report->report));
    if (is_immediate) schedule_.request_immediate_call();
    changes_.push_back(std::move(change));
  }
  condition_.notify_one();
}

void LeaseReporter::request_reports(const std::vector<VolumeId>& volume_ids) {
  {
    const std::scoped_lock lock(mutex_);
    schedule_.request_immediate_call();
    requested_volume_ids_.insert(volume_ids.begin(), volume_ids.end());
  }
  condition_.notify_one();
}

void LeaseReporter::run_loop() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const TimePoint now = BootClock::now();
    if (now < schedule_.get_call_time()) {
      condition_.wait_for(lock, schedule_.get_call_time() - now);
      continue;
    }
    const bool is_periodic = schedule_.start_call(now);
    std::vector<Change> changes = std::exchange(changes_, {});
    const std::set<VolumeId> requested_volume_ids = std::exchange(requested_volume_ids_, {});
    lock.unlock();
    apply_changes(std::move(changes));
    mark_due(requested_volume_ids);
    const bool is_sent = try_send_reports(is_periodic);
    lock.lock();
    is_sent ? schedule_.record_success(BootClock::now())
            : schedule_.record_failure(BootClock::now());
  }
}

bool LeaseReporter::try_send_reports(bool is_periodic) {
  try {
    send_reports(is_periodic);
    if (std::exchange(failure_count_, 0) > 1) logging::log_info("lease reports have resumed");
    return true;
  } catch (const Error& error) {
    // Logs the second failure, because a shutdown that cancels the call causes one.
    if (++failure_count_ == 2) {
      logging::log_warning("cannot report the leases; I/O continues, and the report is retried",
                           {{"lease_count", entries_.size()}, {"error", error.what()}});
    }
    return false;
  }
}

void LeaseReporter::apply_changes(std::vector<Change> changes) {
  for (Change& change : changes) {
    if (!change.report) {
      entries_.erase(change.listener);
      continue;
    }
    // A lease that starts and ends between two calls leaves no trace in the digest.
    if (!entries_.contains(change.listener))
      reported_digests_.erase(change.listener->get_holder_name());
    Entry& entry = entries_[change.listener];
    entry.report.report = std::move(change.report->report);
    entry.stripe_count = std::max(entry.stripe_count, entry.report.report.stripes.size());
    if (change.report->claim) {
      entry.report.claim = std::move(change.report->claim);
      entry.report.claim->base_snapshots.clear();  // They are large, and no controller needs them.
    }
    entry.report.grants_revision =
        std::max(entry.report.grants_revision, change.report->grants_revision);
    entry.is_due = true;
  }
}

void LeaseReporter::mark_due(const std::set<VolumeId>& volume_ids) {
  if (volume_ids.empty()) return;
  for (auto& [listener, entry] : entries_)
    entry.is_due |= volume_ids.contains(entry.report.report.volume_id);
}

LeaseReporter::Digests LeaseReporter::fetch_digests() {
  Digests digests;
  for (const auto& [listener, entry] : entries_) digests.try_emplace(listener->get_holder_name());
  for (auto& [holder, digest] : digests) digest = control_client_.get_lease_digest(holder).digest;
  return digests;
}

void LeaseReporter::send_reports(bool is_periodic) {
  // Digests only tell whether the reports that are not due must be sent.
  bool needs_digests = false;
  if (is_periodic) {
    const TimePoint repeat_time = BootClock::now() - kIoTotalsRepeatInterval;
    for (auto& [listener, entry] : entries_) {
      entry.report.activity = listener->take_activity();
      entry.is_due |= entry.report.activity || entry.report.report.suspension || entry.report.claim;
      entry.is_due |=
          entry.send_time <= repeat_time && listener->get_io_totals() != entry.recorded_io_totals;
      needs_digests |= !entry.is_due;
    }
  }
  Digests digests = needs_digests ? fetch_digests() : Digests{};
  std::vector<std::shared_ptr<LeaseListener>> listeners;
  for (auto& [listener, entry] : entries_) {
    const std::string& holder = listener->get_holder_name();
    entry.is_due |= needs_digests && digests[holder] != reported_digests_[holder];
    if (entry.is_due) listeners.push_back(listener);
  }
  for (std::span remaining(listeners); !remaining.empty();) {
    const std::size_t report_count = count_batch_reports(remaining);
    send_batch(remaining.first(report_count));
    remaining = remaining.subspan(report_count);
  }
  if (needs_digests) reported_digests_ = std::move(digests);
}

std::size_t LeaseReporter::count_batch_reports(
    std::span<const std::shared_ptr<LeaseListener>> listeners) const {
  std::size_t report_count = 0;
  std::size_t stripe_count = 0;
  std::size_t claim_count = 0;
  while (report_count < listeners.size() && stripe_count < kBatchStripeCountMax &&
         claim_count < kBatchClaimCountMax) {
    const Entry& entry = entries_.at(listeners[report_count++]);
    stripe_count += entry.stripe_count;
    claim_count += entry.report.claim.has_value();
  }
  return report_count;
}

void LeaseReporter::send_batch(std::span<const std::shared_ptr<LeaseListener>> listeners) {
  std::vector<api::HolderReport> reports;
  reports.reserve(listeners.size());
  for (const auto& listener : listeners) {
    const Entry& entry = entries_.at(listener);
    wire::LeaseReport& report = reports.emplace_back(entry.report).report;
    const IoTotals io_totals = listener->get_io_totals();
    if (io_totals != entry.recorded_io_totals) report.io_totals = io_totals;
  }

  std::vector<api::LeaseUpdate> updates = control_client_.report_leases(reports);
  const auto is_answer = [](const api::HolderReport& sent, const api::LeaseUpdate& update) {
    return update.volume_id == sent.report.volume_id &&
           update.lease_epoch == sent.report.lease_epoch;
  };
  if (!std::ranges::equal(reports, updates, is_answer)) {
    throw Error(StatusCode::kInternal,
                fmt::format("the controller's {} lease updates do not match the {} reports",
                            updates.size(), reports.size()));
  }

  const TimePoint now = BootClock::now();
  for (std::size_t index = 0; index < listeners.size(); ++index) {
    api::LeaseUpdate& update = updates[index];
    Entry& entry = entries_.at(listeners[index]);
    entry.is_due = false;
    entry.send_time = now;
    if (update.is_io_recorded)
      entry.recorded_io_totals = reports[index].report.io_totals.value_or(entry.recorded_io_totals);
    entry.report.activity.reset();
    const bool was_refused = std::exchange(entry.is_claim_refused, !update.claim_error.empty());
    if (!entry.is_claim_refused) {
      entry.report.claim.reset();
    } else if (!was_refused) {
      logging::log_error("the controller refuses the claim of a volume, which is repeated",
                         {{"volume_id", update.volume_id}, {"error", update.claim_error}});
    }
    entry.report.report.stripes.clear();  // Repetitions omit the stripes, which are recorded.
    // The holder takes a next lease only from the first of several answers.
    if (!update.next_lease) {
      entry.report.grants_revision =
          api::get_grants_revision(update.grants, entry.report.grants_revision);
    }
    if (update.is_fenced || update.is_suspended || update.needs_claim || !update.grants.empty()) {
      listeners[index]->on_lease_update(std::move(update));
    }
  }
}

}  // namespace keel::leases
