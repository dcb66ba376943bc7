#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "simulation/scenario/disk_faults.h"
#include "simulation/scenario/workload.h"

namespace keel::simulation {

// Injects the scenario's faults. Each run enables a random subset of their kinds, so that frequent
// faults do not mask rare ones. A fault strikes either just after a burst of requests or just after
// a recovery state has been entered, because faults at uniform times find an idle cluster.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, const Scenario& scenario, Workload& workload,
                DiskFaults& disk_faults);

  void start();
  // Ends all temporary faults.
  void stop();
  // Such a reservation may outlast the faults.
  bool has_high_reservation(const TrackedVolume& volume) const;

 private:
  using Fault = void (FaultInjector::*)();
  struct Migration;

  void prepare_fault();
  void handle_probe(Probe probe, HostId host);
  void delay_swap(HostId holder_host);
  void schedule_fault(std::optional<HostId> focus);
  // Runs `undo` after `duration`, by default a random one, or in stop().
  void schedule_undo(std::function<void()> undo, std::optional<Duration> duration = {});
  Duration draw_fault_duration();
  // Returns at most a few times the latency of a write.
  Duration draw_short_delay();

  SimulatedNode& choose_node();
  SimulatedClient& choose_client();
  TrackedVolume& choose_volume();
  void block_hosts(HostId host, const std::vector<HostId>& peers, Duration duration);
  void schedule_restart(SimulatedNode& node);
  void schedule_attach(TrackedVolume& volume);
  void attach(TrackedVolume& volume, SimulatedClient& client);
  void detach_current_holder(TrackedVolume& volume);
  void pause_node_for(SimulatedNode& node, Duration duration);
  void pause_client_for(SimulatedClient& client, Duration duration);
  void crash_client_process(SimulatedClient& client, CrashKind kind);
  void degrade_device(SimulatedNode& node, const DeviceOptions& options);

  // Returns false if the controller refuses, which is a violation unless its message contains
  // `expected_refusal`.
  bool try_set_node_state(const SimulatedNode& node, api::NodeState state,
                          std::string_view expected_refusal = {});
  // Returns false if no further node may be drained.
  bool claim_drain();

  void crash_node();
  void bounce_node();
  void cut_all_power();
  void pause_node();
  void stall_node();
  void isolate_host();
  void partition_link();
  void reset_connections();
  void slow_network();
  void slow_device();
  void hang_device();
  void fail_device_writes();
  void wipe_disk();
  void roll_back_disk();
  void copy_node();
  void unmount_disk();
  void corrupt_disk();
  void fail_device_reads();
  void interrupt_device_reads();
  void drain_node();
  void drain_shard();
  void maintain_node();
  void move_member();
  void change_rates();
  void grow_volume();
  void convert_volume();
  void isolate_two_members();
  void stop_controller();
  void pause_client();
  void crash_client();
  void detach_volume();
  void unassign_host();
  void force_takeover();
  void force_partitioned_takeover();
  void take_over_across_partition(TrackedVolume& volume, HostId old_host);
  void silence_holder();
  void migrate_volume();
  void continue_migration(Migration migration);
  void end_migration(const Migration& migration);

  Cluster& cluster_;
  Context& context_;
  Random& random_;
  const Scenario& scenario_;
  Workload& workload_;
  DiskFaults& disk_faults_;
  std::vector<Fault> enabled_faults_;
  std::vector<Probe> armed_probes_;
  std::optional<HostId> focus_;  // The host whose probe triggered the fault being injected.
  std::map<std::uint64_t, std::function<void()>> pending_undos_;
  std::set<std::string> migrated_volume_names_;
  std::uint64_t undo_count_ = 0;
  std::uint32_t maintenance_count_ = 0;
  bool is_draining_ = false;
  bool is_stopped_ = false;
};

}  // namespace keel::simulation
