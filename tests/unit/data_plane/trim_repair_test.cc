// A replica repairs lost map pages whose blocks were trimmed one by one.

#include <gtest/gtest.h>

#include "simulation/world/map_pages.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint64_t kTrimCount = 2000;
constexpr std::uint64_t kRecoveryIops = 1000;

TEST(TrimRepairTest, EachTrimCountsAsABlockOfTheRecoveryBudget) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  for (std::uint64_t index = 0; index < kTrimCount; ++index) {
    // A replica stores trims only in a leaf that has had data.
    if (index % 16 == 0) client.run(Operation::kWrite, index * kChunkBytes, kBlockBytes, 1);
    client.run(Operation::kTrim, index * kChunkBytes, kBlockBytes);
  }
  cluster.loop.run_for(40s);
  cluster.kill_node(0);
  for (const std::uint64_t page : simulation::list_map_pages(cluster.images[0]))
    cluster.images[0].flip_bit(page, 70);
  cluster.start_node(0);
  shard::Shard& shard = *cluster.get_node(0).shard;
  shard.set_recovery_budget({kRecoveryIops, kRecoveryIops});
  const auto is_corrupt = [&] {
    shard::MemberSurvey survey;
    shard.advance_survey(survey, SIZE_MAX);
    return !survey.corrupt_member_ids.empty();
  };
  ASSERT_TRUE(cluster.loop.run_until(is_corrupt, 100s));

  const TimePoint start_time = cluster.loop.get_time();
  // Without a controller, only a reply tells an idle holder.
  client.run(Operation::kWrite, 900 << 20, kBlockBytes, 2);
  ASSERT_TRUE(cluster.loop.run_until(std::not_fn(is_corrupt), 20s));
  EXPECT_GE((cluster.loop.get_time() - start_time) * kRecoveryIops / 1s, kTrimCount);
  client.wait_until_clean();
  cluster.kill_node(1);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, 0, 16 * kChunkBytes, 9).bytes, 0));
}

}  // namespace
}  // namespace keel::data_plane_test
