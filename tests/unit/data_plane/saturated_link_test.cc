// Well-behaved volumes share one FIFO link with imports, or with the resyncs of a returning node.

#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr Duration kBudget = 5ms;
constexpr std::uint64_t kReservationIops = 8000;
constexpr simulation::NetworkOptions kGigabitLink{
    .latency = {15us, 35us, 0}, .buffer_bytes = 4 << 20, .link_bytes_per_second = 125'000'000};

class SaturatedLinkTest : public testing::Test {
 protected:
  void add_volumes(int count, std::uint64_t working_set_bytes) {
    for (; count > 0; --count) {
      volumes_.emplace_back(cluster_, VolumeId{1 + volumes_.size()},
                            qos::Settings{.reservation_iops = 250}, kBudget,
                            LoadedVolumeOptions{.working_set_bytes = working_set_bytes});
    }
  }

  // Returns that of the first volume.
  std::int64_t measure_read_p99_us(Duration duration) {
    volumes_.front().take_result();
    cluster_.loop.run_for(duration);
    const std::vector<Duration> latencies = volumes_.front().take_result().read_latencies;
    return (latencies.empty() ? duration : get_quantile(latencies, 0.99)) / 1us;
  }

  // Three imports with 16 MiB outstanding each start beside a reader, by default on a link of 500
  // MB/s.
  void start_imports(double read_share = 0, std::uint64_t link_bytes_per_second = 500'000'000) {
    cluster_.network.set_options({.latency = {15us, 35us, 0},
                                  .buffer_bytes = 4 << 20,
                                  .link_bytes_per_second = link_bytes_per_second});
    add_volumes(4, 16 << 20);
    volumes_.front().set_load({.rate_iops = 200, .read_share = 1});
    cluster_.loop.run_for(25s);  // The congestion windows of the first writes expire.
    for (std::size_t index = 1; index < volumes_.size(); ++index)
      volumes_[index].set_load(
          {.depth = 256, .read_share = read_share, .request_bytes = kChunkBytes});
  }

  void saturate_link(std::size_t first_import_index) {
    for (std::size_t index = first_import_index; index < volumes_.size(); ++index)
      volumes_[index].set_load({.depth = 128, .request_bytes = kChunkBytes});
    cluster_.loop.run_for(1s);
  }

  // Thirty volumes use about 8.5 MB/s together. Node 0 then misses 10 s of their writes.
  // Returns the read p99 before its return.
  std::int64_t restart_node_under_load(std::uint64_t link_bytes_per_second, Duration warm_up = 5s) {
    add_volumes(30, 24 * kChunkBytes);
    cluster_.loop.run_for(2s);
    cluster_.network.set_options({.link_bytes_per_second = link_bytes_per_second});
    for (LoadedVolume& volume : volumes_) volume.set_load({.rate_iops = 50, .read_share = 0.7});
    cluster_.loop.run_for(warm_up);
    cluster_.kill_node(0);
    cluster_.loop.run_for(5s);
    const std::int64_t p99_us = measure_read_p99_us(5s);
    cluster_.start_node(0);
    return p99_us;
  }

  // Returns the blocks that node 0 syncs in a second, while imports fill a gigabit link.
  std::uint64_t measure_recovery_iops(std::uint64_t reservation_iops, int import_count) {
    cluster_.network.set_options(kGigabitLink);
    add_volumes(1, 32 << 20);
    add_volumes(import_count, (24 << 20) / import_count);
    cluster_.kill_node(0);
    volumes_.front().set_load({.depth = 16, .request_bytes = kChunkBytes});
    cluster_.loop.run_for(1s);
    volumes_.front().set_load({.rate_iops = 10, .read_share = 1});
    cluster_.start_node(0);
    // The sync starts on an idle link, with a budget that leaves most blocks for the measurement.
    shard::Shard& shard = *cluster_.get_node(0).shard;
    shard.set_recovery_budget({100, 100});
    const auto count_synced_blocks = [&] {
      return shard.get_statistics().synced_bytes / kBlockBytes;
    };
    EXPECT_TRUE(cluster_.loop.run_until([&] { return count_synced_blocks() > 300; }, 10s));
    saturate_link(/*first_import_index=*/1);
    shard.set_recovery_budget({reservation_iops, 50'000});
    const std::uint64_t initial_count = count_synced_blocks();
    cluster_.loop.run_for(1s);
    return count_synced_blocks() - initial_count;
  }

  // A volume with a reservation of kReservationIops starts `load` beside six imports on a gigabit
  // link, and stalls for `stall_time` a second later. Returns the blocks of its next worst second.
  std::uint64_t measure_lowest_iops(const Load& load, Duration stall_time = {}) {
    cluster_.network.set_options(kGigabitLink);
    add_volumes(6, 4 << 20);
    LoadedVolume volume{cluster_, VolumeId{7}, {.reservation_iops = kReservationIops}, kBudget};
    saturate_link(/*first_import_index=*/0);
    volume.set_load(load);
    cluster_.loop.run_for(1s);
    volume.set_paused(true);
    cluster_.loop.run_for(stall_time);
    volume.set_paused(false);
    std::uint64_t request_count_min = UINT64_MAX;
    for (int second = 0; second < 2; ++second) {
      volume.take_result();
      cluster_.loop.run_for(1s);
      const LoadedVolume::Result result = volume.take_result();
      request_count_min =
          std::min(request_count_min, result.read_latencies.size() + result.write_latencies.size());
    }
    return request_count_min * load.request_bytes / kBlockBytes;
  }

  int count_degraded_stripes() {
    int count = 0;
    for (LoadedVolume& volume : volumes_) {
      for (const wire::StripeReport& stripe : volume.get_volume().get_report().stripes)
        count += stripe.is_clean ? 0 : 1;
    }
    return count;
  }

  std::uint64_t count_failovers() {
    std::uint64_t count = 0;
    for (LoadedVolume& volume : volumes_)
      count += volume.get_volume().get_statistics().failover_count;
    return count;
  }

  TestCluster cluster_{std::uint64_t{256} << 20, 16 << 20, media::kNvmeProfile};
  std::deque<LoadedVolume> volumes_;
};

TEST_F(SaturatedLinkTest, ReadsKeepTheirBudgetOnceTheImportsHaveCongestionWindows) {
  start_imports();
  cluster_.loop.run_for(500ms);
  EXPECT_LE(measure_read_p99_us(500ms), kBudget / 1us);
}

TEST_F(SaturatedLinkTest, ReadsKeepTheirBudgetWhenImportsStart) {
  start_imports();
  EXPECT_LE(measure_read_p99_us(500ms), kBudget / 1us);
}

TEST_F(SaturatedLinkTest, ReadsKeepTheirBudgetWhenExportsStart) {
  start_imports(/*read_share=*/1);
  EXPECT_LE(measure_read_p99_us(500ms), kBudget / 1us);
}

// The two copies of a whole request occupy this link for 1 ms.
TEST_F(SaturatedLinkTest, ReadsKeepTheirBudgetOnAGigabitLinkOnceTheImportsHaveCongestionWindows) {
  start_imports(/*read_share=*/0, 125'000'000);
  cluster_.loop.run_for(500ms);
  for (LoadedVolume& volume : volumes_) volume.take_result();
  EXPECT_LE(measure_read_p99_us(4s), kBudget / 1us);
  std::uint64_t write_count = 0;
  for (LoadedVolume& volume : volumes_) write_count += volume.take_result().write_latencies.size();
  EXPECT_GE(2 * write_count * kChunkBytes, 0.9 * 4 * 125'000'000);
}

TEST_F(SaturatedLinkTest, ReadsKeepTheirBudgetBesideImportsOnAGigabitLink) {
  start_imports(/*read_share=*/0, 125'000'000);
  EXPECT_LE(measure_read_p99_us(2s), kBudget / 1us);
}

// Each of their connections keeps at least the smallest window in the link's queue.
TEST_F(SaturatedLinkTest, ReadsKeepTheirBudgetBesideManyImportsOnAGigabitLink) {
  cluster_.network.set_options(kGigabitLink);
  add_volumes(25, 1 << 20);
  volumes_.front().set_load({.rate_iops = 200, .read_share = 1});
  saturate_link(/*first_import_index=*/1);
  const std::int64_t p99_us = measure_read_p99_us(1s);
  EXPECT_LE(p99_us, 3 * kBudget / 1us);
  test::expect_known_issue([&] { EXPECT_LE(p99_us, kBudget / 1us); });
}

TEST_F(SaturatedLinkTest, RecoveryGetsItsReservationBesideImportsOnAGigabitLink) {
  EXPECT_GE(measure_recovery_iops(3000, /*import_count=*/6), 3000);
}

TEST_F(SaturatedLinkTest, RecoveryGetsItsReservationBehindTheQueueOfManyImports) {
  const std::uint64_t iops = measure_recovery_iops(1500, /*import_count=*/24);
  EXPECT_GE(iops, 1500);
}

TEST_F(SaturatedLinkTest, RecoveryGetsALargeReservationBehindTheQueueOfManyImports) {
  EXPECT_GE(measure_recovery_iops(3000, /*import_count=*/24), 3000);
}

// The requests that make up for the stall exceed the arrival curve, and are bulk.
TEST_F(SaturatedLinkTest, VolumeGetsItsReservationAfterAStallBesideImports) {
  const std::uint64_t iops = measure_lowest_iops(
      {.rate_iops = 0.95 * kReservationIops / kChunkBlockCount, .request_bytes = kChunkBytes},
      500ms);
  EXPECT_GE(iops, kReservationIops);
}

TEST_F(SaturatedLinkTest, DeepQueueToOneStripeGetsItsReservationBesideImports) {
  const std::uint64_t iops =
      measure_lowest_iops({.depth = 256, .request_bytes = kChunkBytes, .stripe_index = 0});
  EXPECT_GE(iops, kReservationIops);
}

TEST_F(SaturatedLinkTest, DeepQueueOfSmallRequestsGetsItsReservationBesideImports) {
  const std::uint64_t iops = measure_lowest_iops({.depth = 2048, .read_share = 0.7});
  EXPECT_GE(iops, kReservationIops);
}

// A working set of one chunk is in one stripe.
TEST_F(SaturatedLinkTest, OneStripeCarriesTheReservationBesideImportsOnAGigabitLink) {
  cluster_.network.set_options(kGigabitLink);
  add_volumes(6, 4 << 20);
  LoadedVolume writer{cluster_,
                      VolumeId{7},
                      {.reservation_iops = kReservationIops},
                      kBudget,
                      {.working_set_bytes = kChunkBytes}};
  saturate_link(/*first_import_index=*/0);
  writer.set_load(
      {.rate_iops = 0.9 * kReservationIops / kChunkBlockCount, .request_bytes = kChunkBytes});
  cluster_.loop.run_for(1s);
  writer.take_result();
  cluster_.loop.run_for(2s);
  EXPECT_GE(writer.take_result().write_latencies.size() * kChunkBlockCount / 2,
            0.8 * kReservationIops);
}

TEST_F(SaturatedLinkTest, NodeRejoinsWithinTenSecondsOverAFastLink) {
  restart_node_under_load(1'000'000'000);
  EXPECT_LE(measure_read_p99_us(10s), kBudget / 1us);
  EXPECT_EQ(count_degraded_stripes(), 0);
}

TEST_F(SaturatedLinkTest, ReadsKeepTheirBudgetWhileANodeRejoinsOverASlowLink) {
  ASSERT_LE(restart_node_under_load(20'000'000), kBudget / 1us);
  EXPECT_LE(measure_read_p99_us(10s), kBudget / 1us);
}

// The missed writes would take 2 s of the link's spare rate.
TEST_F(SaturatedLinkTest, NodeRejoinsWithinTenSecondsOverASlowLink) {
  restart_node_under_load(14'000'000, /*warm_up=*/30s);
  cluster_.loop.run_for(10s);
  EXPECT_EQ(count_degraded_stripes(), 0);
}

// The load needs 60% of the link.
TEST_F(SaturatedLinkTest, ReadsKeepTheirBudgetWhenALinkBecomesSlow) {
  add_volumes(30, 24 * kChunkBytes);
  for (LoadedVolume& volume : volumes_) volume.set_load({.rate_iops = 50, .read_share = 0.7});
  cluster_.loop.run_for(1s);
  cluster_.network.set_options({.link_bytes_per_second = 14'000'000});
  EXPECT_LE(measure_read_p99_us(10s), kBudget / 1us);
}

// A degraded stripe cannot bypass a member, so each silence that counts is a failover.
TEST_F(SaturatedLinkTest, FewDegradedStripesFailOverWhenAllShardsSuddenlyAnswerLate) {
  restart_node_under_load(/*link_bytes_per_second=*/0, /*warm_up=*/1s);
  const int degraded_count = count_degraded_stripes();
  const std::uint64_t initial_count = count_failovers();
  cluster_.network.set_options({.latency = {50ms, 60ms, 0}});
  cluster_.loop.run_for(20s);
  EXPECT_GE(degraded_count, 30);
  EXPECT_LE(count_failovers() - initial_count, degraded_count / 3);
  EXPECT_EQ(count_degraded_stripes(), 0);
}

}  // namespace
}  // namespace keel::data_plane_test
