#include "data_plane/shard/media_monitor.h"

#include <gtest/gtest.h>

#include "data_plane/wire/frame.h"

namespace keel::shard {
namespace {

TEST(MediaMonitorTest, BusyDeviceRecoversAlthoughItsFewLateRequestsTakeMostOfTheTime) {
  MediaMonitor monitor{50ms, 100us};
  TimePoint now{1h};
  const auto run_request = [&](Duration latency) {
    for (const TimePoint start_time = now; now < start_time + latency; now += 100us)
      monitor.update_status(start_time, now);
  };
  for (int count = 0; count < 100; ++count) run_request(9ms);
  ASSERT_EQ(monitor.update_status(kNever, now), wire::kStatusSlow);

  for (int count = 0; count < 10'000 && monitor.update_status(now, now) != 0; ++count)
    run_request(count % 10 == 0 ? 30ms : 200us);
  EXPECT_EQ(monitor.update_status(kNever, now), 0);
}

TEST(MediaMonitorTest, RatingOfADeviceWithConstantLatenciesDoesNotOscillate) {
  MediaMonitor monitor{50ms, 100us};
  TimePoint now{1h};
  wire::ShardStatus flags = 0;
  int change_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    const Duration latency = count % 10 == 0 ? 30ms : 200us;
    for (const TimePoint start_time = now; now < start_time + latency; now += 100us) {
      const wire::ShardStatus new_flags = monitor.update_status(start_time, now);
      change_count += new_flags != flags;
      flags = new_flags;
    }
  }
  EXPECT_LE(change_count, 2);
}

TEST(MediaMonitorTest, RequestCountsAsSlowOnlyIfItOutlastsAPauseOfTheShard) {
  MediaMonitor monitor{50ms, 100us};
  const TimePoint start_time{1h};
  EXPECT_EQ(monitor.update_status(start_time, start_time + 300ms), 0);
  EXPECT_EQ(monitor.update_status(kNever, start_time + 301ms), 0);

  EXPECT_EQ(monitor.update_status(start_time + 1s, start_time + 1300ms), 0);
  EXPECT_EQ(monitor.update_status(start_time + 1s, start_time + 1302ms), wire::kStatusSlow);
}

}  // namespace
}  // namespace keel::shard
