#include "data_plane/qos/cost_estimator.h"

#include <gtest/gtest.h>

#include <functional>

#include "common/base/geometry.h"

namespace keel::qos {
namespace {

constexpr CostModel kModel{
    .media_write = 10us, .media_write_per_block = 10us, .saturation_cost = 80us};
constexpr Duration kChunkCost = kChunkBlockCount * 10us;
constexpr Duration kStep = 20us;

// A reader at depth 1 and an import share a device whose latency is a function of the test.
class CostEstimatorTest : public testing::Test {
 protected:
  // Returns the import's share of the calibrated rate.
  double run_for(Duration duration) {
    int chunk_count = 0;
    for (const TimePoint end = now_ + duration; now_ < end;) {
      estimator_->advance_time(now_ += kStep);
      recent_load_ -= recent_load_ * kStep / 20ms;
      if (is_importing_ && now_ >= std::max(write_end_, estimator_->get_release_time())) {
        estimator_->record_optional_request(kChunkCost);
        estimator_->charge_write(kChunkBlockCount, /*is_optional=*/true);
        write_end_ = now_ + kChunkCost;
        recent_load_ += 1.0 * kChunkCost / 20ms;
        ++chunk_count;
      }
      if (now_ < read_end_) continue;
      if (start_time_) estimator_->finish_sample(*start_time_, priority_, /*is_write=*/false);
      start_time_ = is_reading_ ? std::optional{estimator_->start_sample()} : std::nullopt;
      read_end_ = now_ + get_latency_();
    }
    return 1.0 * chunk_count * kChunkCost / duration;
  }

  // Every tenth read is late while the import exceeds `load`.
  void set_sustainable_load(double load) {
    get_latency_ = [this, load, count = 0]() mutable {
      return recent_load_ > load && ++count % 10 == 0 ? 2000us : 100us;
    };
  }

  std::optional<CostEstimator> estimator_{kModel};
  std::function<Duration()> get_latency_;
  Priority priority_ = get_tier_priority(1ms);
  bool is_importing_ = true;
  bool is_reading_ = true;
  TimePoint now_{1h + 1s};
  double recent_load_ = 0;

 private:
  TimePoint write_end_;
  TimePoint read_end_;
  std::optional<Duration> start_time_;
};

TEST_F(CostEstimatorTest, RateAndCapacityFollowTheDeviceDownAndUp) {
  for (const double load : {0.4, 0.2, 0.6}) {
    set_sustainable_load(load);
    run_for(20s);
    EXPECT_NEAR(run_for(2s), 0.9 * load, 0.1 * load);
    EXPECT_NEAR(estimator_->get_sustained_iops().value_or(0), 100'000 * load, 20'000 * load);
  }
}

TEST_F(CostEstimatorTest, CapacityOutlastsTheImportAndPacingEndsWithTheSamples) {
  set_sustainable_load(0.3);
  run_for(20s);
  is_importing_ = false;
  run_for(10s);
  is_reading_ = false;
  run_for(2s);
  is_importing_ = true;
  EXPECT_NEAR(run_for(1s), 1, 0.01);
  EXPECT_LT(estimator_->get_sustained_iops().value_or(100'000), 35'000);
}

TEST_F(CostEstimatorTest, DeviceWithinTheBudgetKeepsItsModel) {
  set_sustainable_load(0.3);
  priority_ = get_tier_priority(5ms);
  EXPECT_NEAR(run_for(35s), 1, 0.001);
  EXPECT_EQ(estimator_->get_queue_scale(), 1);
  EXPECT_EQ(estimator_->get_sustained_iops(), std::nullopt);
}

TEST_F(CostEstimatorTest, OverheadOfTheTightestTierTakesAtMostHalfOfItsBudget) {
  get_latency_ = [this] { return std::chrono::round<Duration>(recent_load_ * 2ms); };
  const auto measure_load = [this](Duration overhead, Priority priority) {
    for (int count = 0; count < 2000; ++count) estimator_->record_overhead(overhead, priority);
    run_for(5s);
    return run_for(2s);
  };
  const double full_load = measure_load(0us, priority_) / 0.9;
  EXPECT_NEAR(measure_load(400us, get_tier_priority(5ms)) / full_load, 0.9, 0.06);
  EXPECT_NEAR(measure_load(240us, priority_) / full_load, 0.7, 0.06);
  EXPECT_NEAR(measure_load(60ms, priority_) / full_load, 0.5, 0.06);
}

TEST_F(CostEstimatorTest, BudgetThatNoQueueCouldMeetDoesNotSlowTheImport) {
  get_latency_ = [this] { return recent_load_ > 0.1 ? 300us : 100us; };
  priority_ = Priority::kHighest;
  EXPECT_NEAR(run_for(2s), 1, 0.001);
}

TEST_F(CostEstimatorTest, DeviceThatIsLateWithoutTheImportDoesNotSlowItUntilThatEnds) {
  set_sustainable_load(0.3);
  run_for(10s);
  get_latency_ = [] { return 2ms; };
  run_for(5s);
  EXPECT_GT(run_for(40s), 0.95);
  EXPECT_GT(estimator_->get_sustained_iops().value_or(100'000), 99'000);

  set_sustainable_load(0.3);
  run_for(5min);
  EXPECT_LT(run_for(2s), 0.3);
}

TEST_F(CostEstimatorTest, StallsOfTheThreadAreNotBlamedOnTheDevice) {
  for (int count = 0; count < 100; ++count) {
    estimator_->record_optional_request(kChunkCost);
    const Duration start_time = estimator_->start_sample();
    estimator_->advance_time(now_ += 5ms);
    estimator_->finish_sample(start_time, priority_, /*is_write=*/false);
    ASSERT_EQ(estimator_->charge_write(kChunkBlockCount, /*is_optional=*/true), 0us);
  }
}

TEST_F(CostEstimatorTest, QueueOfADiskGrowsUntilTheLatencyLeavesItsBaseline) {
  CostModel model = kModel;
  model.batching_cost = 10 * model.saturation_cost;
  estimator_.emplace(model);
  priority_ = get_tier_priority(5ms);
  get_latency_ = [this] {
    return 500us +
           std::chrono::round<Duration>(recent_load_ * estimator_->get_queue_scale() * 50us);
  };
  run_for(5s);
  EXPECT_LT(estimator_->get_queue_scale(), 1.1) << "there is no baseline before the first probe";
  run_for(35s);
  EXPECT_NEAR(estimator_->get_queue_scale(), 4, 1);
}

}  // namespace
}  // namespace keel::qos
