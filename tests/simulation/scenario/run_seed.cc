#include "simulation/scenario/run_seed.h"

#include <utility>

#include "control_plane/controller/logic/restore/restore.h"
#include "simulation/cluster/booking_checker.h"
#include "simulation/scenario/fault_injector.h"
#include "simulation/scenario/progress_checker.h"
#include "simulation/scenario/snapshot_workload.h"

namespace keel::simulation {
namespace {

class Run {
 public:
  Run(Context& context, const Scenario& scenario)
      : context_(context),
        scenario_(scenario),
        cluster_(context, scenario.cluster),
        disk_checker_(cluster_),
        disk_faults_(cluster_),
        workload_(cluster_, scenario.workload),
        snapshot_workload_(cluster_, scenario, workload_, disk_checker_,
                           [this](TrackedVolume& clone) { add_clone(clone); }),
        fault_injector_(cluster_, scenario, workload_, disk_faults_),
        progress_checker_(cluster_, disk_checker_, disk_faults_) {}

  void execute() {
    if (context_.get_violation()) return;
    create_volumes();
    if (scenario_.has_old_data) write_old_data();
    backup_ = cluster_.get_control_plane().take_backup();
    workload_.start(scenario_.fault_period);
    snapshot_workload_.start();
    fault_injector_.start();
    cluster_.run_for(scenario_.fault_period);
    workload_.stop();
    snapshot_workload_.stop();
    fault_injector_.stop();
    // Trims free a full store only while two members can still accept a view.
    if (scenario_.exceeds_space_reserve || disk_faults_.has_damaged_any()) add_space();
    if (context_.random.draw_chance(0.15) && !scenario_.has_small_stores &&
        !scenario_.has_bit_rot) {
      if (!restore_database()) return;
    } else if (context_.random.draw_chance(0.35) && !check_service_without_minority()) {
      return;
    } else if (context_.random.draw_chance(0.25)) {
      lose_power_and_last_writes();
    }
    // A full store may need trims before its replicas can catch up.
    const bool is_service_first = scenario_.has_small_stores || context_.random.draw_chance(0.7);
    if (is_service_first && !progress_checker_.check_service()) return;
    if (!check_redundancy() || (!is_service_first && !progress_checker_.check_service())) return;
    if (context_.random.draw_chance(0.15)) check_takeover_without_minority();
  }

 private:
  void create_volumes() {
    for (const VolumeScenario& volume_scenario : scenario_.volumes) {
      attach_volume(cluster_.create_volume(volume_scenario.request, volume_scenario.layout));
    }
    cluster_.run_until(
        [&] { return !cluster_.list_holders(cluster_.get_volumes().back()).empty(); }, 1s);
  }

  void attach_volume(TrackedVolume& volume) {
    volume.may_run_out_of_space = scenario_.has_small_stores;
    volume.on_acknowledgement = [this, &volume](const HistoryChecker::Operation& write) {
      if (context_.random.draw_chance(scenario_.durability_check_probability)) {
        disk_checker_.check_copies(volume, write);
      }
    };
    cluster_.get_clients().front().create_session(volume).request_lease();
  }

  // A restore recovers only the volumes in its backup, and those whose rollbacks it replays.
  void add_clone(TrackedVolume& clone) {
    const controller::VolumeRecord& record = cluster_.get_record(clone);
    precedes_rollback_ = record.lineage && to_integer(record.volume_id) % 4 != 0;
    if (!precedes_rollback_) backup_ = cluster_.get_control_plane().take_backup();
    attach_volume(clone);
  }

  // Rollbacks and bit rot need data from before a heartbeat.
  void write_old_data() {
    for (TrackedVolume& volume : cluster_.get_volumes()) {
      for (LeaseSession* session : cluster_.list_holders(volume)) {
        session->submit({Operation::kWrite, volume.layout.get_window(0)}, [](const auto&) {});
      }
    }
    workload_.submit_burst();
    cluster_.run_for(50ms);
    disk_faults_.take_snapshots();
    cluster_.run_for(scenario_.cluster.node.heartbeat_interval * 5 / 4);
  }

  bool check_redundancy() {
    check_bookings(cluster_);
    if (!release_high_reservations()) return false;
    return progress_checker_.check_redundancy() && snapshot_workload_.check_redundancy();
  }

  // A drain may wait for their capacity, but a move must not wait for such a drain.
  bool release_high_reservations() {
    const auto is_high = std::bind_front(&FaultInjector::has_high_reservation, &fault_injector_);
    if (std::ranges::any_of(cluster_.get_volumes(), is_high) && !progress_checker_.check_moves())
      return false;
    for (const TrackedVolume& volume : cluster_.get_volumes())
      if (is_high(volume)) cluster_.update_volume(volume, {.reservation_iops = 0});
    return true;
  }

  void add_space() {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      node.get_image().set_size_limit(ClusterOptions{}.disk_limit_bytes);
    }
  }

  // The backup is from before the faults, and the cluster has only begun to recover from them.
  bool restore_database() {
    Random& random = context_.random;
    ControlPlane& control_plane = cluster_.get_control_plane();
    SimulatedNode& node = cluster_.get_nodes()[random.draw_below(cluster_.get_nodes().size())];
    const bool is_disk_lost = random.draw_chance(0.3)
                                  ? disk_faults_.wipe(node)
                                  : random.draw_chance(0.5) && disk_faults_.roll_back(node);
    if (is_disk_lost) node.start();
    for (SimulatedClient& client : cluster_.get_clients())
      if (random.draw_chance(0.5)) client.crash(CrashKind::kPowerLoss);
    cluster_.set_controller_available(false);
    // Only the logs tell two of three members from two of five, which need a salvage.
    const bool replays_effects =
        precedes_rollback_ ||
        (scenario_.converts_volumes && (disk_faults_.has_damaged_any() || random.draw_chance(0.3)));
    control_plane.restore_backup(backup_, replays_effects);
    disk_faults_.accept_rollbacks_after(backup_);
    cluster_.set_controller_available(true);
    // Without requests, an idle holder must notice a rolled-back member.
    if (random.draw_chance(0.5)) {
      workload_.resume();
      workload_.submit_burst();
    }

    const controller::ClusterState& state = control_plane.get_state();
    const auto has_all_nodes = [&] { return describe_restore(state).unreported_node_count == 0; };
    if (!cluster_.expect_progress("every node reports its members", has_all_nodes)) return false;
    // Only a rollback requires that the operator waits for the claims.
    if (disk_faults_.has_damaged_any()) cluster_.run_for(5s);
    control_plane.execute(controller::plan_restore_confirmation);
    if (!cluster_.expect_progress("the restore finishes", [&] { return !state.is_restoring(); }))
      return false;
    workload_.stop();
    // Only a holder knows of a resize since the backup.
    for (const TrackedVolume& volume : cluster_.get_volumes())
      cluster_.update_volume(volume, {.size_bytes = volume.layout.get_volume_bytes()});
    return true;
  }

  // The machines return in any order, but before the controller gives one up.
  void lose_power_and_last_writes() {
    Random& random = context_.random;
    std::deque<SimulatedNode>& nodes = cluster_.get_nodes();
    if (scenario_.has_small_stores || !progress_checker_.check_service()) return;
    const auto run_workload = [&] { progress_checker_.check_service(); };
    if (!disk_faults_.lose_last_writes(nodes[random.draw_below(nodes.size())], run_workload))
      return;
    cluster_.set_controller_available(false);
    for (SimulatedClient& client : cluster_.get_clients()) client.crash(CrashKind::kPowerLoss);
    cluster_.set_controller_available(true);
    const Duration delay_max =
        std::min<Duration>(scenario_.cluster.policy.replacement_timeout / 2, 5s);
    const SimulatedNode& late_node = nodes[random.draw_below(nodes.size())];
    for (SimulatedNode& node : nodes) {
      context_.loop.schedule(random.draw_duration({}, &node == &late_node ? delay_max : 10ms),
                             [&node] { node.start(); });
    }
  }

  // Returns up to one node fewer than the volumes have copies, within the fault model. A write
  // waits for a full witness, so small stores are not required to serve without a node.
  std::set<HostId> draw_dispensable_hosts() {
    std::deque<SimulatedNode>& nodes = cluster_.get_nodes();
    std::set<HostId> hosts;
    // The first takeover after a restore may need four of five members.
    const bool needs_four = std::ranges::any_of(cluster_.get_volumes(), [&](const auto& volume) {
      return std::ranges::any_of(cluster_.get_record(volume).stripes,
                                 &controller::StripeRecord::may_have_two_copies);
    });
    const std::uint32_t host_count = needs_four ? 1 : scenario_.cluster.layout.get_copy_count() - 1;
    for (std::uint32_t count = 0; count < host_count; ++count) {
      const SimulatedNode& node = nodes[context_.random.draw_below(nodes.size())];
      if (!scenario_.has_small_stores && disk_faults_.can_lose(node, hosts))
        hosts.insert(node.get_host());
    }
    return hosts;
  }

  bool check_service_without_minority() {
    std::deque<SimulatedNode>& nodes = cluster_.get_nodes();
    const std::set<HostId> hosts = draw_dispensable_hosts();
    if (hosts.empty()) return true;
    for (const HostId host : hosts)
      nodes[to_integer(host)].crash(
          context_.random.draw_from({CrashKind::kKill, CrashKind::kPowerLoss}));
    // A takeover waits for the node if no holder has confirmed another member since its restart.
    cluster_.set_abandonment_allowed(true);
    // The snapshot comes first, because it must not depend on requests to its volume.
    TrackedVolume* const reader = snapshot_workload_.choose_reader();
    if (reader != nullptr && !progress_checker_.check_reads(*reader)) return false;
    if (!progress_checker_.check_service()) return false;
    cluster_.set_abandonment_allowed(false);
    context_.record_probe(
        hosts.size() == 1 ? Probe::kDegradedProgress : Probe::kDoublyDegradedProgress,
        *hosts.begin());
    for (const HostId host : hosts) nodes[to_integer(host)].start();
    return true;
  }

  // Once the cluster has recovered, no takeover waits for an absent minority.
  void check_takeover_without_minority() {
    const std::set<HostId> hosts = draw_dispensable_hosts();
    if (hosts.empty()) return;
    for (const HostId host : hosts)
      cluster_.get_nodes()[to_integer(host)].crash(CrashKind::kPowerLoss);
    for (SimulatedClient& client : cluster_.get_clients()) client.crash(CrashKind::kPowerLoss);
    progress_checker_.check_service();
  }

  Context& context_;
  const Scenario& scenario_;
  Cluster cluster_;
  DiskChecker disk_checker_;
  DiskFaults disk_faults_;
  Workload workload_;
  SnapshotWorkload snapshot_workload_;
  FaultInjector fault_injector_;
  ProgressChecker progress_checker_;
  ControlPlane::Backup backup_;
  bool precedes_rollback_ = false;  // Refers to backup_.
};

}  // namespace

RunResult run_seed(std::uint64_t seed, TraceSink trace_sink, CopyMode mode) {
  Context context{Random{seed}.draw(), std::move(trace_sink)};
  Scenario scenario = draw_scenario(context.random, mode);
  // With the default, stores of this size would use no journal.
  if (seed % 4 != 0) scenario.cluster.node.store.journal_threshold = 1;
  if (seed % 3 == 0) scenario.cluster.client.helper_count = 3;
  context.clock_drift_ppm = scenario.clock_drift_ppm;
  context.network.set_options(scenario.network);
  const ClusterOptions& cluster = scenario.cluster;
  context.trace(
      "{} nodes, log of {} blocks, small_stores={} bit_rot={} ping_timeout={}ms "
      "heartbeat_interval={}ms",
      cluster.node_count, cluster.node.store.log_bytes / kBlockBytes, scenario.has_small_stores,
      scenario.has_bit_rot, cluster.client.engine.ping_timeout / 1ms,
      cluster.node.heartbeat_interval / 1ms);
  Run{context, scenario}.execute();
  return {context.get_violation(), context.get_probe_counts(), context.loop.get_step_count(),
          context.loop.get_elapsed_time()};
}

}  // namespace keel::simulation
