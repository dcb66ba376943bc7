#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/base/geometry.h"
#include "data_plane/media/calibration.h"
#include "data_plane/media/flash_array.h"

namespace keel::media {
namespace {

constexpr TimePoint kStart{1s};

// Returns when the last of `size_bytes` of back-to-back writes enters the buffer.
TimePoint write_bytes(FlashArray& flash, std::uint64_t size_bytes, TimePoint now) {
  for (std::uint64_t count = 0; count < size_bytes / kChunkBytes; ++count)
    now = flash.book_write(kChunkBytes, now);
  return now;
}

Duration measure_read_wait_p95(Duration::rep written_bytes_per_second) {
  FlashArray flash{FlashProfile{}};
  std::mt19937 random;
  std::vector<Duration> waits;
  const Duration interval = Duration{1s} * kBlockBytes / written_bytes_per_second;
  for (TimePoint now = kStart; now < kStart + 1s; now += interval) {
    flash.book_write(kBlockBytes, now);
    if (now > kStart + 500ms)
      waits.push_back(flash.get_read_start_time(random() * kBlockBytes, kBlockBytes, now) - now);
  }
  std::ranges::sort(waits);
  return waits[waits.size() * 95 / 100];
}

TEST(FlashTest, BufferAbsorbsABurstAndThenDrainsAtTheSustainedRateWhichCanHalve) {
  FlashArray flash({.slowdown_delay = 2s});
  EXPECT_EQ(write_bytes(flash, 16 << 20, kStart), kStart);
  EXPECT_NEAR((write_bytes(flash, 400'000'000, kStart) - kStart) / 1.0s, 1, 0.1);
  EXPECT_NEAR((write_bytes(flash, 400'000'000, kStart + 2s) - kStart) / 1.0s, 4, 0.2);
}

TEST(FlashTest, ReadsWaitLongerAsTheWriteRateRises) {
  EXPECT_EQ(measure_read_wait_p95(40'000'000), 0us);
  EXPECT_NEAR(measure_read_wait_p95(200'000'000) / 1.0ms, 1, 0.2);
  EXPECT_NEAR(measure_read_wait_p95(300'000'000) / 1.0ms, 2.5, 0.5);
}

TEST(FlashTest, CalibrationOutlastsTheBuffer) {
  DeviceProfile profile = kNvmeProfile;
  profile.flash.emplace();
  const MediaCosts costs = measure_profile(profile);
  EXPECT_NEAR(costs.read / 1.0us, 5, 0.1);
  EXPECT_NEAR(costs.write_per_block / 1.0us, 10, 2);
}

}  // namespace
}  // namespace keel::media
