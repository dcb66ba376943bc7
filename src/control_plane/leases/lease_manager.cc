#include "control_plane/leases/lease_manager.h"

#include <mutex>
#include <utility>

#include "common/base/assert.h"
#include "common/reactor/reactor.h"
#include "control_plane/leases/barrier_client.h"
#include "control_plane/leases/lease_releaser.h"
#include "control_plane/leases/lease_reporter.h"
#include "control_plane/leases/lease_tracker.h"

namespace keel::leases {

using client::VolumeState;

LeaseManager::LeaseManager(api::ControlClient& control_client)
    : reporter_(std::make_unique<LeaseReporter>(control_client)),
      releaser_(std::make_unique<LeaseReleaser>(control_client)),
      barrier_client_(std::make_unique<BarrierClient>(control_client)) {}

LeaseManager::~LeaseManager() = default;

std::vector<Snapshot> list_base_snapshots(const wire::Lease& lease) {
  std::vector<Snapshot> snapshots;
  snapshots.reserve(lease.base_snapshots.size());
  for (const wire::BaseSnapshot& base : lease.base_snapshots)
    snapshots.push_back({base.name, static_cast<std::uint32_t>(base.snapshot_id)});
  return snapshots;
}

// The only part of a held volume that other threads refer to. It may outlive the volume and the
// reactor, and then drops what it receives.
class HeldVolume::Mailbox final : public LeaseListener, public BarrierListener {
 public:
  Mailbox(reactor::Reactor& reactor, std::weak_ptr<Holder> holder, std::string holder_name)
      : reactor_(&reactor), holder_(std::move(holder)), holder_name_(std::move(holder_name)) {}

  // Runs `task` on the reactor's thread, if the mailbox is still open then.
  template <typename Task>
  void post_task(Task task);

  void close() {
    const std::scoped_lock lock(mutex_);
    reactor_ = nullptr;
  }

  const std::string& get_holder_name() const override { return holder_name_; }
  void on_lease_update(api::LeaseUpdate update) override;
  void on_barrier_passage(const wire::BarrierPassage& passage) override;

  void add_activity(const VolumeActivity& activity, const IoTotals& io_totals) {
    const std::scoped_lock lock(mutex_);
    io_totals_ = io_totals;
    (activity_ ? *activity_ : activity_.emplace()).append(activity);
  }
  std::optional<VolumeActivity> take_activity() override {
    const std::scoped_lock lock(mutex_);
    return std::exchange(activity_, std::nullopt);
  }
  IoTotals get_io_totals() override {
    const std::scoped_lock lock(mutex_);
    return io_totals_;
  }

 private:
  std::mutex mutex_;
  IoTotals io_totals_;
  std::optional<VolumeActivity> activity_;
  reactor::Reactor* reactor_;
  std::weak_ptr<Holder> holder_;
  const std::string holder_name_;
};

// The state of a HeldVolume. A running task shares its ownership, because the task's callback may
// destroy the HeldVolume. Each function therefore runs a callback as its last step.
class HeldVolume::Holder final : public client::VolumeObserver,
                                 public std::enable_shared_from_this<Holder> {
 public:
  Holder(LeaseManager& manager, const wire::Lease& lease, std::function<void()> on_change)
      : manager_(manager), tracker_(lease), on_change_(std::move(on_change)) {
    record_grants(lease.stripes);
  }

  void open(reactor::Reactor& reactor, client::Engine& engine, const wire::Lease& lease,
            const client::VolumeOptions& options) {
    mailbox_ = std::make_shared<Mailbox>(reactor, weak_from_this(), lease.holder);
    volume_ = engine.attach(lease, options, *this);
    manager_.reporter_->watch_holder(lease.holder);
    on_volume_change();
  }

  void close() {
    volume_.reset();
    mailbox_->close();
    update_arrival({});
    manager_.reporter_->remove_report(mailbox_);
  }

  client::AttachedVolume& get_volume() const { return *volume_; }
  const wire::Lease& get_lease() const { return tracker_.get_lease(); }
  const qos::Settings& get_qos() const { return qos_; }
  const ActivityHistory& get_activity_history() const { return activity_history_; }

  void set_report_condition(std::function<bool()> may_report) {
    may_report_ = std::move(may_report);
  }

  void start_detach(Duration timeout, DetachCallback on_detached) {
    KEEL_ASSERT(!is_detach_requested_);
    is_detach_requested_ = true;
    on_detached_ = std::move(on_detached);
    if (!is_stopped()) volume_->start_detach(timeout);
    on_volume_change();
  }

  void apply_update(const api::LeaseUpdate& update) {
    if (is_stopped()) return;
    record_grants(update.grants);
    tracker_.apply_update(update, *volume_);
    on_volume_change();  // The next report confirms the grants.
  }

  void on_activity(const VolumeActivity& activity) override {
    activity_history_.total.append(activity);
    activity_history_.latest = activity;
    mailbox_->add_activity(activity, get_io_totals());
  }

  void on_volume_change() override {
    if (std::exchange(is_change_posted_, true)) return;
    mailbox_->post_task([](Holder& holder) { holder.handle_change(); });
  }

 private:
  bool is_stopped() const {
    const VolumeState state = volume_->get_state();
    return state == VolumeState::kDetached || state == VolumeState::kFenced;
  }

  IoTotals get_io_totals() const {
    const VolumeStatistics totals = volume_->get_statistics();
    return {totals.read_count, totals.write_count, totals.read_bytes, totals.write_bytes};
  }

  void record_grants(std::span<const wire::StripeGrant> grants) {
    for (const wire::StripeGrant& grant : grants) {
      if (grant.capability.issued_revision < grants_revision_) continue;
      grants_revision_ = grant.capability.issued_revision;
      qos_ = grant.capability.qos;
    }
  }

  void handle_change() {
    is_change_posted_ = false;
    update_arrival(volume_->get_report());
    if (is_stopped()) {
      manager_.reporter_->remove_report(mailbox_);
      if (is_detach_requested_ && !std::exchange(is_release_started_, true)) start_release();
    } else if (!may_report_ || may_report_()) {
      api::HolderReport report = tracker_.build_report(*volume_);
      // At a barrier, a report would only compete with the passage.
      const SnapshotId snapshot_id =
          arrival_ ? snapshot_id_
                   : std::max(snapshot_id_, report.report.get_complete_snapshot_id());
      const std::optional<wire::Suspension>& suspension = report.report.suspension;
      bool is_urgent = std::exchange(snapshot_id_, snapshot_id) != snapshot_id;
      is_urgent |= std::exchange(suspension_, suspension) != suspension && suspension;
      manager_.reporter_->set_report(mailbox_, std::move(report), is_urgent);
    }
    if (on_change_) on_change_();
  }

  void update_arrival(const wire::LeaseReport& report) {
    const std::optional<api::BarrierArrival> arrival = find_barrier_arrival(report);
    const std::optional<api::BarrierArrival> previous = std::exchange(arrival_, arrival);
    if (arrival == previous) return;
    BarrierClient& client = *manager_.barrier_client_;
    if (previous && (!arrival || arrival->group_id != previous->group_id))
      client.remove_arrival(mailbox_, previous->group_id);
    if (arrival)
      client.set_arrival(mailbox_, *arrival, report.barrier_progress->barrier.member_count);
  }

  void start_release() {
    wire::LeaseReport report = volume_->get_report();
    if (const IoTotals totals = get_io_totals(); totals != IoTotals{}) report.io_totals = totals;
    manager_.releaser_->start_release(
        std::move(report), [mailbox = mailbox_](const std::optional<Error>& error) {
          mailbox->post_task([error](Holder& holder) { holder.finish_detach(error); });
        });
  }

  void finish_detach(const std::optional<Error>& error) {
    const bool is_fenced = volume_->get_state() == VolumeState::kFenced;
    if (on_detached_) on_detached_(is_fenced ? std::nullopt : error);
  }

  LeaseManager& manager_;
  LeaseTracker tracker_;
  qos::Settings qos_;
  ActivityHistory activity_history_;
  Revision grants_revision_{};
  SnapshotId snapshot_id_{};                    // The last one that a report had on every stripe.
  std::optional<wire::Suspension> suspension_;  // The suspension in the last report.
  std::optional<api::BarrierArrival> arrival_;  // The one that the BarrierClient has.
  std::function<void()> on_change_;
  std::function<bool()> may_report_;
  DetachCallback on_detached_;
  bool is_change_posted_ = false;
  bool is_detach_requested_ = false;
  bool is_release_started_ = false;
  std::shared_ptr<Mailbox> mailbox_;
  std::unique_ptr<client::AttachedVolume> volume_;
};

template <typename Task>
void HeldVolume::Mailbox::post_task(Task task) {
  reactor::Reactor::Task guarded_task = [weak_holder = holder_, task = std::move(task)] {
    if (const std::shared_ptr<Holder> holder = weak_holder.lock()) task(*holder);
  };
  const std::scoped_lock lock(mutex_);
  if (reactor_ != nullptr) reactor_->post(std::move(guarded_task));
}

void HeldVolume::Mailbox::on_lease_update(api::LeaseUpdate update) {
  post_task([update = std::move(update)](Holder& holder) { holder.apply_update(update); });
}

void HeldVolume::Mailbox::on_barrier_passage(const wire::BarrierPassage& passage) {
  post_task([passage](Holder& holder) { holder.get_volume().pass_barrier(passage); });
}

HeldVolume::HeldVolume(LeaseManager& manager, reactor::Reactor& reactor, client::Engine& engine,
                       const wire::Lease& lease, const client::VolumeOptions& options,
                       std::function<void()> on_change)
    : holder_(std::make_shared<Holder>(manager, lease, std::move(on_change))),
      is_read_only_(lease.is_read_only()),
      base_snapshots_(list_base_snapshots(lease)) {
  holder_->open(reactor, engine, lease, options);
}

HeldVolume::~HeldVolume() { holder_->close(); }

Status HeldVolume::submit(Request& request) { return holder_->get_volume().submit(request); }

VolumeState HeldVolume::get_state() const { return holder_->get_volume().get_state(); }

client::HolderStatistics HeldVolume::get_statistics() const {
  return holder_->get_volume().get_statistics();
}

const ActivityHistory& HeldVolume::get_activity_history() const {
  return holder_->get_activity_history();
}

void HeldVolume::set_booked_helpers(std::span<const std::uint32_t> core_indexes) {
  holder_->get_volume().set_booked_helpers(core_indexes);
}

void HeldVolume::limit_reservation(std::uint64_t reservation_iops_max) {
  holder_->get_volume().limit_reservation(reservation_iops_max);
}

wire::LeaseReport HeldVolume::get_report() const { return holder_->get_volume().get_report(); }

std::uint64_t HeldVolume::get_size_bytes() const { return holder_->get_volume().get_size_bytes(); }

// The grants describe the host that was in standby when they were issued.
bool HeldVolume::is_standby_source() const {
  if (get_state() != client::VolumeState::kStandby) return false;
  const wire::Lease& lease = holder_->get_lease();
  const std::optional<wire::StandbyInfo>& standby = lease.stripes.front().standby;
  return standby && standby->is_source == (standby->holder == lease.holder);
}

const qos::Settings& HeldVolume::get_qos() const { return holder_->get_qos(); }

Duration HeldVolume::get_p99_budget() const { return holder_->get_volume().get_p99_budget(); }

void HeldVolume::set_report_condition(std::function<bool()> may_report) {
  holder_->set_report_condition(std::move(may_report));
}

void HeldVolume::refresh_report() { holder_->on_volume_change(); }

void HeldVolume::start_detach(Duration timeout, DetachCallback on_detached) {
  holder_->start_detach(timeout, std::move(on_detached));
}

}  // namespace keel::leases
