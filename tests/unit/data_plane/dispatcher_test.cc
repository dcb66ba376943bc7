#include "data_plane/shard/dispatcher.h"

#include <gtest/gtest.h>

#include <deque>

#include "unit/data_plane/test_cluster.h"

namespace keel::data_plane_test {
namespace {

struct TestTask final : shard::Task {
  void start_work() override { is_started = true; }
  bool is_started = false;
};

TEST(DispatcherTest, OverdueConformingTaskDoesNotWaitForBulkJobs) {
  TestCluster cluster;
  const TimePoint start_time{1h};
  qos::CoreScheduler core;
  core.run_timers(start_time);
  shard::Dispatcher dispatcher{*cluster.get_node(0).store, core, {}};
  qos::Flow flow;
  dispatcher.get_scheduler().set_policy(
      flow, {.base_iops = 1000, .settings = {.reservation_iops = 1000}}, start_time);

  int bulk_step_count = 0;
  const auto run_bulk_step = [&] {
    ++bulk_step_count;
    return qos::CoreScheduler::kStepCost;
  };
  std::deque<qos::Job> bulk_jobs;
  while (bulk_jobs.size() < 1000)
    core.schedule(bulk_jobs.emplace_back(run_bulk_step), qos::Priority::kBulk);
  TestTask task;
  task.priority = qos::Priority::kLowestTier;
  task.block_count = 1;
  dispatcher.enqueue(flow, task);

  core.run_timers(start_time + 25ms);
  EXPECT_FALSE(dispatcher.start_tasks()) << "expected an overdue base share to suspend priorities";
  while (!task.is_started && core.run_jobs()) continue;
  EXPECT_TRUE(task.is_started);
  EXPECT_EQ(bulk_step_count, 0);
  dispatcher.release(task);
}

}  // namespace
}  // namespace keel::data_plane_test
