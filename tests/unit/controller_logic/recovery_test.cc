#include "control_plane/controller/logic/repair/recovery.h"

#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

using test::throws_error;

class RecoverySettingsTest : public LogicTest {
 protected:
  RecoverySettingsTest() { add_nodes(3); }

  void update_settings(const api::UpdateRecoveryRequest& request) {
    execute_plan([&](const Context& context) { return plan_recovery_update(context, request); });
  }
  void reserve_iops(std::uint64_t iops) {
    create_volume({.name = "a",
                   .size_bytes = kGiB,
                   .reservation_iops = iops,
                   .limit_iops = iops,
                   .limit_bytes_per_second = kGiB,
                   .stripe_count = 1});
  }
};

TEST_F(RecoverySettingsTest, AnUpdateReachesTheNextHeartbeatAndOutlivesOtherAdmissions) {
  EXPECT_EQ(send_heartbeat(0).stores[0].recovery_budget.reservation_iops, 10'000);
  update_settings({.reservation_percent = 20});
  update_settings({.limit_percent = 40});
  reserve_iops(1000);
  const RecoveryBudget budget = send_heartbeat(0).stores[0].recovery_budget;
  EXPECT_EQ(budget.reservation_iops, 40'000);
  EXPECT_EQ(budget.limit_iops, 80'000);
}

TEST_F(RecoverySettingsTest, AReservationThatDoesNotFitIsRefusedWithTheNumbers) {
  reserve_iops(100'000);
  EXPECT_THAT([&] { update_settings({.reservation_percent = 30, .limit_percent = 50}); },
              throws_error(StatusCode::kInsufficientCapacity, "needs 60000 IOPS on shard 0"));
  update_settings({.reservation_percent = 20});
}

TEST_F(RecoverySettingsTest, AReservationMustAlsoFitOfflineStores) {
  reserve_iops(100'000);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const Endpoint endpoint = std::exchange(nodes[index].stores, {}).at(0).endpoint;
    nodes[index].offline_shards = {{.cause = api::OfflineCause::kFailed, .endpoint = endpoint}};
    send_heartbeat(index);
  }
  EXPECT_THAT([&] { update_settings({.reservation_percent = 30, .limit_percent = 50}); },
              throws_error(StatusCode::kInsufficientCapacity, "needs 60000 IOPS on shard 0"));
}

TEST_F(RecoverySettingsTest, AdmissionOfAVolumeCountsTheNewReservation) {
  update_settings({.reservation_percent = 50, .limit_percent = 50});
  EXPECT_THAT([&] { reserve_iops(70'000); },
              throws_error(StatusCode::kInsufficientCapacity, "capacity of 200000"));
}

TEST_F(RecoverySettingsTest, AnUpdateConflictsWithAConcurrentAdmission) {
  const Transaction update =
      plan_recovery_update(get_context(), {.reservation_percent = 50, .limit_percent = 50});
  reserve_iops(100'000);
  EXPECT_FALSE(commit_transaction(update));
}

TEST_F(RecoverySettingsTest, ALimitBelowTheReservationIsRefused) {
  EXPECT_THAT([&] { update_settings({.limit_percent = 4}); },
              throws_error(StatusCode::kInvalidArgument,
                           "limit_percent=4 is out of range; expected 5 to 100"));
  EXPECT_THAT([&] { update_settings({.reservation_percent = 0}); },
              throws_error(StatusCode::kInvalidArgument, "reservation_percent=0"));
}

}  // namespace
}  // namespace keel::controller
