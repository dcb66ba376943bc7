// Reservations on three fully booked shards, with real engines on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

// A shard serves 5,000 IOPS. Admission accepts 8 such reservations, up to 616 IOPS each.
constexpr int kSlowdownFactor = 40;
constexpr std::uint64_t kReservationIops = 600;
constexpr Load kBacklog{.depth = 128, .read_share = 0.3};

class FullyBookedTest : public testing::Test {
 protected:
  FullyBookedTest() {
    while (volumes_.size() < 8) {
      volumes_.emplace_back(cluster_, VolumeId{1 + volumes_.size()},
                            qos::Settings{.reservation_iops = kReservationIops, .weight = 1}, 5ms);
    }
    // These take everything above the reservations.
    while (rivals_.size() < 2) {
      rivals_.emplace_back(cluster_, VolumeId{100 + rivals_.size()}, qos::Settings{.weight = 1000},
                           5ms);
    }
    for (LoadedVolume& volume : volumes_) volume.set_load(kBacklog);
    for (LoadedVolume& volume : rivals_) volume.set_load(kBacklog);
    cluster_.loop.run_for(1s);
  }

  // Returns the request count of the slowest volume in the next second.
  std::size_t measure_lowest_iops() {
    for (LoadedVolume& volume : volumes_) volume.take_result();
    cluster_.loop.run_for(1s);
    std::size_t iops = SIZE_MAX;
    for (LoadedVolume& volume : volumes_) {
      const LoadedVolume::Result result = volume.take_result();
      iops = std::min(iops, result.read_latencies.size() + result.write_latencies.size());
    }
    return iops;
  }

  void expect_reservations_with_moving_hot_stripe() {
    for (const std::uint32_t stripe_index : {0, 1, 2}) {
      Load load = kBacklog;
      load.stripe_index = stripe_index;
      volumes_.front().set_load(load);
      EXPECT_GE(measure_lowest_iops(), kReservationIops) << "stripe_index=" << stripe_index;
    }
  }

  TestCluster cluster_{std::uint64_t{256} << 20, 16 << 20, make_slow_profile(kSlowdownFactor)};

 private:
  std::deque<LoadedVolume> volumes_;
  std::deque<LoadedVolume> rivals_;
};

TEST_F(FullyBookedTest, ReservationsHoldWhileAHotStripeMoves) {
  EXPECT_GE(measure_lowest_iops(), kReservationIops);
  expect_reservations_with_moving_hot_stripe();
}

TEST_F(FullyBookedTest, ReservationsHoldWithANodeDown) {
  cluster_.kill_node(0);
  EXPECT_GE(measure_lowest_iops(), kReservationIops) << "in the second of the failover";
  EXPECT_GE(measure_lowest_iops(), kReservationIops);
  expect_reservations_with_moving_hot_stripe();
}

}  // namespace
}  // namespace keel::data_plane_test
