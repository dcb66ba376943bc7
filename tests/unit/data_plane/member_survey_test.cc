#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

TEST(MemberSurveyTest, StepsVisitEachMemberOnce) {
  constexpr std::uint32_t kStripeCount = 9;  // Each node has 6 replicas and 3 witnesses.
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(kStripeCount)};
  client.run(Operation::kWrite, 0, kStripeCount * kChunkBytes, 1);
  shard::Shard& shard = *cluster.get_node(0).shard;

  shard::MemberSurvey survey;
  int step_count = 0;
  for (; !survey.is_complete; ++step_count) shard.advance_survey(survey, 2);
  EXPECT_EQ(step_count, 5);
  EXPECT_EQ(survey.replica_sizes.size(), 6);
  EXPECT_EQ(survey.sizes.replica_bytes, 6 * kChunkBytes);
  EXPECT_EQ(survey.activities.size(), 6);

  shard::MemberSurvey next_survey;
  shard.advance_survey(next_survey, SIZE_MAX);
  EXPECT_EQ(next_survey.sizes.replica_bytes, survey.sizes.replica_bytes);
  EXPECT_TRUE(next_survey.activities.empty());
}

}  // namespace
}  // namespace keel::data_plane_test
