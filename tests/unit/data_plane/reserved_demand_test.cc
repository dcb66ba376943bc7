#include "data_plane/shard/reserved_demand.h"

#include <gtest/gtest.h>

namespace keel::shard {
namespace {

TEST(ReservedDemandTest, OnlyABackloggedMemberDemandsMoreThanItGets) {
  const std::vector<MemberActivity> activities{
      {MemberId{1}, 10'000, 9000, 10'000, 60s},    // Held to half of its reservation.
      {MemberId{2}, 10'000, 2000, 4000, 100ms},    // Offers less than its reservation.
      {MemberId{3}, 1000, 50'000, 100'000, 60s}};  // Gets more than its reservation.
  const ReservedDemand demand = estimate_demand(activities, 2s);
  EXPECT_EQ(
      demand.busiest_members,
      (std::vector<MemberDemand>{{MemberId{1}, 9000}, {MemberId{2}, 1000}, {MemberId{3}, 500}}));
  EXPECT_EQ(demand.demand_iops, 10'500);
  EXPECT_EQ(demand.unmet_iops, 4500);
  EXPECT_EQ(demand.served_iops, 30'500);
}

}  // namespace
}  // namespace keel::shard
