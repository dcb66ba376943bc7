#include "node/shard_resources.h"

#include <gtest/gtest.h>

#include <fstream>

#include "node/shard_device.h"
#include "support/temporary_directory.h"

namespace keel::node {
namespace {

// Two shards on a disk that has been measured at 1,000 writes a second.
class ShardResourcesTest : public testing::Test {
 protected:
  ShardResourcesTest() {
    std::ofstream{*node_.calibration_file} << R"({"read_ns": 500000, "write_ns": 1000000,
        "read_per_block_ns": 1000, "write_per_block_ns": 1000, "idle_latency_ns": 2000000})";
  }

  ShardResources get_resources() const { return ResourcePlanner(node_, {}).determine_resources(1); }

  const test::TemporaryDirectory directory_{"/var/tmp"};
  NodeConfig node_{.calibration_file = directory_.get_path() / "calibration",
                   .shards = {{directory_.get_path() / "0"}, {directory_.get_path() / "1"}}};
};

TEST_F(ShardResourcesTest, ShardsSplitTheirDiskAndItsFreeSpace) {
  const ShardResources resources = get_resources();
  EXPECT_EQ(resources.cost_model.get_capacity_iops(), 500);
  EXPECT_EQ(resources.cost_model.saturation_cost, 2ms);
  reactor::Reactor reactor;
  EXPECT_LE(open_device(reactor, node_, resources.device_options)->get_size_limit_bytes(),
            space(directory_.get_path()).capacity / 2);
  EXPECT_GT(resources.cost_model.cpu_write.get_cost(16),
            resources.cost_model.cpu_write.get_cost(1));

  node_.disk_shard_count = 8;
  EXPECT_EQ(get_resources().cost_model.get_capacity_iops(), 125);
}

TEST_F(ShardResourcesTest, FaultOfAnotherShardOnTheDiskDoesNotFailTheCalibration) {
  rename(std::exchange(node_.calibration_file, {}).value(),
         directory_.get_path() / "1.calibration");
  create_directory(directory_.get_path() / "0.calibration");
  EXPECT_EQ(get_resources().cost_model.get_capacity_iops(), 500);
}

TEST_F(ShardResourcesTest, MinimumRaisesOnlyAdmissionAndNotAboveAProfile) {
  node_.capacity_iops_min = 1'000'000;
  node_.device_profile = media::kNvmeProfile;
  const ShardResources resources = get_resources();
  EXPECT_EQ(resources.cost_model.get_capacity_iops(), 500);
  EXPECT_EQ(resources.capacity_iops, 200'000);
  EXPECT_EQ(resources.overcommitted_iops, 200'000 - 500 / 4);
}

TEST_F(ShardResourcesTest, LearnedCapacityLowersAdmissionToTheConfiguredMinimum) {
  node_.media = MediaKind::kRam;
  node_.capacity_iops_min = 2000;
  const ShardResources resources = get_resources();
  EXPECT_EQ(resources.limit_capacity(std::nullopt).capacity_iops, resources.capacity_iops);
  EXPECT_EQ(resources.limit_capacity(1'000'000).capacity_iops, resources.capacity_iops);
  EXPECT_EQ(resources.limit_capacity(1500).capacity_iops, 2000);
  EXPECT_EQ(resources.limit_capacity(1500).overcommitted_iops, 500);
  node_.capacity_iops = 50'000;
  EXPECT_EQ(get_resources().limit_capacity(1500).capacity_iops, 50'000);
}

TEST_F(ShardResourcesTest, LargeStoreIsBookedAsFullUnlessItsCapacityIsConfigured) {
  constexpr std::uint64_t kLargeBlockCount = std::uint64_t{1} << 31;
  node_.media = MediaKind::kRam;
  const ShardResources resources = get_resources();
  EXPECT_EQ(resources.book_full_store(node_, 1 << 20).capacity_iops, resources.capacity_iops);
  EXPECT_LT(resources.book_full_store(node_, kLargeBlockCount).capacity_iops,
            0.86 * resources.rates.core_iops);
  node_.capacity_iops = 300'000;
  EXPECT_EQ(get_resources().book_full_store(node_, kLargeBlockCount).capacity_iops, 300'000);
}

TEST_F(ShardResourcesTest, FlashIsSoldAtAQuarterOfItsPeakWriteRate) {
  node_.media = MediaKind::kRam;
  node_.device_profile = media::kNvmeProfile;
  node_.device_profile->flash.emplace();
  const ShardResources resources = get_resources();
  EXPECT_LE(resources.capacity_iops, resources.device_model.get_capacity_iops() / 4);
}

TEST_F(ShardResourcesTest, OnlyAConfiguredCapacityExceedsTheLimitOfACore) {
  node_.media = MediaKind::kRam;
  EXPECT_LE(get_resources().capacity_iops, 80'000);
  node_.capacity_iops = 300'000;
  EXPECT_EQ(get_resources().capacity_iops, 300'000);
}

TEST_F(ShardResourcesTest, LimitOfACoreFollowsTheShardsNetwork) {
  node_.media = MediaKind::kRam;
  node_.shards[1].endpoint = parse_endpoint("127.0.0.2:1");  // No interface has it as its own.
  EXPECT_EQ(get_resources().rates.core_iops, 80'000);
  node_.network = NetworkKind::kXdp;
  EXPECT_EQ(get_resources().rates.core_iops, 100'000);
  node_.shards[0].xdp_transmit_cpu = 1;
  EXPECT_EQ(get_resources().rates.core_iops, 100'000);
  node_.shards[1].xdp_transmit_cpu = 2;
  EXPECT_EQ(get_resources().rates.core_iops, 168'000);
}

}  // namespace
}  // namespace keel::node
