// A premium volume beside an import, on the device profiles and on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr Duration kBudget = 1ms;

class ImportScenario {
 public:
  struct Result {
    Duration read_p99;
    double import_bytes_per_second = 0;
  };

  // The shards protect the victim only as far as `victim_budget` requires.
  ImportScenario(const media::DeviceProfile& profile, Duration victim_budget,
                 std::uint64_t limit_bytes_per_second = 0)
      : cluster(std::uint64_t{256} << 20, 16 << 20, profile),
        import_(cluster, VolumeId{2},
                {.reservation_iops = 250, .limit_bytes_per_second = limit_bytes_per_second}, 5ms),
        victim_(cluster, VolumeId{1}, {.reservation_iops = 16'000}, victim_budget) {
    cluster.network.set_options({.latency = {15us, 35us, 0}});
    cluster.loop.run_for(500ms);
    victim_.set_load({.rate_iops = 12'000, .read_share = 0.7});
    import_.set_load({.depth = 32, .request_bytes = kChunkBytes});
  }

  Result measure(Duration warm_up, Duration duration) {
    cluster.loop.run_for(warm_up);
    victim_.take_result();
    import_.take_result();
    cluster.loop.run_for(duration);
    return {get_quantile(victim_.take_result().read_latencies, 0.99),
            import_.take_result().write_latencies.size() * kChunkBytes /
                std::chrono::duration<double>{duration}.count()};
  }

  TestCluster cluster;

 private:
  LoadedVolume import_;
  LoadedVolume victim_;
};

media::DeviceProfile make_flash_profile(Duration slowdown_delay) {
  media::DeviceProfile profile = media::kNvmeProfile;
  profile.flash = {.slowdown_delay = slowdown_delay};
  return profile;
}

TEST(WritePacingTest, ReadsOnFlashKeepTheirBudgetAndTheImportMostOfItsRateWhileTheDeviceSlows) {
  ImportScenario scenario(make_flash_profile(3s), kBudget);
  for (const Duration slowdown_delay : {1h, 0h}) {
    const ImportScenario::Result result = scenario.measure(1200ms, 1200ms);
    EXPECT_LE(result.read_p99 / 1us, kBudget / 1us);

    const std::uint64_t higher_rate = result.import_bytes_per_second / 0.7;
    ImportScenario capped(make_flash_profile(slowdown_delay), 50ms, higher_rate);
    EXPECT_GT(capped.measure(300ms, 700ms).read_p99 / 1us, kBudget / 1us);
  }
  std::uint64_t iops_min = UINT64_MAX;
  for (const std::uint32_t index : {0, 1, 2}) {
    iops_min = std::min(
        iops_min, scenario.cluster.get_node(index).shard->get_sustained_iops().value_or(iops_min));
  }
  EXPECT_LT(iops_min, 70'000) << "the calibration finds about 97,000";
}

TEST(WritePacingTest, ReadsOnFlashKeepTheirBudgetWhenTheNetworkTakesAThirdOfIt) {
  ImportScenario scenario(make_flash_profile(1h), kBudget);
  scenario.cluster.network.set_options({.latency = {160us, 180us, 0}});
  const ImportScenario::Result result = scenario.measure(1200ms, 1200ms);
  EXPECT_LE(result.read_p99 / 1us, kBudget / 1us);
  EXPECT_GT(result.import_bytes_per_second, 70e6);
}

TEST(WritePacingTest, ImportOnNvmeIsNotPaced) {
  const auto measure_rate = [](Duration victim_budget) {
    ImportScenario scenario(media::kNvmeProfile, victim_budget);
    return scenario.measure(0ms, 100ms).import_bytes_per_second;
  };
  EXPECT_NEAR(measure_rate(kBudget) / measure_rate(4ms), 1, 0.01);
}

}  // namespace
}  // namespace keel::data_plane_test
