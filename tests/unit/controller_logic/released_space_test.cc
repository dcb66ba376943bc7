#include "control_plane/controller/logic/placement/capacity.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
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
    store_id = get_stripe("large").members[0].store_id;
    advance_time(1s);
    execute_deletion([&](const Context& context) { return plan_delete(context, volume_id); });
    advance_time(10s);
  }

  // Keeps the records that the deletion writes, apart from volumes.
  void execute_deletion(const std::function<Transaction(const Context&)>& plan) {
    execute_plan([&](const Context& context) {
      Transaction transaction = plan(context);
      for (const Write& write : transaction)
        if (write.key.starts_with(kDeletionsKeyPrefix)) deletions[write.key] = write.record;
      return transaction;
    });
  }

  void restart_controller() {
    ClusterState loaded;
    for (const auto& [key, record] : deletions)
      loaded.load_record(key, state.get_key_revision(key), record);
    for (const auto& [name, node] : state.get_nodes()) {
      const Write write = state.make_write(node.record);
      loaded.load_record(write.key, write.expected_revision, write.record);
    }
    loaded.finish_snapshot(state.get_revision(), now);
    state = loaded;
  }

  void confirm_deletions() {
    api::StoreHeartbeat& store = nodes[get_node_index(store_id)].stores[0];
    store.reconciled_revision =
        send_new_report(get_node_index(store_id)).stores[0].members->revision;
    silent_nodes.clear();
    advance_time(3s);
  }

  std::uint64_t get_withheld_bytes() const {
    return state.get_store(store_id).released_space.get_bytes(now);
  }

  StoreId store_id{};
  std::map<std::string, Record> deletions;
};

TEST_F(ReleasedSpaceTest, SpaceIsWithheldWhileItsNodeIsSilent) {
  EXPECT_GE(get_withheld_bytes(), 600 * kGiB);
}

TEST_F(ReleasedSpaceTest, SpaceIsWithheldAfterARestartOfTheController) {
  const std::uint64_t withheld_bytes = get_withheld_bytes();
  restart_controller();
  EXPECT_GE(get_withheld_bytes(), 600 * kGiB);
  EXPECT_EQ(get_withheld_bytes(), withheld_bytes);
  confirm_deletions();
  EXPECT_EQ(get_withheld_bytes(), 0);
}

TEST_F(ReleasedSpaceTest, ConfirmedDeletionIsNotWithheldAgainAfterARestart) {
  confirm_deletions();
  restart_controller();
  EXPECT_EQ(get_withheld_bytes(), 0);
}

TEST_F(ReleasedSpaceTest, DeletionOfASnapshotIsRecordedToo) {
  confirm_deletions();
  const VolumeId volume_id = create_small_volume("a").volume_id;
  store_id = get_stripe().members[0].store_id;
  execute_plan([&](const Context& context) {
    return plan_snapshot_creation(context, {"a", "snapshot", "request"}, 0);
  });
  execute_deletion([&](const Context& context) {
    return plan_snapshot_deletion(context, volume_id, SnapshotId{1});
  });
  restart_controller();
  EXPECT_GE(get_withheld_bytes(), kGiB);
}

class ReleasedFailoverSpaceTest : public LogicTest {
 protected:
  ReleasedFailoverSpaceTest() { add_nodes(3); }

  // Each store books the whole size: two thirds for replicas, and one for a witness's failover.
  VolumeId create_striped_volume(const std::string& name, std::uint64_t size_bytes) {
    return create_volume({.name = name, .size_bytes = size_bytes, .stripe_count = 3}).volume_id;
  }
};

TEST_F(ReleasedFailoverSpaceTest, AdmissionCountsWhatWitnessesHoldOrMayNeed) {
  const std::uint64_t bookable_bytes =
      get_bookable_bytes(policy, state.get_store(nodes[0].stores[0].store_id));
  const std::uint64_t size_bytes = bookable_bytes * 55 / 100 / kGiB * kGiB;
  const VolumeId volume_id = create_striped_volume("old", size_bytes);
  execute_plan([&](const Context& context) { return plan_delete(context, volume_id); });
  EXPECT_ERROR(create_striped_volume("new", size_bytes), kBusy, "still freeing");
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].stores[0].reconciled_revision =
        send_heartbeat(index).stores[0].members.value().revision;
  }
  advance_time(1s + ReleasedSpace::kReclaimTime);
  create_striped_volume("new", size_bytes);
}

}  // namespace
}  // namespace keel::controller
