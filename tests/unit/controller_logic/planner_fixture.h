#pragma once

#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/repair/repair_planner.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {

// Adds the leader's planner, and an engine that finishes every copy at once.
class PlannerTest : public LogicTest {
 protected:
  // Plans once a second for `duration`, after a first plan, and returns the leases of the last.
  std::vector<wire::Lease> run_planner(Duration duration = 0s) {
    for (const TimePoint end = now + duration;; advance_time(1s)) {
      RepairPlan plan;
      execute_plan([&](const Context& context) {
        return (plan = planner.plan_repairs(context)).transaction;
      });
      if (now >= end) return plan.leases;
    }
  }

  // Acts as the engine of `lease`: swaps every candidate in, then reports all stripes clean.
  void finish_repair(const wire::Lease& lease) {
    wire::LeaseReport report = make_clean_report(lease, ++report_number);
    report.is_exclusive = true;
    for (const wire::StripeGrant& grant : lease.stripes)
      if (grant.capability.has_candidate() || grant.leaving_slots)
        report.stripes[grant.capability.stripe_index].swap_membership_version =
            grant.membership_version;
    const Revision grants_revision = api::get_grants_revision(lease.stripes);
    send_report(report, grants_revision);
    const VolumeRecord* volume = state.find_volume(lease.volume_id);
    const bool is_held = volume != nullptr && volume->lease.epoch == lease.lease_epoch;
    send_report(
        make_clean_report(is_held ? build_lease(get_context(), *volume) : lease, ++report_number),
        grants_revision);
  }

  void repair_until(const std::function<bool()>& is_done) {
    for (int round = 0; round < 100 && !is_done(); ++round)
      for (const wire::Lease& lease : run_planner(1s)) finish_repair(lease);
    EXPECT_TRUE(is_done());
    for (const auto& [name, volume] : state.get_volumes()) expect_distinct_domains(*volume);
  }

  void expect_bookings_within_capacity() {
    for (const StoreId store_id : state.get_store_ids()) {
      const StoreEntry& store = state.get_store(store_id);
      EXPECT_LE(store.booking.get_iops(), get_bookable_iops(get_context(), store));
      EXPECT_LE(store.booking.get_bytes(), get_bookable_bytes(policy, store));
    }
  }

  RepairPlanner planner{"leader"};
  std::uint64_t report_number = 0;
};

}  // namespace keel::controller
