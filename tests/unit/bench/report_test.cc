#include "tools/bench/report/report.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "tools/bench/report/report_format.h"

namespace keel::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

struct Read final : Request {
  explicit Read(std::uint64_t size_bytes) { length_bytes = size_bytes; }
  void on_completion(Status /*status*/) override {}
};

class ReportTest : public testing::Test {
 protected:
  Measurement& add_volume(const Group& group, std::vector<std::string> node_names = {}) {
    plans.push_back(
        {.group = &group,
         .index = static_cast<std::uint32_t>(plans.size()),
         .qos = {.reservation_iops = 1000, .limit_iops = 3000, .limit_bytes_per_second = 100 << 20},
         .p99_budget = 1ms,
         .replica_node_names = std::move(node_names)});
    results.push_back({.plan = &plans.back(), .measurement = &measurements.emplace_back()});
    return measurements.back();
  }

  void add_victim(int read_count, Duration latency, std::vector<std::string> node_names = {}) {
    Measurement& measurement = add_volume(victims, std::move(node_names));
    for (int index = 0; index < read_count; ++index) measurement.read_latency.record(latency);
  }

  // Returns the result of a volume that is backlogged for 2 s and completes `iops`.
  LoadReport summarize_steady_volume(const Group& group, int iops,
                                     std::uint32_t size_multiple = 1) {
    Measurement& measurement = add_volume(group);
    for (int index = 0; index < 2 * iops; ++index) {
      measurement.windows.record_completion(TimePoint{Duration{1s} * index / iops},
                                            Read{size_multiple * group.request_bytes});
    }
    return summarize_phase(phase, {&results.back(), 1}, nullptr).total;
  }

  const Phase phase{.name = "steady", .duration = 2s};
  const Group victims{.name = "v", .volume_count = 9, .request_bytes = 4096, .rate_iops = 500};
  const Group small_requests{.role = Role::kAggressor, .request_bytes = 4096};
  const Group large_requests{.role = Role::kAggressor, .request_bytes = 1 << 20};
  std::deque<VolumePlan> plans;
  std::deque<Measurement> measurements;
  std::vector<VolumeResult> results;
};

TEST_F(ReportTest, RequestsInFlightAreTimelyOnlyBelowTarget) {
  add_volume(victims).in_flight_latency.record(9800us);
  Measurement& measurement = add_volume(victims);
  for (const Duration latency : {100us, 10'001us, 45'000us})
    measurement.in_flight_latency.record(latency);
  const PhaseReport report = summarize_phase(phase, results, nullptr);
  EXPECT_EQ(report.in_flight_latency.sample_count, 4);
  EXPECT_EQ(report.in_flight_latency.maximum, 45ms);
  EXPECT_EQ(report.timely_in_flight_count, 2);
}

TEST_F(ReportTest, CapsAllowFivePercent) {
  EXPECT_THAT(summarize_steady_volume(small_requests, 3140).list_missed_promises(), IsEmpty());
  const LoadReport over_iops = summarize_steady_volume(small_requests, 3180);
  EXPECT_EQ(over_iops.iops_cap_ratio, 1.06);
  EXPECT_THAT(over_iops.list_missed_promises(), ElementsAre("cap"));
  const LoadReport over_bandwidth = summarize_steady_volume(large_requests, 110);
  EXPECT_EQ(over_bandwidth.bandwidth_cap_ratio, 1.1);
  EXPECT_THAT(over_bandwidth.list_missed_promises(), ElementsAre("cap"));
}

TEST_F(ReportTest, RatiosUseTheCompletedSizesAndNotTheMeanOfTheMix) {
  Group mixed_requests = large_requests;
  mixed_requests.size_mix.doubling_count = 2;
  EXPECT_EQ(summarize_steady_volume(mixed_requests, 100).bandwidth_cap_ratio, 1);
  EXPECT_EQ(summarize_steady_volume(mixed_requests, 30, 4).bandwidth_cap_ratio, 1.2);
  EXPECT_EQ(summarize_steady_volume(mixed_requests, 2).reservation_ratio, 0.512);
}

TEST_F(ReportTest, ReservationCountsBlocksAndNeedsDemand) {
  EXPECT_THAT(summarize_steady_volume(small_requests, 900).list_missed_promises(),
              ElementsAre("reservation"));
  EXPECT_EQ(summarize_steady_volume(large_requests, 5).reservation_ratio, 1.28);
  EXPECT_EQ(summarize_steady_volume(victims, 500).reservation_ratio, std::nullopt);
}

TEST_F(ReportTest, SlowVolumesArePooledByNodeAndFastVolumesStandAlone) {
  add_victim(6000, 2ms, {"a"});
  add_victim(6000, 200us, {"b"});
  add_victim(20'000, 300us, {"a"});
  add_victim(6000, 100us, {"a"});
  add_victim(6000, 200us, {"b"});
  add_victim(100, 200us, {"c"});
  const PhaseReport report = summarize_phase(phase, results, nullptr);

  const GroupReport& group = report.groups.at(0);
  ASSERT_EQ(group.read_pools.size(), 3);
  EXPECT_THAT(group.read_pools[0].volume_names, UnorderedElementsAre("v-0", "v-3"));
  EXPECT_THAT(group.read_pools[1].volume_names, ElementsAre("v-2"));
  EXPECT_THAT(group.read_pools[2].volume_names, UnorderedElementsAre("v-1", "v-4", "v-5"));
  EXPECT_THAT(group.volumes[0].list_missed_promises(), ElementsAre("p99"));
  EXPECT_THAT(group.volumes[2].list_missed_promises(), IsEmpty());
  EXPECT_EQ(report.find_worst_pool(Operation::kRead), &group.read_pools[0]);
  EXPECT_EQ(report.find_worst_pool(Operation::kWrite), nullptr);
}

TEST_F(ReportTest, BothFormatsShowWorstPoolAgainstBudgetAndBaseline) {
  add_victim(500, 400us);
  const PhaseReport alone = summarize_phase(phase, results, nullptr);
  results.clear();
  add_victim(500, 1200us);
  const Report report{.phases = {summarize_phase(phase, results, &alone)}};

  const auto pool =
      nlohmann::json::parse(format_report_json(report))["phases"][0]["worst_read_pool"];
  EXPECT_NEAR(pool["budget_ratio"].get<double>(), 1.2, 0.02);
  EXPECT_NEAR(pool["baseline_ratio"].get<double>(), 3, 0.05);
  const std::string tables = format_report_tables(report, /*lists_volumes=*/true);
  EXPECT_THAT(tables, HasSubstr("MISSED p99"));
  EXPECT_THAT(tables, HasSubstr("only 500"));
}

}  // namespace
}  // namespace keel::bench
