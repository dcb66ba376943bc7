// Premium volumes use all that admission sells of three shards, whose maps are four times their
// caches, as those of a full disk are.

#include "data_plane/shard/full_store_capacity.h"

#include <gtest/gtest.h>

#include "control_plane/controller/logic/placement/booking.h"
#include "data_plane/media/calibration.h"
#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr Duration kBudget = 1ms;
constexpr std::uint64_t kVolumeCount = 2;
constexpr shard::FullStore kFullStore{.capacity_block_count = std::uint64_t{1} << 31,
                                      .map_cache_bytes_max = UINT64_MAX,
                                      .scrub_interval = 168h};

shard::ShardRates get_rates(const media::DeviceProfile& profile) {
  const media::MediaCosts costs = media::measure_profile(profile);
  return {.core_iops = 60'000,
          .write_iops = profile.flash ? media::get_bookable_write_iops(costs) : UINT64_MAX,
          .model = media::build_cost_model({}, {&costs, 1}, {})};
}

// Returns the higher p99 of reads and writes, with a node down.
Duration measure_p99(const media::DeviceProfile& profile, std::uint64_t capacity_iops,
                     double read_share) {
  controller::Booking booking;
  booking.set_replica_cost_percent(100);
  // Recovery reserves 5% of each shard.
  const std::uint64_t reservation_iops =
      3 * 0.95 * capacity_iops / booking.get_cost_per_reserved_iops(kTwoCopies, 3) / kVolumeCount;
  TestCluster cluster(std::uint64_t{512} << 20, 16 << 20, profile);
  cluster.network.set_options({.latency = {15us, 35us, 0}});
  std::deque<LoadedVolume> volumes;
  while (volumes.size() < kVolumeCount) {
    volumes.emplace_back(
        cluster, VolumeId{1 + volumes.size()}, qos::Settings{.reservation_iops = reservation_iops},
        kBudget, LoadedVolumeOptions{.working_set_bytes = 1020 * kChunkBytes, .is_sparse = true});
  }
  cluster.kill_node(2);
  cluster.loop.run_for(3s);
  const std::uint64_t miss_count = cluster.get_node(0).store->get_map_miss_count();
  const std::uint64_t read_count = cluster.get_node(0).shard->get_statistics().read_count;
  for (LoadedVolume& volume : volumes)
    volume.set_load({.rate_iops = 0.95 * reservation_iops, .read_share = read_share});
  cluster.loop.run_for(500ms);
  const double miss_ratio =
      static_cast<double>(cluster.get_node(0).store->get_map_miss_count() - miss_count) /
      (cluster.get_node(0).shard->get_statistics().read_count - read_count);
  EXPECT_GT(miss_ratio, 0.55);
  Duration p99{};
  for (LoadedVolume& volume : volumes) {
    const LoadedVolume::Result result = volume.take_result();
    p99 = std::max({p99, get_quantile(result.read_latencies, 0.99),
                    get_quantile(result.write_latencies, 0.99)});
  }
  return p99;
}

media::DeviceProfile make_flash_profile() {
  media::DeviceProfile profile = media::kNvmeProfile;
  profile.flash.emplace();
  return profile;
}

TEST(FullStoreCapacityTest, NvmeKeepsTheBudgetWithANodeDown) {
  const std::uint64_t iops =
      shard::estimate_full_store_iops(get_rates(media::kNvmeProfile), kFullStore);
  EXPECT_GE(iops, 50'000);
  EXPECT_LE(measure_p99(media::kNvmeProfile, iops, 0.3) / 1us, kBudget / 1us);
}

TEST(FullStoreCapacityTest, FlashKeepsTheBudgetWithANodeDownOnlyAtTheLowerCapacity) {
  const media::DeviceProfile profile = make_flash_profile();
  const shard::ShardRates rates = get_rates(profile);
  const std::uint64_t iops = shard::estimate_full_store_iops(rates, kFullStore);
  EXPECT_GE(iops, 13'000);
  EXPECT_LE(measure_p99(profile, iops, 0.1) / 1us, kBudget / 1us);
  EXPECT_GT(measure_p99(profile, rates.write_iops, 0.1) / 1us, kBudget / 1us);
}

TEST(FullStoreCapacityTest, OnlyAMapBeyondTheCacheOrAFastScrubLowersTheCapacity) {
  const shard::ShardRates rates = get_rates(media::kNvmeProfile);
  const auto estimate = [&](std::uint64_t cache_bytes, Duration scrub_interval) {
    return shard::estimate_full_store_iops(rates,
                                           {1 << 24, cache_bytes, cache_bytes, scrub_interval});
  };
  EXPECT_EQ(estimate(256 << 20, 168h), rates.core_iops);
  EXPECT_LT(estimate(128 << 20, 168h), rates.core_iops);
  EXPECT_LT(estimate(256 << 20, 1h), rates.core_iops);
}

// TestCluster has a scrub_interval of 100 s. Its pass has about 3,600 blocks, or 45 a second.
TEST(FullStoreCapacityTest, ScrubPassEndsWithinItsIntervalOnASaturatedShard) {
  TestCluster cluster(std::uint64_t{256} << 20, 16 << 20, make_slow_profile(250));
  LoadedVolume volume(cluster, VolumeId{1}, {.weight = 10'000}, 1s,
                      {.working_set_bytes = 21 << 20});
  volume.set_load({.depth = 128, .read_share = 1});
  cluster.loop.run_for(15s);  // The scrubber adapts its rate.
  const std::uint64_t scrubbed_bytes = cluster.get_node(0).shard->get_statistics().scrubbed_bytes;
  cluster.loop.run_for(25s);
  EXPECT_GE(cluster.get_node(0).shard->get_statistics().scrubbed_bytes - scrubbed_bytes,
            (14 << 20) / 4);
}

}  // namespace
}  // namespace keel::data_plane_test
