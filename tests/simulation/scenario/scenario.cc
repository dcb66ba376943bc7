#include "simulation/scenario/scenario.h"

#include <algorithm>

namespace keel::simulation {
namespace {

LatencyModel draw_latency(Random& random) {
  const Duration minimum = random.draw_from<Duration>({5us, 30us, 200us});
  return {.minimum = minimum,
          .maximum = minimum * random.draw_from({1, 3, 10}),
          .outlier_probability = random.draw_from({0.0, 0.02, 0.1}),
          .outlier_maximum = random.draw_from<Duration>({1ms, 10ms})};
}

void draw_nodes(Random& random, Scenario& scenario) {
  ClusterOptions& cluster = scenario.cluster;
  cluster.node_count =
      (scenario.converts_volumes ? kThreeCopies : cluster.layout).get_member_count() +
      random.draw_from({0, 0, 1, 1, 2});
  cluster.disk_bytes = random.draw_from({0, 64, 1024}) * kBlockBytes;
  NodeOptions& node = cluster.node;
  node.store.log_bytes = random.draw_from({4, 16, 16, 64}) * kBlockBytes;
  node.store.map_cache_bytes = random.draw_from({1, 16, 1024}) * kBlockBytes;
  node.device.latency = draw_latency(random);
  node.heartbeat_interval = random.draw_from<Duration>({200ms, 500ms, 1s});
  if (scenario.has_bit_rot) node.shard.scrub_interval = 2s;
  node.store.read_error_timeout = 10s;
  scenario.has_read_interruptions = random.draw_chance(0.15);

  controller::Policy& policy = cluster.policy;
  policy.node_timeout = 3 * node.heartbeat_interval;
  // To replace a silent node is to give up its copies, which with bit rot is a second loss.
  if (!scenario.has_bit_rot && random.draw_chance(0.5)) {
    policy.replacement_timeout = policy.node_timeout;
  }
  policy.rebuilds_per_store = random.draw_from({1, 16});
  policy.recovery.limit_percent = random.draw_from({1, 25});
  policy.recovery.reservation_percent = 1;
}

void draw_clients(Random& random, Scenario& scenario) {
  ClientOptions& client = scenario.cluster.client;
  client.engine.ping_timeout = random.draw_from<Duration>({5ms, 40ms, 40ms});
  scenario.late_burst_delay = 60ms + random.draw_from<Duration>({50ms, 150ms, 300ms, 2s});
  client.volume.request_count_max = random.draw_from({8, 4096, 4096, 4096});
  client.report_interval = random.draw_from<Duration>({200ms, 1s});
}

VolumeScenario draw_volume(Random& random, std::uint32_t window_count,
                           std::uint32_t window_block_count) {
  api::CreateVolumeRequest request{
      .reservation_iops = random.draw_from({0, 300}),
      .limit_iops = random.draw_from({3000, 1'000'000, 1'000'000}),
      .limit_bytes_per_second = std::uint64_t{1} << random.draw_from({26, 34, 34}),
      .stripe_count = random.draw_from({1, 1, 2, 3})};
  // The larger sizes give the store's map more levels.
  const std::uint64_t block_count = random.draw_from<std::uint64_t>(
      {window_count * window_block_count, 3000, 1 << 20, kStripeBlockCountMax});
  // Such a volume grows during the run.
  if (random.draw_chance(0.15)) {
    request.size_bytes =
        random.draw_between(1, block_count * kBlockBytes / api::kSectorBytes) * api::kSectorBytes;
  }
  return {request, RegisterLayout{block_count, window_count, window_block_count, random}};
}

WorkloadScenario draw_workload(Random& random) {
  return {.burst_count = random.draw_from<std::uint32_t>({2, 8, 16}),
          .burst_request_count_max = random.draw_from<std::uint32_t>({2, 8, 16}),
          .queue_depth_max = random.draw_from<std::uint32_t>({2, 8, 32}),
          .request_block_count_max = random.draw_from<std::uint32_t>({1, 1, 3, 24}),
          .former_holder_probability = random.draw_from({0.0, 0.3, 1.0}),
          .read_probability = random.draw_from({0.2, 0.5}),
          .trim_probability = random.draw_from({0.0, 0.1, 0.3}),
          .unaligned_probability = random.draw_from({0.0, 0.1, 0.5})};
}

void shrink_stores(Random& random, Scenario& scenario) {
  scenario.has_small_stores = true;
  scenario.exceeds_space_reserve = random.draw_chance(0.5);
  scenario.volumes = {draw_volume(random, 4, 64)};
  scenario.volumes.front().request.stripe_count = 1;
  scenario.cluster.disk_bytes = 0;
  scenario.cluster.disk_limit_bytes =
      scenario.cluster.node.store.log_bytes + random.draw_between(220, 330) * kBlockBytes;
  WorkloadScenario& workload = scenario.workload;
  if (!scenario.exceeds_space_reserve) workload.queue_depth_max = 2;
  workload.request_block_count_max = scenario.exceeds_space_reserve ? 16 : 8;
  workload.burst_count = 24;
  workload.burst_request_count_max = 16;
  workload.read_probability = 0.2;
  workload.trim_probability = 0.03;
}

// Syncs then take several listings and rounds, and writes fill their credit windows.
void enlarge_workload(Random& random, Scenario& scenario) {
  scenario.volumes = {draw_volume(random, 2, 400)};
  scenario.volumes.front().request.stripe_count = 1;
  WorkloadScenario& workload = scenario.workload;
  workload.burst_count = 8;
  workload.burst_request_count_max = 300;
  workload.queue_depth_max = 300;
  workload.request_block_count_max = 1;
  workload.read_probability = 0.1;
  workload.trim_probability = 0.003;
  scenario.fault_count = 6;
  scenario.durability_check_probability = 0.005;
}

// Holders then close the channels of idle stripes, and faults strike while they are closed.
void add_idle_periods(Scenario& scenario) {
  scenario.fault_period = 200s;
  scenario.fault_count = 6;
  scenario.workload.burst_count = 2;
  scenario.cluster.node.heartbeat_interval = 5s;
  scenario.cluster.node.shard.scrub_interval = 20s;
  scenario.cluster.client.report_interval = 2s;
  controller::Policy& policy = scenario.cluster.policy;
  policy.node_timeout = policy.holder_timeout = 15s;
  policy.replacement_timeout = std::max(policy.replacement_timeout, policy.node_timeout);
}

}  // namespace

Scenario draw_scenario(Random& random, CopyMode mode) {
  Scenario scenario;
  scenario.cluster.layout = mode == CopyMode::kThree ? kThreeCopies : kTwoCopies;
  scenario.converts_volumes = mode == CopyMode::kConverting;
  scenario.has_bit_rot = random.draw_chance(0.12);
  scenario.has_old_data = scenario.has_bit_rot || random.draw_chance(0.2);
  draw_nodes(random, scenario);
  draw_clients(random, scenario);
  scenario.network = {
      .latency = draw_latency(random),
      .buffer_bytes = random.draw_from<std::size_t>({3000, 32 << 10, 256 << 10}),
      .split_probability = random.draw_from({0.0, 0.05, 0.3}),
      .retransmission_delay_max = random.draw_from<Duration>({1ms, 200ms}),
      .datagram_loss_probability = random.draw_from({0.0, 0.0, 0.001, 0.01, 0.3, 1.0}),
      .datagram_replay_probability = random.draw_from({0.0, 0.01, 0.3})};
  scenario.control_faults.loss_probability = random.draw_from({0.0, 0.0, 0.2});
  scenario.control_faults.duplication_probability = random.draw_from({0.0, 0.2});
  scenario.control_faults.latency.outlier_probability = random.draw_from({0.0, 0.1});
  scenario.control_faults.latency.outlier_maximum = random.draw_from<Duration>({50ms, 1s});
  // Two clocks may differ by twice this.
  scenario.cluster.policy.holder_timeout = 4 * scenario.cluster.client.report_interval;
  scenario.clock_drift_ppm = random.draw_from({0, 100, 7000});

  for (int count = random.draw_from({1, 1, 1, 2}); count > 0; --count) {
    const std::uint32_t window_count = random.draw_from({1, 1, 2, 4});
    scenario.volumes.push_back(
        draw_volume(random, window_count, random.draw_from({2, 4, 4, 20, 40})));
  }
  scenario.workload = draw_workload(random);
  scenario.snapshot_action_count = random.draw_from({0, 0, 0, 4, 10, 24});
  scenario.fault_period = random.draw_from<Duration>({100ms, 500ms, 2s, 5s});
  scenario.fault_count = random.draw_from({2, 6, 12, 24});
  scenario.fault_duration_max = scenario.fault_period * random.draw_from({1, 4, 8}) / 8;
  scenario.durability_check_probability = random.draw_from({0.02, 0.02, 0.02, 0.1, 0.1, 0.3});
  if (random.draw_chance(0.03)) scenario.durability_check_probability = 1;

  if (random.draw_chance(0.04)) {
    shrink_stores(random, scenario);
  } else if (random.draw_chance(0.015)) {
    enlarge_workload(random, scenario);
  } else if (random.draw_chance(0.04)) {
    add_idle_periods(scenario);
  }
  for (VolumeScenario& volume : scenario.volumes)
    if (scenario.converts_volumes) volume.request.copy_count = random.draw_from({2U, 3U});
  return scenario;
}

}  // namespace keel::simulation
