// Schedules with three replicas and two witnesses. The random runs cover the rest.

#include <gmock/gmock.h>

#include "control_plane/controller/logic/repair/salvage.h"
#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

class ThreeCopiesTest : public ScriptFixture {
 protected:
  ThreeCopiesTest() : ScriptFixture({.layout = kThreeCopies}) {
    wait_until([&] { return first_.is_clean() && get_stripe().is_clean; });
  }

  void crash_slots(SlotSet slots) {
    for (const std::uint32_t slot : slots) get_slot_node(slot).crash(CrashKind::kPowerLoss);
  }
  void start_slots(SlotSet slots) {
    for (const std::uint32_t slot : slots) get_slot_node(slot).start();
  }
  void wait_for_exclusion(SlotSet slots) {
    wait_until([&] { return get_stripe().is_available && get_stripe().excluded_slots == slots; });
  }
  // H1 writes x, and all machines lose power. The disks in `slots` lose that write.
  ContentId lose_power_and_last_write(SlotSet slots) {
    cluster_.set_controller_available(false);
    cluster_.run_for(1s);
    std::map<std::uint32_t, DiskImage> images;
    for (const std::uint32_t slot : slots)
      images.emplace(slot, get_slot_node(slot).draw_crash_image(context_.random));
    const ContentId x2 = write(first_, kX);
    h1_.crash(CrashKind::kPowerLoss);
    crash_slots(kThreeCopies.get_members());
    for (const auto& [slot, image] : images) get_slot_node(slot).replace_disk(image);
    cluster_.set_controller_available(true);
    return x2;
  }

  // Corrupts the data that the members in `slots` store during `action`.
  void corrupt_new_blocks(SlotSet slots, const std::function<void()>& action) {
    std::map<SimulatedNode*, std::vector<std::uint64_t>> old_blocks;
    for (const std::uint32_t slot : slots)
      old_blocks[&get_slot_node(slot)] = get_slot_node(slot).get_image().list_written_blocks();
    action();
    for (const auto& [node, blocks] : old_blocks) {
      node->record_bit_rot();
      DiskImage& image = node->get_image();
      for (const std::uint64_t block : image.list_written_blocks())
        if (image.has_dense_data(block) && std::ranges::count(blocks, block) == 0)
          image.flip_bit(block, 0);
    }
  }

  LeaseSession& first_ = attach(h1_);
  const ContentId x1_ = write(first_, kX);
};

class TwoLostMembersTest
    : public ThreeCopiesTest,
      public testing::WithParamInterface<std::tuple<std::uint32_t, std::uint32_t>> {};

TEST_P(TwoLostMembersTest, IoAndATakeoverContinue) {
  const auto [first_slot, distance] = GetParam();
  cluster_.set_controller_available(false);
  crash_slots({first_slot, (first_slot + distance) % kThreeCopies.get_member_count()});
  const Duration start_time = context_.loop.get_elapsed_time();
  EXPECT_EQ(read(first_, kX), x1_);
  const ContentId y1 = write(first_, kY);
  h1_.crash(CrashKind::kPowerLoss);
  cluster_.set_controller_available(true);
  LeaseSession& second = attach(h2_);
  EXPECT_EQ(read(second, kX), x1_);
  EXPECT_EQ(read(second, kY), y1);
  write(second, kX);
  EXPECT_LT(context_.loop.get_elapsed_time() - start_time, 2s);
}

INSTANTIATE_TEST_SUITE_P(AllPairs, TwoLostMembersTest,
                         testing::Combine(testing::Range(0U, 5U), testing::Values(1U, 2U)));

TEST_F(ThreeCopiesTest, SecondFailureNeedsNoSync) {
  crash_slots({0});
  const ContentId x2 = write(first_, kX);
  wait_for_exclusion({0});
  write(first_, kY);
  context_.on_probe = [](Probe probe, HostId /*host*/) { EXPECT_NE(probe, Probe::kWitnessMerge); };
  crash_slots({1});
  write(first_, kY);
  EXPECT_EQ(read(first_, kX), x2);
}

TEST_F(ThreeCopiesTest, WitnessThatReturnsJoinsTheDegradedQuorum) {
  crash_slots({0, 4});
  const ContentId x2 = write(first_, kX);
  wait_for_exclusion({0, 4});
  start_slots({4});
  wait_for_exclusion({0});

  crash_slots({2});
  write(first_, kY);
  EXPECT_EQ(read(first_, kX), x2);
}

// Otherwise only the two current replicas would have what the third has missed.
TEST_F(ThreeCopiesTest, WitnessesKeepTheirBlocksUntilAllReplicasHaveThem) {
  crash_slots({0, 1});
  const ContentId x2 = write(first_, kX);
  start_slots({1});
  wait_for_exclusion({0});
  write(first_, kY);
  write(first_, kY);
  crash_slots({1, 2});
  start_slots({0});
  EXPECT_EQ(read(first_, kX), x2);
}

TEST_F(ThreeCopiesTest, TakeoverAfterAPowerLossNeedsOnlyFourMembers) {
  const ContentId x2 = lose_power_and_last_write({0});
  start_slots({0, 3, 4});
  const PendingOutcome outcome = start_request(start_attach(h2_), Operation::kRead, kX);
  cluster_.run_for(10s);
  EXPECT_FALSE(outcome->has_value());
  start_slots({1});
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x2);
}

TEST_F(ThreeCopiesTest, TakeoverWaitsUntilBothAbsentMembersAreGivenUp) {
  h1_.crash(CrashKind::kPowerLoss);
  crash_slots({0, 1, 2});
  start_slots({0});
  const PendingOutcome outcome = start_request(start_attach(h2_), Operation::kRead, kX);
  SimulatedNode& third_replica = get_slot_node(2);
  cluster_.run_for(10s);
  cluster_.set_node_state(b_, api::NodeState::kRemoved);
  cluster_.run_for(10s);
  EXPECT_FALSE(outcome->has_value());
  cluster_.set_node_state(third_replica, api::NodeState::kRemoved);
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1_);
}

TEST_F(ThreeCopiesTest, CorruptWriteThatOneReplicaReceivedIsDroppedOnceAnotherIsGivenUp) {
  corrupt_new_blocks({0}, [&] {
    crash_slots({1, 2, 3, 4});
    start_request(first_, Operation::kWrite, kX);
    cluster_.run_for(10ms);
    h1_.crash(CrashKind::kPowerLoss);
  });
  start_slots({2, 3, 4});
  const PendingOutcome outcome = start_request(start_attach(h2_), Operation::kRead, kX);
  cluster_.run_for(10s);
  EXPECT_FALSE(outcome->has_value());
  cluster_.set_node_state(b_, api::NodeState::kRemoved);
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1_);
}

// A round of repair takes longer than a view change whose sync fails.
TEST_F(ThreeCopiesTest, WitnessSyncsFromAReplicaWithAnIrreparableBlockOverALongLink) {
  corrupt_new_blocks({0, 1, 2}, [&] {
    write(first_, kY);
    h1_.crash(CrashKind::kPowerLoss);
  });
  b_.crash(CrashKind::kKill);
  b_.wipe_disk();
  b_.start();
  for (const std::uint32_t slot : {0, 2})
    context_.network.set_host_link(get_slot_node(slot).get_host(), {.delay = 15ms});
  LeaseSession& second = attach(h2_);
  EXPECT_EQ(read(second, kX), x1_);
  const ContentId y2 = write(second, kY);
  EXPECT_EQ(read(second, kY), y2);
}

TEST_F(ThreeCopiesTest, SalvageOfAStaleReplicaKeepsTheWritesOfTheSurvivingWitness) {
  crash_slots({0});
  const ContentId x2 = write(first_, kX);
  wait_for_exclusion({0});
  h1_.crash(CrashKind::kPowerLoss);
  const std::array lost_nodes{&get_slot_node(1), &get_slot_node(2), &get_slot_node(3)};
  crash_slots({1, 2, 3});
  start_slots({0});
  cluster_.run_for(10s);
  for (const SimulatedNode* node : lost_nodes)
    cluster_.set_node_state(*node, api::NodeState::kRemoved);
  cluster_.get_control_plane().execute([&](const controller::Context& logic) {
    return controller::plan_salvage(logic, cluster_.get_record(volume_));
  });
  EXPECT_EQ(read(attach(h2_), kX), x2);
}

}  // namespace
}  // namespace keel::simulation
