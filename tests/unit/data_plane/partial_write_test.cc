// Concurrent writes of parts of one block, which the client merges.

#include <gtest/gtest.h>

#include <random>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint64_t kSectorBytes = 512;

void submit_sector_writes(TestClient& client, std::uint64_t offset_bytes, int fill) {
  for (std::uint64_t offset = 0; offset < kBlockBytes; offset += kSectorBytes)
    ASSERT_TRUE(
        client.submit(Operation::kWrite, offset_bytes + offset, kSectorBytes, fill).is_ok());
}

TEST(PartialWriteTest, SectorsOfOneBlockTakeOneReadAndOneWrite) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  submit_sector_writes(client, 0, 7);
  client.wait_for_requests();
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  for (std::uint32_t index = 0; index < 3; ++index) {
    read_count += cluster.get_node(index).shard->get_statistics().read_count;
    write_count += cluster.get_node(index).shard->get_statistics().write_count;
  }
  EXPECT_EQ(read_count, 1);
  EXPECT_EQ(write_count, 2) << "expected one write to each replica";
  EXPECT_EQ(client.get_volume().get_statistics().write_count, kBlockBytes / kSectorBytes);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, 0, kBlockBytes).bytes, 7));
}

TEST(PartialWriteTest, RandomOverlappingRequestsTakeEffectInTheOrderOfSubmission) {
  constexpr std::uint64_t kRangeBytes = 3UL * kBlockBytes;
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be repeatable.
  std::vector<std::byte> model(kRangeBytes);
  std::vector<std::vector<std::byte>> expected_bytes;
  for (int index = 0; index < 3000; ++index) {
    const std::uint64_t offset = random() % kRangeBytes;
    const std::uint64_t length_max = random() % 10 == 0 ? kRangeBytes : 2 * kSectorBytes;
    const std::uint64_t length = 1 + random() % std::min(length_max, kRangeBytes - offset);
    const auto choice = random() % 10;
    const Operation operation =
        choice == 0 ? Operation::kTrim : (choice <= 2 ? Operation::kRead : Operation::kWrite);
    const int fill = operation == Operation::kWrite ? 1 + index % 255 : 0;
    ASSERT_TRUE(client.submit(operation, offset, length, fill).is_ok());
    const std::span range = std::span{model}.subspan(offset, length);
    if (operation != Operation::kRead) std::ranges::fill(range, static_cast<std::byte>(fill));
    expected_bytes.emplace_back(range.begin(), range.end());
    if (random() % 4 == 0) cluster.loop.run_for(random() % 400 * 1us);
    if (index % 50 == 0) client.wait_for_requests();
  }
  client.wait_for_requests();
  for (std::size_t index = 0; index < expected_bytes.size(); ++index) {
    const TestRequest& request = client.requests[index];
    ASSERT_EQ(request.code, StatusCode::kOk) << "index=" << index;
    if (request.operation != Operation::kRead) continue;
    ASSERT_TRUE(request.bytes == expected_bytes[index]) << "index=" << index;
  }
  EXPECT_TRUE(client.run(Operation::kRead, 0, kRangeBytes).bytes == model);
}

TEST(PartialWriteTest, MergedWritesFailTogetherOnAFullStore) {
  TestCluster cluster{16 << 20};
  TestClient client{cluster, TestCluster::make_lease(1)};
  std::uint64_t offset = 0;
  while (client.run(Operation::kWrite, offset, kChunkBytes, 1).code == StatusCode::kOk)
    offset += kChunkBytes;
  client.requests.clear();
  submit_sector_writes(client, offset, 7);
  client.wait_for_requests();
  for (const TestRequest& request : client.requests) EXPECT_EQ(request.code, StatusCode::kNoSpace);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, offset, kBlockBytes).bytes, 0));
}

}  // namespace
}  // namespace keel::data_plane_test
