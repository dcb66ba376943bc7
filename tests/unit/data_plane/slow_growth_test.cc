// Well-behaved volumes on stores whose files grow more slowly than a neighbor writes.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr Duration kBudget = 2ms;

class SlowGrowthTest : public testing::Test {
 protected:
  SlowGrowthTest() {
    cluster_.network.set_options({.latency = {15us, 35us, 0}});
    for (std::uint32_t index = 0; index < 3; ++index) {
      cluster_.kill_node(index);
      cluster_.images[index] = {0, 1024 * kMebibyte};
      cluster_.start_node(index);
    }
    set_growth_step(kMebibyte);
    writer_.emplace(cluster_, make_lease(VolumeId{2}, 50'000));
  }

  static wire::Lease make_lease(VolumeId volume_id, std::uint64_t reservation_iops) {
    return TestCluster::make_lease(1, {.reservation_iops = reservation_iops}, LeaseEpoch{1},
                                   volume_id);
  }

  store::Store& get_store() { return *cluster_.get_node(0).store; }

  void set_growth_step(std::uint64_t step_bytes) {
    for (std::uint32_t index = 0; index < 3; ++index) {
      cluster_.get_node(index).device.set_options(
          {.latency = {20us, 40us, 0}, .growth_step_bytes = step_bytes});
    }
  }

  // Has the neighbor write new blocks within its reservation.
  void write_until(const std::function<bool()>& is_done) {
    for (; !is_done(); written_bytes_ += kChunkBytes) {
      ASSERT_LT(written_bytes_, 256 * kMebibyte);
      ASSERT_TRUE(writer_->submit(Operation::kWrite, written_bytes_, kChunkBytes, 1).is_ok());
      cluster_.loop.run_for(500us);
    }
  }

  TestCluster cluster_;
  std::optional<TestClient> writer_;
  std::uint64_t written_bytes_ = 0;
};

TEST_F(SlowGrowthTest, ReadsKeepTheirBudgetWhileWritesWaitForGrowth) {
  LoadedVolume reader(cluster_, VolumeId{1}, {.reservation_iops = 2000}, kBudget);
  cluster_.loop.run_for(2s);
  set_growth_step(0);
  write_until([&] { return get_store().is_waiting_for_growth(); });
  const std::uint64_t end_bytes = written_bytes_ + 8 * kChunkBytes;
  write_until([&] { return written_bytes_ == end_bytes; });

  reader.take_result();
  reader.set_load({.rate_iops = 1500, .read_share = 1});
  cluster_.loop.run_for(50ms);
  EXPECT_TRUE(get_store().is_waiting_for_growth());
  EXPECT_FALSE(writer_->requests.back().code);
  reader.set_load({});
  set_growth_step(kMebibyte);
  writer_->wait_for_requests();
  cluster_.loop.run_for(100ms);

  const std::vector<Duration> latencies = reader.take_result().read_latencies;
  EXPECT_GT(latencies.size(), 50);
  EXPECT_LE(get_quantile(latencies, 1) / 1us, kBudget / 1us);
  for (const TestRequest& request : writer_->requests) EXPECT_EQ(request.code, StatusCode::kOk);
  EXPECT_EQ(writer_->get_volume().get_statistics().failover_count, 0);
}

TEST_F(SlowGrowthTest, AWriteDoesNotWaitForTheBacklogOfAnotherVolumeAfterGrowth) {
  TestClient client(cluster_, make_lease(VolumeId{1}, 2000));
  set_growth_step(0);
  write_until([&] { return get_store().is_waiting_for_growth(); });
  const std::uint64_t end_bytes = written_bytes_ + 16 * kChunkBytes;
  write_until([&] { return written_bytes_ == end_bytes; });
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes, 1).is_ok());
  cluster_.loop.run_for(5ms);

  set_growth_step(kBlockBytes);
  client.wait_for_requests();
  EXPECT_FALSE(writer_->requests[writer_->requests.size() - 8].code);
  writer_->wait_for_requests();
}

TEST_F(SlowGrowthTest, SmallWritesKeepTheirBudgetBesideAThrottledLargeWriteOfTheirVolume) {
  TestClient client(cluster_, make_lease(VolumeId{1}, 2000));
  write_until([&] { return written_bytes_ == 32 * kMebibyte; });
  set_growth_step(0);
  write_until([&] { return get_store().get_write_delay() > 1ms; });
  cluster_.loop.run_for(100ms);

  client.run(Operation::kWrite, 0, kBlockBytes, 1);
  ASSERT_TRUE(client.submit(Operation::kWrite, kMebibyte, 2 * kMebibyte, 2).is_ok());
  const TestRequest& large_write = client.requests.back();
  cluster_.loop.run_for(10ms);
  EXPECT_FALSE(large_write.code) << "a large write alone must remain throttled";

  Duration latency_max{};
  for (std::uint64_t block = 0; block < 50; ++block) {
    const TimePoint start_time = cluster_.loop.get_time();
    const TestRequest& write = client.run(Operation::kWrite, block * kBlockBytes, kBlockBytes, 3);
    latency_max = std::max(latency_max, write.completion_time - start_time);
    cluster_.loop.run_for(2ms);
  }
  EXPECT_GT(get_store().get_write_delay(), 1ms);
  EXPECT_LE(latency_max / 1us, kBudget / 1us);
  client.wait_for_requests();
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, kMebibyte, 2 * kMebibyte).bytes, 2));
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);
}

// The small writes arrive at the shards only if they pass the pieces that wait in the holder.
TEST_F(SlowGrowthTest, SmallWritesKeepTheirBudgetBesideAThrottledLargeWriteThatFillsTheWindows) {
  TestClient client(cluster_, make_lease(VolumeId{1}, 2000));
  write_until([&] { return written_bytes_ == 32 * kMebibyte; });
  set_growth_step(0);
  write_until([&] { return get_store().get_write_delay() > 1ms; });
  cluster_.loop.run_for(100ms);

  ASSERT_TRUE(client.submit(Operation::kWrite, kMebibyte, 2 * kMebibyte, 2).is_ok());
  const TestRequest& large_write = client.requests.back();
  cluster_.loop.run_for(2ms);
  ASSERT_FALSE(large_write.code);
  for (int index = 0; index < 10; ++index) {
    const TimePoint start_time = cluster_.loop.get_time();
    const TestRequest& write = client.run(Operation::kWrite, 0, kBlockBytes, 3);
    EXPECT_LE((write.completion_time - start_time) / 1us, kBudget / 1us) << index;
    cluster_.loop.run_for(2ms);
  }
  client.wait_for_requests();
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, kMebibyte, 2 * kMebibyte).bytes, 2));
}

TEST_F(SlowGrowthTest, SmallWriteDoesNotPassAThrottledLargeWriteThatItOverlaps) {
  TestClient client(cluster_, make_lease(VolumeId{1}, 2000));
  write_until([&] { return written_bytes_ == 32 * kMebibyte; });
  set_growth_step(0);
  write_until([&] { return get_store().get_write_delay() > 1ms; });
  cluster_.loop.run_for(100ms);

  // The last pieces leave the pipeline, and wait for credit.
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, kMebibyte, 2).is_ok());
  ASSERT_TRUE(client.submit(Operation::kWrite, kMebibyte, kMebibyte / 2, 2).is_ok());
  cluster_.loop.run_for(2ms);
  constexpr std::uint64_t kOffsetBytes = 3 * kMebibyte / 2 - kBlockBytes;
  ASSERT_TRUE(client.submit(Operation::kWrite, kOffsetBytes, kBlockBytes, 3).is_ok());
  client.wait_for_requests();
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, kOffsetBytes, kBlockBytes).bytes, 3));
}

}  // namespace
}  // namespace keel::data_plane_test
