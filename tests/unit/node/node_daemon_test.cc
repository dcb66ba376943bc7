#include "node/node_daemon.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <csignal>
#include <fstream>
#include <set>

#include "common/config/files.h"
#include "common/reactor/socket_setup.h"
#include "keel/status.h"
#include "node/shard_device.h"
#include "support/resource_limit.h"
#include "support/temporary_directory.h"
#include "unit/node/fake_controller.h"

namespace keel::node {
namespace {

using api::StoreHeartbeat;
using testing::HasSubstr;
using testing::ThrowsMessage;

bool is_listening(const Endpoint& endpoint) {
  const reactor::FileDescriptor socket = reactor::start_tcp_connection(endpoint);
  pollfd event{.fd = socket.get(), .events = POLLOUT};
  return socket.is_valid() && poll(&event, 1, -1) == 1 && (event.revents & POLLERR) == 0;
}

class NodeDaemonTest : public testing::Test {
 protected:
  NodeDaemonTest() { use_directory(ram_directory, MediaKind::kRam); }

  void use_directory(const test::TemporaryDirectory& directory, MediaKind media) {
    store_path = directory.get_path() / "store";
    config.media = media;
    config.shards = {{store_path, 64 << 20, parse_endpoint("127.0.0.1:0")}};
  }

  void start_node() { node.emplace(config); }

  // The new shard becomes shard 0. Returns its path.
  std::filesystem::path prepend_shard() {
    config.shards.insert(config.shards.begin(), config.shards[0])->path += "2";
    return config.shards[0].path;
  }

  api::Heartbeat wait_for_heartbeat(const std::function<bool(const api::Heartbeat&)>& matches) {
    for (const TimePoint deadline = BootClock::now() + 60s; BootClock::now() < deadline;) {
      api::Heartbeat heartbeat = controller.wait_for_heartbeats(1).back();
      if (matches(heartbeat)) return heartbeat;
    }
    throw std::runtime_error("no heartbeat matched within 60 s");
  }

  // Returns the offline shard.
  api::OfflineShard wait_until_one_of_two_shards_serves() {
    const auto matches = [](const api::Heartbeat& heartbeat) {
      return heartbeat.stores.size() == 1 && is_listening(heartbeat.stores[0].endpoint);
    };
    return wait_for_heartbeat(matches).offline_shards.at(0);
  }

  void set_controller_available(bool is_available) {
    controller.update_state([&](auto& state) { state.is_available = is_available; });
  }

  // Skips a heartbeat, which may have been in flight since before the call.
  StoreHeartbeat wait_for_report() {
    for (const TimePoint deadline = BootClock::now() + 60s; BootClock::now() < deadline;) {
      const api::Heartbeat heartbeat = controller.wait_for_heartbeats(2).back();
      if (heartbeat.offline_shards.empty()) return heartbeat.stores.back();
    }
    throw std::runtime_error("a shard was still offline after 60 s");
  }

  // Expects that the store stays closed and unchanged until the controller releases it.
  void expect_quarantine(const StoreHeartbeat& original) {
    while (controller.wait_for_heartbeats(1)[0].offline_shards.empty()) continue;
    const std::string contents = read_store_prefix();
    const api::Heartbeat heartbeat = controller.wait_for_heartbeats(5).back();
    EXPECT_THAT(heartbeat.stores, testing::IsEmpty());
    EXPECT_FALSE(is_listening(heartbeat.offline_shards.at(0).endpoint));
    EXPECT_TRUE(read_store_prefix() == contents);

    controller.update_state([](auto& state) { state.may_format_quarantined = true; });
    EXPECT_NE(wait_until_serving().store_id, original.store_id);
  }

  std::string read_store_prefix() const {
    std::string contents(4 * kBlockBytes, '\0');
    std::ifstream{store_path}.read(contents.data(), std::ssize(contents));
    return contents;
  }

  StoreHeartbeat wait_until_serving() {
    for (const TimePoint deadline = BootClock::now() + 60s; BootClock::now() < deadline;) {
      if (is_listening(wait_for_report().endpoint)) return wait_for_report();
    }
    throw std::runtime_error("the shard did not listen within 60 s");
  }

  test::TemporaryDirectory ram_directory{"/dev/shm"};
  test::TemporaryDirectory disk_directory{"/var/tmp"};
  std::filesystem::path store_path;
  FakeController controller;
  NodeConfig config{.name = "node0",
                    .controller_access = {{controller.get_url()}, "token"},
                    .heartbeat_interval = 10ms};
  std::optional<NodeDaemon> node;
};

TEST_F(NodeDaemonTest, ServesOnlyOnceAcceptedAndThenWithoutTheController) {
  format_blank_shard(config, config.shards[0]);
  set_controller_available(false);
  start_node();
  const StoreHeartbeat unaccepted = wait_for_report();
  EXPECT_FALSE(is_listening(unaccepted.endpoint));

  set_controller_available(true);
  const StoreHeartbeat accepted = wait_until_serving();
  EXPECT_EQ(accepted.store_id, unaccepted.store_id);
  EXPECT_GT(accepted.generation, unaccepted.generation);

  set_controller_available(false);
  EXPECT_TRUE(is_listening(wait_for_report().endpoint));
}

TEST_F(NodeDaemonTest, RestartKeepsTheStoreAndItsMembersRevision) {
  use_directory(disk_directory, MediaKind::kFile);
  controller.update_state([](auto& state) { state.members = {.revision = Revision{7}}; });
  start_node();
  const StoreHeartbeat before = wait_until_serving();
  controller.wait_for_heartbeats(2);
  node.reset();

  controller.update_state([](auto& state) { state.members.reset(); });
  start_node();
  const StoreHeartbeat after = wait_until_serving();
  EXPECT_EQ(after.store_id, before.store_id);
  EXPECT_GT(after.generation, before.generation);
  EXPECT_EQ(after.reconciled_revision, Revision{7});
}

TEST_F(NodeDaemonTest, LargeInventoryIsSentInPages) {
  constexpr std::uint64_t kMemberCount = 1000;
  MemberList list{.revision = Revision{7}};
  for (std::uint64_t number = 1; number <= kMemberCount; ++number)
    list.records.push_back({.member_id = MemberId{number}, .volume_id = VolumeId{number}});
  controller.update_state([&](auto& state) { state.members = list; });
  start_node();
  wait_until_serving();
  controller.update_state([](auto& state) {
    state.members.reset();
    state.needs_inventory = true;
  });

  std::set<MemberId> member_ids;
  wait_for_heartbeat([&](const api::Heartbeat& heartbeat) {
    for (const api::StoreInventory& page : heartbeat.inventories) {
      EXPECT_LT(page.entries.size(), kMemberCount / 2);
      for (const InventoryEntry& entry : page.entries) member_ids.insert(entry.record.member_id);
    }
    return member_ids.size() == kMemberCount;
  });
}

// The controller refuses the whole heartbeat if one capacity is 0.
TEST_F(NodeDaemonTest, VerySlowDiskReportsACapacityOfOne) {
  use_directory(disk_directory, MediaKind::kFile);
  std::ofstream{store_path.native() + ".calibration"} << R"({"read_ns": 1000000,
      "write_ns": 1000000, "read_per_block_ns": 1000, "write_per_block_ns": 1000,
      "idle_latency_ns": 2000000})";
  config.disk_shard_count = 2000;  // Each gets half a request a second.
  start_node();
  EXPECT_EQ(wait_until_serving().capacity_iops, 1);
}

TEST_F(NodeDaemonTest, RolledBackStoreIsFormattedHoweverOftenTheNodeRestarts) {
  start_node();
  const StoreId original_id = wait_until_serving().store_id;
  node.reset();
  const std::filesystem::path image_path = ram_directory.get_path() / "image";
  copy_file(store_path, image_path);
  start_node();
  wait_until_serving();
  node.reset();
  rename(image_path, store_path);

  set_controller_available(false);
  std::set<std::uint64_t> generations;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    start_node();
    generations.insert(wait_for_report().generation);
    node.reset();
  }
  EXPECT_EQ(generations.size(), 1);

  set_controller_available(true);
  start_node();
  EXPECT_NE(wait_until_serving().store_id, original_id);
}

TEST_F(NodeDaemonTest, StoreRefusedWhileServingIsFormattedOnTheSameEndpoint) {
  config.shards.push_back({store_path.native() + "2", 64 << 20, config.shards[0].endpoint});
  start_node();
  const StoreHeartbeat refused = wait_until_serving();
  const StoreId other_id = controller.wait_for_heartbeats(1)[0].stores[0].store_id;
  controller.update_state([&](auto& state) { state.generations[refused.store_id] = UINT64_MAX; });
  while (wait_for_report().store_id == refused.store_id) continue;

  EXPECT_EQ(wait_until_serving().endpoint, refused.endpoint);
  EXPECT_EQ(controller.wait_for_heartbeats(1)[0].stores[0].store_id, other_id);
}

TEST_F(NodeDaemonTest, RefusedStoreIsKeptUntilTheControllerReleasesIt) {
  start_node();
  const StoreHeartbeat original = wait_until_serving();
  controller.update_state([&](auto& state) {
    state.may_format_quarantined = false;
    state.generations[original.store_id] = UINT64_MAX;
  });
  expect_quarantine(original);
}

TEST_F(NodeDaemonTest, DamagedStoreIsKeptUntilTheControllerReleasesIt) {
  start_node();
  const StoreHeartbeat original = wait_until_serving();
  node.reset();
  std::fstream{store_path} << std::string(2 * kBlockBytes, 'x');  // Both superblocks.
  controller.update_state([](auto& state) { state.may_format_quarantined = false; });
  start_node();
  expect_quarantine(original);
}

TEST_F(NodeDaemonTest, StoreThatHasReplacedAQuarantinedOneIsNotFormatted) {
  start_node();
  const StoreHeartbeat original = wait_until_serving();
  node.reset();
  const std::filesystem::path image_path = ram_directory.get_path() / "image";
  copy_file(store_path, image_path);
  std::fstream{store_path} << std::string(2 * kBlockBytes, 'x');  // Both superblocks.
  controller.update_state([](auto& state) { state.may_format_quarantined = false; });
  start_node();
  wait_for_heartbeat([](const api::Heartbeat& heartbeat) {
    return heartbeat.stores.empty() &&
           heartbeat.offline_shards.at(0).cause == api::OfflineCause::kQuarantined;
  });

  rename(image_path, store_path);
  controller.update_state([](auto& state) { state.may_format_quarantined = true; });
  EXPECT_EQ(wait_until_serving().store_id, original.store_id);
}

TEST_F(NodeDaemonTest, ForeignFileIsLeftUnchanged) {
  const std::string contents(1 << 20, 'x');
  std::ofstream{store_path} << contents;
  EXPECT_THAT([&] { start_node(); }, ThrowsMessage<Error>(HasSubstr(store_path.native())));
  EXPECT_TRUE(config::read_text_file(store_path) == contents);
}

TEST_F(NodeDaemonTest, PortInUseIsAStartError) {
  config.shards[0].endpoint = parse_endpoint(controller.get_url().substr(sizeof "http://" - 1));
  EXPECT_THAT([&] { start_node(); }, ThrowsMessage<Error>(HasSubstr("cannot listen")));
}

TEST_F(NodeDaemonTest, WriteErrorTakesTheShardOfflineUntilTheDeviceWorks) {
  use_directory(disk_directory, MediaKind::kFile);
  start_node();
  const StoreHeartbeat original = wait_until_serving();
  std::signal(SIGXFSZ, SIG_IGN);
  api::Heartbeat heartbeat;
  bool is_listening_while_failed = true;
  {
    const test::ScopedResourceLimit limit(RLIMIT_FSIZE, 0);
    heartbeat = wait_for_heartbeat([](const auto& candidate) { return candidate.stores.empty(); });
    is_listening_while_failed = is_listening(original.endpoint);
  }
  EXPECT_FALSE(is_listening_while_failed);
  EXPECT_EQ(heartbeat.offline_shards.at(0).cause, api::OfflineCause::kFailed);
  EXPECT_THAT(heartbeat.offline_shards.at(0).reason, HasSubstr(store_path.native()));
  EXPECT_EQ(wait_until_serving().store_id, original.store_id);
}

TEST_F(NodeDaemonTest, UnreadableDeviceDoesNotPreventTheStart) {
  const std::filesystem::path path = prepend_shard();
  create_directory(path);
  start_node();
  EXPECT_THAT(wait_until_one_of_two_shards_serves().reason, HasSubstr(path.native()));
}

TEST_F(NodeDaemonTest, HungDeviceDelaysTheOtherShardOnlyUntilTheOpenTimeout) {
  use_directory(disk_directory, MediaKind::kFile);
  const std::filesystem::path path = prepend_shard();
  std::ofstream{path}.close();
  // A write lease makes every open(2) of the file block.
  std::signal(SIGIO, SIG_IGN);
  reactor::FileDescriptor lease{open(path.c_str(), O_RDWR | O_CLOEXEC)};
  ASSERT_EQ(fcntl(lease.get(), F_SETLEASE, F_WRLCK), 0);
  config.open_timeout = 100ms;
  start_node();
  EXPECT_THAT(controller.wait_for_heartbeats(1)[0].offline_shards.at(0).reason,
              HasSubstr(path.native() + " is still being opened"));
  lease = {};
  wait_until_serving();
}

TEST_F(NodeDaemonTest, NodeReportsAfterARestartThatItHasHadAStore) {
  config.state_directory = disk_directory.get_path();
  config.name = "rack/" + std::string(250, 'n');
  set_controller_available(false);
  start_node();
  EXPECT_EQ(controller.wait_for_heartbeats(2).back().has_had_store, false);
  set_controller_available(true);
  wait_until_serving();
  node.reset();

  remove(store_path);
  set_controller_available(false);
  start_node();
  EXPECT_EQ(controller.wait_for_heartbeats(2).back().has_had_store, true);

  config.name = "other";
  start_node();
  EXPECT_EQ(controller.wait_for_heartbeats(2).back().has_had_store, false);
}

TEST_F(NodeDaemonTest, NodeServesAlthoughItsStateDirectoryIsMissing) {
  config.state_directory = disk_directory.get_path() / "missing";
  start_node();
  wait_until_serving();
}

TEST_F(NodeDaemonTest, BlankShardWritesNothingUntilItIsFormatted) {
  use_directory(disk_directory, MediaKind::kFile);
  controller.update_state([](auto& state) { state.may_format_blank = false; });
  start_node();
  EXPECT_EQ(controller.wait_for_heartbeats(5).back().offline_shards.at(0).cause,
            api::OfflineCause::kBlank);
  EXPECT_TRUE(is_empty(disk_directory.get_path()));

  EXPECT_TRUE(format_blank_shard(config, config.shards[0]));
  wait_until_serving();
  EXPECT_FALSE(format_blank_shard(config, config.shards[0]));
}

}  // namespace
}  // namespace keel::node
