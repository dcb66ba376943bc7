#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "control_plane/controller/logic/volumes/volumes.h"
#include "fleet/model/fleet.h"
#include "fleet/tool/commands.h"

namespace keel::fleet {
namespace {

void print_state(std::string_view event, Fleet& fleet) {
  const api::ClusterStatus status = fleet.get_status();
  const auto [iops, bytes] = fleet.measure_balance();
  const FanIn fan_in = fleet.measure_fan_in();
  fmt::print(
      "{}: {} nodes, {} volumes, {} stripes ({} exposed); a node's booked IOPS are {:.3f} to "
      "{:.3f} of the mean, and its bytes {:.3f} to {:.3f}; a shard serves {:.0f} hosts, at most "
      "{}\n",
      event, status.up_node_count, status.volume_count, status.stripe_count,
      fleet.count_exposed_stripes(), iops.minimum, iops.maximum, bytes.minimum, bytes.maximum,
      fan_in.mean, fan_in.maximum);
  std::fflush(stdout);
}

void settle_fleet(std::string_view event, Fleet& fleet, double written_fraction) {
  const CopySummary summary = fleet.run_until_settled(written_fraction);
  fmt::print("{}: {} members and {:.1f} TB went from {} nodes to {} nodes in {} min\n", event,
             summary.member_count, summary.copied_bytes / 1e12, summary.source_nodes.size(),
             summary.target_nodes.size(), summary.duration / 1min);
  print_state(event, fleet);
}

void simulate_events(const FleetOptions& options) {
  Fleet fleet{options};
  const std::uint32_t added_node_count = options.node_count / 10;
  const std::uint32_t added_volume_count = options.volume_count / 10;
  fleet.add_nodes(options.node_count - added_node_count);
  fleet.create_volumes(options.volume_count - added_volume_count);
  print_state("start", fleet);
  // The stores are then as good as full.
  const api::ClusterStatus status = fleet.get_status();
  const double written_fraction = std::min(1.0, 1.0 * status.capacity_bytes / status.booked_bytes);

  fleet.add_nodes(added_node_count);
  settle_fleet("new nodes", fleet, written_fraction);
  fleet.create_volumes(added_volume_count);
  print_state("new volumes", fleet);
  fleet.stop_nodes(0, 1);
  settle_fleet("node loss", fleet, written_fraction);
  fleet.stop_nodes(options.rack_node_count, options.rack_node_count);
  settle_fleet("rack loss", fleet, written_fraction);
}

void simulate_sale(const FleetOptions& options) {
  Fleet fleet{options};
  fleet.add_nodes(options.node_count);
  const std::uint64_t reservable_iops = fleet.get_status().reservable_iops;
  fleet.create_volumes(controller::kVolumeCountMax);
  const api::ClusterStatus status = fleet.get_status();
  fmt::print(
      "first refusal: {} IOPS are reserved, {:.3f} of the empty fleet's reservable IOPS and {:.3f} "
      "of the present\n",
      status.reserved_iops, 1.0 * status.reserved_iops / reservable_iops,
      1.0 * status.reserved_iops / status.reservable_iops);
  print_state("first refusal", fleet);
}

void measure_rebuilds(std::string_view event, std::uint32_t event_count, Fleet& fleet,
                      const std::function<void(std::uint32_t)>& start_event) {
  std::vector<Duration> times;
  Duration last_time_sum{};
  for (std::uint32_t index = 0; index < event_count; ++index) {
    start_event(index);
    const CopySummary summary = fleet.run_until_settled(/*written_fraction=*/1);
    if (summary.copy_times.empty()) continue;
    times.insert(times.end(), summary.copy_times.begin(), summary.copy_times.end());
    last_time_sum += std::ranges::max(summary.copy_times);
  }
  if (times.empty()) return;
  std::ranges::sort(times);
  fmt::print(
      "{} x {}: {} replicas; minutes until their swap: mean {:.1f}, half {}, 90% {}, last of an "
      "event {:.0f}, last of all {}\n",
      event_count, event, times.size(),
      absl::c_accumulate(times, Duration{}) / 1.0min / times.size(), times[times.size() / 2] / 1min,
      times[times.size() * 9 / 10] / 1min, last_time_sum / 1.0min / event_count,
      times.back() / 1min);
  print_state(event, fleet);
}

}  // namespace

void run_rebuilds(const FleetOptions& options) {
  Fleet fleet{options};
  fleet.add_nodes(options.node_count);
  fleet.create_volumes(options.volume_count);
  fleet.run_until_settled(/*written_fraction=*/0);
  print_state("start", fleet);
  const std::uint32_t node_count = options.node_count;
  measure_rebuilds("disk loss", 4, fleet,
                   [&](std::uint32_t index) { fleet.fail_disk(index * node_count / 4); });
  measure_rebuilds("node loss", 2, fleet,
                   [&](std::uint32_t index) { fleet.stop_nodes(1 + index * node_count / 2, 1); });
}

void run_simulation(const FleetOptions& options) {
  simulate_sale(options);
  simulate_events(options);
}

}  // namespace keel::fleet
