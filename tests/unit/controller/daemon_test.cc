#include <absl/strings/escaping.h>

#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "common/config/files.h"
#include "control_plane/api/control_client.h"
#include "control_plane/api/http_client.h"
#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/controller_daemon.h"
#include "control_plane/controller/database/database.h"
#include "control_plane/controller/database/etcd_client.h"
#include "control_plane/controller/database/record_codec.h"
#include "support/control_messages.h"
#include "support/error_matchers.h"
#include "support/loopback_server.h"
#include "unit/controller/etcd_server.h"

namespace keel::controller {
namespace {

using api::ControlClient;
using test::kGiB;
using test::make_clean_report;
using testing::HasSubstr;

// A controller with a client that knows only that controller.
struct Controller {
  explicit Controller(const ControllerConfig& config)
      : daemon(config), client({{daemon.get_url()}, "token", 10s, 60s}) {}

  ControllerDaemon daemon;
  ControlClient client;
};

// The nodes exist only as heartbeats, so no test here may leave a volume with repair work.
class DaemonTest : public testing::Test {
 protected:
  void SetUp() override {
    config::write_private_file(config.cluster_keys_file, security::generate_random_hex());
    config::write_private_file(
        config.tokens_file,
        fmt::format("token = [{{name = 'test', sha256 = '{}', roles = ['admin', 'host', 'node']}}]",
                    security::format_hex(security::compute_sha256("token"))));
    config.policy.node_timeout = config.policy.replacement_timeout = 1h;
    start_controller();
    for (unsigned index = 0; index < 4; ++index) nodes.push_back(test::make_heartbeat(index));
    send_heartbeats();
  }

  ControlClient& start_controller() {
    const std::filesystem::path path = directory.get_path() / std::to_string(controllers.size());
    create_directory(path);
    config.audit_log = path / "audit.log";
    config.backup_directory = path / "backup";
    return controllers.emplace_back(config).client;
  }
  ControlClient& get_client() { return controllers.back().client; }

  void send_heartbeats() {
    for (api::Heartbeat& heartbeat : nodes) {
      ++heartbeat.heartbeat_number;
      ++heartbeat.stores[0].generation;
      get_client().send_heartbeat(heartbeat);
    }
  }

  // Returns once every controller has seen every node up.
  void start_more_controllers(unsigned controller_count) {
    while (controller_count-- > 0) start_controller().get_cluster_status();
    send_heartbeats();
  }

  // Runs `operation` on two threads for each controller.
  void run_concurrently(const std::function<void(ControlClient&, unsigned)>& operation) {
    std::vector<std::jthread> threads;
    for (unsigned index = 0; index < 2 * controllers.size(); ++index)
      threads.emplace_back(operation, std::ref(controllers[index / 2].client), index);
  }

  api::HttpResponse send_http(const api::HttpRequest& request, const std::string& token = "token") {
    return api::HttpClient({{controllers.back().daemon.get_url()}, token, {}, 10s})
        .send_request(request);
  }

  test::TemporaryDirectory directory;
  EtcdServer etcd;
  EtcdClient etcd_client{{etcd.get_url()}};
  // The first endpoint is down, so every test also covers the failover between endpoints.
  ControllerConfig config{.listen = parse_endpoint("127.0.0.1:0"),
                          .etcd_urls = {etcd.get_unused_url(), etcd.get_url()},
                          .tokens_file = directory.get_path() / "tokens.toml",
                          .cluster_keys_file = directory.get_path() / "cluster.keys",
                          .cluster_secret = {1}};
  std::deque<Controller> controllers;
  std::vector<api::Heartbeat> nodes;
};

TEST_F(DaemonTest, NamesStayTextThroughAVolumesLife) {
  std::vector<std::string> names = {" ", "../../head", "a/b?c=d&e#f+g%2F", "données \"α\"",
                                    std::string(255, 'z')};
  ControlClient& client = get_client();
  for (const std::string& name : names) client.create_volume({name, kGiB});
  std::string start_after;
  for (const std::string& name : names) {
    start_after = client.list_volume_page(start_after, 1).volumes.at(0).name;
    EXPECT_EQ(start_after, name);
  }
  for (const std::string& name : names) {
    const wire::Lease lease = client.attach_volume({name, name});
    EXPECT_EQ(client.get_volume(name).holder, name);
    EXPECT_ERROR(client.delete_volume(name), kConflict, "is attached");
    client.detach_volume(make_clean_report(lease, 1));
    client.delete_volume(name);
    EXPECT_ERROR(client.get_volume(name), kNotFound, name);
  }
  EXPECT_TRUE(client.list_volumes().empty());
}

TEST_F(DaemonTest, RequestsWithLostRepliesRepeatAtAnotherController) {
  ControlClient& first = get_client();
  ControlClient& second = start_controller();
  const api::CreateVolumeRequest creation{.name = "a", .size_bytes = kGiB, .request_id = "1"};
  const VolumeId volume_id = first.create_volume(creation).volume_id;
  EXPECT_EQ(second.create_volume(creation).volume_id, volume_id);

  const api::AttachRequest attach{.volume_name = "a", .holder = "host", .request_id = "2"};
  const wire::Lease lease = first.attach_volume(attach);
  EXPECT_EQ(second.attach_volume(attach).stripes, lease.stripes);
  EXPECT_FALSE(second.report_leases({{make_clean_report(lease, 1)}}).at(0).is_fenced);

  first.detach_volume(make_clean_report(lease, 2));
  second.detach_volume(make_clean_report(lease, 2));
  EXPECT_TRUE(second.report_leases({{make_clean_report(lease, 1)}}).at(0).is_fenced);
}

TEST_F(DaemonTest, RacingControllersNeverOverbook) {
  start_more_controllers(2);
  std::atomic<unsigned> created_count = 0;
  run_concurrently([&](ControlClient& client, unsigned thread_index) {
    const auto create_volumes = [&] {
      for (unsigned index = 0;; ++index, ++created_count)
        client.create_volume({fmt::format("{}-{}", thread_index, index), kGiB, "premium"});
    };
    EXPECT_ERROR(create_volumes(), kInsufficientCapacity, "capacity of 200000");
  });
  EXPECT_GT(created_count, 25);
  EXPECT_EQ(get_client().list_volumes().size(), created_count);
  for (const api::NodeInfo& node : get_client().list_nodes())
    EXPECT_LE(node.stores.at(0).booked_iops, 200'000);
}

TEST_F(DaemonTest, ClaimOfAdmissionOutlivesNeitherItsControllerNorARefusal) {
  const auto read_claim = [&] {
    const std::optional<std::string> value =
        etcd_client.read_range("/keel/admission").entries.at(0).value;
    return std::get<AdmissionRecord>(decode_record(kAdmissionKey, value)).claim_id;
  };
  etcd_client.commit_writes(std::vector<EtcdWrite>{
      {"/keel/admission", encode_record(AdmissionRecord{.claim_id = 1})}, {"/keel/head", "1"}});
  get_client().create_volume({"a", kGiB});
  EXPECT_EQ(read_claim(), std::nullopt);
  EXPECT_ERROR(get_client().create_volume({"a", kGiB}), kConflict, "already exists");
  EXPECT_EQ(read_claim(), std::nullopt);
}

TEST_F(DaemonTest, ExactlyOneRacingAttachSucceeds) {
  start_more_controllers(2);
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    get_client().create_volume({name, kGiB});
    std::atomic<unsigned> lease_count = 0;
    run_concurrently([&](ControlClient& client, unsigned) {
      try {
        client.attach_volume({name, "host"});
        ++lease_count;
      } catch (const Error& error) {
        EXPECT_EQ(error.get_code(), StatusCode::kConflict);
      }
    });
    EXPECT_EQ(lease_count, 1);
  }
}

TEST_F(DaemonTest, ConcurrentWritesAreAllRecorded) {
  constexpr unsigned kHeartbeatCount = 10;
  std::vector<std::jthread> threads;
  for (unsigned index = 4; index < 24; ++index) {
    threads.emplace_back([&, heartbeat = test::make_heartbeat(index)]() mutable {
      while (heartbeat.heartbeat_number < kHeartbeatCount) {
        heartbeat.stores[0].generation = ++heartbeat.heartbeat_number;
        EXPECT_FALSE(get_client().send_heartbeat(heartbeat).stores.at(0).is_refused);
      }
    });
  }
  threads.clear();
  std::uint64_t generation_sum = 0;
  for (const api::NodeInfo& node : start_controller().list_nodes())
    generation_sum += node.stores.at(0).heartbeat.generation;
  EXPECT_EQ(generation_sum, 4 * nodes[0].stores[0].generation + 20 * kHeartbeatCount);
}

TEST_F(DaemonTest, LeasesAndGenerationsSurviveARestartOfEverything) {
  get_client().create_volume({.name = "a", .size_bytes = kGiB, .stripe_count = 32});
  const wire::Lease lease = get_client().attach_volume({"a", "host"});
  nodes[0].stores[0].generation = 7;
  send_heartbeats();
  controllers.clear();
  etcd.kill_process();

  ControlClient& client = start_controller();
  EXPECT_EQ(send_http({"GET", "/v1/status"}).status, 503);
  etcd.start_process();
  const api::LeaseUpdate update = client.report_leases({{make_clean_report(lease, 1)}}).at(0);
  EXPECT_EQ(update.grants, lease.stripes);
  EXPECT_FALSE(client.get_cluster_status().is_healthy);

  ++nodes[0].instance_id;
  nodes[0].stores[0].generation = 6;
  EXPECT_TRUE(client.send_heartbeat(nodes[0]).stores.at(0).is_refused);
}

TEST_F(DaemonTest, ControllerResumesAfterAnEtcdRestart) {
  get_client().create_volume({"a", kGiB});
  etcd.kill_process();
  EXPECT_THAT(send_http({"GET", "/v1/status"}).body, HasSubstr("etcd at"));
  etcd.start_process();
  EXPECT_EQ(get_client().attach_volume({"a", "host"}).lease_epoch, LeaseEpoch{1});
}

TEST_F(DaemonTest, SnapshotSpansSeveralPages) {
  std::vector<EtcdWrite> writes;
  for (int index = 0; index < 1200; ++index) {
    writes.push_back({fmt::format("/keel/unused/{}", index), "1"});
    if (writes.size() == 100) etcd_client.commit_writes(std::exchange(writes, {}));
  }
  wait_until([&] {
    send_heartbeats();
    return get_client().get_cluster_status().is_healthy;
  });
  get_client().create_volume({"a", kGiB});
  EXPECT_EQ(start_controller().list_volumes().size(), 1);
}

TEST_F(DaemonTest, TimeAtTheQuotaOfEtcdIsNoSilenceOfNodes) {
  config.policy.node_timeout = 5s;
  controllers.clear();
  start_controller();
  send_heartbeats();
  ASSERT_EQ(api::HttpClient({{etcd.get_url()}, "", {}, 60s})
                .send_request({"POST", "/v3/maintenance/alarm",
                               R"({"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"})"})
                .status,
            200);
  std::this_thread::sleep_for(config.policy.node_timeout + 1s);
  EXPECT_THAT(get_client().get_cluster_status().problems,
              testing::Not(testing::Contains(HasSubstr("node \"node-0\" is down"))));
}

// To the cache, this transaction looks like one whose deletion event the watch has lost.
TEST_F(DaemonTest, IncompleteRevisionReloadsTheCache) {
  ASSERT_TRUE(get_client().get_cluster_status().is_healthy);
  etcd_client.commit_writes(std::vector<EtcdWrite>{{"/keel/head", "1"}});
  EXPECT_THAT(get_client().get_cluster_status().problems.at(0), HasSubstr("no heartbeat yet"));
}

TEST_F(DaemonTest, UnreadableRecordStopsMemberListsUntilItIsRestored) {
  get_client().create_volume({"a", kGiB});
  const std::optional<std::string> value =
      etcd_client.read_range("/keel/volumes/default\ta").entries.at(0).value;
  etcd_client.commit_writes(std::vector<EtcdWrite>{
      {"/keel/volumes/default\ta", R"({"format_version": 2})"}, {"/keel/head", "1"}});
  wait_until([&] {
    return send_http({"GET", "/v1/nodes"}).body.find("no format version") != std::string::npos;
  });
  etcd_client.commit_writes(
      std::vector<EtcdWrite>{{"/keel/volumes/default\ta", value}, {"/keel/head", "1"}});
  EXPECT_EQ(get_client().get_volume("a").size_bytes, kGiB);
}

TEST_F(DaemonTest, SuccessorLeadsAndCompacts) {
  wait_until([&] { return get_client().get_cluster_status().leader.has_value(); });
  const Revision revision = get_client().get_cluster_status().revision;
  config.name = "successor";
  config.compaction_interval = 100ms;
  start_controller();
  controllers.pop_front();
  wait_until([&] { return get_client().get_cluster_status().leader == "successor"; });
  wait_until([&] {
    return testing::Value([&] { etcd_client.read_range("key", "", 0, revision); },
                          test::throws_error(StatusCode::kUnavailable, "has been compacted"));
  });
  EXPECT_EQ(get_client().drain_node("node-0").state, api::NodeState::kDraining);
}

TEST_F(DaemonTest, BadRequestsGetJsonErrors) {
  const std::vector<std::tuple<api::HttpRequest, int, std::string>> cases = {
      {{"POST", "/v1/volumes", "{"}, 400, "malformed JSON"},
      {{"POST", "/v1/volumes", std::string(100'000, '[')}, 400, "malformed JSON"},
      {{"POST", "/v1/volumes", R"({"name": "a"})"}, 400, "size_bytes=0"},
      {{"POST", "/v1/leases/report", "{}"}, 400, "expected an array"},
      {{"POST", "/v1/nodes/heartbeat", "{}"}, 400, "node_name has 0 bytes"},
      {{"POST", "/v1/nodes/drain", R"({"name": "x"})"}, 404, "does not exist"},
      {{"GET", "/v1/volumes", "", {{"limit", "0"}}}, 400, "limit=0"},
      {{"GET", "/v1/volume", "", {{"name", "\xff"}}}, 400, "UTF-8"},
      {{"DELETE", "/v1/volume"}, 400, "volume_id"},
      {{"GET", "/v2/status"}, 404, "the API has no GET /v2/status"}};
  for (const auto& [request, status, text] : cases) {
    const api::HttpResponse response = send_http(request);
    EXPECT_EQ(response.status, status) << text;
    EXPECT_THAT(response.body, HasSubstr(text));
  }
  EXPECT_EQ(send_http({"GET", "/v1/tiers"}, "").status, 401);
  ControlClient wrong_client({{controllers.back().daemon.get_url()}, "tokem"});
  EXPECT_ERROR(wrong_client.create_volume({"a", kGiB}), kPermissionDenied, "token");
}

TEST_F(DaemonTest, MoreClientsThanThreadsAreServed) {
  std::deque<ControlClient> clients;
  while (clients.size() < 200) {
    clients.emplace_back(api::ControlClientOptions{{controllers.back().daemon.get_url()}, "token"});
    EXPECT_EQ(clients.back().list_tiers().size(), 3);
  }
}

TEST_F(DaemonTest, PortInUseIsAnError) {
  config.listen =
      parse_endpoint(controllers.back().daemon.get_url().substr(std::strlen("http://")));
  EXPECT_ERROR(ControllerDaemon{config}, kUnavailable, "Address already in use");
}

TEST_F(DaemonTest, LongPollAtAnotherControllerEndsWithASnapshotRequest) {
  start_more_controllers(1);
  ControlClient& holder = controllers.front().client;
  holder.create_volume({.name = "a", .size_bytes = kGiB, .stripe_count = 1});
  const wire::Lease lease = holder.attach_volume({.volume_name = "a", .holder = "host"});
  auto poll = std::async(std::launch::async, [&] { return holder.watch_leases("host", {}); });
  EXPECT_EQ(poll.wait_for(200ms), std::future_status::timeout);

  auto creation = std::async(std::launch::async, [&] {
    return get_client().create_snapshot({"a", "first"});
  });
  EXPECT_EQ(poll.wait_for(api::kWatchDuration - 1s), std::future_status::ready);
  EXPECT_THAT(holder.watch_leases("host", {}).volume_ids, testing::ElementsAre(lease.volume_id));
  wire::LeaseReport report = make_clean_report(lease, 1);
  report.stripes[0].snapshot.snapshot_id = SnapshotId{1};
  holder.report_leases({{report}});
  EXPECT_FALSE(creation.get().is_pending);
  EXPECT_EQ(start_controller().list_snapshots("a").size(), 1);
}

TEST_F(DaemonTest, WritersOfTheAdmissionRecordTakeTurns) {
  config.backup_directory = directory.get_path() / "backup";
  config.audit_log = directory.get_path() / "audit.log";
  Database database{config};
  std::vector<std::jthread> threads(16);
  for (std::size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, key = fmt::format("{}{}", kTenantKeyPrefix, index)] {
      unsigned plan_count = 0;
      const auto plan_tenant = [&](const Context& context) {
        if (context.state.get_key_revision(key) != Revision{}) return Transaction{};
        ++plan_count;
        return Transaction{context.state.make_write(key, TenantRecord{}),
                           context.state.make_admission_write()};
      };
      try {
        database.execute_request(plan_tenant, {});
      } catch (const Error& error) {
        EXPECT_EQ(error.get_code(), StatusCode::kUnavailable);
        return;  // The machine is slow.
      }
      // One plan before its turn, and one that commits.
      EXPECT_LE(plan_count, 2);
    });
  }
}

// Forwards calls to etcd, except the transactions that write `held_key`. It fails those and keeps
// the first, which etcd then gets as late as from a controller that pauses just before its commit.
class EtcdProxy {
 public:
  EtcdProxy(const std::string& etcd_url, const std::string& held_key)
      : encoded_key_(absl::Base64Escape(held_key)), client_({{etcd_url}, "", {}, 10s}) {}

  std::string get_url() const { return server_.get_url(); }
  std::optional<std::string> get_held_transaction() {
    const std::lock_guard lock(mutex_);
    return held_transaction_;
  }

 private:
  http::Response forward_request(const http::Request& request) {
    if (request.path == "/v3/kv/txn" && request.body.find(encoded_key_) != std::string::npos) {
      const std::lock_guard lock(mutex_);
      if (!held_transaction_) held_transaction_ = request.body;
      return {.status = 503};
    }
    api::HttpRequest forwarded{request.method, request.path, request.body};
    if (request.path != "/v3/watch") {
      const api::HttpResponse response = client_.send_request(forwarded);
      return {response.status == 0 ? 503 : response.status, response.body};
    }
    // LoopbackServer cannot stream, so each watch ends with its first events.
    std::string messages;
    forwarded.on_data = [&](std::string_view data) {
      return messages.append(data).find("\"events\"") == std::string::npos ||
             !messages.ends_with('\n');
    };
    client_.send_request(forwarded);
    return {.body = messages};
  }

  const std::string encoded_key_;
  api::HttpClient client_;
  std::mutex mutex_;
  std::optional<std::string> held_transaction_;
  test::LoopbackServer server_{std::bind_front(&EtcdProxy::forward_request, this)};
};

// A command's first attempt goes to a controller whose commit etcd gets late.
class LateCommitTest : public DaemonTest {
 protected:
  static constexpr std::string_view kCommandId = "0123456789abcdef";

  LateCommitTest() { config.policy.holder_timeout = 1h; }

  // Returns the transaction of `request` that writes `record_key`.
  std::string hold_first_attempt(api::HttpRequest request, const std::string& record_key) {
    EtcdProxy proxy{etcd.get_url(), config.etcd_prefix + record_key};
    ControllerConfig paused_config = config;
    paused_config.etcd_urls = {proxy.get_url()};
    paused_config.audit_log = directory.get_path() / "audit.log";
    paused_config.backup_directory = directory.get_path() / "backup";
    ControllerDaemon paused{paused_config};
    api::HttpClient paused_client{{{paused.get_url()}, "token", {}, 10s}};
    request.attempt = fmt::format("{}/1", kCommandId);
    wait_until([&] {
      send_heartbeats();  // A controller counts a node as up once it has seen a heartbeat.
      paused_client.send_request(request);
      return proxy.get_held_transaction().has_value();
    });
    return proxy.get_held_transaction().value();
  }

  api::HttpResponse send_attempt(api::HttpRequest request, unsigned attempt_number) {
    request.attempt = fmt::format("{}/{}", kCommandId, attempt_number);
    api::HttpResponse response;
    // Only a slow machine makes the latest attempt unavailable.
    wait_until([&] {
      response = send_http(request);
      return response.status != 503 || response.body.find("has ended") != std::string::npos;
    });
    return response;
  }

  void deliver_transaction(const std::string& transaction) {
    const api::HttpResponse response = api::HttpClient({{etcd.get_url()}, "", {}, 60s})
                                           .send_request({"POST", "/v3/kv/txn", transaction});
    ASSERT_EQ(response.status, 200);
  }
};

TEST_F(LateCommitTest, AbandonedAttemptFailsAfterItsRepetitionWasRefused) {
  ControlClient& client = get_client();
  client.create_volume({"a", kGiB});
  const wire::Lease lease = client.attach_volume({"a", "host"});
  client.report_leases({{make_clean_report(lease, 1)}});
  const StoreId store_id = lease.stripes[0].capability.members[0].store_id;
  const std::string node_name = std::ranges::find_if(nodes, [&](const api::Heartbeat& node) {
                                  return node.stores[0].store_id == store_id;
                                })->node_name;
  const api::HttpRequest request{"POST", api::kMaintainPath,
                                 api::encode_json(api::NodeSelector{node_name})};
  const std::string transaction =
      hold_first_attempt(request, std::string{kNodeKeyPrefix} + node_name);

  // The stripe now depends on the node. Only the volume's record changes.
  wire::LeaseReport report = make_clean_report(lease, 2);
  report.stripes[0] = {.is_clean = false, .is_available = true};
  report.stripes[0].excluded_slots = {1};
  client.report_leases({{report}});
  EXPECT_THAT(send_attempt(request, 2).body, HasSubstr("is not yet current"));

  deliver_transaction(transaction);
  const std::vector<api::NodeInfo> infos = client.list_nodes();
  EXPECT_EQ(std::ranges::find(infos, node_name, &api::NodeInfo::name)->state,
            api::NodeState::kActive);
}

TEST_F(LateCommitTest, AttemptThatArrivesAfterTheRefusalOfItsRepetitionChangesNothing) {
  ControlClient& client = get_client();
  const VolumeId volume_id = client.create_volume({"a", kGiB}).volume_id;
  const wire::Lease lease = client.attach_volume({"a", "host"});
  const api::HttpRequest deletion{
      "DELETE", api::kVolumePath, "", {{"volume_id", api::format_volume_id(volume_id)}}};
  EXPECT_THAT(send_attempt(deletion, 3).body, HasSubstr("is attached"));
  client.detach_volume(make_clean_report(lease, 1));

  for (const unsigned attempt_number : {1, 2})
    EXPECT_THAT(send_attempt(deletion, attempt_number).body, HasSubstr("has ended"));
  EXPECT_EQ(client.list_volumes().size(), 1);
}

TEST_F(LateCommitTest, CreationThatArrivesAfterTheRefusalOfItsRepetitionCreatesNothing) {
  get_client().create_volume({"a", kGiB});
  const api::HttpRequest creation{"POST", api::kVolumesPath,
                                  api::encode_json(api::CreateVolumeRequest{"a", kGiB})};
  EXPECT_EQ(send_attempt(creation, 2).status, 409);
  get_client().delete_volume("a");

  EXPECT_THAT(send_attempt(creation, 1).body, HasSubstr("has ended"));
  EXPECT_TRUE(get_client().list_volumes().empty());
}

TEST_F(LateCommitTest, HeldCreationFailsAfterItsRepetitionWasRefused) {
  api::HttpRequest creation{"POST", api::kVolumesPath,
                            api::encode_json(api::CreateVolumeRequest{"a", kGiB})};
  const std::string transaction =
      hold_first_attempt(creation, get_record_key(VolumeRecord{.name = "a"}));
  // This refusal changes no record, like one after nodes have fallen silent.
  creation.body = api::encode_json(api::CreateVolumeRequest{"a", 16'000 * kGiB});
  EXPECT_EQ(send_attempt(creation, 2).status, 422);

  deliver_transaction(transaction);
  EXPECT_TRUE(get_client().list_volumes().empty());
}

TEST_F(LateCommitTest, MalformedAttemptIsRefused) {
  for (const char* attempt : {"short/1", "0123456789abcdef", "0123456789abcdef/0"}) {
    EXPECT_THAT(send_http({.method = "DELETE", .path = api::kOrphansPath, .attempt = attempt}).body,
                HasSubstr("Keel-Attempt must be"));
  }
}

}  // namespace
}  // namespace keel::controller
