#include "front_ends/agent/recording_listener.h"

#include <gtest/gtest.h>

#include <future>

#include "common/reactor/socket_setup.h"
#include "support/run_until.h"
#include "support/temporary_directory.h"

namespace keel::agent {
namespace {

constexpr VolumeId kVolumeId{7};

// The recorder's thread is blocked until unblock_recorder(), as by a hung file system.
class RecordingListenerTest : public testing::Test, private io::SocketObserver {
 protected:
  RecordingListenerTest() {
    recorder_.start_recording(kVolumeId, getpid(),
                              [end = block_end_.get_future()](bool) { end.wait(); });
    listener_->set_observer(*this);
  }
  ~RecordingListenerTest() override { unblock_recorder(); }

  void unblock_recorder() { block_end_ = {}; }
  void connect_client() {
    connections_.push_back(reactor::start_unix_connection(path_));
    run_iteration();
  }
  void run_iteration() {
    reactor_.run_once(0s);
    while (std::exchange(is_readable_, false)) {
      if (listener_->accept() != nullptr) ++accepted_count_;
    }
  }

  void advance_time(Duration duration) {
    timers_.set_time(timers_.get_time() + duration);
    timers_.run_due_timers(1);
    run_iteration();
  }
  void wait_for_recorder() {
    std::promise<void> completion;
    std::future<void> result = completion.get_future();
    recorder_.start_recording(
        kVolumeId, getpid(),
        [completion = std::move(completion)](bool) mutable { completion.set_value(); });
    result.wait();
    run_iteration();
  }

  test::TemporaryDirectory directory_{"/tmp"};
  std::filesystem::path path_ = directory_.get_path() / "socket";
  reactor::Reactor reactor_;
  TimerQueue timers_;
  ConnectedClients clients_{directory_.get_path(), get_fallback_directory(directory_.get_path())};
  ClientRecorder recorder_{clients_};
  std::optional<RecordingListener> listener_{
      std::in_place, reactor_, timers_, recorder_, kVolumeId, reactor::open_unix_listener(path_)};
  std::size_t accepted_count_ = 0;

 private:
  void on_readable() override { is_readable_ = true; }

  std::promise<void> block_end_;
  std::vector<reactor::FileDescriptor> connections_;
  bool is_readable_ = false;
};

TEST_F(RecordingListenerTest, ConnectionsWaitForTheRecorder) {
  for (int index = 0; index < 3; ++index) connect_client();
  run_iteration();
  EXPECT_EQ(accepted_count_, 0);
  unblock_recorder();
  test::run_until(reactor_, [this] {
    run_iteration();
    return accepted_count_ == 3;
  });
}

TEST_F(RecordingListenerTest, BlockedRecorderDelaysAConnectionWithoutATimeout) {
  connect_client();
  advance_time(1h);
  EXPECT_EQ(accepted_count_, 0);
}

TEST_F(RecordingListenerTest, RecorderMayFinishAfterTheListenerIsDestroyed) {
  connect_client();
  listener_.reset();
  unblock_recorder();
  wait_for_recorder();
  EXPECT_EQ(accepted_count_, 0);
}

TEST(ConnectedClientsTest, ScanKeepsAClientThatWasAddedAfterItsStart) {
  const test::TemporaryDirectory directory{"/tmp"};
  const ConnectedClient client{kVolumeId, find_client_process(getppid()).value()};
  const auto list_saved_clients = [&] {
    return ConnectedClients{directory.get_path(), get_fallback_directory(directory.get_path())}
        .list_awaited_clients({.volume_id = kVolumeId});
  };
  ConnectedClients clients{directory.get_path(), get_fallback_directory(directory.get_path())};
  clients.update_clients(
      [&] {
        clients.add_client(client);
        return ConnectedClients::ClientSet{};
      },
      /*is_final=*/false);
  EXPECT_EQ(list_saved_clients(), std::vector{client.process});
  clients.update_clients([] { return ConnectedClients::ClientSet{}; }, /*is_final=*/false);
  EXPECT_TRUE(list_saved_clients().empty());
}

TEST(ConnectedClientsTest, ProcessOutsideTheNamespaceStaysAwaitedAfterAShortConnection) {
  const test::TemporaryDirectory directory{"/tmp"};
  const ConnectedClient client{kVolumeId, find_client_process(0).value()};
  ConnectedClients clients{directory.get_path(), get_fallback_directory(directory.get_path())};
  clients.add_awaited_client(client);
  clients.add_client(client);
  EXPECT_EQ(clients.list_awaited_clients({.volume_id = kVolumeId}).size(), 1);
}

TEST(ConnectedClientsTest, ProcessOutsideTheNamespaceStaysAwaitedAfterAScannedConnection) {
  const test::TemporaryDirectory directory{"/tmp"};
  const ConnectedClient client{kVolumeId, find_client_process(0).value()};
  ConnectedClients{directory.get_path(), get_fallback_directory(directory.get_path())}.add_client(
      client);
  for (int restart_count = 1; restart_count <= 2; ++restart_count) {
    ConnectedClients clients{directory.get_path(), get_fallback_directory(directory.get_path())};
    clients.add_client(client);
    clients.update_clients([&] { return ConnectedClients::ClientSet{client}; }, /*is_final=*/false);
    clients.update_clients([] { return ConnectedClients::ClientSet{}; }, /*is_final=*/true);
    EXPECT_EQ(clients.list_awaited_clients({.volume_id = kVolumeId}).size(), 1) << restart_count;
  }
}

TEST(ConnectedClientsTest, ProcessOutsideTheNamespaceIsNotAwaitedIfItDisconnectsBeforeARestart) {
  const test::TemporaryDirectory directory{"/tmp"};
  const ConnectedClient client{kVolumeId, find_client_process(0).value()};
  ConnectedClients clients{directory.get_path(), get_fallback_directory(directory.get_path())};
  clients.add_client(client);
  clients.update_clients([&] { return ConnectedClients::ClientSet{client}; }, /*is_final=*/false);
  EXPECT_TRUE(clients.list_awaited_clients({.volume_id = kVolumeId}).empty());
  clients.update_clients([] { return ConnectedClients::ClientSet{}; }, /*is_final=*/true);
  const ConnectedClients restarted_clients{directory.get_path(),
                                           get_fallback_directory(directory.get_path())};
  EXPECT_TRUE(restarted_clients.list_awaited_clients({.volume_id = kVolumeId}).empty());
}

}  // namespace
}  // namespace keel::agent
