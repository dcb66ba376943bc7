#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <fstream>

#include "data_plane/media/calibration.h"
#include "data_plane/media/device_profile.h"
#include "support/temporary_directory.h"
#include "unit/media/instant_device.h"
#include "unit/media/test_request.h"

namespace keel::media {
namespace {

constexpr CpuCosts kCpuCosts{.read = {2000ns, 800ns}, .write = {2200ns, 1000ns}};

class ProfileTest : public testing::Test {
 protected:
  static constexpr TimePoint kStart{1s};

  void submit_requests(unsigned count, bool is_write, std::uint32_t block_count) {
    while (count-- > 0) device->submit(requests.emplace_back(pool, is_write, 0, block_count));
    device->poll(kStart);
  }

  long count_completions(Duration elapsed) {
    while (device->poll(kStart + elapsed)) continue;
    return std::ranges::count(requests, true, &TestRequest::result);
  }

  MediaCosts measure_costs(bool may_write) {
    TimePoint now = kStart;
    return measure_device(*device, may_write, [&] {
      device->poll(now);
      now = std::min(device->get_next_deadline(), now + 1us);
      device->poll(now);
      return now;
    });
  }

  BufferPool pool;
  std::deque<TestRequest> requests;
  InstantDevice* inner = new InstantDevice;
  std::unique_ptr<io::Device> device =
      apply_profile(std::unique_ptr<io::Device>{inner}, kNvmeProfile);
};

TEST_F(ProfileTest, WriteOvertakesAnEarlierRead) {
  submit_requests(1, false, 1);
  submit_requests(1, true, 1);
  EXPECT_EQ(device->get_next_deadline(), kStart + 20us);
  EXPECT_EQ(count_completions(20us), 1);
  EXPECT_EQ(requests[1].result, true);
  EXPECT_EQ(count_completions(80us - 1ns), 1);
  EXPECT_EQ(count_completions(80us), 2);
  EXPECT_EQ(device->get_next_deadline(), kNever);
}

TEST_F(ProfileTest, QueuedRequestsStartWhenAChannelIsFreeHoweverLateThePoll) {
  submit_requests(160, false, 1);
  EXPECT_EQ(count_completions(159us), 16);
  EXPECT_EQ(count_completions(799us), 144);
  EXPECT_EQ(count_completions(800us), 160);
}

TEST_F(ProfileTest, BandwidthLimitsLargeRequests) {
  submit_requests(100, true, 16);
  const Duration transfer_time = 32768ns;  // 64 KiB at 2 GB/s
  EXPECT_EQ(count_completions(100 * transfer_time - 1ns), 99);
  EXPECT_EQ(count_completions(100 * transfer_time), 100);
}

TEST_F(ProfileTest, WaitsForTheUnderlyingDeviceAndPassesItsFailure) {
  inner->is_stalled = true;
  submit_requests(1, true, 1);
  device->poll(kStart + 1s);
  EXPECT_EQ(requests[0].result, std::nullopt);
  inner->is_stalled = inner->is_healthy = false;
  device->poll(kStart + 1s);
  EXPECT_EQ(requests[0].result, false);
}

TEST_F(ProfileTest, CalibrationFindsTheCostsOfTheProfile) {
  const MediaCosts expected = compute_profile_costs(kNvmeProfile);
  const MediaCosts measured = measure_costs(true);
  EXPECT_NEAR(measured.read.count(), expected.read.count(), 50);
  EXPECT_NEAR(measured.write.count(), expected.write_per_block.count(), 50);
  EXPECT_NEAR(measured.read_per_block.count(), expected.read_per_block.count(), 50);
  EXPECT_NEAR(measured.write_per_block.count(), expected.write_per_block.count(), 50);
  EXPECT_NEAR(measured.idle_latency.count(), expected.idle_latency.count(), 500);
}

TEST_F(ProfileTest, ReadOnlyCalibrationNeverWrites) {
  const MediaCosts measured = measure_costs(false);
  EXPECT_EQ(inner->write_count, 0);
  EXPECT_GT(measured.write, measured.read);
}

TEST_F(ProfileTest, CalibrationToleratesBadSectorsButNotAFailedDevice) {
  inner->bad_bytes = inner->get_size_bytes() / 100;
  EXPECT_NEAR(measure_costs(false).read.count(), compute_profile_costs(kNvmeProfile).read.count(),
              50);
  inner->is_healthy = false;
  EXPECT_ANY_THROW(measure_costs(false));
}

TEST(CostModelTest, NvmeProfileIsLimitedByItsReadChannels) {
  const qos::CostModel model =
      build_cost_model(kCpuCosts, {{compute_profile_costs(kNvmeProfile)}}, {});
  EXPECT_EQ(model.get_capacity_iops(), 200'000);
  EXPECT_EQ(model.get_write_cost(16), 32768ns);
  EXPECT_EQ(model.saturation_cost, 80us);
}

TEST(CostModelTest, WithoutMediaCostsTheCpuIsTheLimit) {
  EXPECT_EQ(build_cost_model(kCpuCosts, {}, {}).get_capacity_iops(), 312'500);
}

TEST(CostModelTest, CapacityOverrideScalesAllCosts) {
  const qos::CostModel model =
      build_cost_model(kCpuCosts, {{compute_profile_costs(kNvmeProfile)}}, 50'000);
  EXPECT_EQ(model.get_capacity_iops(), 50'000);
  EXPECT_EQ(model.get_write_cost(16), 4 * 32768ns);
}

TEST(CalibrationTest, ReplacesAnInvalidCacheThenUsesItAndLeavesTheStoreAlone) {
  const test::TemporaryDirectory directory("/var/tmp");
  const DeviceOptions options{.path = directory.get_path() / "store"};
  std::ofstream{options.path} << "data";
  const std::filesystem::path cache_path = directory.get_path() / "calibration";
  std::ofstream{cache_path} << R"({"read_ns": -1)";

  const MediaCosts costs = calibrate_disk({&options, 1}, 2, cache_path);
  EXPECT_GT(costs.write, 0ns);
  EXPECT_EQ(calibrate_disk({&options, 1}, 2, cache_path), costs);
  EXPECT_EQ(file_size(options.path), 4);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator{directory.get_path()}, {}), 2);
}

}  // namespace
}  // namespace keel::media
