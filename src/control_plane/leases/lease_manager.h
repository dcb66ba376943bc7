#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "data_plane/client/engine.h"
#include "data_plane/qos/settings.h"
#include "data_plane/wire/lease.h"
#include "keel/status.h"

// The bridge between client engines on reactor threads and the controllers. To hold a volume:
//   1. On a thread that may block, get a wire::Lease from the controller.
//   2. On the engine's thread, construct a HeldVolume from it, and submit requests.
//   3. On that thread, call start_detach, and destroy the HeldVolume after its callback.

namespace keel::api {
class ControlClient;
}
namespace keel::reactor {
class Reactor;
}

namespace keel::leases {

class BarrierClient;
class LeaseReleaser;
class LeaseReporter;

// Checks all leases of a process from its own thread, in batches: more than once a second, sooner
// when a report changes, and with exponential backoff and full jitter while no controller answers.
// It returns grants and fencing through Reactor::post. A reactor thread shares only short
// critical sections with it, and none on the I/O path.
class LeaseManager {
 public:
  // `control_client` must outlive the manager.
  explicit LeaseManager(api::ControlClient& control_client);
  // Every HeldVolume must already be destroyed. Calls ControlClient::cancel_calls.
  ~LeaseManager();

 private:
  friend class HeldVolume;

  std::unique_ptr<LeaseReporter> reporter_;
  std::unique_ptr<LeaseReleaser> releaser_;
  std::unique_ptr<BarrierClient> barrier_client_;
};

std::vector<Snapshot> list_base_snapshots(const wire::Lease& lease);

struct ActivityHistory {
  VolumeActivity total;  // The sum of all intervals since the attach.
  VolumeActivity latest;
};

// An attached volume whose lease a LeaseManager reports. Only the thread that polls `engine` may
// construct, use and destroy it. Callbacks run on that thread as functions posted to the reactor,
// never inside Engine::poll or a call to this object, so they may destroy the HeldVolume. None runs
// after its destruction.
class HeldVolume {
 public:
  // Receives nothing if the lease was released or had been taken by another client, and otherwise
  // the reason why no controller confirmed the release.
  using DetachCallback = std::function<void(const std::optional<Error>& error)>;

  // `on_change`, if set, is called after the state, the size or the report has changed. The
  // manager, the reactor and the engine must outlive this object.
  HeldVolume(LeaseManager& manager, reactor::Reactor& reactor, client::Engine& engine,
             const wire::Lease& lease, const client::VolumeOptions& options,
             std::function<void()> on_change = {});
  // Must not run inside Engine::poll. Without a finished detach, it drops the incomplete requests
  // and abandons the lease, as a crash would.
  ~HeldVolume();

  // See client::AttachedVolume.
  Status submit(Request& request);
  void limit_reservation(std::uint64_t reservation_iops_max);
  void set_booked_helpers(std::span<const std::uint32_t> core_indexes);
  client::VolumeState get_state() const;
  client::HolderStatistics get_statistics() const;
  const ActivityHistory& get_activity_history() const;
  wire::LeaseReport get_report() const;

  std::uint64_t get_size_bytes() const;
  // Whether the volume is in standby, and this host is the source of its live migration.
  bool is_standby_source() const;
  bool is_read_only() const { return is_read_only_; }
  const std::vector<Snapshot>& get_base_snapshots() const { return base_snapshots_; }
  // Returns the settings of the latest grant.
  const qos::Settings& get_qos() const;
  Duration get_p99_budget() const;

  // `may_report` is called before each change of the report. While it returns false, the controller
  // gets the previous report, so a handover does not take effect. It must not destroy this object.
  void set_report_condition(std::function<bool()> may_report);
  // Calls `may_report` and `on_change` again soon.
  void refresh_report();

  // Refuses new requests, gives the accepted ones `timeout` to complete, sends the last report, and
  // calls `on_detached`. The release is retried for the ControlClient's retry_timeout. Call it at
  // most once, in any state.
  void start_detach(Duration timeout, DetachCallback on_detached);

 private:
  class Holder;
  class Mailbox;

  std::shared_ptr<Holder> holder_;
  bool is_read_only_;
  std::vector<Snapshot> base_snapshots_;
};

}  // namespace keel::leases
