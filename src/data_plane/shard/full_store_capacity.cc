#include "data_plane/shard/full_store_capacity.h"

#include <algorithm>
#include <cmath>

#include "data_plane/shard/space_limits.h"
#include "data_plane/store/cost_model.h"

namespace keel::shard {
namespace {

constexpr std::uint64_t kScrubShareDivisor = 16;
// The CPU time that a request takes beyond that with a cached map, for each map miss of a read.
constexpr double kMissCpuSeconds = 4e-6;
constexpr double kScrubCpuSecondsPerBlock = 2e-6;
// The data and the log block, for which ShardRates::write_iops allows.
constexpr double kBlocksPerLoneWrite = 2;
// A read that misses meets the garbage collection of flash twice, so the same p99 needs fewer
// writes.
constexpr double kMissWriteCost = 0.25;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

store::MapCosts estimate_booked_map_costs(const FullStore& store) {
  const std::uint64_t block_count =
      store.capacity_block_count - store.capacity_block_count / kHeadroomDivisor;
  const std::uint64_t cache_bytes =
      std::max(store.map_cache_bytes_min,
               std::min(store.map_cache_bytes_max, store::get_default_cache_bytes(block_count)));
  const store::MapCosts costs =
      store::estimate_map_costs(block_count, store.capacity_block_count, cache_bytes);
  // A map that fits the cache is small enough that a checkpoint has many updates for each leaf.
  return costs.reads_per_read > 0 ? costs : store::MapCosts{};
}

}  // namespace

std::uint64_t get_scrub_reservation_iops(std::uint64_t block_count, Duration scrub_interval,
                                         const qos::CostModel& model) {
  if (scrub_interval == Duration{}) return 0;
  const double rate =
      100.0 * static_cast<double>(block_count) / kScrubPlannedPercent / to_seconds(scrub_interval);
  const double rate_max =
      1 / to_seconds(kScrubShareDivisor * std::max<Duration>(model.get_read_cost(1), 1ns));
  return 1 + static_cast<std::uint64_t>(std::min(rate, rate_max));
}

std::uint64_t estimate_full_store_iops(const ShardRates& rates, const FullStore& store) {
  const store::MapCosts map = estimate_booked_map_costs(store);
  const auto scrub_iops = static_cast<double>(
      get_scrub_reservation_iops(store.capacity_block_count, store.scrub_interval, rates.model));
  // The margin of the reservations covers a scrubber that takes less than 1%.
  const auto get_remaining_share = [=](double seconds_per_block) {
    return 1 - std::floor(100 * std::min(scrub_iops * seconds_per_block, 0.5)) / 100;
  };

  const double core_iops = static_cast<double>(rates.core_iops);
  const double core_bound = core_iops * get_remaining_share(kScrubCpuSecondsPerBlock) /
                            (1 + core_iops * map.reads_per_read * kMissCpuSeconds);

  const double read_seconds = to_seconds(rates.model.media_read);
  const double write_seconds = to_seconds(rates.model.media_write);
  const double request_seconds = std::max(
      {read_seconds * (1 + map.reads_per_read),
       write_seconds * (1 + map.writes_per_write) + read_seconds * map.reads_per_write, 1e-9});
  const double device_bound = get_remaining_share(read_seconds) / request_seconds;

  const double write_bound =
      static_cast<double>(rates.write_iops) * get_remaining_share(read_seconds) /
      (1 + map.writes_per_write / kBlocksPerLoneWrite) / (1 + kMissWriteCost * map.reads_per_read);
  return std::llround(std::min({core_bound, device_bound, write_bound}));
}

}  // namespace keel::shard
