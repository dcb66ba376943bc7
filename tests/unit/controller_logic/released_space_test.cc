#include "support/known_issue.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

class ReleasedSpaceTest : public LogicTest {
 protected:
  // A replica's node reaches no controller, and then a large volume is deleted.
  ReleasedSpaceTest() {
    add_nodes(3);
    const VolumeId volume_id =
        create_volume({.name = "large", .size_bytes = 600 * kGiB, .stripe_count = 1}).volume_id;
    silent_nodes = {get_node_index(get_stripe("large").members[0].store_id)};
    advance_time(1s);
    execute_plan([&](const Context& context) { return plan_delete(context, volume_id); });
    advance_time(10s);
  }

  std::uint64_t get_withheld_bytes() const {
    const StoreId store_id = nodes[*silent_nodes.begin()].stores[0].store_id;
    return state.get_store(store_id).released_space.get_bytes(now);
  }
};

TEST_F(ReleasedSpaceTest, SpaceIsWithheldWhileItsNodeIsSilent) {
  EXPECT_GE(get_withheld_bytes(), 600 * kGiB);
}

TEST_F(ReleasedSpaceTest, SpaceIsWithheldAfterARestartOfTheController) {
  ClusterState loaded;
  for (const auto& [name, node] : state.get_nodes()) {
    const Write write = state.make_write(node.record);
    loaded.load_record(write.key, write.expected_revision, write.record);
  }
  loaded.finish_snapshot(state.get_revision(), now);
  state = loaded;
  test::expect_known_issue([&] { EXPECT_GE(get_withheld_bytes(), 600 * kGiB); });
}

}  // namespace
}  // namespace keel::controller
