#pragma once

#include <list>
#include <memory>
#include <optional>

#include "control_plane/leases/lease_tracker.h"
#include "simulation/cluster/checked_request.h"
#include "simulation/cluster/control_plane.h"

namespace keel::simulation {

// What the sessions of one client process share.
struct ClientEnvironment {
  Context& context;
  ControlPlane& control_plane;
  HostId host;
  Process& process;
  client::Engine& engine;
  client::VolumeOptions volume_options;
  Duration report_interval;
  std::uint32_t helper_count;
};

// One attachment or repair, from the request to the release. It does the job of
// leases::HeldVolume.
class LeaseSession final : public std::enable_shared_from_this<LeaseSession>,
                           private client::VolumeObserver {
 public:
  LeaseSession(const ClientEnvironment& environment, TrackedVolume& volume)
      : environment_(environment), context_(environment.context), volume_(volume) {}

  // Call exactly one of these. The first takes the lease by force.
  void request_lease();
  // Like request_lease, but no administrator assigns the volume to the host first.
  void request_lease_without_assignment();
  void request_standby(LeaseSession& source);
  void start_holding(const wire::Lease& lease);

  HostId get_host() const { return environment_.host; }
  TrackedVolume& get_volume() const { return volume_; }
  const std::string& get_holder_name() const { return attach_request_.holder; }
  // Its first epoch, which orders its requests in the history. A destination has its source's.
  LeaseEpoch get_epoch() const { return lease_epoch_; }
  // The application uses it, and it is neither detaching nor aware of being fenced.
  bool is_holding() const;
  // The application uses it, and it has the volume's lease or will get it.
  bool is_current() const;
  // It has taken over, and reports every stripe as clean.
  bool is_clean() const;
  bool is_finished() const { return is_finished_; }
  std::size_t get_request_count() const { return requests_.size(); }
  // Null before the lease arrives.
  const client::AttachedVolume* find_attached_volume() const { return attached_.get(); }

  // Requires a lease. `on_outcome` is called at once if the request is refused, and never if the
  // process crashes. A request that a standby refuses is repeated.
  void submit(const RequestSpecification& specification, OutcomeHandler on_outcome);
  void start_detach(Duration timeout);
  void request_report();
  // Requires a lease. Stands for the delayed reply to an earlier report.
  void receive_grants(std::span<const wire::StripeGrant> grants) {
    attached_->update_grants(grants);
  }
  // Reads on the host of a migration that does not run the application.
  void submit_probing_read();
  // Returns false if this session has requests, or the two are not the volume's attachments.
  bool move_application(LeaseSession& other);
  // Ends the application while its requests wait for a handover, and continues it on `other`.
  // Returns false unless this session is in standby.
  bool cancel_migration(LeaseSession& other);

 private:
  using RequestList = std::list<std::optional<CheckedRequest>>;

  void on_volume_change() override;
  bool try_move_application(LeaseSession& other);
  void submit_waiting_requests();

  void start_attach(bool is_standby);
  bool is_database_restored() const {
    return context_.get_probe_count(Probe::kDatabaseRestored) > 0;
  }
  bool may_be_fenced() const;
  ControlPlane::Caller get_caller() const;
  // Returns `handler` as a function that does nothing once this session is destroyed or finished.
  template <typename Handler>
  auto bind_weakly(Handler handler);
  void call_controller();
  void repeat_calls();
  // Repeats arrival_ at growing intervals, until the holder has left that stage.
  void repeat_arrival(const api::BarrierArrival& arrival, Duration interval);
  // Soon moves the stripes to a random set of the process's cores.
  void change_helpers();
  void record_statistics_probes();
  void check_outcome(const RequestSpecification& specification, StatusCode code);

  const ClientEnvironment& environment_;
  Context& context_;
  TrackedVolume& volume_;
  api::AttachRequest attach_request_;
  LeaseEpoch lease_epoch_{};
  std::unique_ptr<leases::LeaseTracker> tracker_;
  std::optional<api::BarrierArrival> arrival_;
  bool is_assigned_before_attach_ = true;
  bool has_application_ = true;
  bool has_migration_ = false;
  bool is_attach_recoverable_ = false;  // It took over before the restore, or began after it.
  std::uint64_t attach_attempt_count_ = 0;
  client::HolderStatistics statistics_;  // As far as probes have been recorded.
  bool is_detaching_ = false;
  bool is_finished_ = false;
  RequestList requests_;
  // Those that wait for a handover, as in an export's ring or socket.
  std::list<RequestList::iterator> waiting_requests_;
  bool is_retry_scheduled_ = false;
  bool was_in_standby_ = false;
  std::unique_ptr<client::AttachedVolume> attached_;
};

}  // namespace keel::simulation
