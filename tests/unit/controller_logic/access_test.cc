#include <deque>

#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/access/tokens.h"
#include "control_plane/controller/logic/access/volume_keys.h"
#include "control_plane/controller/logic/volumes/volume_update.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

// A transaction that is planned early and committed late stands for another controller.
class AccessTest : public LogicTest {
 protected:
  void SetUp() override {
    add_nodes(4);
    execute_plan([](const Context& context) {
      return plan_tenant_creation(context, {"acme", {.size_bytes = 3 * kGiB}, "creation"});
    });
  }

  Context get_acme_context() { return get_context().with_tenant("acme"); }
  Transaction plan_volume(const std::string& name, std::uint64_t size_bytes = kGiB) {
    return plan_create(get_acme_context(),
                       {.name = name, .size_bytes = size_bytes, .request_id = name});
  }
  Transaction plan_resize(const std::string& name, std::uint64_t size_bytes) {
    return plan_update(get_acme_context(),
                       {.name = name, .size_bytes = size_bytes, .request_id = "resize"});
  }
  void set_quota(const api::Quota& quota) {
    ASSERT_TRUE(commit_transaction(plan_tenant_update(get_context(), {"acme", quota, "update"})));
  }

  void set_cluster_keys(std::initializer_list<std::string> secrets) {
    cluster_keys = std::make_shared<security::ClusterKeys>(secrets);
  }
  void rotate_key() {
    execute_plan([](const Context& context) {
      return plan_key_rotation(context, find_volumes_to_rewrap(context));
    });
  }

  const api::TokenInfo token{"name", {1}, {api::Role::kTenant}, "acme"};
};

TEST_F(AccessTest, OnlyOneOfTwoConcurrentIncreasesCommits) {
  ASSERT_TRUE(commit_transaction(plan_volume("a")));
  const Transaction creation = plan_volume("b", 2 * kGiB);
  ASSERT_TRUE(commit_transaction(plan_resize("a", 2 * kGiB)));
  EXPECT_FALSE(commit_transaction(creation));
  EXPECT_ERROR(plan_volume("b", 2 * kGiB), kInsufficientCapacity, "quota of size_bytes");
}

TEST_F(AccessTest, LowerQuotaStopsAPlannedCreationButNoOtherChange) {
  ASSERT_TRUE(commit_transaction(plan_volume("a")));
  const Transaction creation = plan_volume("b");
  set_quota({.volume_count = 0, .size_bytes = 0});
  EXPECT_FALSE(commit_transaction(creation));
  EXPECT_TRUE(commit_transaction(
      plan_update(get_acme_context(), {.name = "a", .reservation_iops = 300, .request_id = "1"})));
}

TEST_F(AccessTest, BatchCountsItsOwnCreationsByTenant) {
  std::deque<Creation> creations;
  std::vector<Creation*> batch;
  for (const auto& [name, size_bytes] : {std::pair{"a", 2 * kGiB}, {"b", 2 * kGiB}, {"c", kGiB}}) {
    for (const char* tenant : {"acme", api::kDefaultTenant}) {
      creations.push_back({{.name = name, .size_bytes = size_bytes, .request_id = name}, tenant});
      batch.push_back(&creations.back());
    }
  }
  execute_plan([&](const Context& context) { return plan_creations(context, batch); });
  for (const Creation& creation : creations)
    EXPECT_EQ(creation.refusal.has_value(),
              creation.tenant == "acme" && creation.request.name == "b");
  EXPECT_EQ(state.get_tenant_usage("acme").size_bytes, 3 * kGiB);
}

TEST_F(AccessTest, RequestIdOfADeletedVolumeBelongsToItsTenant) {
  const VolumeId volume_id =
      create_volume({.name = "a", .size_bytes = kGiB, .request_id = "a"}).volume_id;
  ASSERT_TRUE(commit_transaction(plan_delete(get_context(), volume_id)));
  EXPECT_TRUE(commit_transaction(plan_volume("a")));
}

TEST_F(AccessTest, DeletedTenantGetsNoPlannedVolumeOrToken) {
  const std::array transactions{plan_volume("a"), plan_token_creation(get_context(), {}, token)};
  ASSERT_TRUE(commit_transaction(plan_tenant_deletion(get_context(), "acme")));
  for (const Transaction& transaction : transactions) EXPECT_FALSE(commit_transaction(transaction));
  EXPECT_ERROR(plan_volume("a"), kNotFound, "tenant \"acme\"");
  EXPECT_ERROR(plan_token_creation(get_context(), {}, token), kNotFound, "tenant \"acme\"");
}

// The caller's token is checked when a revocation is planned, so the second must be planned again.
TEST_F(AccessTest, ConcurrentRevocationsConflict) {
  const api::TokenInfo first{"first", {1}, {api::Role::kAdmin}};
  const api::TokenInfo second{"second", {2}, {api::Role::kAdmin}};
  const ConfiguredTokens configured{{first.sha256, first}, {second.sha256, second}};
  const Transaction revocation = plan_token_revocation(get_context(), configured, first.sha256);
  ASSERT_TRUE(commit_transaction(plan_token_revocation(get_context(), configured, second.sha256)));
  EXPECT_FALSE(commit_transaction(revocation));
}

TEST_F(AccessTest, TenantTokenHasItsTenantAndNoOtherRole) {
  api::TokenInfo invalid_token = token;
  invalid_token.roles.push_back(api::Role::kHost);
  EXPECT_ERROR(plan_token_creation(get_context(), {}, invalid_token), kInvalidArgument, "excludes");
  invalid_token.tenant.reset();
  EXPECT_ERROR(plan_token_creation(get_context(), {}, invalid_token), kInvalidArgument,
               "names a tenant");
}

TEST_F(AccessTest, RotationKeepsVolumeKeysAndLeavesNoneUnderTheOldClusterKey) {
  set_cluster_keys({"old", "new"});
  for (unsigned index = 0; index < 2 * kTransactionVolumeCountMax; ++index)
    create_volume({.name = std::to_string(index), .size_bytes = 512, .reservation_iops = 0});
  EXPECT_EQ(state.get_volume("99").volume_key.cluster_key_id, cluster_keys->get_oldest_id());
  const wire::VolumeKey volume_key = attach_volume("99").volume_key;
  const Transaction creation = plan_volume("late");

  rotate_key();
  EXPECT_FALSE(commit_transaction(creation));
  ASSERT_TRUE(commit_transaction(plan_volume("late")));
  EXPECT_EQ(describe_key_rotation(get_context()).remaining_volume_count, 0);
  set_cluster_keys({"new"});
  EXPECT_EQ(build_lease(get_context(), state.get_volume("99")).volume_key, volume_key);
}

TEST_F(AccessTest, ControllerWithAnOutdatedKeyFileChangesNothing) {
  set_cluster_keys({"old", "new"});
  rotate_key();
  create_small_volume("a");
  set_cluster_keys({"old"});
  EXPECT_ERROR(plan_key_rotation(get_context(), {}), kUnavailable, "lacks the cluster key");
  EXPECT_ERROR(attach_volume(), kUnavailable, "lacks the cluster key");
  EXPECT_ERROR(plan_volume("b"), kUnavailable, "lacks the cluster key");
  EXPECT_EQ(state.get_volume("a").lease.epoch, LeaseEpoch{});
}

TEST_F(AccessTest, ControllerWithAnotherClustersKeyFileCreatesNoVolume) {
  create_small_volume("a");
  set_cluster_keys({"other"});
  EXPECT_ERROR(plan_volume("b"), kUnavailable, "lacks the cluster key");
}

}  // namespace
}  // namespace keel::controller
