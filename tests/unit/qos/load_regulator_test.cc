#include "data_plane/qos/load_regulator.h"

#include <gtest/gtest.h>

namespace keel::qos {
namespace {

constexpr Duration kTarget = 5ms;
constexpr double kLoadMax = 4;

class LoadRegulatorTest : public testing::Test {
 protected:
  void record_baseline(Duration latency, std::chrono::seconds duration) {
    for (; duration > 0s; --duration) {
      for (int count = 0; count < 10'000; ++count)
        regulator_.record_baseline_sample(latency, kTarget, now_ += 100us);
      regulator_.age_baselines(1s);
    }
  }

  double find_load(Duration latency) {
    for (int count = 0; count < 5000; ++count)
      regulator_.record_loaded_sample(latency, kTarget, /*margin=*/{}, now_ += 1ms);
    return regulator_.get_load();
  }

  LoadRegulator regulator_{kLoadMax};
  TimePoint now_{1h};
};

TEST_F(LoadRegulatorTest, HigherBaselineAllowsMoreLoadOnlyIfItLasts) {
  record_baseline(200us, 2s);
  record_baseline(600us, 1s);
  EXPECT_LT(find_load(500us), 1.1);
  record_baseline(600us, 15s);
  EXPECT_EQ(find_load(500us), kLoadMax);
}

TEST_F(LoadRegulatorTest, OnTimeBaselineSamplesRestoreTheTargetWithinSeconds) {
  record_baseline(2 * kTarget, 1s);
  EXPECT_FALSE(regulator_.can_meet_target(kTarget));
  record_baseline(200us, 2s);
  EXPECT_TRUE(regulator_.can_meet_target(kTarget));
}

}  // namespace
}  // namespace keel::qos
