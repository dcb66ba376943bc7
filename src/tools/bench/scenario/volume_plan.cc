#include "tools/bench/scenario/volume_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "common/model/volume_activity.h"
#include "keel/client.h"

namespace keel::bench {
namespace {

constexpr std::uint32_t kSweepDepth = 4;
constexpr std::uint32_t kSparseSweepDepth = 16;
constexpr std::uint32_t kOverwriteDepth = 128;
// More than the client accepts, so that it refuses the excess, and not the generator.
constexpr std::uint32_t kOverloadDepth = AttachOptions{}.request_count_max * 5 / 4;

// An open loop needs room for the arrivals during a failover, so that they are in the product's
// queue and not in the generator's.
std::uint32_t get_default_depth(double rate_iops, std::uint64_t request_bytes) {
  constexpr double kQueuedSeconds = 0.1;
  constexpr double kBufferBytesMax = kTransferBytesMax;
  const double depth = std::clamp(rate_iops * kQueuedSeconds, 16.0, 1024.0);
  return static_cast<std::uint32_t>(std::min(depth, kBufferBytesMax / request_bytes));
}

std::uint32_t get_depth(const VolumePlan& volume, bool is_overloaded) {
  const Group& group = *volume.group;
  const std::uint64_t bytes_max = group.request_bytes * group.size_mix.get_maximum();
  if (is_overloaded) {
    return std::min<std::uint64_t>(kOverloadDepth, kTransferBytesMax / bytes_max);
  }
  if (group.depth && volume.scaled_rate_iops == 0) return *group.depth;
  return get_default_depth(volume.get_rate_iops(), bytes_max);
}

}  // namespace

std::string VolumePlan::get_name() const {
  return group->volume_count == 1 ? group->name : fmt::format("{}-{}", group->name, index);
}

// The multiples of the golden ratio cover [0, 1) evenly, so the size is independent of the rank.
std::uint64_t VolumePlan::get_size_bytes() const {
  if (group->size_bytes_max <= group->size_bytes) return group->size_bytes;
  const double ratio = static_cast<double>(group->size_bytes_max) / group->size_bytes;
  const double size_bytes =
      group->size_bytes * std::pow(ratio, std::fmod(index * std::numbers::phi, 1));
  return static_cast<std::uint64_t>(size_bytes / kBlockBytes) * kBlockBytes;
}

double VolumePlan::get_rate_iops() const {
  if (!group->is_open_loop()) return scaled_rate_iops;
  const double busiest_rate_iops =
      group->rate_iops + group->reservation_share * get_reserved_request_rate();
  return rate_share * busiest_rate_iops * get_zipf_weight(index, group->volume_skew);
}

double VolumePlan::get_reserved_request_rate() const {
  // A request counts as at least one block.
  const auto count_blocks = [&](std::uint32_t multiple) {
    return divide_rounding_up(multiple * group->request_bytes, kBlockBytes);
  };
  return qos.reservation_iops / group->size_mix.compute_mean(count_blocks);
}

std::vector<VolumePlan> plan_volumes(const Scenario& scenario, const Part& part) {
  std::vector<VolumePlan> volumes;
  std::uint64_t volume_count = 0;
  for (const Group& group : scenario.groups) {
    const qos::Settings qos{.reservation_iops = group.reservation_iops.value_or(0),
                            .limit_iops = group.limit_iops.value_or(0),
                            .limit_bytes_per_second = group.limit_bytes_per_second.value_or(0)};
    for (std::uint32_t index = 0; index < group.volume_count; ++index) {
      if (volume_count++ % part.count != part.index) continue;
      volumes.push_back({.group = &group, .index = index, .qos = qos});
    }
  }
  if (volume_count < part.count) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("the scenario has {} volumes; expected at least one for each of the {} parts",
                    volume_count, part.count));
  }
  return volumes;
}

void validate_load(const VolumePlan& volume) {
  const Group& group = *volume.group;
  const auto reject = [&](const std::string& reason) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("group {}: {}", group.name, reason));
  };
  if (group.reservation_share > 0 && volume.qos.reservation_iops == 0) {
    reject("reservation_share needs a reservation; set reservation_iops, or use rate_iops");
  }
  if (group.role != Role::kVictim || volume.p99_budget == 0ns) return;
  if (volume.get_rate_iops() > volume.get_reserved_request_rate()) {
    reject(
        fmt::format("{:.0f} requests/s exceed the reservation of {:.0f}, so no p99 budget "
                    "applies; lower the rate or set role = \"aggressor\"",
                    volume.get_rate_iops(), volume.get_reserved_request_rate()));
  }
  const std::uint64_t request_bytes = group.request_bytes * group.size_mix.get_small_maximum();
  if (request_bytes > kBudgetedRequestBytesMax) {
    reject(
        fmt::format("no p99 budget applies to request_size={}, which is above {}; set role = "
                    "\"aggressor\"",
                    request_bytes, kBudgetedRequestBytesMax));
  }
}

void check_export_size(const VolumePlan& volume, std::uint64_t size_bytes) {
  const std::uint64_t end_bytes =
      std::max(volume.group->working_set_bytes, volume.group->sparse_range.get_end_bytes());
  if (size_bytes >= end_bytes) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("{} has {} bytes, but the working_set is {} bytes", volume.uri,
                          size_bytes, end_bytes));
}

Workload create_phase_workload(const VolumePlan& volume, const Phase& phase,
                               const ZipfDistribution* offsets, RandomEngine& random) {
  const Group& group = *volume.group;
  const double rate_iops = volume.get_rate_iops();
  const bool is_scaled = volume.scaled_rate_iops > 0;
  const bool is_overloaded = is_scaled && phase.load_share > 1;
  HotSpot hot_spot = group.hot_spot;
  hot_spot.first_stripe = volume.hot_stripe_index.value_or(volume.index);
  return {.rate_iops = rate_iops,
          .burst_interval = group.burst_interval,
          .burst_jitter = group.burst_jitter,
          .depth = get_depth(volume, is_overloaded),
          .request_block_count =
              static_cast<std::uint32_t>(group.request_bytes / group.get_block_bytes()),
          .size_mix = group.size_mix,
          .read_share = group.read_share.value_or(phase.read_share),
          .metadata_operation = group.metadata_operation,
          .offsets = offsets,
          .offset_rotation = static_cast<std::uint32_t>(random()),
          .hot_spot = hot_spot,
          .sparse_range = group.sparse_range,
          .drops_backlog = group.role == Role::kAggressor && (!is_scaled || is_overloaded),
          .drops_busy = is_overloaded,
          .action = group.action,
          .action_interval = group.action_interval,
          .volume_bytes = volume.get_size_bytes()};
}

Workload create_sweep_workload(const Group& group, Operation operation) {
  return {.depth = kSweepDepth,
          .request_block_count = kChunkBytes / group.get_block_bytes(),
          .read_share = operation == Operation::kRead ? 1.0 : 0.0,
          .sparse_range = group.sparse_range,
          .request_count_max = group.working_set_bytes / kChunkBytes,
          .skips_unwritten = operation == Operation::kRead};
}

Workload create_sparse_sweep_workload(const Group& group, Operation operation) {
  return {.depth = kSparseSweepDepth,
          .request_block_count = group.sparse_range.extent_block_count,
          .read_share = operation == Operation::kRead ? 1.0 : 0.0,
          .sparse_range = group.sparse_range,
          .request_count_max = group.sparse_range.extent_count,
          .skips_unwritten = operation == Operation::kRead && group.sparse_range.is_aged};
}

Workload create_overwrite_workload(const Group& group, const ZipfDistribution& offsets) {
  return {.depth = kOverwriteDepth,
          .offsets = &offsets,
          .sparse_range = group.sparse_range,
          .request_count_max =
              group.get_addressed_bytes() / group.get_block_bytes() * group.overwrite_count};
}

}  // namespace keel::bench
