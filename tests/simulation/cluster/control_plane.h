#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "control_plane/api/lease.h"
#include "control_plane/controller/logic/leases/barrier_table.h"
#include "control_plane/controller/logic/repair/repair_planner.h"
#include "control_plane/controller/logic/restore/effects.h"
#include "simulation/cluster/host_assignments.h"

namespace keel::simulation {

inline constexpr HostId kControllerHost{100};

struct ControlFaults {
  // Of a request, of its reply, and of a transaction on its way to the database.
  LatencyModel latency{.minimum = 100us, .maximum = 1ms, .outlier_maximum = 5ms};
  double loss_probability = 0;
  double duplication_probability = 0;
};

// The real controller logic on an in-memory database, behind an unreliable transport. A call may be
// answered any number of times, so callers repeat it. A refused request is not answered. The token
// of a compute host is limited to the volumes that are assigned to it.
class ControlPlane {
 public:
  struct Caller {
    HostId host{};
    Process::Poster poster;
  };
  template <typename Reply>
  using ReplyHandler = std::function<void(const Reply& reply)>;
  using Planner = std::function<controller::Transaction(const controller::Context& context)>;

  ControlPlane(Context& context, controller::Policy policy);

  wire::VolumeKey get_volume_key(const controller::VolumeRecord& volume) const {
    return cluster_keys_->unwrap_key(volume.volume_key);
  }
  const controller::ClusterState& get_state() const { return state_; }
  controller::Context get_logic_context() const;
  HostAssignments& get_assignments() { return assignments_; }
  HostId get_store_host(StoreId store_id) const;

  void send_heartbeat(const Caller& caller, const api::Heartbeat& heartbeat,
                      ReplyHandler<api::HeartbeatReply> on_reply);
  void attach(const Caller& caller, const api::AttachRequest& request,
              ReplyHandler<wire::Lease> on_reply);
  void report(const Caller& caller, const api::HolderReport& report,
              ReplyHandler<api::LeaseUpdate> on_reply);
  // It answers at once.
  void arrive_at_barrier(const Caller& caller, const api::BarrierArrival& arrival,
                         ReplyHandler<std::vector<wire::BarrierPassage>> on_reply);
  void detach(const Caller& caller, const wire::LeaseReport& report, ReplyHandler<bool> on_reply);

  // Carries out an operator's request at once. Throws Error if it is refused.
  void execute(const Planner& plan);
  // Ends the attachments of a holder that has no standby, as an operator's release does.
  void release_holder(VolumeId volume_id, const std::string& holder);
  // Applies `transaction` after a delay, unless it conflicts by then.
  void submit_transaction(controller::Transaction transaction, std::function<void()> on_result);

  using Records = std::map<std::string, controller::Record>;
  struct Backup {
    Revision revision{};
    Records records;
  };
  Backup take_backup() const { return {state_.get_revision(), records_}; }
  // Returns whether a later lease was issued, even by a database that has been lost.
  bool is_superseded(VolumeId volume_id, LeaseEpoch epoch) {
    return epoch < issued_epochs_[volume_id];
  }
  // Likewise, for a release, or a client's attach that is not a standby.
  bool has_later_attach(VolumeId volume_id, LeaseEpoch epoch) {
    return epoch < issued_attach_epochs_[volume_id];
  }
  // Returns whether any committed transaction has put the attachment in standby.
  bool was_in_standby(VolumeId volume_id, LeaseEpoch attach_epoch) {
    return standby_attach_epochs_[volume_id].contains(attach_epoch);
  }
  // Replaces the database, as `keel controller restore` does. Replies in flight still arrive.
  // Without `replays_effects`, the logs are lost.
  void restore_backup(const Backup& backup, bool replays_effects = false);
  bool has_restored_without_logs() const { return has_restored_without_logs_; }

  void set_faults(const ControlFaults& faults) { faults_ = faults; }
  // Transactions in flight when the controller goes down still reach the database.
  void set_available(bool is_available);
  bool is_available() const { return is_available_; }

 private:
  struct Call {
    Caller caller;
    Planner plan;
    // Returns the task that hands the reply to the caller.
    std::function<std::function<void()>(const controller::Context& context)> build_reply;
  };

  template <typename Reply, typename Builder>
  void start_call(const Caller& caller, Planner plan, Builder build, ReplyHandler<Reply> on_reply);
  void transmit(HostId source, HostId destination, const std::function<void()>& on_arrival);
  void serve_call(const std::shared_ptr<const Call>& call);
  void commit(const controller::Transaction& transaction);
  void observe_change(const controller::VolumeRecord& before,
                      const controller::VolumeRecord& after);

  Context& context_;
  const controller::Policy policy_;
  wire::ClusterSecret cluster_secret_{};
  const std::shared_ptr<security::ClusterKeys> cluster_keys_ =
      std::make_shared<security::ClusterKeys>(std::vector<std::string>{"key"});
  controller::ClusterState state_;
  Records records_;
  controller::BarrierTable barriers_;  // A controller that goes down loses it.
  controller::EffectTracker effect_tracker_;
  std::vector<controller::Effects> effect_log_;
  std::map<VolumeId, LeaseEpoch> issued_epochs_;
  std::map<VolumeId, LeaseEpoch> issued_attach_epochs_;
  std::map<VolumeId, std::set<LeaseEpoch>> standby_attach_epochs_;
  HostAssignments assignments_{context_, *this};
  ControlFaults faults_;
  bool is_available_ = true;
  bool has_restored_without_logs_ = false;
};

}  // namespace keel::simulation
