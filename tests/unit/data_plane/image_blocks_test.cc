// A volume with blocks under two keys: its image's, and its own.

#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <bit>

#include "common/base/checksum.h"
#include "simulation/world/map_pages.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr wire::VolumeKey kImageKey{1};
constexpr wire::VolumeKey kOwnKey{2};
constexpr int kImageFill = 1;
constexpr int kOwnFill = 2;

// Nodes 0 and 1 have the replicas. The first lease writes the image, and the second is a clone's.
class ImageBlocksTest : public testing::Test {
 protected:
  void attach_volume(const wire::VolumeKey& volume_key, std::optional<wire::VolumeKey> image_key,
                     bool waits_until_clean = true) {
    client_.reset();
    wire::Lease lease = TestCluster::make_lease(1, {}, lease_epoch_ = get_successor(lease_epoch_));
    lease.volume_key = volume_key;
    lease.image_key = image_key;
    client_.emplace(cluster_, lease, client::VolumeOptions{}, waits_until_clean);
  }

  void write_image() {
    ASSERT_EQ(client_->run(Operation::kWrite, 0, kChunkBytes, kImageFill).code, StatusCode::kOk);
  }

  // The clone overwrites the first block, and half of the second.
  void write_clone() {
    attach_volume(kOwnKey, kImageKey);
    ASSERT_EQ(client_->run(Operation::kWrite, 0, kOwnBytes, kOwnFill).code, StatusCode::kOk);
  }

  void expect_clone_content() {
    const TestRequest& read = client_->run(Operation::kRead, 0, kChunkBytes, 9);
    ASSERT_EQ(read.code, StatusCode::kOk);
    EXPECT_TRUE(is_filled(std::span{read.bytes}.first(kOwnBytes), kOwnFill));
    EXPECT_TRUE(is_filled(std::span{read.bytes}.subspan(kOwnBytes), kImageFill));
  }

  void restart_node(std::uint32_t node_index) {
    cluster_.kill_node(node_index);
    cluster_.start_node(node_index);
  }

  static constexpr std::uint64_t kOwnBytes = kBlockBytes * 3 / 2;
  TestCluster cluster_;
  LeaseEpoch lease_epoch_{};
  std::optional<TestClient> client_;
};

TEST_F(ImageBlocksTest, ImageBlocksAtTheEndOfTheLogSurviveACrash) {
  attach_volume(kImageKey, kImageKey);
  write_image();
  client_.reset();
  for (const std::uint32_t node_index : {0, 1}) cluster_.kill_node(node_index);
  for (const std::uint32_t node_index : {0, 1}) cluster_.start_node(node_index);
  write_clone();
  expect_clone_content();
}

TEST_F(ImageBlocksTest, SyncKeepsTheKeyOfEachBlock) {
  attach_volume(kImageKey, kImageKey);
  cluster_.kill_node(1);
  write_image();
  cluster_.start_node(1);
  client_->wait_until_clean();
  restart_node(1);
  write_clone();
  cluster_.kill_node(0);
  expect_clone_content();
}

// The repair raises the sequences of the image's blocks to that of the clone's last write.
TEST_F(ImageBlocksTest, RepairOfALostMapPageKeepsTheKeyOfEachBlock) {
  attach_volume(kImageKey, kImageKey);
  write_image();
  write_clone();
  for (int count = 0; count < 2; ++count) expect_clone_content();
  cluster_.loop.run_for(5s);
  cluster_.kill_node(0);
  cluster_.images[0].flip_bit(simulation::list_map_pages(cluster_.images[0]).at(0), 100);
  cluster_.start_node(0);
  const shard::Shard& shard = *cluster_.get_node(0).shard;
  for (int count = 0; count < 60 && shard.get_statistics().repaired_block_count == 0; ++count) {
    expect_clone_content();
    cluster_.loop.run_for(10s);
  }
  ASSERT_EQ(shard.get_statistics().repaired_block_count, kChunkBlockCount);
  client_->wait_until_clean();
  cluster_.kill_node(1);
  expect_clone_content();
}

TEST_F(ImageBlocksTest, ImageBlockIsCorruptForAVolumeWithoutAnImage) {
  attach_volume(kImageKey, kImageKey);
  write_image();
  attach_volume(kOwnKey, std::nullopt);
  EXPECT_EQ(client_->run(Operation::kRead, 0, kBlockBytes).code, StatusCode::kCorrupt);
  EXPECT_EQ(client_->run(Operation::kWrite, 0, 512).code, StatusCode::kCorrupt);
}

TEST(ImageChecksumMaskTest, NoErrorOfUpToThreeBitsChangesTheKeyOfABlock) {
  std::array<std::byte, kBlockBytes> block{};
  const std::uint32_t checksum = compute_checksum(block);
  absl::flat_hash_set<std::uint32_t> syndromes;
  for (unsigned bit = 0; bit < 32; ++bit) syndromes.insert(1U << bit);
  for (std::size_t bit = 0; bit < 8 * block.size(); ++bit) {
    block[bit / 8] = std::byte{1} << (bit % 8);
    syndromes.insert(compute_checksum(block) ^ checksum);
    block[bit / 8] = {};
  }
  // An odd number of flipped bits has a syndrome of odd parity.
  EXPECT_EQ(std::popcount(kImageChecksumMask) % 2, 0);
  for (const std::uint32_t syndrome : syndromes) {
    ASSERT_EQ(std::popcount(syndrome) % 2, 1);
    ASSERT_FALSE(syndromes.contains(syndrome ^ kImageChecksumMask));
  }
}

}  // namespace
}  // namespace keel::data_plane_test
