#pragma once

#include <list>
#include <memory>
#include <optional>

#include "client/engine.h"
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
};

// One lease, from the attach request to the release. It does the job of runtime::HeldVolume.
class LeaseSession final : public std::enable_shared_from_this<LeaseSession>,
                           private client::VolumeObserver {
 public:
  LeaseSession(const ClientEnvironment& environment, TrackedVolume& volume)
      : environment_(environment), context_(environment.context), volume_(volume) {}

  // Call exactly one of these. The first takes the lease by force.
  void request_lease();
  void start_holding(const wire::Lease& lease);

  HostId get_host() const { return environment_.host; }
  TrackedVolume& get_volume() const { return volume_; }
  LeaseEpoch get_epoch() const { return lease_epoch_; }
  // It has a lease, and is neither detaching nor aware of being fenced.
  bool is_holding() const;
  // Its lease is the volume's latest, as the database knows.
  bool is_current() const;
  // It has taken over, and reports every stripe as clean.
  bool is_clean() const;
  bool is_finished() const { return is_finished_; }
  std::size_t get_request_count() const { return requests_.size(); }
  // Null before the lease arrives.
  const client::AttachedVolume* find_attached_volume() const { return attached_.get(); }

  // Requires a lease. `on_outcome` is called at once if the request is refused, and never if the
  // process crashes.
  void submit(const RequestSpecification& specification, OutcomeHandler on_outcome);
  void start_detach(Duration timeout);
  void request_report();

 private:
  void on_volume_change() override;

  ControlPlane::Caller get_caller() const;
  // Returns `handler` as a function that does nothing once this session is destroyed or finished.
  template <typename Handler>
  auto bind_weakly(Handler handler);
  void call_controller();
  void repeat_calls();
  void handle_update(const control::LeaseUpdate& update);
  void check_outcome(const RequestSpecification& specification, StatusCode code);

  const ClientEnvironment& environment_;
  Context& context_;
  TrackedVolume& volume_;
  control::AttachRequest attach_request_;
  LeaseEpoch lease_epoch_{};
  wire::Lease lease_;
  bool needs_claim_ = false;
  Revision grants_revision_{};
  std::uint64_t attach_attempt_count_ = 0;
  std::uint64_t failover_count_ = 0;
  bool is_detaching_ = false;
  bool is_finished_ = false;
  std::list<std::optional<CheckedRequest>> requests_;
  std::unique_ptr<client::AttachedVolume> attached_;
};

}  // namespace keel::simulation
