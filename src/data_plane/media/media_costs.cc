#include "data_plane/media/media_costs.h"

#include <algorithm>

#include "common/base/geometry.h"

namespace keel::media {
namespace {

// Media without latency still completes a request only in the next iteration of the loop.
constexpr Duration kSaturationCostMin = 50us;

// journal/file-media.md has the throughput at other depths.
constexpr int kBatchingWriteCount = 64;
constexpr Duration kBatchingCostMax = 4ms;

// A lone write also takes a log block, and flash keeps a p99 of 1 ms up to half of its peak rate.
// See journal/bugs/flash-sold-at-burst-rate.md.
constexpr int kBookedWriteCostFactor = 4;

// Rounds down, so that the model's capacity is not below `capacity_iops`.
void scale_costs(qos::CostModel& model, std::uint64_t capacity_iops) {
  const Duration old_cost = std::max(model.get_read_cost(1), model.get_write_cost(1));
  const Duration new_cost = Duration{1s} / static_cast<Duration::rep>(capacity_iops);
  for (Duration* cost :
       {&model.media_read, &model.media_write, &model.media_read_per_block,
        &model.media_write_per_block, &model.cpu_read.per_request, &model.cpu_read.per_block,
        &model.cpu_write.per_request, &model.cpu_write.per_block}) {
    *cost = Duration{static_cast<Duration::rep>(__int128_t{cost->count()} * new_cost.count() /
                                                old_cost.count())};
  }
}

}  // namespace

MediaCosts split_costs(MediaCosts costs, std::size_t shard_count) {
  for (Duration MediaCosts::*field : kRateFields) costs.*field *= shard_count;
  return costs;
}

MediaCosts compute_profile_costs(const DeviceProfile& profile) {
  const Duration per_block =
      Duration{1s} * kBlockBytes / static_cast<Duration::rep>(profile.bytes_per_second);
  return {.read = profile.read_latency / profile.channel_count,
          .write = profile.write_latency / profile.channel_count,
          .read_per_block = per_block,
          .write_per_block = per_block,
          .idle_latency = std::max(profile.read_latency, profile.write_latency)};
}

std::uint64_t get_bookable_write_iops(const MediaCosts& costs) {
  return 1s / std::max<Duration>(
                  kBookedWriteCostFactor * std::max(costs.write, costs.write_per_block), 1ns);
}

qos::CostModel build_cost_model(const CpuCosts& cpu_costs, std::span<const MediaCosts> layers,
                                std::optional<std::uint64_t> capacity_iops) {
  qos::CostModel model{.cpu_read = cpu_costs.read,
                       .cpu_write = cpu_costs.write,
                       .saturation_cost = kSaturationCostMin};
  for (const MediaCosts& layer : layers) {
    model.media_read = std::max(model.media_read, layer.read);
    model.media_write = std::max(model.media_write, layer.write);
    model.media_read_per_block = std::max(model.media_read_per_block, layer.read_per_block);
    model.media_write_per_block = std::max(model.media_write_per_block, layer.write_per_block);
    model.saturation_cost = std::max(model.saturation_cost, layer.idle_latency);
    if (layer.has_shared_sync)
      model.batching_cost = std::min(kBatchingWriteCount * layer.write, kBatchingCostMax);
  }
  if (capacity_iops) scale_costs(model, *capacity_iops);
  return model;
}

}  // namespace keel::media
