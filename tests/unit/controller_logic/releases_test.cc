#include "control_plane/controller/logic/monitoring/releases.h"

#include "control_plane/controller/logic/leases/attachments.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class ReleasesTest : public LogicTest {
 protected:
  ReleasesTest() {
    add_nodes(3);
    create_small_volume("a");
  }

  std::vector<Daemon> list_daemons() { return list_nodes_and_holders(get_context()); }
  Transaction plan(const api::UpgradeRequest& request = {}) {
    return plan_upgrade(state, list_daemons(), request);
  }
  void restart_with_release(std::size_t node_index, const Release& release) {
    nodes[node_index].release = release;
    restart_node(node_index);
    send_heartbeat(node_index);
  }
  void set_level(FeatureLevel level) {
    ASSERT_TRUE(
        commit_transaction({state.make_write(kFeatureLevelKey, FeatureLevelRecord{level})}));
  }

  const Release current = get_release();
  const FeatureLevel next_level = current.highest_level + 1;
  const Release next{"99.0", current.lowest_level, next_level};
};

TEST_F(ReleasesTest, HolderCountsOnceAndOnlyWhileItIsAttached) {
  create_small_volume("b");
  restart_with_release(0, next);
  const wire::Lease lease = attach_volume(api::AttachRequest{"a", "agent@first/1"});
  attach_volume(api::AttachRequest{"b", lease.holder});
  attach_volume(
      {.volume_name = "a", .holder = "agent@second/1", .is_standby = true, .release = next});
  EXPECT_THAT(count_releases(list_daemons()),
              ElementsAre(FieldsAre(current, 0, 2, 1), FieldsAre(next, 0, 1, 1)));

  execute_plan([&](const Context& context) { return plan_release(context.state, "first"); });
  EXPECT_THAT(count_releases(list_daemons()),
              ElementsAre(FieldsAre(current, 0, 2, 0), FieldsAre(next, 0, 1, 1)));
}

TEST_F(ReleasesTest, RestartedHolderReplacesItsRelease) {
  const wire::Lease lease = attach_volume();
  attach_volume({.volume_name = "a",
                 .holder = lease.holder,
                 .expected_lease_epoch = lease.lease_epoch,
                 .release = next});
  EXPECT_THAT(count_releases(list_daemons()),
              ElementsAre(FieldsAre(current, 0, 3, 0), FieldsAre(next, 0, 0, 1)));
}

TEST_F(ReleasesTest, UpgradeNamesEachDaemonThatIsTooOld) {
  set_level(current.highest_level);
  EXPECT_TRUE(plan().empty());
  attach_volume();
  restart_with_release(0, next);
  restart_with_release(1, next);
  silent_nodes.insert(2);
  advance_time(policy.node_timeout);

  const std::string holder = fmt::format("holder \"host\" ({});", current.version);
  EXPECT_ERROR(
      plan(), kConflict,
      fmt::format("by node \"{}\" ({}, down), {}", nodes[2].node_name, current.version, holder));
  EXPECT_ERROR(plan({.ignores_down_daemons = true}), kConflict, "by " + holder);
}

TEST_F(ReleasesTest, UpgradeNeedsTheControllerThatServesIt) {
  for (std::size_t index = 0; index < nodes.size(); ++index) restart_with_release(index, next);
  EXPECT_ERROR(plan(), kInvalidArgument, "this controller runs Keel " + current.version);
}

TEST_F(ReleasesTest, RaisedLevelReachesNodesRefusesEarlierReleasesAndStays) {
  restart_with_release(0, next);
  set_level(next_level);
  EXPECT_EQ(send_heartbeat(0).stores.at(0).feature_level, next_level);
  EXPECT_ERROR(send_heartbeat(1), kInvalidArgument, "install a later release");
  EXPECT_ERROR(attach_volume(), kInvalidArgument, "install a later release");
  EXPECT_ERROR(plan({.feature_level = current.highest_level}), kInvalidArgument, "lowered");
}

TEST_F(ReleasesTest, ReleaseThatSkipsTheLevelIsRefused) {
  EXPECT_ERROR(restart_with_release(0, {"99.0", next_level, next_level}), kInvalidArgument,
               "run `keel cluster upgrade` first");
}

TEST_F(ReleasesTest, RestoredAttachmentSupportsOnlyThePresentLevel) {
  attach_volume();
  VolumeRecord volume = state.get_volume("a");
  volume.lease.holder_releases.clear();
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  set_level(7);
  EXPECT_EQ(list_daemons().back().release, (Release{"unknown", 7, 7}));
}

}  // namespace
}  // namespace keel::controller
