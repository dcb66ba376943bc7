// The faults of FaultInjector.

#include <algorithm>

#include "control_plane/controller/logic/placement/placement.h"
#include "simulation/scenario/fault_injector.h"

namespace keel::simulation {
namespace {

// Two volumes with this reservation cannot share a store.
constexpr std::uint64_t kHighReservationIops = 110'000;

CrashKind draw_crash_kind(Random& random) {
  return random.draw_from({CrashKind::kKill, CrashKind::kPowerLoss});
}

}  // namespace

void FaultInjector::crash_node() {
  SimulatedNode& node = choose_node();
  node.crash(draw_crash_kind(random_));
  schedule_restart(node);
}

void FaultInjector::bounce_node() {
  SimulatedNode& node = choose_node();
  node.crash(draw_crash_kind(random_));
  node.start();
}

void FaultInjector::cut_all_power() {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.crash(CrashKind::kPowerLoss);
    schedule_restart(node);
  }
  if (random_.draw_chance(0.5)) return;
  for (SimulatedClient& client : cluster_.get_clients()) {
    crash_client_process(client, CrashKind::kPowerLoss);
  }
  stop_controller();
}

void FaultInjector::pause_node() {
  const Duration duration = draw_fault_duration();
  pause_node_for(choose_node(), duration);
}

// A series of pauses below the ping timeout, each with requests that it delays.
void FaultInjector::stall_node() {
  if (is_stopped_) return;
  const Duration duration = random_.draw_duration({}, scenario_.cluster.client.engine.ping_timeout);
  pause_node_for(choose_node(), duration);
  workload_.submit_burst();
  if (random_.draw_chance(0.7))
    context_.loop.schedule(duration + draw_short_delay(), [this] { stall_node(); });
}

void FaultInjector::pause_node_for(SimulatedNode& node, Duration duration) {
  context_.trace("{}: paused", node.get_options().name);
  node.set_paused(true);
  const auto resume_node = [this, &node] {
    context_.trace("{}: resumed", node.get_options().name);
    node.set_paused(false);
  };
  schedule_undo(resume_node, duration);
}

void FaultInjector::isolate_host() {
  block_hosts(random_.draw_chance(0.75) ? choose_node().get_host() : choose_client().get_host(),
              cluster_.list_hosts(), draw_fault_duration());
}

void FaultInjector::partition_link() {
  const HostId client = choose_client().get_host();
  const HostId node = choose_node().get_host();
  const HostId other_node{
      static_cast<std::uint32_t>(random_.draw_below(cluster_.get_nodes().size()))};
  const auto [host, peer] = random_.draw_from<std::pair<HostId, HostId>>({{client, node},
                                                                          {client, node},
                                                                          {node, other_node},
                                                                          {client, kControllerHost},
                                                                          {node, kControllerHost}});
  block_hosts(host, {peer}, draw_fault_duration());
}

void FaultInjector::reset_connections() {
  const HostId host =
      random_.draw_chance(0.5) ? choose_node().get_host() : choose_client().get_host();
  context_.trace("network: connections of host {} are reset", to_integer(host));
  context_.network.reset_connections(host, random_.draw_from({0.5, 1.0}));
}

void FaultInjector::slow_network() {
  NetworkOptions options = scenario_.network;
  options.latency.maximum = random_.draw_from<Duration>({10ms, 100ms});
  context_.trace("network: latency up to {} ms", options.latency.maximum / 1ms);
  context_.network.set_options(options);
  schedule_undo([this] { context_.network.set_options(scenario_.network); });
}

void FaultInjector::slow_device() {
  DeviceOptions options = scenario_.cluster.node.device;
  options.latency.maximum = random_.draw_from<Duration>({20ms, 200ms});
  degrade_device(choose_node(), options);
}

void FaultInjector::hang_device() {
  SimulatedNode& node = choose_node();
  context_.trace("{}: device hangs", node.get_options().name);
  node.set_device_hung(true);
  schedule_undo([this, &node] {
    context_.trace("{}: device continues", node.get_options().name);
    node.set_device_hung(false);
  });
}

void FaultInjector::fail_device_writes() {
  DeviceOptions options = scenario_.cluster.node.device;
  options.write_error_probability = 0.2;
  degrade_device(choose_node(), options);
}

void FaultInjector::wipe_disk() {
  SimulatedNode& node = choose_node();
  if (disk_faults_.wipe(node)) schedule_restart(node);
}

void FaultInjector::roll_back_disk() {
  SimulatedNode& node = choose_node();
  if (disk_faults_.roll_back(node)) schedule_restart(node);
}

// The controller hears nothing for a while, so that it may accept either process.
void FaultInjector::copy_node() {
  SimulatedNode& node = choose_node();
  if (!disk_faults_.crash_for_store_fault(node)) return;
  block_hosts(node.get_host(), {kControllerHost},
              random_.draw_duration({}, 3 * scenario_.cluster.policy.node_timeout));
  node.start_with_copy();
  schedule_undo([&node] { node.discard_copy(); },
                draw_fault_duration() + 3 * scenario_.cluster.policy.node_timeout);
}

void FaultInjector::unmount_disk() {
  SimulatedNode& node = choose_node();
  if (!disk_faults_.crash_for_store_fault(node)) return;
  node.start();
  context_.trace("{}: its disk is not mounted", node.get_options().name);
  node.set_unmounted(true);
  schedule_undo([&node] { node.set_unmounted(false); });
}

void FaultInjector::corrupt_disk() {
  // The fault model limits the number of damaged nodes.
  SimulatedNode* node = &choose_node();
  for (SimulatedNode& other : cluster_.get_nodes()) {
    if (!disk_faults_.can_lose(*node)) node = &other;
  }
  random_.draw_chance(0.5) ? disk_faults_.corrupt_blocks(*node)
                           : disk_faults_.corrupt_map_pages(*node);
}

void FaultInjector::fail_device_reads() {
  SimulatedNode& node = choose_node();
  DeviceOptions options = scenario_.cluster.node.device;
  options.read_error_probability = 0.2;
  if (disk_faults_.allow_read_errors(node)) degrade_device(node, options);
}

// The device loses no byte, so any number of nodes may have this fault. If the superblocks stay
// readable, the store cannot tell it from bad sectors except by its duration.
void FaultInjector::interrupt_device_reads() {
  SimulatedNode& node = choose_node();
  DeviceOptions options = scenario_.cluster.node.device;
  options.readable_bytes = random_.draw_from({0, 2, 2, 2}) * kBlockBytes;
  context_.trace("{}: reads beyond offset {} fail", node.get_options().name,
                 options.readable_bytes);
  node.set_device_options(options);
  schedule_undo([&node] { node.set_device_options(node.get_options().device); },
                std::min<Duration>(draw_fault_duration(), 1s));
}

bool FaultInjector::try_set_node_state(const SimulatedNode& node, api::NodeState state,
                                       std::string_view expected_refusal) {
  try {
    cluster_.set_node_state(node, state);
    return true;
  } catch (const Error& refusal) {
    context_.trace("{}", refusal.what());
    if (std::string_view{refusal.what()}.find(expected_refusal) == std::string_view::npos)
      context_.report_violation(fmt::format("unexpected refusal: {}", refusal.what()));
    return false;
  }
}

bool FaultInjector::claim_drain() {
  const QuorumLayout layout = scenario_.converts_volumes ? kThreeCopies : scenario_.cluster.layout;
  return cluster_.get_nodes().size() > layout.get_member_count() + maintenance_count_ &&
         !std::exchange(is_draining_, true);
}

void FaultInjector::drain_node() {
  if (!claim_drain()) return;
  SimulatedNode& node = choose_node();
  // A delayed heartbeat can list a draining store again after its wipe.
  is_draining_ =
      try_set_node_state(node, api::NodeState::kDraining, "failure domains with an active");
  if (!is_draining_) return;
  if (random_.draw_chance(0.3)) return;  // The drain must then finish.
  schedule_undo([this, &node] {
    is_draining_ = false;
    cluster_.set_node_state(node, api::NodeState::kActive);
  });
}

// Unlike a node's drain, it belongs to the store: it outlasts a maintenance, and ends with a wipe.
void FaultInjector::drain_shard() {
  if (!claim_drain()) return;
  SimulatedNode& node = choose_node();
  is_draining_ = cluster_.set_shard_state(node, api::NodeState::kDraining);
  if (!is_draining_) return;
  context_.record_probe(Probe::kShardDrained, node.get_host());
  // The drain must otherwise finish, as it must if the shard is offline at the activation.
  if (!random_.draw_chance(0.7)) return;
  schedule_undo(
      [this, &node] { is_draining_ = !cluster_.set_shard_state(node, api::NodeState::kActive); });
}

// The operator does not wait until the node is unused.
void FaultInjector::maintain_node() {
  SimulatedNode& node = choose_node();
  if (!try_set_node_state(node, api::NodeState::kMaintenance)) return;
  context_.record_probe(Probe::kMaintenance, node.get_host());
  ++maintenance_count_;
  schedule_undo([this, &node] {
    if (!is_stopped_ && random_.draw_chance(0.5)) {
      node.crash(draw_crash_kind(random_));
      schedule_restart(node);
    }
    schedule_undo([this, &node] {
      --maintenance_count_;
      cluster_.set_node_state(node, api::NodeState::kActive);
    });
  });
}

// As the rebalancer does, but in any state of the cluster.
void FaultInjector::move_member() {
  const controller::Context logic = cluster_.get_control_plane().get_logic_context();
  controller::VolumeRecord volume = cluster_.get_record(choose_volume());
  controller::StripeRecord& stripe = volume.stripes[random_.draw_below(volume.stripes.size())];
  const std::uint32_t slot = random_.draw_below(stripe.members.size());
  if (stripe.candidate || stripe.members[slot].destination ||
      stripe.members[slot].store_id == controller::kMissingStoreId)
    return;
  controller::Placer(logic).plan_move(volume, &stripe - volume.stripes.data(), slot,
                                      [](const auto&) { return true; });
  cluster_.get_control_plane().submit_transaction(
      {logic.state.make_write(std::move(volume)), logic.state.make_admission_write()}, [] {});
}

void FaultInjector::change_rates() {
  for (const TrackedVolume& volume : cluster_.get_volumes()) {
    const std::uint64_t reservation_iops =
        random_.draw_from<std::uint64_t>({0, 300, kHighReservationIops, kHighReservationIops});
    cluster_.update_volume(volume,
                           {.reservation_iops = reservation_iops,
                            .limit_iops = reservation_iops + random_.draw_from({3000, 1'000'000}),
                            .limit_bytes_per_second = std::uint64_t{1} << 34,
                            .weight = random_.draw_from({1, 1000})});
    if (random_.draw_chance(0.5)) continue;  // It outlasts the faults.
    schedule_undo([this, &volume] { cluster_.update_volume(volume, {.reservation_iops = 0}); });
  }
}

bool FaultInjector::has_high_reservation(const TrackedVolume& volume) const {
  return cluster_.get_record(volume).qos.reservation_iops == kHighReservationIops;
}

void FaultInjector::grow_volume() {
  const TrackedVolume& volume = choose_volume();
  const std::uint64_t final_sector_count = volume.layout.get_volume_bytes() / api::kSectorBytes;
  const std::uint64_t sector_count = random_.draw_between(
      cluster_.get_record(volume).size_bytes / api::kSectorBytes, final_sector_count);
  cluster_.update_volume(
      volume,
      {.size_bytes = random_.draw_from({sector_count, final_sector_count}) * api::kSectorBytes});
}

void FaultInjector::convert_volume() {
  if (is_stopped_) return;
  const TrackedVolume& volume = choose_volume();
  const bool has_two = cluster_.get_record(volume).get_target_copy_count() == kCopyCountMin;
  cluster_.update_volume(volume, {.copy_count = has_two ? kCopyCountMax : kCopyCountMin});
}

// A holder of two copies then replaces its witness, while the two can still serve another holder.
void FaultInjector::isolate_two_members() {
  TrackedVolume& volume = choose_volume();
  const auto members = cluster_.get_record(volume).stripes.front().members;
  const Duration duration = 500ms + draw_fault_duration();
  for (const LeaseSession* holder : cluster_.list_holders(volume)) {
    for (const controller::Member& member : {members[random_.draw_below(2)], members.back()}) {
      if (member.store_id == controller::kMissingStoreId) continue;
      block_hosts(holder->get_host(), {cluster_.get_store_node(member.store_id).get_host()},
                  duration);
    }
  }
  workload_.submit_burst();
  if (random_.draw_chance(0.5))
    schedule_undo(
        [this] {
          if (!is_stopped_) force_takeover();
        },
        random_.draw_duration(400ms, duration));
}

void FaultInjector::stop_controller() {
  cluster_.set_controller_available(false);
  schedule_undo([this] { cluster_.set_controller_available(true); });
}

void FaultInjector::pause_client() { pause_client_for(choose_client(), draw_fault_duration()); }

// The volume needs repair while the controller does not hear from its holder.
void FaultInjector::silence_holder() {
  SimulatedClient& client = choose_client();
  const Duration duration = 2 * scenario_.cluster.policy.holder_timeout + draw_fault_duration();
  if (random_.draw_chance(0.3)) {
    pause_client_for(client, duration);
  } else {
    block_hosts(client.get_host(),
                random_.draw_chance(0.5) ? cluster_.list_hosts() : std::vector{kControllerHost},
                duration);
  }
  drain_node();
}

void FaultInjector::crash_client() {
  crash_client_process(choose_client(), draw_crash_kind(random_));
}

void FaultInjector::detach_volume() { detach_current_holder(choose_volume()); }

// The controller refuses this for an attached host. A former holder goes on reporting, and the host
// may try to take the volume by force.
void FaultInjector::unassign_host() {
  TrackedVolume& volume = choose_volume();
  for (SimulatedClient& client : cluster_.get_clients()) {
    HostAssignments& assignments = cluster_.get_control_plane().get_assignments();
    if (assignments.set_assignment(volume.name, client.get_host(), false) &&
        random_.draw_chance(0.3))
      client.create_session(volume).request_lease_without_assignment();
  }
}

void FaultInjector::force_takeover() {
  std::deque<SimulatedClient>& clients = cluster_.get_clients();
  attach(choose_volume(), clients[random_.draw_below(clients.size())]);
}

// The old holder keeps a minority with a replica to itself, and hears nothing of the takeover. It
// may also be paused with replies on their way, and its successor may hand the volume on at once.
void FaultInjector::force_partitioned_takeover() {
  TrackedVolume& volume = choose_volume();
  const std::vector<LeaseSession*> holders = cluster_.list_holders(volume);
  const auto holder = std::ranges::find_if(holders, &LeaseSession::is_current);
  if (holder == holders.end()) return force_takeover();
  // An idle holder keeps its view, and after a read its channels are open.
  const Duration delay = random_.draw_from({0ms, 20ms, 20ms});
  context_.loop.schedule(delay, [this, &volume, session = (*holder)->weak_from_this()] {
    if (is_stopped_ || session.expired()) return;
    session.lock()->submit({Operation::kRead, {0, 1}}, [](const RequestOutcome& /*outcome*/) {});
    context_.loop.schedule(draw_short_delay(), [this, &volume, host = session.lock()->get_host()] {
      if (!is_stopped_) take_over_across_partition(volume, host);
    });
  });
}

void FaultInjector::take_over_across_partition(TrackedVolume& volume, HostId old_host) {
  if (cluster_.find_record(volume) == nullptr) return;  // A rollback has deleted it meanwhile.
  const controller::StripeRecord& stripe = cluster_.get_record(volume).stripes.front();
  const std::uint32_t copy_count = stripe.get_layout().get_copy_count();
  SlotSet kept_slots{static_cast<std::uint32_t>(random_.draw_below(copy_count))};
  while (kept_slots.size() + 1 < copy_count)
    kept_slots.insert(random_.draw_below(stripe.members.size()));
  std::vector<HostId> kept_hosts{old_host};
  for (const std::uint32_t slot : kept_slots) {
    if (stripe.members[slot].store_id == controller::kMissingStoreId) continue;
    kept_hosts.push_back(cluster_.get_store_node(stripe.members[slot].store_id).get_host());
  }
  std::vector<HostId> other_hosts = cluster_.list_hosts();
  for (const HostId host : kept_hosts) std::erase(other_hosts, host);
  const Duration duration = draw_fault_duration() + random_.draw_from({0ms, 400ms, 400ms});
  for (const HostId host : kept_hosts) block_hosts(host, other_hosts, duration);

  std::deque<SimulatedClient>& clients = cluster_.get_clients();
  const auto old_client = std::ranges::find(clients, old_host, &SimulatedClient::get_host);
  if (random_.draw_chance(0.4)) pause_client_for(*old_client, random_.draw_duration({}, duration));
  attach(volume, clients[(old_client - clients.begin() + 1) % clients.size()]);
  if (!random_.draw_chance(0.3)) return;
  schedule_undo([this, &volume] { detach_current_holder(volume); },
                random_.draw_duration({}, 100ms));
}

}  // namespace keel::simulation
