#include "agent/core_balancer.h"

#include <gtest/gtest.h>

namespace keel::agent {
namespace {

TEST(CoreBalancerTest, BalancesLargeReservationsByTheirSumAndSmallOnesByCount) {
  CoreBalancer balancer(2);
  const auto add_volume = [&](std::uint64_t reservation_iops) {
    const std::size_t core_index = balancer.select_core(reservation_iops);
    balancer.add_volume(core_index, reservation_iops);
    return core_index;
  };
  EXPECT_EQ(add_volume(30'000), 0);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(add_volume(8000), 1);
  for (const std::size_t expected_index : {0, 0, 0, 1}) EXPECT_EQ(add_volume(250), expected_index);

  balancer.remove_volume(0, 30'000);
  EXPECT_EQ(balancer.get_reserved_iops(0), 750);
  EXPECT_EQ(add_volume(8000), 0);
}

}  // namespace
}  // namespace keel::agent
