#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/metering/usage_report.h"
#include "control_plane/controller/logic/volumes/volume_update.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using testing::Contains;
using testing::HasSubstr;

api::CreateVolumeRequest make_large_request(const std::string& name) {
  return {.name = name, .size_bytes = 16 * kGiB, .reservation_iops = 0, .stripe_count = 1};
}

class ConversionTest : public PlannerTest {
 protected:
  void set_copy_count(std::uint32_t copy_count, const std::string& name = "a") {
    const api::UpdateVolumeRequest request{
        .name = name, .request_id = std::to_string(random()), .copy_count = copy_count};
    execute_plan([&](const Context& context) { return plan_update(context, request); });
  }
  void convert_volume(std::uint32_t copy_count) {
    set_copy_count(copy_count);
    repair_until([&] { return !state.get_volume("a").pending_copy_count; });
  }
  api::VolumeInfo describe_first_volume() {
    return describe_volume(get_context(), state.get_volume("a"));
  }
  std::uint64_t sum_booked_bytes() { return get_status().booked_bytes; }
};

TEST_F(ConversionTest, BothDirectionsEndWithTheBookingsOfANewVolume) {
  add_nodes(5);
  create_small_volume("a");
  const std::uint64_t two_copy_bytes = sum_booked_bytes();
  convert_volume(3);
  EXPECT_EQ(get_stripe().members.size(), 5);
  EXPECT_EQ(describe_first_volume().copy_count, 3);
  EXPECT_NEAR(sum_booked_bytes(), two_copy_bytes * 5.0 / 3, kGiB / 100.0);
  convert_volume(2);
  EXPECT_EQ(get_stripe().members.size(), 3);
  EXPECT_EQ(sum_booked_bytes(), two_copy_bytes);
}

TEST_F(ConversionTest, ThirdCopyIsReportedAndBilledOnlyOnceEveryStripeHasIt) {
  add_nodes(7);
  create_small_volume("a", 8);
  set_copy_count(3);
  run_planner();
  EXPECT_EQ(describe_first_volume().copy_count, 2);
  EXPECT_EQ(describe_first_volume().pending_copy_count, 3);
  EXPECT_TRUE(describe_first_volume().is_update_pending);
  EXPECT_EQ(get_status().moving_member_count, 8);
  EXPECT_TRUE(get_status().is_healthy);
  const auto meter_tenant = [&] {
    return list_metered_tenants(get_context(), api::TenantScope::kOne).at(0);
  };
  EXPECT_EQ(meter_tenant().three_copy_size_bytes, 0);
  convert_volume(3);
  EXPECT_EQ(meter_tenant().size_bytes, kGiB);
  EXPECT_EQ(meter_tenant().three_copy_size_bytes, kGiB);
}

TEST_F(ConversionTest, TooFewFailureDomainsAreRefused) {
  add_nodes(4);
  create_small_volume("a");
  EXPECT_ERROR(set_copy_count(3), kInsufficientCapacity, "needs 5 failure domains");
  EXPECT_ERROR(set_copy_count(4), kInvalidArgument, "expected 2 to 3");
}

TEST_F(ConversionTest, FullClusterRefusesAThirdCopy) {
  add_nodes(5);
  create_volume(make_large_request("a"));
  fill_cluster(make_large_request("b"));
  EXPECT_ERROR(set_copy_count(3), kInsufficientCapacity, "copy_count=3 needs");
}

TEST_F(ConversionTest, StatusNamesWhatAnAcceptedConversionWaitsFor) {
  add_nodes(5);
  create_volume(make_large_request("a"));
  set_copy_count(3);
  fill_cluster(make_large_request("b"));
  run_planner(2s);
  EXPECT_FALSE(get_stripe().candidate.has_value());
  EXPECT_THAT(get_status().problems, Contains(HasSubstr("conversion to three copies waits for")));
  expect_bookings_within_capacity();
}

TEST_F(ConversionTest, ReversalCancelsTheCandidateAtOnce) {
  add_nodes(5);
  create_small_volume("a");
  set_copy_count(3);
  run_planner();
  ASSERT_TRUE(get_stripe().is_adding_copy());
  set_copy_count(2);
  EXPECT_FALSE(get_stripe().candidate.has_value());
  EXPECT_FALSE(describe_first_volume().is_update_pending);
}

TEST_F(ConversionTest, LostReplicaIsRebuiltBeforeTheThirdIsAdded) {
  add_nodes(6);
  create_small_volume("a");
  set_copy_count(3);
  run_planner();
  wipe_node(get_node_index(get_stripe().members[0].store_id));
  run_planner(2s);
  EXPECT_TRUE(get_stripe().is_replacing(0));
  convert_volume(3);
}

TEST_F(ConversionTest, ThreeCopiesCountOneAndAHalfTimesAgainstAQuota) {
  add_nodes(5);
  execute_plan([&](const Context& context) {
    return plan_tenant_update(context, {.name = api::kDefaultTenant,
                                        .quota = {.size_bytes = 5 * kGiB / 2},
                                        .request_id = "quota"});
  });
  create_small_volume("a");
  create_small_volume("b");
  set_copy_count(3);
  EXPECT_EQ(state.get_tenant_usage(api::kDefaultTenant).size_bytes, 5 * kGiB / 2);
  EXPECT_ERROR(set_copy_count(3, "b"), kInsufficientCapacity, "quota of size_bytes");
  set_copy_count(2);
  set_copy_count(3, "b");
}

TEST_F(ConversionTest, TenantConvertsOnlyToItsTiersCount) {
  add_nodes(5);
  create_small_volume("a");
  Context context = get_context();
  context.may_override_rates = false;
  EXPECT_ERROR(plan_update(context, {.name = "a", .request_id = "1", .copy_count = 3}),
               kPermissionDenied, "choose another tier");
}

TEST_F(ConversionTest, ThreeCopyReservableIopsPredictTheAdmission) {
  add_nodes(4);
  EXPECT_EQ(get_status().three_copy_reservable_iops, 0);
  add_nodes(8);
  const std::uint64_t reservable_iops = get_status().three_copy_reservable_iops;
  fill_cluster({.name = "v",
                .size_bytes = kGiB,
                .reservation_iops = 3000,
                .stripe_count = 2,
                .copy_count = 3});
  EXPECT_NEAR(get_status().reserved_iops, reservable_iops, 0.1 * reservable_iops);
}

}  // namespace
}  // namespace keel::controller
