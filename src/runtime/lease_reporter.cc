#include "runtime/lease_reporter.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "runtime/logger.h"

namespace keel::runtime {
namespace {

// The period is jittered, so that holders that started together do not report together. It
// bounds the time until a change of a volume's settings takes effect.
constexpr Duration kPeriodMin = 550ms;
constexpr Duration kPeriodMax = 750ms;
// The failure of one node changes the reports of many volumes. This pause batches them.
constexpr Duration kCallGap = 10ms;
constexpr Duration kBackoffMin = 200ms;
constexpr Duration kBackoffMax = 5s;

}  // namespace

LeaseReporter::LeaseReporter(control::ControlClient& control_client)
    : control_client_(control_client), thread_([this] { run_loop(); }) {
  get_logger();  // Constructed now, it outlives a Client with static storage duration.
}

LeaseReporter::~LeaseReporter() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void LeaseReporter::set_report(std::shared_ptr<LeaseListener> listener,
                               control::HolderReport report) {
  add_change({std::move(listener), std::move(report)});
}

void LeaseReporter::remove_report(std::shared_ptr<LeaseListener> listener) {
  add_change({std::move(listener), std::nullopt});
}

void LeaseReporter::add_change(Change change) {
  {
    const std::scoped_lock lock(mutex_);
    changes_.push_back(std::move(change));
  }
  condition_.notify_one();
}

void LeaseReporter::run_loop() {
  Clock::time_point earliest_time = Clock::now();
  Clock::time_point periodic_time = earliest_time;
  Duration backoff{};
  while (wait_for_changes(earliest_time, periodic_time)) {
    try {
      const bool is_periodic = Clock::now() >= periodic_time;
      send_reports(is_periodic);
      if (backoff > kBackoffMin) get_logger().info("lease reports have resumed");
      backoff = Duration::zero();
      earliest_time = Clock::now() + kCallGap;
      if (is_periodic) periodic_time = Clock::now() + get_random_duration(kPeriodMin, kPeriodMax);
    } catch (const Error& error) {
      // Logs the second failure, because a shutdown that cancels the call causes one.
      if (backoff == kBackoffMin) {
        get_logger().warn("cannot report {} leases; I/O continues, and the report is retried: {}",
                          entries_.size(), error.what());
      }
      backoff = std::clamp(2 * backoff, kBackoffMin, kBackoffMax);
      earliest_time = Clock::now() + get_random_duration(Duration::zero(), backoff);
      periodic_time = earliest_time;
    }
  }
}

// Waits until `earliest_time`, then for a change or `latest_time`, and applies the changes. Returns
// false if the reporter is stopping.
bool LeaseReporter::wait_for_changes(Clock::time_point earliest_time,
                                     Clock::time_point latest_time) {
  std::unique_lock lock(mutex_);
  condition_.wait_until(lock, earliest_time, [this] { return is_stopping_; });
  condition_.wait_until(lock, latest_time, [this] { return is_stopping_ || !changes_.empty(); });
  if (is_stopping_) return false;
  std::vector<Change> changes = std::exchange(changes_, {});
  lock.unlock();

  for (Change& change : changes) {
    if (!change.report) {
      entries_.erase(change.listener);
      continue;
    }
    Entry& entry = entries_[change.listener];
    entry.report.report = std::move(change.report->report);
    entry.report.grants_revision =
        std::max(entry.report.grants_revision, change.report->grants_revision);
    entry.is_changed = true;
  }
  return true;
}

void LeaseReporter::send_reports(bool is_periodic) {
  std::vector<std::shared_ptr<LeaseListener>> listeners;
  for (const auto& [listener, entry] : entries_) {
    if (is_periodic || entry.is_changed) listeners.push_back(listener);
  }
  for (std::span remaining(listeners); !remaining.empty();) {
    const std::size_t report_count = std::min(remaining.size(), control::kBatchReportCountMax);
    send_batch(remaining.first(report_count));
    remaining = remaining.subspan(report_count);
  }
}

void LeaseReporter::send_batch(std::span<const std::shared_ptr<LeaseListener>> listeners) {
  std::vector<control::HolderReport> reports;
  reports.reserve(listeners.size());
  for (const auto& listener : listeners) {
    reports.emplace_back(entries_.at(listener).report).activity = listener->take_activity();
  }

  std::vector<control::LeaseUpdate> updates = control_client_.report_leases(reports);
  const auto is_answer = [](const control::HolderReport& sent, const control::LeaseUpdate& update) {
    return update.volume_id == sent.report.volume_id &&
           update.lease_epoch == sent.report.lease_epoch;
  };
  if (!std::ranges::equal(reports, updates, is_answer)) {
    throw Error(StatusCode::kInternal,
                fmt::format("the controller's {} lease updates do not match the {} reports",
                            updates.size(), reports.size()));
  }

  for (std::size_t index = 0; index < listeners.size(); ++index) {
    control::LeaseUpdate& update = updates[index];
    Entry& entry = entries_.at(listeners[index]);
    entry.is_changed = false;
    entry.report.report.stripes.clear();  // They are recorded, so repetitions omit them.
    entry.report.grants_revision =
        control::get_grants_revision(update.grants, entry.report.grants_revision);
    if (update.is_fenced || !update.grants.empty()) {
      listeners[index]->on_lease_update(std::move(update));
    }
  }
}

Duration LeaseReporter::get_random_duration(Duration minimum, Duration maximum) {
  return Duration{std::uniform_int_distribution(minimum.count(), maximum.count())(random_engine_)};
}

}  // namespace keel::runtime
