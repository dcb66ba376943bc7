#include "simulation/scenario/fault_injector.h"

#include <algorithm>
#include <array>
#include <utility>

namespace keel::simulation {
namespace {

constexpr std::array kTriggerProbes{
    Probe::kPromiseRaised,  Probe::kTakeoverWithTail, Probe::kTailRead,
    Probe::kWitnessAppend,  Probe::kWriteStaged,      Probe::kViewAccepted,
    Probe::kTailDropped,    Probe::kReplicaListed,    Probe::kWitnessListed,
    Probe::kReplicaMerge,   Probe::kSyncCompleted,    Probe::kDeltaDropped,
    Probe::kBlockRepaired,  Probe::kStoreOpening,     Probe::kShardStarted,
    Probe::kAttached,       Probe::kCandidateChosen,  Probe::kSwapRequested,
    Probe::kSwapApplied,    Probe::kFailover,         Probe::kMemberCreated,
    Probe::kReleased,       Probe::kRepairLease,      Probe::kVolumeGrown,
    Probe::kBlocksImported, Probe::kReplicaMarker,    Probe::kWitnessMarker,
    Probe::kSnapshotCopied, Probe::kCloneForked,      Probe::kResumed,
    Probe::kHandover,       Probe::kBypass,           Probe::kCopyAdded,
    Probe::kRemovalChosen,  Probe::kCopyRemoved,      Probe::kWitnessReplaced,
    Probe::kBarrierPassed};
// A fault is armed with several probes, because a run reaches only some of them.
constexpr int kProbesPerFault = 3;

template <typename Container>
auto& choose_element(Container& container, Random& random) {
  return container[random.draw_below(container.size())];
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, const Scenario& scenario, Workload& workload,
                             DiskFaults& disk_faults)
    : cluster_(cluster),
      context_(cluster.get_context()),
      random_(context_.random),
      scenario_(scenario),
      workload_(workload),
      disk_faults_(disk_faults) {
  using Self = FaultInjector;
  const double probability = random_.draw_from({0.1, 0.25, 0.6});
  while (enabled_faults_.size() < 2) {
    for (const Fault fault : {&Self::crash_node,         &Self::bounce_node,
                              &Self::cut_all_power,      &Self::pause_node,
                              &Self::isolate_host,       &Self::partition_link,
                              &Self::reset_connections,  &Self::slow_network,
                              &Self::slow_device,        &Self::hang_device,
                              &Self::fail_device_writes, &Self::wipe_disk,
                              &Self::roll_back_disk,     &Self::drain_node,
                              &Self::stop_controller,    &Self::pause_client,
                              &Self::crash_client,       &Self::detach_volume,
                              &Self::force_takeover,     &Self::force_partitioned_takeover,
                              &Self::move_member,        &Self::change_rates,
                              &Self::maintain_node,      &Self::copy_node,
                              &Self::unmount_disk,       &Self::silence_holder,
                              &Self::migrate_volume,     &Self::stall_node,
                              &Self::drain_shard,        &Self::unassign_host,
                              &Self::isolate_two_members}) {
      if (random_.draw_chance(probability)) enabled_faults_.push_back(fault);
    }
  }
  if (scenario.has_read_interruptions) {
    enabled_faults_.insert(enabled_faults_.end(), enabled_faults_.size(),
                           &Self::interrupt_device_reads);
  }
  // Takeovers have the narrowest races, so some runs have little else.
  if (random_.draw_chance(0.1)) {
    enabled_faults_.insert(enabled_faults_.end(), enabled_faults_.size(),
                           &Self::force_partitioned_takeover);
  }
  for (const VolumeScenario& volume : scenario.volumes) {
    if (volume.request.size_bytes != 0)
      enabled_faults_.insert(enabled_faults_.end(), enabled_faults_.size() / 2, &Self::grow_volume);
  }
  if (scenario.has_bit_rot) {
    enabled_faults_.insert(enabled_faults_.end(), enabled_faults_.size() / 2, &Self::corrupt_disk);
    if (random_.draw_chance(0.3)) enabled_faults_.push_back(&Self::fail_device_reads);
  }
}

void FaultInjector::start() {
  context_.on_probe = [this](Probe probe, HostId host) { handle_probe(probe, host); };
  cluster_.get_control_plane().set_faults(scenario_.control_faults);
  disk_faults_.take_snapshots();
  for (std::uint32_t index = 0; index < scenario_.fault_count; ++index) {
    context_.loop.schedule(random_.draw_duration({}, scenario_.fault_period),
                           [this] { prepare_fault(); });
  }
  for (int count = scenario_.converts_volumes ? random_.draw_from({1, 3, 8}) : 0; count > 0;
       --count) {
    context_.loop.schedule(
        random_.draw_duration({}, scenario_.fault_period / random_.draw_from({1, 10})),
        [this] { convert_volume(); });
  }
}

void FaultInjector::stop() {
  context_.trace("faults stop");
  is_stopped_ = true;
  context_.on_probe = nullptr;
  cluster_.get_control_plane().set_faults({});
  for (const auto& [number, undo] : std::exchange(pending_undos_, {})) undo();
  for (const TrackedVolume& volume : cluster_.get_volumes()) {
    const std::uint64_t size_bytes = volume.layout.get_volume_bytes();
    if (cluster_.get_record(volume).size_bytes >= size_bytes) continue;
    // A pending increase refuses another one, until it is cancelled.
    if (const auto interim = cluster_.get_record(volume).interim_allocation) {
      cluster_.update_volume(volume, {.size_bytes = interim->size_bytes,
                                      .reservation_iops = interim->reservation_iops});
    }
    cluster_.update_volume(volume, {.size_bytes = size_bytes});
  }
}

void FaultInjector::prepare_fault() {
  if (is_stopped_) return;
  disk_faults_.take_snapshots();
  if (random_.draw_chance(0.85)) workload_.submit_burst();
  schedule_fault(std::nullopt);
  if (!armed_probes_.empty() || !random_.draw_chance(0.5)) return;
  for (int index = 0; index < kProbesPerFault; ++index) {
    armed_probes_.push_back(choose_element(kTriggerProbes, random_));
  }
}

void FaultInjector::handle_probe(Probe probe, HostId host) {
  if (probe == Probe::kSwapRequested && random_.draw_chance(0.3)) delay_swap(host);
  // A sync's source and target read their maps just after these probes.
  if (scenario_.has_read_interruptions && random_.draw_chance(0.2) &&
      (probe == Probe::kReplicaListed || probe == Probe::kWitnessListed ||
       probe == Probe::kReplicaMerge)) {
    focus_ = host;
    interrupt_device_reads();
  }
  // A snapshot is pending for about one write, which few faults would hit otherwise.
  if (probe == Probe::kReplicaMarker && random_.draw_chance(0.1)) schedule_fault(host);
  if (std::ranges::count(armed_probes_, probe) == 0 || random_.draw_chance(0.3)) return;
  armed_probes_.clear();
  schedule_fault(host);
}

// A swap is normally answered within milliseconds, too soon for a failover to a joint view.
void FaultInjector::delay_swap(HostId holder_host) {
  block_hosts(holder_host, {kControllerHost}, scenario_.fault_duration_max);
  block_hosts(holder_host, {choose_node().get_host()}, draw_fault_duration());
  context_.loop.schedule(draw_short_delay(), [this] { workload_.submit_burst(); });
  context_.loop.schedule(draw_fault_duration(), [this] { prepare_fault(); });
}

void FaultInjector::schedule_fault(std::optional<HostId> focus) {
  context_.loop.schedule(draw_short_delay(), [this, focus] {
    if (is_stopped_) return;
    focus_ = random_.draw_chance(0.5) ? focus : std::nullopt;
    const Fault fault = choose_element(enabled_faults_, random_);
    (this->*fault)();
    // Three copies must survive two faults at the same instant.
    if (scenario_.cluster.layout == kTwoCopies || random_.draw_chance(0.4)) return;
    focus_.reset();
    (this->*(random_.draw_chance(0.6) ? fault : choose_element(enabled_faults_, random_)))();
  });
}

void FaultInjector::schedule_undo(std::function<void()> undo, std::optional<Duration> duration) {
  if (is_stopped_) return undo();
  pending_undos_.emplace(++undo_count_, std::move(undo));
  context_.loop.schedule(duration ? *duration : draw_fault_duration(),
                         [this, number = undo_count_] {
                           if (auto entry = pending_undos_.extract(number)) {
                             entry.mapped()();
                             if (random_.draw_chance(0.3)) workload_.submit_burst();
                           }
                         });
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_duration({},
                               scenario_.fault_duration_max / random_.draw_from({1, 1, 8, 100}));
}

Duration FaultInjector::draw_short_delay() {
  const Duration write_latency =
      2 * scenario_.network.latency.maximum + scenario_.cluster.node.device.latency.maximum;
  return random_.draw_duration({}, write_latency * random_.draw_from({0, 1, 1, 4}));
}

SimulatedNode& FaultInjector::choose_node() {
  std::deque<SimulatedNode>& nodes = cluster_.get_nodes();
  return focus_ && to_integer(*focus_) < nodes.size() ? nodes[to_integer(*focus_)]
                                                      : choose_element(nodes, random_);
}

SimulatedClient& FaultInjector::choose_client() {
  std::deque<SimulatedClient>& clients = cluster_.get_clients();
  const std::vector<LeaseSession*> holders = cluster_.list_holders(choose_volume());
  if (holders.empty()) return choose_element(clients, random_);
  return *std::ranges::find(clients, choose_element(holders, random_)->get_host(),
                            &SimulatedClient::get_host);
}

TrackedVolume& FaultInjector::choose_volume() { return cluster_.draw_volume(); }

void FaultInjector::block_hosts(HostId host, const std::vector<HostId>& peers, Duration duration) {
  const int direction = random_.draw_from({-1, 0, 0, 0, 1});
  std::vector<std::pair<HostId, HostId>> links;
  std::string description;
  for (const HostId peer : peers) {
    if (peer == host) continue;
    if (direction >= 0) links.emplace_back(host, peer);
    if (direction <= 0) links.emplace_back(peer, host);
  }
  for (const auto& [source, destination] : links) {
    context_.network.block_link(source, destination);
    description += fmt::format(" {}>{}", to_integer(source), to_integer(destination));
  }
  context_.trace("network: blocked{}", description);
  schedule_undo(
      [this, links, description] {
        context_.trace("network: unblocked{}", description);
        for (const auto& [source, destination] : links)
          context_.network.unblock_link(source, destination);
      },
      duration);
}

void FaultInjector::schedule_restart(SimulatedNode& node) {
  if (random_.draw_chance(0.1)) node.change_port();
  schedule_undo([&node] { node.start(); });
}

void FaultInjector::schedule_attach(TrackedVolume& volume) {
  schedule_undo([this, &volume] {
    if (!is_stopped_) attach(volume, choose_element(cluster_.get_clients(), random_));
  });
}

void FaultInjector::attach(TrackedVolume& volume, SimulatedClient& client) {
  client.create_session(volume).request_lease();
  for (const Duration delay : {Duration{3ms}, Duration{60ms}, scenario_.late_burst_delay}) {
    context_.loop.schedule(random_.draw_duration(delay, delay * 5 / 4),
                           [this] { workload_.submit_burst(); });
  }
}

void FaultInjector::detach_current_holder(TrackedVolume& volume) {
  for (LeaseSession* session : cluster_.list_holders(volume)) {
    if (session->is_current()) session->start_detach(random_.draw_from<Duration>({0s, 1ms, 1s}));
  }
  schedule_attach(volume);
}

void FaultInjector::pause_client_for(SimulatedClient& client, Duration duration) {
  const bool stops_clock = random_.draw_chance(0.5);
  context_.trace("host {}: paused{}", to_integer(client.get_host()),
                 stops_clock ? " with its clock" : "");
  stops_clock ? client.pause_with_clock() : client.set_paused(true);
  schedule_undo(
      [this, &client] {
        context_.trace("host {}: resumed", to_integer(client.get_host()));
        client.set_paused(false);
      },
      duration);
}

void FaultInjector::crash_client_process(SimulatedClient& client, CrashKind kind) {
  for (const auto& session : client.get_sessions()) {
    if (session->is_current()) schedule_attach(session->get_volume());
  }
  client.crash(kind);
}

void FaultInjector::degrade_device(SimulatedNode& node, const DeviceOptions& options) {
  context_.trace("{}: device has latency up to {} us, read errors {}, write errors {}",
                 node.get_options().name, options.latency.maximum / 1us,
                 options.read_error_probability, options.write_error_probability);
  node.set_device_options(options);
  schedule_undo([&node] { node.set_device_options(node.get_options().device); });
}

}  // namespace keel::simulation
