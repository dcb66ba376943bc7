#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <thread>
#include <vector>

#include "common/base/time.h"
#include "control_plane/api/control_client.h"
#include "control_plane/leases/lease_watcher.h"
#include "control_plane/leases/report_schedule.h"

namespace keel::leases {

// Receives the controller's answers about one lease, on the reporter's thread.
class LeaseListener {
 public:
  virtual ~LeaseListener() = default;

  virtual const std::string& get_holder_name() const = 0;
  // Called only if `update` ends the lease, needs a claim or has grants.
  virtual void on_lease_update(api::LeaseUpdate update) = 0;
  // Returns what the volume has done since the previous call, if anything.
  virtual std::optional<VolumeActivity> take_activity() = 0;
  // Returns the totals since the attach, as of the volume's latest activity.
  virtual IoTotals get_io_totals() = 0;
};

// The thread that sends LeaseReports: soon after a change, and periodically for volumes with
// activity. An idle volume is reported only after its holder's LeaseDigest has changed, or while
// its I/O totals are not yet in the database. The functions are thread-safe, and only append to a
// queue.
class LeaseReporter {
 public:
  explicit LeaseReporter(api::ControlClient& control_client);
  ~LeaseReporter();

  // Snapshots and handovers reach the leases of the latest `holder` at once, and others
  // periodically.
  void watch_holder(const std::string& holder) { watcher_.set_holder(holder); }
  // Starts to report the lease of `listener`, or replaces its report.
  void set_report(std::shared_ptr<LeaseListener> listener, api::HolderReport report,
                  bool is_immediate);
  // A report that is being sent may still cause one call to `listener`.
  void remove_report(std::shared_ptr<LeaseListener> listener);

 private:
  struct Change {
    std::shared_ptr<LeaseListener> listener;
    std::optional<api::HolderReport> report;  // Absent for a removal.
  };
  struct Entry {
    api::HolderReport report;
    std::size_t stripe_count = 1;
    bool is_due = false;
    bool is_claim_refused = false;
    IoTotals recorded_io_totals;  // The controllers' database has these.
    TimePoint send_time;
  };

  using Digests = absl::flat_hash_map<std::string, std::string>;  // By holder.

  void add_change(Change change, bool is_immediate);
  void request_reports(const std::vector<VolumeId>& volume_ids);
  void run_loop();
  void apply_changes(std::vector<Change> changes);
  void mark_due(const std::set<VolumeId>& volume_ids);
  bool try_send_reports(bool is_periodic);
  void send_reports(bool is_periodic);
  Digests fetch_digests();
  // Returns how many of the first `listeners` fit one batch.
  std::size_t count_batch_reports(std::span<const std::shared_ptr<LeaseListener>> listeners) const;
  void send_batch(std::span<const std::shared_ptr<LeaseListener>> listeners);

  // Only thread_ uses these members.
  api::ControlClient& control_client_;
  absl::flat_hash_map<std::shared_ptr<LeaseListener>, Entry> entries_;
  Digests reported_digests_;  // All leases of the holder have been reported since it had this one.
  std::uint64_t failure_count_ = 0;  // The number of consecutive failed calls.

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Change> changes_;
  std::set<VolumeId> requested_volume_ids_;
  ReportSchedule schedule_{std::random_device{}()};
  bool is_stopping_ = false;

  LeaseWatcher watcher_{control_client_, std::bind_front(&LeaseReporter::request_reports, this)};
  std::thread thread_;
};

}  // namespace keel::leases
