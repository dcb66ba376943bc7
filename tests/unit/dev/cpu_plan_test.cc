#include "tools/dev/cpu_plan.h"

#include <gmock/gmock.h>

#include "common/config/units.h"

namespace keel::dev {
namespace {

// Returns "<background CPUs> / <agent CPUs> / <shard CPUs> / <agent cores>".
std::string format_plan(std::string_view cpus, const CpuDemand& demand) {
  const CpuPlan plan = plan_cpus(config::parse_cpu_list(cpus), demand);
  return config::format_cpu_list(plan.background_cpus) + " / " +
         config::format_cpu_list(plan.agent_cpus) + " / " +
         config::format_cpu_list(plan.shard_cpus) + " / " + std::to_string(plan.agent_core_count);
}

TEST(CpuPlanTest, LargeMachineKeepsCpusForClients) {
  EXPECT_EQ(format_plan("0-31", {.shard_count = 4}), "0-21 / 22-27 / 28-31 / 6");
  EXPECT_EQ(format_plan("0-7", {.shard_count = 4}), "0-1 / 2-3 / 4-7 / 2");
}

TEST(CpuPlanTest, ExplicitCpusGoToTheAgent) {
  EXPECT_EQ(format_plan("8-15", {.shard_count = 4, .leaves_cpus_for_clients = false}),
            "8 / 9-11 / 12-15 / 3");
}

TEST(CpuPlanTest, SpinsOnlyIfOneCpuIsLeft) {
  EXPECT_EQ(format_plan("0-5", {.shard_count = 4}), "0 / 1 / 2-5 / 1");
  EXPECT_EQ(format_plan("0-4", {.shard_count = 4}), "0-4 /  /  / 2");
  EXPECT_EQ(format_plan("0-5", {.shard_count = 4, .agent_core_count = 2}), "0-5 /  /  / 2");
  EXPECT_EQ(format_plan("7", {.shard_count = 4}), "7 /  /  / 1");
}

TEST(CpuPlanTest, BlockingPinsNothing) {
  EXPECT_EQ(format_plan("0-31", {.shard_count = 4, .may_spin = false}), "0-31 /  /  / 4");
}

}  // namespace
}  // namespace keel::dev
