#include "control_plane/controller/logic/monitoring/activity_table.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

using api::Bottleneck;

VolumeActivity make_activity(std::uint64_t iops, std::uint64_t p99_us) {
  return {.duration_us = 2'000'000, .request_count = 2 * iops, .read_p99_us = p99_us};
}

class ActivityTest : public LogicTest {
 protected:
  ActivityTest() {
    add_nodes(3);
    for (const char* name : {"a", "b"}) {
      create_small_volume(name);
      leases[name] = attach_volume(name);
    }
  }

  void send_activity(ActivityTable& receiver, const std::string& name,
                     const VolumeActivity& activity) {
    const api::HolderReport report{.report = make_clean_report(leases[name], 1),
                                   .activity = activity};
    receiver.record_reports(get_context(), {&report, 1});
  }
  api::ActivityInfo describe_a(const ActivityTable& source) {
    return source.describe_volume(get_context(), state.get_volume("a"));
  }

  std::map<std::string, wire::Lease> leases;
  ActivityTable table;
};

TEST_F(ActivityTest, AVolumeBecomesIdleAndItsWorstIntervalExpires) {
  send_activity(table, "a", make_activity(100, 9000));
  now += 1s;
  send_activity(table, "a", make_activity(200, 300));
  EXPECT_EQ(describe_a(table).current.value().iops, 200);
  EXPECT_EQ(describe_a(table).worst.value().age_ms, 1000);
  now += 3s;
  EXPECT_FALSE(describe_a(table).current);
  EXPECT_EQ(table.describe_cluster(get_context()).active_volume_count, 0);
  EXPECT_EQ(describe_a(table).worst.value().read_p99_us, 9000);
  now += ActivityTable::kRetention;
  EXPECT_FALSE(describe_a(table).worst);
}

TEST_F(ActivityTest, SecondWorstIntervalSucceedsAnExpiredOne) {
  send_activity(table, "a", make_activity(100, 9000));
  now += ActivityTable::kRetention - 30s;
  send_activity(table, "a", make_activity(100, 5000));
  now += 45s;
  EXPECT_TRUE(describe_a(table).worst);
  send_activity(table, "a", make_activity(100, 300));
  EXPECT_EQ(describe_a(table).worst.value().read_p99_us, 5000);
}

TEST_F(ActivityTest, AFencedHolderIsIgnored) {
  attach_volume({.volume_name = "a", .holder = "other", .is_forced = true});
  send_activity(table, "a", make_activity(100, 300));
  EXPECT_FALSE(describe_a(table).current);
}

TEST_F(ActivityTest, TheAnswersOfTwoControllersMergeIntoTheNewestAndTheWorst) {
  ActivityTable other_table;
  send_activity(table, "a", make_activity(100, 9000));
  send_activity(table, "b", make_activity(150, 500));
  now += 1s;
  send_activity(other_table, "a", make_activity(200, 300));
  std::vector<api::ActivityInfo> volumes =
      api::merge_activity(
          {table.describe_cluster(get_context()), other_table.describe_cluster(get_context())})
          .volumes;
  keep_highest(volumes, api::ActivityOrder::kIops, 5);
  ASSERT_EQ(volumes.size(), 2);
  EXPECT_EQ(volumes[0].current.value().iops, 200);
  EXPECT_EQ(volumes[0].worst.value().read_p99_us, 9000);
  keep_highest(volumes, api::ActivityOrder::kP99, 1);
  EXPECT_THAT(volumes, testing::ElementsAre(testing::Field(&api::ActivityInfo::name, "b")));
}

TEST(BottleneckTest, NamesTheLargestPart) {
  const auto find = [](const StageTimes& times, std::uint64_t bytes = 0) {
    return api::summarize_interval({.duration_us = 1'000'000,
                                    .request_count = 1,
                                    .transferred_bytes = bytes,
                                    .times = times},
                                   {.limit_iops = 2, .limit_bytes_per_second = 1000})
        .bottleneck;
  };
  EXPECT_EQ(find({.own_cap_us = 9, .media_us = 8}), Bottleneck::kIopsCap);
  EXPECT_EQ(find({.own_cap_us = 9, .media_us = 8}, 1000), Bottleneck::kBandwidthCap);
  EXPECT_EQ(find({.network_us = 7, .media_us = 8}), Bottleneck::kMedia);
  EXPECT_EQ(find({.shard_queue_us = 7, .failover_us = 8}), Bottleneck::kFailover);
  EXPECT_EQ(find({.client_queue_us = 90, .shard_queue_us = 1, .media_us = 8}),
            Bottleneck::kClientQueue);
  EXPECT_EQ(find({.client_queue_us = 90, .shard_queue_us = 9, .media_us = 8}),
            Bottleneck::kShardQueue);
  EXPECT_EQ(api::summarize_interval({.pending_request_count = 1}, {}).bottleneck,
            Bottleneck::kStalled);
}

}  // namespace
}  // namespace keel::controller
