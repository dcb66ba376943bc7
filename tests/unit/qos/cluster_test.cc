// The QoS promises, checked on the model of cluster_model.h.

#include <gtest/gtest.h>

#include "unit/qos/cluster_model.h"

namespace keel::qos {
namespace {

constexpr Settings kStandard{250, 3000, 125 * kMebibyte, 1};
constexpr Settings kPremium{8000, 64'000, 1000 * kMebibyte, 16};
constexpr Settings kUncapped{.reservation_iops = 8000, .weight = 16};

double get_last_iops(const ClusterModel& cluster, const VolumeModel& volume, Duration duration) {
  const TimePoint now = cluster.get_time();
  return volume.get_completions().count_between(now - duration, now) /
         std::chrono::duration<double>(duration).count();
}

std::vector<VolumeModel*> add_volumes(ClusterModel& cluster, std::size_t count, Workload workload) {
  std::vector<VolumeModel*> volumes;
  for (; volumes.size() < count; ++workload.first_shard) {
    volumes.push_back(&cluster.add_volume(workload));
  }
  return volumes;
}

class ReservationTest : public testing::TestWithParam<std::tuple<std::uint64_t, double>> {};

TEST_P(ReservationTest, HoldsInEveryWindowWhenNinetyPercentOfTheLoadMovesToOneStripe) {
  const auto [reservation_iops, read_share] = GetParam();
  ClusterModel cluster(4);
  add_volumes(cluster, 4, {.settings = {.weight = kWeightMax}, .depth = 256, .block_count = 16});
  VolumeModel& volume = cluster.add_volume({.settings = {.reservation_iops = reservation_iops},
                                            .depth = 256,
                                            .read_share = read_share,
                                            .is_read_balanced = false});
  cluster.run_for(500ms);
  volume.set_stripe_shares({27, 1, 1, 1});
  cluster.run_for(2s);

  EXPECT_GE(volume.get_completions().get_window_min(kImmediately, cluster.get_time()),
            reservation_iops);
  // The other volumes' weights leave it little more, so no shard grants the reservation again.
  EXPECT_LE(get_last_iops(cluster, volume, 1s), 1.1 * reservation_iops + 200);
}

INSTANTIATE_TEST_SUITE_P(RatesAndReadShares, ReservationTest,
                         testing::Combine(testing::Values(250, 40'000), testing::Values(1.0, 0.3)));

// The neighbors send half of their reads to the first shard, and so need half of their base shares.
TEST(ClusterTest, VolumesAboveTheirReservationYieldToOneBelowIt) {
  ClusterModel cluster(8);
  const std::vector<VolumeModel*> neighbors = add_volumes(cluster, 2,
                                                          {.settings = {.reservation_iops = 50'000},
                                                           .stripe_shares = {1},
                                                           .depth = 256,
                                                           .read_share = 1});
  const VolumeModel& skewed = cluster.add_volume({.settings = {.reservation_iops = 140'000},
                                                  .stripe_shares = {1, 0, 0, 0},
                                                  .depth = 256,
                                                  .read_share = 1,
                                                  .is_read_balanced = false});
  cluster.run_for(1s);
  EXPECT_GE(get_last_iops(cluster, skewed, 500ms), 140'000);
  for (const VolumeModel* neighbor : neighbors)
    EXPECT_GE(get_last_iops(cluster, *neighbor, 500ms), 50'000);
}

// The neighbor reads from an idle shard, so it needs the first one only for its writes.
TEST(ClusterTest, SpareCapacityOnOtherShardsCountsTowardAReservation) {
  ClusterModel cluster(8);
  const auto add_volume = [&](std::uint64_t iops, std::size_t first_shard, double read_share) {
    return &cluster.add_volume({.settings = {.reservation_iops = iops},
                                .stripe_shares = {1, 0, 0, 0},
                                .first_shard = first_shard,
                                .depth = 256,
                                .read_share = read_share,
                                .is_read_balanced = false});
  };
  const VolumeModel* neighbor = add_volume(100'000, 7, 0.5);
  const VolumeModel* reader = add_volume(185'000, 0, 1);
  cluster.run_for(1s);
  EXPECT_GE(get_last_iops(cluster, *reader, 500ms), 185'000);
  EXPECT_GE(get_last_iops(cluster, *neighbor, 500ms), 100'000);
}

TEST(ClusterTest, FalseCountersTakeNoBaseShare) {
  ClusterModel cluster(8);
  // Each claims its whole reservation on every shard: together, 120% of a shard's capacity.
  add_volumes(cluster, 6,
              {.settings = {.reservation_iops = 40'000, .weight = kWeightMax},
               .stripe_shares = std::vector<double>(8, 1),
               .depth = 1024,
               .read_share = 1,
               .has_true_counters = false});
  const VolumeModel& volume = cluster.add_volume({.settings = {.reservation_iops = 100'000},
                                                  .stripe_shares = {1},
                                                  .depth = 256,
                                                  .read_share = 1,
                                                  .is_read_balanced = false});
  cluster.run_for(500ms);
  EXPECT_GE(get_last_iops(cluster, volume, 200ms), 100'000);
}

class CapTest : public testing::TestWithParam<Workload> {};

TEST_P(CapTest, HoldsInEveryWindowAfterIdleTimeAndAStall) {
  const Workload& workload = GetParam();
  const double cap_iops = std::min<double>(
      workload.settings.limit_iops, static_cast<double>(workload.settings.limit_bytes_per_second) /
                                        (workload.block_count * kBlockBytes));
  ClusterModel cluster(4);
  VolumeModel& volume = cluster.add_volume(workload);
  cluster.run_for(200ms);
  volume.set_depth(4096);
  cluster.run_for(1100ms);
  EXPECT_GE(get_last_iops(cluster, volume, 1s), 0.98 * cap_iops);

  for (std::size_t index = 0; index < 4; ++index) cluster.pause_shard(index, 300ms);
  cluster.run_for(1400ms);
  EXPECT_GE(get_last_iops(cluster, volume, 1s), 0.98 * cap_iops);
  EXPECT_LE(volume.get_completions().get_window_max(), 1.05 * cap_iops);
}

INSTANTIATE_TEST_SUITE_P(
    Caps, CapTest,
    testing::Values(Workload{.settings = {50, 100, 125 * kMebibyte}},
                    Workload{.settings = kStandard}, Workload{.settings = kPremium},
                    Workload{.settings = {8000, 400'000, kLimitBytesPerSecondMax}},
                    Workload{.settings = {250, 3000, 10 * kMebibyte}},
                    Workload{.settings = {250, 3000, 10 * kMebibyte}, .block_count = 16},
                    Workload{.settings = kPremium, .block_count = 16}));

TEST(ClusterTest, EightShardsHoldAnUnpacedClientWithAnyCountersToOneCapAfterOneSecond) {
  for (const bool has_true_counters : {true, false}) {
    for (const auto& [settings, cap_iops] : {std::pair{Settings{50, 100}, 100},
                                             {kPremium, 64'000},
                                             {Settings{250, 400'000, 10 * kMebibyte}, 2560}}) {
      for (const std::size_t stripe_count : {1, 8}) {
        ClusterModel cluster(8);
        const Timeline& completions =
            cluster
                .add_volume({.settings = settings,
                             .stripe_shares = std::vector<double>(stripe_count, 1),
                             .depth = 256,
                             .read_share = stripe_count == 1 ? 1 : 0.3,
                             .is_paced = false,
                             .has_true_counters = has_true_counters})
                .get_completions();
        cluster.run_for(2500ms);
        EXPECT_GT(completions.get_window_max(kImmediately + 1s), 0.6 * cap_iops);
        EXPECT_LE(completions.get_window_max(kImmediately + 1s), 1.05 * cap_iops);
      }
    }
  }
}

TEST(ClusterTest, WithoutTheAuditorAnUnpacedClientGetsItsCapFromEachShard) {
  ClusterModel cluster(4);
  cluster.stop_auditor();
  const VolumeModel& volume =
      cluster.add_volume({.settings = kStandard, .depth = 256, .read_share = 1, .is_paced = false});
  cluster.run_for(2s);
  EXPECT_NEAR(get_last_iops(cluster, volume, 1s) / kStandard.limit_iops, 4, 0.2);
}

// Returns the lowest second of a skewed volume's reservation, beside clients that together claim
// 120% of every shard in Phase::kShifted.
double get_reservation_ratio_beside_false_counters(bool has_auditor) {
  ClusterModel cluster(8);
  if (!has_auditor) cluster.stop_auditor();
  add_volumes(cluster, 6,
              {.settings = {.reservation_iops = 40'000},
               .stripe_shares = std::vector<double>(8, 1),
               .depth = 1024,
               .read_share = 1,
               .has_true_counters = false});
  const VolumeModel& volume = cluster.add_volume({.settings = {.reservation_iops = 50'000},
                                                  .stripe_shares = {63, 1, 1, 1, 1, 1, 1, 1},
                                                  .depth = 256,
                                                  .read_share = 1,
                                                  .is_read_balanced = false});
  cluster.run_for(2100ms);
  return volume.get_completions().get_window_min(kImmediately + 1s, cluster.get_time()) / 50'000.0;
}

TEST(ClusterTest, FalseCountersTakeNoShiftedReservationAfterOneSecond) {
  EXPECT_GE(get_reservation_ratio_beside_false_counters(true), 1);
  EXPECT_LT(get_reservation_ratio_beside_false_counters(false), 0.8);
}

TEST(ClusterTest, BackloggedVolumesShareByWeight) {
  ClusterModel cluster(2);
  const auto add_volume = [&](std::uint64_t weight) -> VolumeModel& {
    return cluster.add_volume({.settings = {.weight = weight}, .depth = 1024});
  };
  const VolumeModel& light = add_volume(1);
  const VolumeModel& medium = add_volume(4);
  const VolumeModel& heavy = add_volume(16);
  cluster.run_for(500ms);
  const double light_iops = get_last_iops(cluster, light, 400ms);
  EXPECT_NEAR(get_last_iops(cluster, medium, 400ms) / light_iops, 4, 0.2);
  EXPECT_NEAR(get_last_iops(cluster, heavy, 400ms) / light_iops, 16, 0.8);
}

TEST(ClusterTest, WeightsCountServiceOnOtherShards) {
  ClusterModel cluster(4);
  const std::vector<VolumeModel*> volumes = {
      &cluster.add_volume({.depth = 1024, .read_share = 1}),
      &cluster.add_volume({.stripe_shares = {1}, .depth = 1024, .read_share = 1}),
      &cluster.add_volume(
          {.stripe_shares = {1}, .first_shard = 2, .depth = 1024, .read_share = 1})};
  cluster.run_for(300ms);
  // Equal shares of each shard would give the first volume, which spans all four, one half.
  for (const VolumeModel* volume : volumes) {
    EXPECT_NEAR(get_last_iops(cluster, *volume, 200ms) / (4 * kShardIops), 1.0 / 3, 0.02);
  }
}

// Open-loop victims at 80% of their reservations, Zipf-skewed over their stripes. Alone, their p99
// is about 150 µs.
class IsolationTest : public testing::Test {
 protected:
  IsolationTest() {
    for (const Settings& settings : {kStandard, kPremium}) {
      for (std::size_t first_shard = 0; first_shard < 2; ++first_shard) {
        victims_.push_back(&cluster_.add_volume({.settings = settings,
                                                 .stripe_shares = {12, 6, 4, 3},
                                                 .first_shard = first_shard,
                                                 .offered_iops = 0.8 * settings.reservation_iops}));
      }
    }
  }

  void expect_isolated_victims() const {
    for (const VolumeModel* victim : victims_) {
      EXPECT_LE(victim->get_latency_quantile(0.99) / 1us, 300);
      EXPECT_LE(victim->get_unreserved_share(), 0.001);
    }
  }

  ClusterModel cluster_{4};
  std::vector<VolumeModel*> victims_;
};

TEST_F(IsolationTest, DeepQueuesNeitherDelayVictimsNorLeaveMediaIdle) {
  add_volumes(cluster_, 24, {.settings = kUncapped, .depth = 256, .read_share = 1});
  cluster_.run_for(1s);
  expect_isolated_victims();
  EXPECT_GE(cluster_.get_total_iops(), 0.97 * 4 * kShardIops);
}

TEST_F(IsolationTest, BulkWritersDoNotDelayVictims) {
  add_volumes(cluster_, 8,
              {.settings = kUncapped, .depth = 256, .read_share = 0, .block_count = 16});
  cluster_.run_for(2s);
  expect_isolated_victims();
}

TEST_F(IsolationTest, SynchronizedBurstsWithFullCreditDoNotDelayVictims) {
  const std::vector<VolumeModel*> aggressors = add_volumes(cluster_, 24, {.settings = kUncapped});
  for (int burst_index = 0; burst_index < 10; ++burst_index) {
    for (VolumeModel* aggressor : aggressors) aggressor->set_depth(256);
    cluster_.run_for(30ms);
    for (VolumeModel* aggressor : aggressors) aggressor->set_depth(0);
    cluster_.run_for(150ms);
  }
  expect_isolated_victims();
}

TEST_F(IsolationTest, ShiftedReservationsBeyondAShardsCapacityDoNotDelayVictims) {
  for (int index = 0; index < 8; ++index) {
    cluster_.add_volume({.settings = {.reservation_iops = 40'000},
                         .stripe_shares = {1, 0, 0, 0, 0, 0, 0, 0},
                         .depth = 256,
                         .read_share = 1,
                         .is_read_balanced = false});
  }
  cluster_.run_for(1s);
  expect_isolated_victims();
}

}  // namespace
}  // namespace keel::qos
