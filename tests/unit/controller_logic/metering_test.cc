#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/metering/usage_queue.h"
#include "control_plane/controller/logic/metering/usage_report.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

class MeteringTest : public LogicTest {
 protected:
  MeteringTest() {
    add_nodes(3);
    create_small_volume("a");
  }

  static wire::LeaseReport make_report(const wire::Lease& lease, std::uint64_t write_count) {
    wire::LeaseReport report = make_clean_report(lease, 1);
    report.attach_epoch = lease.lease_epoch;
    report.io_totals = IoTotals{.write_count = write_count};
    return report;
  }
  // Returns the number of volumes that were due.
  std::size_t write_changes(UsageQueue& source) {
    now += UsageQueue::kDelayMin;
    const std::vector<UsageChange> changes = source.take_changes(now);
    execute_plan([&](const Context& context) { return plan_usage_changes(context, changes); });
    return changes.size();
  }
  api::MeteredTenant meter_tenant(std::string_view name = api::kDefaultTenant) {
    return list_metered_tenants(get_context().with_tenant(name), api::TenantScope::kOne).front();
  }
  void send_allocation(std::uint32_t slot, std::uint64_t allocated_bytes) {
    const Member& member = get_stripe().members[slot];
    api::Heartbeat heartbeat = nodes[get_node_index(member.store_id)];
    heartbeat.allocations = {{member.store_id, member.member_id, allocated_bytes}};
    queue.add_heartbeat(get_context(), heartbeat);
  }

  UsageQueue queue;
};

TEST_F(MeteringTest, ReportsToTwoControllersCountOnceInAnyOrder) {
  const wire::Lease lease = attach_volume();
  UsageQueue other_queue;
  EXPECT_FALSE(other_queue.add_report(get_context(), make_report(lease, 5)));
  EXPECT_FALSE(queue.add_report(get_context(), make_report(lease, 7)));
  EXPECT_TRUE(queue.take_changes(now).empty());
  write_changes(queue);
  write_changes(other_queue);
  EXPECT_EQ(meter_tenant().io.write_count, 7);
  EXPECT_TRUE(queue.add_report(get_context(), make_report(lease, 7)));
  EXPECT_EQ(write_changes(queue), 0);
}

TEST_F(MeteringTest, QueuedReportsOfADeletedVolumeCountOnce) {
  const wire::Lease lease = attach_volume();
  UsageQueue other_queue;
  other_queue.add_report(get_context(), make_report(lease, 5));
  queue.add_report(get_context(), make_report(lease, 7));
  detach_volume(make_report(lease, 2));
  execute_plan([&](const Context& context) { return plan_delete(context, lease.volume_id); });
  write_changes(other_queue);
  write_changes(queue);
  EXPECT_EQ(meter_tenant().io.write_count, 7);
}

TEST_F(MeteringTest, RepeatedDetachesOfManyAttachmentsCountOnce) {
  std::vector<wire::LeaseReport> reports;
  while (reports.size() < 10) detach_volume(reports.emplace_back(make_report(attach_volume(), 3)));
  for (const wire::LeaseReport& report : reports) detach_volume(report);
  EXPECT_EQ(meter_tenant().io.write_count, 30);
  EXPECT_EQ(state.get_volume("a").io.attachments.size(), 4);
}

TEST_F(MeteringTest, DetachOfAFencedHolderAddsItsIoAndKeepsTheLease) {
  const wire::Lease lease = attach_volume();
  attach_volume({.volume_name = "a", .holder = "other", .is_forced = true});
  detach_volume(make_report(lease, 3));
  EXPECT_EQ(meter_tenant().io.write_count, 3);
  EXPECT_EQ(state.get_volume("a").lease.holder, "other");
}

TEST_F(MeteringTest, OneTransactionTakesTheOldestVolumes) {
  for (std::size_t index = 0; index < kTransactionVolumeCountMax + 1; ++index) {
    const std::string name = std::to_string(index);
    create_volume({.name = name, .size_bytes = 1 << 20, .reservation_iops = 0, .stripe_count = 1});
    queue.add_report(get_context(), make_report(attach_volume(name), 1));
  }
  EXPECT_EQ(write_changes(queue), kTransactionVolumeCountMax);
  EXPECT_EQ(state.get_volume("0").io.totals.write_count, 1);
  EXPECT_EQ(write_changes(queue), 1);
}

TEST_F(MeteringTest, ReplicasOfDifferentSizesCauseOneWrite) {
  for (const std::size_t expected_write_count : {1, 0}) {
    send_allocation(0, 4096);
    send_allocation(1, 8192);
    EXPECT_EQ(write_changes(queue), expected_write_count);
    EXPECT_EQ(meter_tenant().allocated_bytes, 4096);
  }
}

TEST_F(MeteringTest, ANewTenantDoesNotInheritTheIoOfItsName) {
  const auto create_tenant = [&](const char* request_id) {
    execute_plan([&](const Context& context) {
      return plan_tenant_creation(context, {.name = "acme", .request_id = request_id});
    });
  };
  create_tenant("first");
  VolumeRecord volume = state.get_volume("a");
  volume.tenant = "acme";
  volume.io.totals.read_count = 2;
  ASSERT_TRUE(commit_transaction({state.make_deletion(volume).back()}));
  EXPECT_EQ(meter_tenant("acme").io.read_count, 2);
  execute_plan([](const Context& context) { return plan_tenant_deletion(context, "acme"); });
  create_tenant("second");
  EXPECT_EQ(meter_tenant("acme").io, IoTotals{});
}

}  // namespace
}  // namespace keel::controller
