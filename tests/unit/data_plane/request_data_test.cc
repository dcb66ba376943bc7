// Requests whose data is in a guest's memory: scattered, and liable to change.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

struct ScatteredRequest final : Request {
  ScatteredRequest(Operation kind, std::uint64_t offset, Bytes bytes, std::size_t segment_bytes) {
    for (Bytes rest = bytes; !rest.empty(); rest = rest.subspan(segments.back().size())) {
      const Bytes segment = rest.first(std::min(rest.size(), segment_bytes));
      segments.emplace_back(segment.begin(), segment.end());
    }
    operation = kind;
    offset_bytes = offset;
    length_bytes = bytes.size();
    data = segments.front().data();
  }

  MutableBytes get_data(std::uint64_t offset) const override {
    const std::size_t segment_bytes = segments.front().size();
    return MutableBytes{segments.at(offset / segment_bytes)}.subspan(offset % segment_bytes);
  }
  void on_completion(Status status) override { is_complete = status.is_ok(); }

  mutable std::vector<std::vector<std::byte>> segments;
  bool is_complete = false;
};

TEST(RequestDataTest, ScatteredDataEqualsContiguousData) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(2)};
  simulation::Random random{1};
  const std::vector<std::byte> zeros(2 * kChunkBytes);
  for (const std::size_t segment_bytes : {1, 512, 4096, 10'000}) {
    for (const std::uint64_t offset : {0, 512}) {
      std::vector<std::byte> bytes = zeros;
      for (std::byte& byte : bytes) byte = static_cast<std::byte>(random.draw_below(256));
      ScatteredRequest write(Operation::kWrite, offset, bytes, segment_bytes);
      ScatteredRequest following_read(Operation::kRead, offset, zeros, segment_bytes);
      ScatteredRequest later_read(Operation::kRead, offset, zeros, segment_bytes);
      ASSERT_TRUE(client.get_volume().submit(write).is_ok());
      for (ScatteredRequest* read : {&following_read, &later_read}) {
        ASSERT_TRUE(client.get_volume().submit(*read).is_ok());
        ASSERT_TRUE(
            cluster.loop.run_until([&] { return write.is_complete && read->is_complete; }, 10s));
        EXPECT_TRUE(read->segments == write.segments) << segment_bytes;
      }
      EXPECT_TRUE(client.run(Operation::kRead, offset, bytes.size()).bytes == bytes);
    }
  }
}

TEST(RequestDataTest, AllReadsAgreeOnWriteWhoseBufferChangedInFlight) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes).is_ok());
  ASSERT_TRUE(client.submit(Operation::kRead, 0, kBlockBytes).is_ok());
  TestRequest& write = client.requests[0];
  std::uint64_t change_count = 0;
  ASSERT_TRUE(cluster.loop.run_until(
      [&] {
        std::ranges::copy(get_object_bytes(++change_count), write.bytes.begin());
        return write.code.has_value();
      },
      10s));
  // Concurrent reads go to both replicas.
  for (int index = 0; index < 8; ++index)
    ASSERT_TRUE(client.submit(Operation::kRead, 0, kBlockBytes).is_ok());
  client.wait_for_requests();
  for (std::size_t index = 1; index < client.requests.size(); ++index) {
    EXPECT_EQ(client.requests[index].code, StatusCode::kOk);
    EXPECT_TRUE(client.requests[index].bytes == client.requests.back().bytes) << index;
  }
}

}  // namespace
}  // namespace keel::data_plane_test
