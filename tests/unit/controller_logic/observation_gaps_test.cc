#include "control_plane/controller/logic/repair/replacement.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

using ObservationGapsTest = LogicTest;

TEST_F(ObservationGapsTest, OverloadDoesNotCountAsSilenceAndKeepsTheEarlierSilence) {
  add_nodes(3);
  const auto is_replaced = [&](std::size_t index) {
    return get_urgency(get_context(), state.get_store(nodes[index].stores[0].store_id)) ==
           Urgency::kLoss;
  };
  silent_nodes = {0};
  advance_time(policy.replacement_timeout - 10s);
  const TimePoint start_time = now;
  for (int count = 0; count < 60; ++count) state.add_observation_gap(start_time, now += 1min);
  EXPECT_THAT(get_status().problems,
              testing::ElementsAre("node \"node-0\" is down", testing::HasSubstr("too slow"),
                                   testing::HasSubstr("too slow")));
  EXPECT_FALSE(is_replaced(0) || is_replaced(1));
  advance_time(10s);
  EXPECT_TRUE(is_replaced(0));
  EXPECT_FALSE(is_replaced(1));
}

TEST_F(ObservationGapsTest, InterruptionsPauseTheReplacementTimeout) {
  add_nodes(3);
  const auto is_replaced = [&] {
    return get_urgency(get_context(), state.get_store(nodes[0].stores[0].store_id)) ==
           Urgency::kLoss;
  };
  silent_nodes = {0};
  for (const Duration duration :
       {policy.replacement_timeout / 2, policy.replacement_timeout / 2 - 1s}) {
    advance_time(duration);
    EXPECT_FALSE(is_replaced());
    const TimePoint start_time = std::exchange(now, now + 1h);
    state.resume_observation(start_time, now);
  }
  advance_time(policy.node_timeout - 1s);
  EXPECT_FALSE(is_replaced());
  advance_time(1s);
  EXPECT_TRUE(is_replaced());
}

}  // namespace
}  // namespace keel::controller
