#include "tools/bench/scenario/scenario.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tools/bench/scenario/volume_plan.h"

namespace keel::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Scenario parse_scenario(const std::string& group_keys, const std::string& phase_keys = "") {
  return read_scenario(
      config::Table::parse_text("[[group]]\nname = 'g'\nworking_set = '1 MiB'\n" + group_keys +
                                    "\n[[phase]]\nname = 'p'\nduration = '2s'\n" + phase_keys,
                                "scenario.toml"));
}

// Returns the error for a scenario on a tier that reserves 1,000 IOPS.
std::string get_error(const std::string& group_keys, const std::string& phase_keys = "") {
  try {
    const Scenario scenario = parse_scenario(group_keys, phase_keys);
    validate_load(
        {.group = &scenario.groups[0], .qos = {.reservation_iops = 1000}, .p99_budget = 1ms});
  } catch (const Error& error) {
    return error.what();
  }
  return "no error";
}

TEST(ScenarioTest, BundledScenariosAreValid) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator{SCENARIO_DIRECTORY}) {
    EXPECT_NO_THROW(read_scenario(config::Table::load_file(entry.path()))) << entry.path();
    ++file_count;
  }
  EXPECT_GT(file_count, 0);
}

TEST(ScenarioTest, RatesFollowReservationAndVolumeSkew) {
  const Scenario scenario = parse_scenario(
      "count = 3\nreservation_iops = 3000\nreservation_share = 0.8\nvolume_skew = 1\n"
      "request_size = '8KiB'\nworkers = '1-2'");
  std::vector<double> rates;
  for (const VolumePlan& volume : plan_volumes(scenario)) rates.push_back(volume.get_rate_iops());
  EXPECT_THAT(rates, ElementsAre(1200, 600, testing::DoubleEq(400)));
  EXPECT_EQ(scenario.get_worker_count(), 3);
  EXPECT_THAT(scenario.phases[0].group_names, ElementsAre("g"));
}

TEST(ScenarioTest, ScaledRateTurnsClosedLoopIntoOpenLoopThatDropsNothing) {
  const Scenario scenario =
      parse_scenario("role = 'aggressor'\ndepth = 4",
                     "[[phase]]\nname = 'q'\nduration = '1s'\nload_phase = 'p'\nload_share = 0.7");
  EXPECT_EQ(scenario.phases[1].load_share, 0.7);
  VolumePlan volume = plan_volumes(scenario)[0];
  RandomEngine random{1};
  EXPECT_EQ(create_phase_workload(volume, scenario.phases[0], nullptr, random).depth, 4);
  volume.scaled_rate_iops = 5000;
  const Workload workload = create_phase_workload(volume, scenario.phases[1], nullptr, random);
  EXPECT_EQ(workload.rate_iops, 5000);
  EXPECT_EQ(workload.depth, 500);
  EXPECT_FALSE(workload.drops_backlog);
}

TEST(ScenarioTest, HotStripeMovesAndKeepsOffsetsInTheirRow) {
  const Scenario scenario =
      parse_scenario("count = 4\nrate_iops = 1\nstripes = 4\nhot_share = 0.9\nhot_interval = '1s'");
  RandomEngine random{1};
  const HotSpot hot_spot =
      create_phase_workload(plan_volumes(scenario)[3], scenario.phases[0], nullptr, random)
          .hot_spot;
  EXPECT_EQ(hot_spot.redirect_offset(5 * kChunkBytes + 4096, 999ms), 7 * kChunkBytes + 4096);
  EXPECT_EQ(hot_spot.redirect_offset(5 * kChunkBytes + 4096, 1s), 4 * kChunkBytes + 4096);
}

TEST(ScenarioTest, GroupErrorsNameTheCause) {
  EXPECT_THAT(get_error("rate_iops = 1\nhot_share = 0.9"), HasSubstr("needs stripes"));
  EXPECT_THAT(get_error("rate_iops = 1\nhot_node = 0"), HasSubstr("needs hot_share"));
  EXPECT_THAT(get_error("rate_iops = 1\npacing = false"), HasSubstr("needs own_client"));
  EXPECT_EQ(get_error("rate_iops = 1000"), "no error");
  EXPECT_THAT(get_error("rate_iops = 1001"), HasSubstr("exceed the reservation"));
  EXPECT_THAT(get_error("rate_iops = 1\nrequest_size = '32KiB'"), HasSubstr("no p99 budget"));
  EXPECT_THAT(get_error(""), HasSubstr("needs rate_iops, reservation_share or depth"));
  EXPECT_THAT(get_error("depth = 8"), HasSubstr("aggressor"));
  EXPECT_THAT(get_error("rate_iops = 1\nreservation_share = 1"), HasSubstr("cannot be combined"));
  EXPECT_THAT(get_error("rate_iops = 1\nrequest_size = 1536"), HasSubstr("multiple of 4 KiB"));
  EXPECT_THAT(get_error("rate_iops = 1\naction = 'trim'\naction_interval = '1s'"),
              HasSubstr("aggressor"));
  EXPECT_THAT(get_error("rate_iops = 1\naction_interval = '1s'"), HasSubstr("needs action"));
  EXPECT_THAT(get_error("role = 'aggressor'\ndepth = 1\nburst_interval = '1s'"),
              HasSubstr("needs rate_iops"));
  EXPECT_THAT(get_error("rate_iops = 1\nsize = '64KiB'"), HasSubstr("working_set"));
  EXPECT_THAT(get_error("rate_iops = 1\nsparse = true"), HasSubstr("needs stripes"));
  EXPECT_THAT(get_error("rate_iops = 1\nsparse = true\nstripes = 2"), HasSubstr("needs a size"));
  EXPECT_THAT(get_error("rate_iops = 1\nzipf = 1"), HasSubstr("zipf"));
  EXPECT_THAT(get_error("role = 'aggressor'\ndepth = 65536\nrequest_size = '1MiB'"),
              HasSubstr("buffers"));
}

TEST(ScenarioTest, PhaseErrorsNameTheCause) {
  EXPECT_THAT(get_error("rate_iops = 1", "groups = ['h']"), HasSubstr("no group has the name"));
  EXPECT_THAT(get_error("rate_iops = 1", "baseline = 'p'"), HasSubstr("earlier phase"));
  EXPECT_THAT(get_error("rate_iops = 1", "load_phase = 'p'"), HasSubstr("earlier phase"));
  EXPECT_THAT(get_error("rate_iops = 1", "load_share = 0.7"), HasSubstr("needs load_phase"));
  EXPECT_THAT(get_error("rate_iops = 1", "fault = [{at = '3s', action = 'kill', node = 0}]"),
              HasSubstr("to 2s"));
}

}  // namespace
}  // namespace keel::bench
