#include "control_plane/controller/logic/access/assignments.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

constexpr std::uint32_t kStoresPerHost = 8;

class HostLocalityTest : public PlannerTest {
 protected:
  void SetUp() override {
    policy.stores_per_host = kStoresPerHost;
    add_nodes(40);
  }

  void create_volumes(const std::string& host_name, unsigned volume_count) {
    while (volume_count-- > 0) {
      create_volume({.name = std::to_string(random()),
                     .size_bytes = kGiB,
                     .stripe_count = 4,
                     .host_name = host_name});
    }
  }
  void assign_volume(const std::string& name, const std::string& host_name) {
    const api::AssignmentRequest request{state.get_volume(name).volume_id, host_name, host_name};
    execute_plan([&](const Context& context) { return plan_assignment(context, request, true); });
  }

  // Reads the records, and checks that the index agrees.
  std::set<StoreId> list_host_stores(const std::string& host_name) const {
    std::set<StoreId> store_ids;
    for (const VolumeRecord* volume : list_assigned_volumes(state, host_name)) {
      expect_distinct_domains(*volume);
      for (const StripeRecord& stripe : volume->stripes)
        for (const Member& member : stripe.members) store_ids.insert(member.store_id);
    }
    EXPECT_EQ(state.list_host_stores(host_name).member_counts.size(), store_ids.size());
    return store_ids;
  }
};

TEST_F(HostLocalityTest, EachHostUsesFewStoresAndAllHostsUseAll) {
  std::set<StoreId> used_store_ids;
  for (const std::string host_name : {"a", "b", "c", "d", "e", "f", "g", "h"}) {
    create_volumes(host_name, 10);
    EXPECT_EQ(list_host_stores(host_name).size(), kStoresPerHost);
    used_store_ids.merge(list_host_stores(host_name));
  }
  EXPECT_EQ(used_store_ids.size(), nodes.size());
}

TEST_F(HostLocalityTest, HostWithManyMembersGetsMoreStores) {
  create_volumes("host", 200);
  EXPECT_GT(list_host_stores("host").size(), 2 * kStoresPerHost);
}

TEST_F(HostLocalityTest, HostCanBookTheWholeCluster) {
  fill_cluster({.name = "a", .size_bytes = 100 * kGiB, .stripe_count = 1, .host_name = "host"});
  EXPECT_EQ(list_host_stores("host").size(), nodes.size());
}

TEST_F(HostLocalityTest, AssignmentRelocatesAVolumeThatWasNeverAttached) {
  create_volumes("host", 1);
  const std::set<StoreId> store_ids = list_host_stores("host");
  create_small_volume("a", 8);
  const Transaction attach =
      plan_attach(get_context(), {.volume_name = "a", .holder = "host", .request_id = "attach"});
  assign_volume("a", "host");
  EXPECT_EQ(list_host_stores("host"), store_ids);
  EXPECT_FALSE(commit_transaction(attach));
}

TEST_F(HostLocalityTest, AssignmentKeepsTheMembersOfAVolumeThatWasAttached) {
  create_volumes("host", 1);
  create_small_volume("a");
  detach_volume(make_clean_report(attach_volume(), 1));
  const auto members = get_stripe().members;
  assign_volume("a", "host");
  EXPECT_EQ(get_stripe().members, members);
  EXPECT_THAT(list_host_stores("host"), testing::Contains(members[0].store_id));
}

TEST_F(HostLocalityTest, RebuildReplacesTheLostStoreWithOneOther) {
  create_volumes("host", 10);
  const StoreId lost_store_id = *list_host_stores("host").begin();
  wipe_node(get_node_index(lost_store_id));
  repair_until([&] { return state.get_store(lost_store_id).members.empty(); });
  EXPECT_EQ(list_host_stores("host").size(), kStoresPerHost);
}

TEST_F(HostLocalityTest, RebalancerDoesNotSpreadTheOnlyHost) {
  create_volumes("host", 10);
  run_planner(1min);
  EXPECT_EQ(get_status().moving_member_count, 0);
}

}  // namespace
}  // namespace keel::controller
