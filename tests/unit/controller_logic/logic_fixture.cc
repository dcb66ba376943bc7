#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {

bool LogicTest::commit_transaction(const Transaction& transaction) {
  if (!state.can_commit(transaction)) return false;
  state.apply_writes(get_successor(state.get_revision()), transaction, now);
  return true;
}

void LogicTest::execute_plan(const std::function<Transaction(const Context&)>& plan) {
  for (Transaction transaction; !(transaction = plan(get_context())).empty();)
    ASSERT_TRUE(commit_transaction(transaction));
}

void LogicTest::add_nodes(unsigned node_count) {
  while (node_count-- > 0) {
    nodes.push_back(test::make_heartbeat(nodes.size()));
    send_heartbeat(nodes.size() - 1);
  }
}

api::HeartbeatReply LogicTest::send_heartbeat(std::size_t node_index) {
  api::Heartbeat& heartbeat = nodes.at(node_index);
  ++heartbeat.heartbeat_number;
  execute_plan([&](const Context& context) { return plan_heartbeat(context, heartbeat); });
  return build_heartbeat_reply(get_context(), heartbeat);
}

api::HeartbeatReply LogicTest::send_new_report(std::size_t node_index) {
  for (api::StoreHeartbeat& store : nodes.at(node_index).stores) ++store.generation;
  return send_heartbeat(node_index);
}

void LogicTest::restart_node(std::size_t node_index) {
  ++nodes.at(node_index).instance_id;
  nodes[node_index].heartbeat_number = 0;
  silent_nodes.erase(node_index);
  send_heartbeat(node_index);
}

void LogicTest::wipe_node(std::size_t node_index) {
  nodes.at(node_index).stores[0].store_id = StoreId{random()};
  restart_node(node_index);
}

void LogicTest::advance_time(Duration duration) {
  for (const TimePoint end = now + duration; now < end;) {
    now = std::min(end, now + 1s);
    for (std::size_t index = 0; index < nodes.size(); ++index)
      if (!silent_nodes.contains(index))
        hung_nodes.contains(index) ? send_heartbeat(index) : send_new_report(index);
  }
}

std::size_t LogicTest::get_node_index(StoreId store_id) const {
  return std::stoul(state.get_store(store_id).node_name.substr(std::size("node")));
}

void LogicTest::set_node_state(std::size_t node_index, api::NodeState node_state) {
  execute_plan([&](const Context& context) {
    return plan_node_state(context, nodes.at(node_index).node_name, node_state);
  });
}

const VolumeRecord& LogicTest::create_volume(api::CreateVolumeRequest request) {
  if (!request.request_id) request.request_id = std::to_string(random());
  execute_plan([&](const Context& context) { return plan_create(context, request); });
  return state.get_volume(request.name);
}

std::string LogicTest::fill_cluster(api::CreateVolumeRequest request) {
  try {
    for (;; request.name += "x") create_volume(request);
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), StatusCode::kInsufficientCapacity);
    return error.what();
  }
}

wire::Lease LogicTest::attach_volume(api::AttachRequest request) {
  if (!request.request_id) request.request_id = std::to_string(random());
  execute_plan([&](const Context& context) { return plan_attach(context, request); });
  return build_attach_reply(get_context(), state.get_volume(request.volume_name));
}

api::LeaseUpdate LogicTest::send_report(const wire::LeaseReport& report, Revision grants_revision) {
  const api::HolderReport holder_report{report, grants_revision};
  execute_plan([&](const Context& context) { return plan_reports(context, {&holder_report, 1}); });
  return build_lease_update(get_context(), holder_report);
}

void LogicTest::detach_volume(const wire::LeaseReport& report) {
  execute_plan([&](const Context& context) { return plan_detach(context, report); });
}

void LogicTest::expect_distinct_domains(const VolumeRecord& volume) const {
  for (const StripeRecord& stripe : volume.stripes) {
    std::set<std::string> domains;
    for (const Member& member : stripe.members)
      domains.insert(state.get_store(member.store_id).failure_domain);
    EXPECT_EQ(domains.size(), stripe.members.size()) << "volume " << volume.name;
  }
}

}  // namespace keel::controller
