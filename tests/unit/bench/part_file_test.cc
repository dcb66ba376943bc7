#include "tools/bench/report/part_file.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <deque>
#include <random>

#include "tools/bench/report/report_format.h"

namespace keel::bench {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint32_t kPartCount = 3;
constexpr std::string_view kScenario = R"(
group = [
  {name = "tenant", count = 20, working_set = "1MiB", reservation_share = 0.9, limit_iops = 1000},
  {name = "bulk", role = "aggressor", working_set = "1MiB", depth = 4, reservation_iops = 500},
]
phase = [
  {name = "first", rate_share = 0.5, duration = "2s", windows = true},
  {name = "second", rate_share = 0.5, duration = "2s", windows = true, baseline = "first"},
])";

// Writes the parts of a run with random measurements, and summarizes those directly as `expected`.
class PartFileTest : public testing::Test {
 protected:
  PartFileTest() {
    fs::create_directories(directory);
    std::deque<PartWriter> writers;
    for (std::uint32_t index = 0; index < kPartCount; ++index) {
      const Part part{.index = index, .count = kPartCount};
      plans.push_back(plan_volumes(scenario, part));
      writers.emplace_back(paths.emplace_back(directory / std::to_string(index)))
          .write_header(scenario, part);
    }
    const Report totals{.interface_name = "native", .volume_count = 7, .checked_block_count = 100};
    for (const Phase& phase : scenario.phases) {
      std::vector<VolumeResult> all_results;
      for (std::uint32_t index = 0; index < kPartCount; ++index) {
        const std::vector<VolumeResult> results = generate_results(plans[index], phase);
        writers[index].write_phase(totals, phase, results, {{"request_count", index}}, 0s);
        last_results = results;
        all_results.insert(all_results.end(), results.begin(), results.end());
      }
      std::ranges::sort(all_results, {}, [](const VolumeResult& result) {
        return std::pair{result.plan->group, result.plan->index};
      });
      expected.phases.push_back(
          summarize_phase(phase, all_results, expected.find_phase(phase.baseline)));
      expected.phases.back().counters = {{"request_count", 0 + 1 + 2}};
    }
    for (PartWriter& writer : writers) writer.write_end(totals);
  }
  ~PartFileTest() override { fs::remove_all(directory); }

  std::vector<VolumeResult> generate_results(std::vector<VolumePlan>& volumes, const Phase& phase) {
    std::vector<VolumeResult> results;
    LatencyTimeline& timeline = timelines.emplace_back(phase.duration);
    for (VolumePlan& plan : volumes) {
      plan.p99_budget = 1ms;
      plan.qos.reservation_iops = 1000;
      plan.rate_share = 0.5;
      plan.replica_node_names = {fmt::format("node-{}", random() % 4)};
      Measurement& measurement = measurements.emplace_back();
      std::lognormal_distribution nanoseconds(12 + plan.index / 10.0, 1.0);
      for (Duration time{}; time < phase.duration; time += random() % 1000 * 1us) {
        const Duration latency{std::llround(nanoseconds(random))};
        const bool is_read = random() % 3 != 0;
        (is_read ? measurement.read_latency : measurement.write_latency).record(latency);
        timeline.record(is_read ? Operation::kRead : Operation::kWrite, time, latency);
        measurement.lateness.record(latency / 10);
        measurement.busy_latency.record(latency / 20);
        measurement.windows.requests.record_completion(TimePoint{time});
        measurement.windows.bytes.record_completion(TimePoint{time}, kBlockBytes);
        measurement.windows.blocks.record_completion(TimePoint{time}, 2);
        measurement.completed_bytes += kBlockBytes;
        measurement.sent_half_blocks.record_completion(TimePoint{time}, 3);
        ++measurement.completion_count;
      }
      measurement.longest_stall = measurement.read_latency.get_maximum();
      measurement.longest_stall_start = random() % 2000 * 1ms;
      for (std::uint64_t* count :
           {&measurement.changed_block_count, &measurement.action_count, &measurement.busy_count}) {
        *count = random() % 100;
      }
      results.push_back({&plan, &measurement, random() % 3,
                         plan.group->role == Role::kVictim ? &timeline : nullptr});
    }
    return results;
  }

  void expect_missed_phases(std::uint32_t part_index, const std::vector<bool>& is_missing) {
    const MergedReport merged = merge_parts(scenario, paths);
    EXPECT_THAT(merged.incomplete_indexes, ElementsAre(part_index));
    ASSERT_EQ(merged.report.phases.size(), is_missing.size());
    for (std::size_t index = 0; index < is_missing.size(); ++index) {
      const PhaseReport& phase = merged.report.phases[index];
      EXPECT_EQ(phase.parts.at(part_index).is_missing, is_missing[index]);
      EXPECT_DOUBLE_EQ(phase.total.offered_iops, expected.phases[index].total.offered_iops);
      EXPECT_EQ(phase.total.iops < expected.phases[index].total.iops, is_missing[index]);
    }
  }

  void expect_rejection(std::string_view message) {
    EXPECT_THAT([&] { merge_parts(scenario, paths); }, ThrowsMessage<Error>(HasSubstr(message)));
  }

  const fs::path directory = fs::path{testing::TempDir()} / fmt::format("parts-{}", getpid());
  Scenario scenario = read_scenario(config::Table::parse_text(kScenario, "scenario.toml"));
  RandomEngine random{1};
  std::deque<std::vector<VolumePlan>> plans;
  std::deque<Measurement> measurements;
  std::deque<LatencyTimeline> timelines;
  std::vector<VolumeResult> last_results;  // Of the last part in the last phase.
  std::vector<fs::path> paths;
  Report expected{.interface_name = "native", .volume_count = 21, .checked_block_count = 300};
};

TEST_F(PartFileTest, MergedReportEqualsReportOfOneProcess) {
  std::swap(paths.front(), paths.back());
  MergedReport merged = merge_parts(scenario, paths);
  EXPECT_TRUE(merged.incomplete_indexes.empty());
  for (PhaseReport& phase : merged.report.phases) {
    double iops = 0;
    for (const PartReport& part : std::exchange(phase.parts, {})) iops += part.total.iops;
    EXPECT_DOUBLE_EQ(iops, phase.total.iops);
  }
  EXPECT_EQ(format_report_json(merged.report), format_report_json(expected));
}

TEST_F(PartFileTest, TruncatedPartMissesItsLaterPhases) {
  fs::resize_file(paths[1], fs::file_size(paths[1]) * 3 / 4);
  expect_missed_phases(1, {false, true});
}

TEST_F(PartFileTest, PartWithEmptyFileMissesEveryPhase) {
  fs::resize_file(paths[0], 0);
  expect_missed_phases(0, {true, true});
}

TEST_F(PartFileTest, PartWithoutFileMissesEveryPhase) {
  paths.pop_back();
  expect_missed_phases(2, {true, true});
}

TEST_F(PartFileTest, LatePartMissesOnlyThePhaseThatItSkipped) {
  PartWriter writer{paths[2]};
  writer.write_header(scenario, {.index = 2, .count = kPartCount});
  writer.write_phase({}, scenario.phases[1], last_results, {}, 0s);
  writer.write_end({});
  expect_missed_phases(2, {true, false});
}

TEST_F(PartFileTest, ErrorOfOnePartIsReported) {
  PartWriter writer{paths[2]};
  writer.write_header(scenario, {.index = 2, .count = kPartCount});
  writer.write_end({.error_count = 4, .first_error = "stale block"});
  const Report report = merge_parts(scenario, paths).report;
  EXPECT_EQ(report.error_count, 4);
  EXPECT_EQ(report.first_error, "stale block");
}

TEST_F(PartFileTest, RejectsDuplicatePartsAndOtherCounts) {
  PartWriter{paths[2]}.write_header(scenario, {.index = 2, .count = kPartCount + 1});
  expect_rejection("has another number of parts than");
  paths.back() = paths.front();
  expect_rejection("has the same --part as");
}

TEST_F(PartFileTest, RejectsOtherRunsAndScenarios) {
  PartWriter{paths[2]}.write_header(scenario, {2, kPartCount, std::chrono::sys_seconds{1s}});
  expect_rejection("has another --start-at than");
  ++scenario.checksum;
  expect_rejection("is from another scenario");
}

TEST_F(PartFileTest, RejectsOtherFiles) {
  std::ofstream{paths[0]} << format_report_json(expected);
  expect_rejection("was not written by `keel bench --part`");
  fs::remove(paths[0]);
  expect_rejection("is not a readable file");
}

}  // namespace
}  // namespace keel::bench
