#pragma once

#include <algorithm>
#include <optional>

#include "data_plane/client/request_pipeline.h"
#include "data_plane/client/snapshot_coordinator.h"

namespace keel::client {

// The life cycle of one attachment: its leases and their holders, its state and its report to the
// controller.
class LeasedVolume final : public AttachedVolume, private replication::HolderObserver {
 public:
  LeasedVolume(EngineContext& context, const wire::Lease& lease, const VolumeOptions& options,
               VolumeObserver& observer);

  Status submit(Request& request) override;
  void start_detach(Duration timeout) override;
  VolumeState get_state() const override { return state_; }
  std::uint64_t get_size_bytes() const override { return pipeline_.get_size_bytes(); }
  void limit_reservation(std::uint64_t reservation_iops_max) override {
    pipeline_.limit_reservation(reservation_iops_max);
  }
  void set_booked_helpers(std::span<const std::uint32_t> core_indexes) override {
    pipeline_.get_balancer().set_booked_helpers(core_indexes);
  }
  Duration get_p99_budget() const override { return accounting_.get_p99_budget(); }
  HolderStatistics get_statistics() const override;
  wire::LeaseReport get_report() const override { return report_; }
  void update_grants(std::span<const wire::StripeGrant> grants) override;
  void pass_barrier(const wire::BarrierPassage& passage) override;
  void fence() override;
  void suspend() override;
  void resume(const wire::Lease& lease) override;

 private:
  void on_stripe_change() override { context_.timers.schedule(timer_, kImmediately); }

  bool is_stopped() const {
    return state_ == VolumeState::kDetached || state_ == VolumeState::kFenced;
  }
  bool is_true_for_all_stripes(bool StripeStatus::*flag) const {
    return std::ranges::all_of(stripes_.get_statuses(), flag);
  }
  void call_holders(void (replication::Holder::*function)());
  void start_lease(const wire::Lease& lease);
  void stop_lease(bool is_standby);
  void apply_settings(const wire::StripeGrant& grant);
  void set_exclusive();
  void advance_state();
  void check_fencing();
  void step_fencing_query();
  void step_lease();
  void step_handover();
  void continue_detach();
  void stop(VolumeState state, StatusCode code);
  // Returns whether the report changed.
  bool update_report();

  // Each submission uses the members before holder_name_.
  EngineContext& context_;
  VolumeState state_ = VolumeState::kAttaching;
  bool is_fenced_ = false;
  bool is_handover_requested_ = false;
  // From standby until the next takeover has completed. The other host may still write then, so a
  // request stays with its client, and ends with it.
  bool is_awaiting_takeover_ = false;
  bool has_refused_request_ = false;  // In that time, and none was accepted since.
  VolumeObserver& observer_;
  SnapshotCoordinator snapshots_{context_.timers, timer_, pipeline_};

  const std::string holder_name_;
  Timer timer_;
  VolumeAccounting accounting_;
  RequestPipeline pipeline_;
  StripeSet& stripes_ = pipeline_.get_stripes();

  VolumeState notified_state_ = VolumeState::kAttaching;
  TimePoint handover_time_ = kImmediately;  // The earliest. kNever until step_handover sets it.
  TimePoint lease_request_time_ = kImmediately;  // The earliest.
  std::optional<wire::Suspension> suspension_;
  bool is_exclusive_ = false;  // No previous holder can confirm a new read.
  Revision settings_revision_{};
  std::vector<std::uint64_t> granted_sizes_bytes_;  // By stripe.
  Duration detach_timeout_{};
  std::optional<TimePoint> detach_deadline_;
  TimePoint fencing_query_time_ = kNever;  // kNever until step_fencing_query sets it.
  std::size_t fencing_query_count_ = 0;
  bool is_flushing_ = false;
  wire::LeaseReport report_;
};

}  // namespace keel::client
