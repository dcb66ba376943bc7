// Reservations that fit the cluster while the load is skewed, on the model of cluster_model.h.

#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "unit/qos/cluster_model.h"

namespace keel::qos {
namespace {

// Eight volumes reserve a fifth of the capacity of eight shards. The first `skewed_count` read only
// from shard 0. Returns the lowest second of any volume, divided by its reservation.
double measure_reservation_ratio(std::size_t skewed_count) {
  constexpr std::uint64_t kReservationIops = kShardIops / 5;
  ClusterModel cluster(8);
  std::vector<VolumeModel*> volumes;
  while (volumes.size() < 8) {
    std::vector<double> shares(8, volumes.size() < skewed_count ? 0 : 1);
    shares.front() = 1;
    volumes.push_back(&cluster.add_volume({.settings = {.reservation_iops = kReservationIops},
                                           .stripe_shares = shares,
                                           .depth = 256,
                                           .read_share = 1,
                                           .is_read_balanced = false}));
  }
  cluster.run_for(1200ms);
  std::uint64_t count_min = UINT64_MAX;
  for (const VolumeModel* volume : volumes) {
    count_min = std::min(
        count_min, volume->get_completions().get_window_min(kImmediately, cluster.get_time()));
  }
  return 1.0 * count_min / kReservationIops;
}

TEST(HotShardTest, OneSkewedVolumeGetsItsReservation) {
  EXPECT_GE(measure_reservation_ratio(1), 1);
}

// No scheduler can serve this. Only moves end the miss, and the rebalancer starts them after 10 s.
TEST(HotShardTest, SeveralSkewedVolumesGetTheirReservations) {
  const double ratio = measure_reservation_ratio(8);
  test::expect_known_issue([&] { EXPECT_GE(ratio, 1); });
}

}  // namespace
}  // namespace keel::qos
