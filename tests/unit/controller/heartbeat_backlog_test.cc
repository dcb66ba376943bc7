#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "common/config/files.h"
#include "control_plane/api/http_client.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/database/database.h"
#include "control_plane/controller/logic/repair/nodes.h"
#include "control_plane/controller/server/http_server.h"
#include "support/control_messages.h"
#include "unit/controller/etcd_server.h"

namespace keel::controller {
namespace {

// The controller reaches etcd all the time, but the node's second heartbeat is stuck in its server.
TEST(HeartbeatBacklogTest, NodeIsNotDownWhileItsHeartbeatWaitsInTheController) {
  const test::TemporaryDirectory directory;
  const EtcdServer etcd;
  ControllerConfig config{.etcd_urls = {etcd.get_url()},
                          .cluster_keys_file = directory.get_path() / "cluster.keys"};
  config.backup_directory = directory.get_path() / "backup";
  config.policy.node_timeout = 1s;
  config::write_private_file(config.cluster_keys_file, security::generate_random_hex());
  Database database{config};
  const auto is_down = [&] {
    bool result = false;
    database.execute_request({}, [&](const Context& context) {
      result = context.is_down(context.state.get_node("node-0"));
    });
    return result;
  };

  std::promise<void> arrival;
  std::promise<void> release;
  const Route route{Route::Method::kPost, api::kHeartbeatPath,
                    [&](const ApiRequest&) {
                      arrival.set_value();
                      release.get_future().wait();
                      return std::string{"{}"};
                    },
                    kExemptCost};
  AuditLog audit_log{directory.get_path() / "audit.log"};
  const HttpServer server{
      {.endpoint = parse_endpoint("127.0.0.1:0"),
       .find_token = [](std::string_view,
                        TokenSource) { return api::TokenInfo{.roles = {api::Role::kAdmin}}; },
       .track_heartbeat =
           std::bind_front(&HeartbeatBacklog::add_heartbeat, &database.get_heartbeat_backlog())},
      {route},
      audit_log};
  {
    const std::jthread node([&] {
      api::HttpClient{{{server.get_url()}, "token", {}, 60s}}.send_request(
          {"POST", api::kHeartbeatPath, "{}"});
    });
    const absl::Cleanup release_heartbeat = [&] { release.set_value(); };
    arrival.get_future().wait();
    database.execute_request(
        [](const Context& context) { return plan_heartbeat(context, test::make_heartbeat(0)); },
        {});
    std::this_thread::sleep_for(config.policy.node_timeout);
    EXPECT_FALSE(is_down());
  }
  const TimePoint deadline = BootClock::now() + 60s;
  bool is_counted_as_down = false;
  while (!(is_counted_as_down = is_down()) && BootClock::now() < deadline)
    std::this_thread::sleep_for(50ms);
  EXPECT_TRUE(is_counted_as_down);
}

}  // namespace
}  // namespace keel::controller
