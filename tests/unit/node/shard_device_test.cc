#include "node/shard_device.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "data_plane/store/codec.h"
#include "keel/status.h"
#include "support/temporary_directory.h"

namespace keel::node {
namespace {

// A store with the start of a log.
class ShardDeviceTest : public testing::Test {
 protected:
  ShardDeviceTest() {
    format_blank_shard(node_, node_.shards[0]);
    for (std::size_t block = store::kLogAddress; block < 200; ++block)
      overwrite(block * kBlockBytes, "KEELWLOG");
  }

  void overwrite(std::size_t offset, const std::string& bytes) const {
    std::fstream{node_.shards[0].path, std::ios::in | std::ios::out | std::ios::binary}.seekp(
        offset)
        << bytes;
  }
  void erase_blocks(std::size_t count) const { overwrite(0, std::string(count * kBlockBytes, 0)); }
  bool is_store() const { return has_store(node_, node_.shards[0].path); }
  void expect_refusal() const {
    EXPECT_THAT([&] { is_store(); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("is not a Keel store")));
  }

  const test::TemporaryDirectory directory_{"/var/tmp"};
  const NodeConfig node_{.shards = {{directory_.get_path() / "store"}}};
};

TEST_F(ShardDeviceTest, CorruptSuperblocksStillBelongToAStore) {
  overwrite(0, std::string(kBlockBytes, 'x'));
  EXPECT_TRUE(is_store());
  erase_blocks(1);
  overwrite(kBlockBytes + 100, "x");
  EXPECT_TRUE(is_store());
}

TEST_F(ShardDeviceTest, RemainsOfALogAreBlankOnlyWithoutOtherData) {
  erase_blocks(4);
  EXPECT_FALSE(is_store());
  overwrite(250 * kBlockBytes, "data");
  expect_refusal();
}

TEST_F(ShardDeviceTest, UnknownDataInAStoreWithoutAValidSuperblockIsRefused) {
  erase_blocks(2);
  overwrite(16 * kBlockBytes, "data");
  expect_refusal();
}

TEST_F(ShardDeviceTest, PartitionTableInAnOldSuperblockIsRefused) {
  overwrite(510, "\x55\xaa");
  expect_refusal();
}

TEST_F(ShardDeviceTest, SwapHeaderBeforeTheSecondSuperblockIsRefused) {
  erase_blocks(1);
  overwrite(kBlockBytes - 10, "SWAPSPACE2");
  expect_refusal();
}

TEST_F(ShardDeviceTest, OpenStoreIsUnchangedUntilItsFirstCommit) {
  const auto hash_store = [&] {
    std::ostringstream content;
    content << std::ifstream{node_.shards[0].path}.rdbuf();
    return std::hash<std::string>{}(content.str());
  };
  const std::size_t initial_hash = hash_store();
  reactor::Reactor reactor;
  BufferPool buffer_pool;
  std::unique_ptr<store::Store> store;
  const auto device = open_device(reactor, node_, {node_.shards[0].path});
  store = store::open_store(*device, buffer_pool, make_store_options(node_, false));
  reactor.add_poller(*device);
  reactor.add_poller(*store);
  while (store->get_status() == store::StoreStatus::kOpening) reactor.run_once(10ms);
  ASSERT_EQ(store->get_status(), store::StoreStatus::kReady);
  EXPECT_EQ(store->get_next_deadline(), kNever);
  EXPECT_EQ(hash_store(), initial_hash);

  store->set_generation(1);
  const store::CommitIndex index = store->request_commit();
  while (store->get_durable_index() < index) reactor.run_once(10ms);
  EXPECT_NE(hash_store(), initial_hash);
}

}  // namespace
}  // namespace keel::node
