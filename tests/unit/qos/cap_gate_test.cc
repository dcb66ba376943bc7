#include "data_plane/qos/cap_gate.h"

#include <gtest/gtest.h>

#include "unit/qos/cluster_model.h"

namespace keel::qos {
namespace {

TEST(CapGateTest, LargeRequestsOfMixedSizesMeetTheBandwidthCapWithALateTimer) {
  const Settings settings{.limit_iops = 3000, .limit_bytes_per_second = 10 * kMebibyte};
  for (const double burst : {CapGate::kSubmissionBurst, CapGate::kCompletionBurst}) {
    CapGate gate(settings, burst);
    Timeline bytes;
    std::mt19937 random(1);
    TimePoint now;
    while (now < kImmediately + 20s) {
      std::uint32_t remaining_bytes = 1 + random() % (4 * kMebibyte);
      for (std::uint32_t request_count = 1; remaining_bytes > 0; request_count = 0) {
        const std::uint32_t byte_count = std::min(remaining_bytes, kChunkBytes);
        const TimePoint release_time = gate.get_release_time(request_count, byte_count);
        if (release_time > now) now = release_time + 5ms;
        gate.charge(request_count, byte_count, now);
        bytes.add(now, byte_count);
        remaining_bytes -= byte_count;
      }
    }
    EXPECT_LE(bytes.get_window_max(), (1 + burst) * settings.limit_bytes_per_second);
    EXPECT_GE(bytes.get_window_min(kImmediately, now), 0.98 * settings.limit_bytes_per_second);
  }
}

TEST(CapGateTest, ChargeLargerThanTheBurstPassesAtTheCap) {
  CapGate gate({.limit_iops = 2}, CapGate::kSubmissionBurst);
  EXPECT_EQ(gate.get_release_time(1, kBlockBytes), kImmediately);
  gate.charge(1, kBlockBytes, kImmediately);
  EXPECT_EQ(gate.get_release_time(1, kBlockBytes), kImmediately + 505ms);
  EXPECT_EQ(gate.get_release_time(0, kBlockBytes), kImmediately);
}

TEST(CapGateTest, LargeChargeWaitsForItsOwnTimeAndDelaysNoLaterOne) {
  CapGate gate({.limit_bytes_per_second = 10 * kMebibyte}, CapGate::kCompletionBurst);
  gate.discard_burst(kImmediately);
  const TimePoint now = gate.get_release_time(1, 8 * kMebibyte);
  EXPECT_NEAR((now - kImmediately) / 1ms, 808, 1);
  gate.charge(1, 8 * kMebibyte, now);
  EXPECT_LT(gate.get_release_time(1, kBlockBytes), now + 1ms);
}

TEST(CapGateTest, RaisedCapCancelsTheDebtOfTheLowCap) {
  CapGate gate({.limit_bytes_per_second = 1}, CapGate::kSubmissionBurst);
  gate.charge(1, kChunkBytes, kImmediately);
  gate.set_settings({.limit_bytes_per_second = 1});
  EXPECT_GT(gate.get_release_time(1, kChunkBytes), kImmediately + 1h);
  gate.set_settings({.limit_bytes_per_second = 100 * kMebibyte});
  EXPECT_LT(gate.get_release_time(1, kChunkBytes), kImmediately + 1ms);
}

TEST(CapGateTest, DrainTimeFollowsTheTighterCap) {
  const CapGate gate({.limit_iops = 1000, .limit_bytes_per_second = kMebibyte}, 0);
  EXPECT_EQ(gate.get_drain_time(3000, kMebibyte), 3s);
  EXPECT_EQ(gate.get_drain_time(1000, 2 * kMebibyte), 2s);
  const CapGate fastest_gate({0, kLimitIopsMax, kLimitBytesPerSecondMax}, 0);
  EXPECT_NEAR(fastest_gate.get_drain_time(0, kLimitBytesPerSecondMax) / 1us, 1'000'000, 5);
}

}  // namespace
}  // namespace keel::qos
