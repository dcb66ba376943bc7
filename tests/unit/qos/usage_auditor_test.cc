#include "data_plane/qos/usage_auditor.h"

#include <gtest/gtest.h>

namespace keel::qos {
namespace {

class UsageAuditorTest : public testing::Test {
 protected:
  Restriction report_usage(const Usage& usage, Duration age = kUsageReportInterval,
                           LeaseEpoch lease_epoch = LeaseEpoch{1}) {
    const std::uint64_t start_time_us = (now_ - age).time_since_epoch() / 1us;
    const UsageReply reply =
        auditor_.audit_report({start_time_us, {{VolumeId{7}, lease_epoch, usage}}}, now_);
    return reply.leases.empty() ? Restriction{} : reply.leases.front().restriction;
  }

  TimePoint now_{1h};
  int confinement_count_ = 0;
  UsageAuditor auditor_{[this](VolumeId, LeaseEpoch) { ++confinement_count_; }};
};

TEST_F(UsageAuditorTest, AcceptsAFastClockForeverAndABacklogOnTop) {
  for (int index = 0; index < 10'000; ++index, now_ += 100ms) {
    const std::uint32_t usage_us = index % 1000 == 0 ? 600'000 : 102'000;
    ASSERT_EQ(report_usage({usage_us, usage_us, usage_us}), Restriction{});
  }
}

TEST_F(UsageAuditorTest, ConfinesASmallSteadyExcessForTheRestOfTheLease) {
  for (int index = 0; index < 300; ++index, now_ += 100ms) report_usage({.byte_us = 105'000});
  now_ += 30s;
  EXPECT_TRUE(report_usage({}).is_confined);
  EXPECT_FALSE(report_usage({}, kUsageReportInterval, LeaseEpoch{2}).is_confined);
  EXPECT_EQ(confinement_count_, 1);
}

TEST_F(UsageAuditorTest, IgnoresLateReportsAndThoseTimedByAnotherClock) {
  EXPECT_EQ(report_usage({.request_us = 5'000'000}, 5s), Restriction{});
  EXPECT_EQ(report_usage({.request_us = 5'000'000}, -5s), Restriction{});
  EXPECT_TRUE(report_usage({.request_us = 5'000'000}).is_confined);
}

TEST_F(UsageAuditorTest, EndsADemotionAfterAMinute) {
  EXPECT_EQ(report_usage({.shifted_us = UINT32_MAX}), Restriction{.is_demoted = true});
  now_ += 59s;
  EXPECT_TRUE(report_usage({}).is_demoted);
  now_ += 1s;
  EXPECT_FALSE(report_usage({}).is_demoted);
}

}  // namespace
}  // namespace keel::qos
