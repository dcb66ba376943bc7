#include "simulation/tests/script_fixture.h"

#include <algorithm>
#include <cstdlib>
#include <stdexcept>

#include "control_plane/controller/logic/restore/restore.h"
#include "simulation/world/map_pages.h"

namespace keel::simulation {
namespace {

constexpr Duration kWaitTimeout = 60s;

TraceSink make_trace_sink() {
  if (std::getenv("KEEL_SIMULATION_TRACE") == nullptr) return {};
  return [](std::string_view line) { fmt::print("{}\n", line); };
}

ClusterOptions make_options(const ScriptOptions& script) {
  ClusterOptions options;
  options.layout = script.layout;
  options.node_count = script.node_count.value_or(script.layout.get_member_count() + 1);
  options.node.heartbeat_interval = script.heartbeat_interval;
  options.node.shard.scrub_interval = script.scrub_interval;
  options.policy.node_timeout = 25 * script.heartbeat_interval;
  return options;
}

SimulatedNode& find_spare_node(Cluster& cluster, const controller::StripeRecord& stripe) {
  return *std::ranges::find_if(cluster.get_nodes(), [&](const SimulatedNode& node) {
    return std::ranges::none_of(stripe.members, [&](const controller::Member& member) {
      return &cluster.get_store_node(member.store_id) == &node;
    });
  });
}

}  // namespace

ScriptFixture::ScriptFixture(const ScriptOptions& options)
    : context_(1, make_trace_sink()),
      cluster_(context_, make_options(options)),
      volume_(cluster_.create_volume({.size_bytes = kAdded * kBlockBytes,
                                      .reservation_iops = options.reservation_iops,
                                      .stripe_count = 1},
                                     {kAdded + 1, 1, kAdded + 1, context_.random})),
      a_(get_slot_node(0)),
      b_(get_slot_node(1)),
      w_(get_slot_node(options.layout.get_witnesses().front())),
      c_(find_spare_node(cluster_, get_stripe())),
      h1_(cluster_.get_clients()[0]),
      h2_(cluster_.get_clients()[1]),
      h3_(cluster_.get_clients()[2]) {
  volume_.on_acknowledgement = [this](const HistoryChecker::Operation& write) {
    disk_checker_.check_copies(volume_, write);
  };
}

void ScriptFixture::TearDown() { EXPECT_EQ(context_.get_violation(), std::nullopt); }

LeaseSession& ScriptFixture::start_attach(SimulatedClient& client) {
  LeaseSession& session = client.create_session(volume_);
  session.request_lease();
  wait_until([&] { return session.is_holding(); });
  return session;
}

LeaseSession& ScriptFixture::attach(SimulatedClient& client) {
  LeaseSession& session = start_attach(client);
  wait_until([&] { return volume_.history.get_serving_epoch() == session.get_epoch(); });
  return session;
}

ScriptFixture::PendingOutcome ScriptFixture::start_request(LeaseSession& holder,
                                                           Operation operation,
                                                           std::uint32_t block) {
  auto pending = std::make_shared<std::optional<RequestOutcome>>();
  holder.submit(
      {operation, RegisterLayout::get_block_registers(block * RegisterLayout::kBlockRegisterCount)},
      [pending](const RequestOutcome& outcome) { *pending = outcome; });
  return pending;
}

RequestOutcome ScriptFixture::wait_for_outcome(const PendingOutcome& outcome) {
  wait_until([&] { return outcome->has_value(); });
  return **outcome;
}

ContentId ScriptFixture::execute_request(LeaseSession& holder, Operation operation,
                                         std::uint32_t block) {
  const RequestOutcome outcome = wait_for_outcome(start_request(holder, operation, block));
  EXPECT_EQ(outcome.code, StatusCode::kOk);
  return outcome.content_id;
}

void ScriptFixture::wait_until(const std::function<bool()>& condition) {
  if (!cluster_.run_until(condition, kWaitTimeout)) {
    throw std::runtime_error(context_.get_violation().value_or(
        "a wait timed out; set KEEL_SIMULATION_TRACE=1 to print the trace"));
  }
}

void ScriptFixture::wait_for_probe(Probe probe, HostId host) {
  const auto is_reached = std::make_shared<bool>(false);
  context_.on_probe = [=](Probe reached_probe, HostId reached_host) {
    *is_reached |= reached_probe == probe && reached_host == host;
  };
  wait_until([&] { return *is_reached; });
}

void ScriptFixture::wait_until_clean(const LeaseSession& holder) {
  wait_until([&] { return holder.is_clean(); });
}

void ScriptFixture::partition(HostId first, HostId second) {
  context_.network.block_link(first, second);
  context_.network.block_link(second, first);
}

void ScriptFixture::heal(HostId first, HostId second) {
  context_.network.unblock_link(first, second);
  context_.network.unblock_link(second, first);
}

void ScriptFixture::isolate(const SimulatedNode& node) {
  for (const HostId host : cluster_.list_hosts()) {
    if (host != kControllerHost) partition(node.get_host(), host);
  }
  context_.network.reset_connections(node.get_host(), 1);
}

void ScriptFixture::reconnect(const SimulatedNode& node) {
  for (const HostId host : cluster_.list_hosts()) heal(node.get_host(), host);
}

void ScriptFixture::start_restore(const ControlPlane::Backup& backup, bool replays_effects) {
  ControlPlane& control_plane = cluster_.get_control_plane();
  cluster_.set_controller_available(false);
  control_plane.restore_backup(backup, replays_effects);
  cluster_.set_controller_available(true);
  wait_until(
      [&] { return describe_restore(control_plane.get_state()).unreported_node_count == 0; });
}

void ScriptFixture::finish_restore() {
  ControlPlane& control_plane = cluster_.get_control_plane();
  control_plane.execute(controller::plan_restore_confirmation);
  wait_until([&] { return !control_plane.get_state().is_restoring(); });
}

void ScriptFixture::corrupt_data_blocks(SimulatedNode& node) {
  node.record_bit_rot();
  DiskImage& image = node.get_image();
  for (const std::uint64_t block : image.list_written_blocks()) {
    if (image.has_dense_data(block)) image.flip_bit(block, 0);
  }
}

void ScriptFixture::corrupt_map_and_restart(SimulatedNode& node) {
  cluster_.run_for(3s);
  node.crash(CrashKind::kKill);
  node.record_bit_rot();
  for (const std::uint64_t block : list_map_pages(node.get_image()))
    node.get_image().flip_bit(block, 0);
  node.start();
}

store::MemberStore& ScriptFixture::get_member(const SimulatedNode& node) {
  return *node.find_serving_store()->list_members().at(0);
}

}  // namespace keel::simulation
