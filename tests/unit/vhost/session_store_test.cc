// Restarts of an export whose SessionStore a service manager holds.

#include <poll.h>
#include <sys/socket.h>

#include "unit/vhost/export_fixture.h"

namespace keel::vhost {
namespace {

class SessionStoreTest : public ExportFixture {
 protected:
  SessionStoreTest() : ExportFixture(/*keeps_descriptors=*/true) {}

  bool is_saved() const {
    pollfd entry{.fd = stored_descriptor.get(), .events = POLLIN};
    return poll(&entry, 1, 0) > 0;
  }
  void wait_until_saved() {
    test::run_until(reactor, [this] { return is_saved(); });
  }
  void restart_export() {
    wait_until_saved();
    crash_export();
    start_export();
  }
  // No Session exists, so no destructor can save it.
  void crash_during_start(int start_count) {
    for (int index = 0; index < start_count; ++index) {
      SessionStore store;
      EXPECT_TRUE(store.inherit_session(stored_descriptor).has_value());
      stored_descriptor = reactor::FileDescriptor{dup(store.get_descriptor().get())};
    }
  }
  void run_for_save_delays() {
    const TimePoint end = BootClock::now() + 3 * Session::kSaveDelay;
    while (BootClock::now() < end) reactor.run_once(1ms);
  }
};

TEST_F(SessionStoreTest, RequestsContinueThroughRestartsWithoutAReconnection) {
  volume.is_paused = true;
  for (std::uint64_t index = 0; index < 3; ++index) {
    submit(Operation::kWrite, index * 512, 512, index % 2);
    run_until_idle();
    restart_export();
  }
  volume.is_paused = false;
  for (const GuestRequest& write : requests) {
    EXPECT_EQ(wait_for(write), StatusCode::kOk);
    EXPECT_TRUE(is_stored(write));
  }
  EXPECT_FALSE(guest->get_socket().receive().has_value());
}

TEST_F(SessionStoreTest, MessageDuringTheRestartGetsItsReplyAndNoOther) {
  const reactor::FileDescriptor log_file = create_memory_file("log", 64);
  call(make_message(MessageType::kSetLogBase, FileRange{64}).with_descriptor(log_file));
  wait_until_saved();
  crash_export();
  guest->get_socket().send({MessageType::kGetQueueCount});
  start_export();
  run_until_idle();
  EXPECT_EQ(guest->get_socket().receive().value().type, MessageType::kGetQueueCount);
  EXPECT_FALSE(guest->get_socket().receive().has_value());
}

TEST_F(SessionStoreTest, RequestsOfAReconnectedSourceWaitThroughRestartsUntilItsGuestResumes) {
  volume.is_handed_over = true;
  guest->disconnect();
  guest->reads_size = false;
  const GuestRequest& write = submit(Operation::kWrite, 0, 512);
  connect(*guest);
  restart_export();
  run_until_idle();
  stop_queues();
  restart_export();
  run_until_idle();
  EXPECT_EQ(volume.submission_count, 0);
  start_queues();
  EXPECT_EQ(wait_for(write), StatusCode::kOk);
}

TEST_F(SessionStoreTest, SessionOutlastsStopsAtEachPointOfItsRestoration) {
  for (int iteration_count = 0; iteration_count < 40; ++iteration_count) {
    crash_export();
    ASSERT_TRUE(is_saved()) << iteration_count;
    start_export();
    for (int index = 0; index < iteration_count; ++index) reactor.run_once(0s);
  }
  EXPECT_EQ(wait_for(submit(Operation::kWrite, 0, 512, /*queue_index=*/1)), StatusCode::kOk);
}

TEST_F(SessionStoreTest, SessionOutlastsAKillDuringItsRestoration) {
  restart_export();
  for (int iteration_count = 0; iteration_count < 40; ++iteration_count) {
    ASSERT_TRUE(is_saved()) << iteration_count;
    reactor.run_once(0s);
  }
  wait_until_saved();
  crash_export();
  crash_during_start(SessionStore::kRestorationCountMax - 1);
  start_export();
  EXPECT_EQ(wait_for(submit(Operation::kWrite, 0, 512, /*queue_index=*/1)), StatusCode::kOk);
}

TEST_F(SessionStoreTest, SessionThatCrashesEachStartIsDropped) {
  wait_until_saved();
  crash_export();
  crash_during_start(SessionStore::kRestorationCountMax);
  EXPECT_FALSE(guest->get_socket().has_hung_up());
  crash_during_start(1);
  EXPECT_TRUE(guest->get_socket().has_hung_up());
}

TEST_F(SessionStoreTest, CompleteRestorationResetsTheCount) {
  for (int round = 0; round < 2; ++round) {
    wait_until_saved();
    crash_export();
    crash_during_start(SessionStore::kRestorationCountMax - 1);
    start_export();
    run_until_idle();
    run_for_save_delays();
    run_until_idle();
  }
  EXPECT_EQ(wait_for(submit(Operation::kWrite, 0, 512)), StatusCode::kOk);
}

TEST_F(SessionStoreTest, MessageDuringTheRestorationReplacesTheInheritedSetup) {
  wait_until_saved();
  crash_export();
  guest->get_socket().send(make_message(MessageType::kGetQueueBase, vhost_vring_state{}));
  start_export();
  run_until_idle();
  restart_export();
  const GuestRequest& stopped = submit(Operation::kWrite, 0, 512);
  EXPECT_EQ(wait_for(submit(Operation::kWrite, 512, 512, /*queue_index=*/1)), StatusCode::kOk);
  EXPECT_FALSE(is_stored(stopped));
}

TEST_F(SessionStoreTest, ExportThatClosesDuringTheRestorationEndsTheConnection) {
  restart_export();
  volume_export->close();
  test::run_until(reactor, [this] { return guest->get_socket().has_hung_up(); });
  EXPECT_FALSE(is_saved() && SessionStore{}.inherit_session(stored_descriptor));
}

TEST_F(SessionStoreTest, StoppedQueueStaysStopped) {
  wait_for(submit(Operation::kRead, 0, 512));
  call(make_message(MessageType::kGetQueueBase, vhost_vring_state{}));
  const GuestRequest& stopped = submit(Operation::kWrite, 0, 512);
  restart_export();
  EXPECT_EQ(wait_for(submit(Operation::kWrite, 512, 512, 1)), StatusCode::kOk);
  EXPECT_FALSE(is_stored(stopped));
  const Message reply = call(make_message(MessageType::kGetQueueBase, vhost_vring_state{}));
  EXPECT_EQ(reply.get_object<vhost_vring_state>().num, 1);
}

TEST_F(SessionStoreTest, StoppedDeviceStaysConnected) {
  for (const unsigned index : {0, 1})
    call(make_message(MessageType::kGetQueueBase, vhost_vring_state{index}));
  run_for_save_delays();
  restart_export();
  call(make_message(MessageType::kSetQueueKick, std::uint64_t{0})
           .with_descriptor(get_queue().get_kick_event()));
  EXPECT_EQ(wait_for(submit(Operation::kWrite, 0, 512)), StatusCode::kOk);
}

TEST_F(SessionStoreTest, LargestDeviceSurvives) {
  guest = std::make_unique<FrontEnd>(kQueueCountMax, kQueueSize);
  connect(*guest);
  restart_export();
  EXPECT_EQ(wait_for(submit(Operation::kWrite, 0, 512, kQueueCountMax - 1)), StatusCode::kOk);
}

TEST_F(SessionStoreTest, QueueStopThatWaitsForARequestGetsOneReplyAfterARestart) {
  volume.is_paused = true;
  const GuestRequest& write = submit(Operation::kWrite, 0, 512);
  wait_until_saved();
  guest->get_socket().send({MessageType::kSetOwner});  // It empties the store.
  guest->get_socket().send(make_message(MessageType::kGetQueueBase, vhost_vring_state{}));
  for (int count = 0; count < 2; ++count) {
    run_until_idle();
    restart_export();
  }
  run_until_idle();
  EXPECT_FALSE(guest->get_socket().receive().has_value());
  volume.is_paused = false;
  EXPECT_EQ(wait_for(write), StatusCode::kOk);
  run_until_idle();
  EXPECT_EQ(guest->get_socket().receive().value().get_object<vhost_vring_state>().num, 1);
  EXPECT_FALSE(guest->get_socket().receive().has_value());
}

TEST_F(SessionStoreTest, OrderlyStopSavesTheSessionWithoutTheDelay) {
  guest->get_socket().send({MessageType::kSetOwner});
  run_until_idle();
  volume_export.reset();
  start_export();
  ASSERT_FALSE(guest->get_socket().has_hung_up());
  EXPECT_EQ(wait_for(submit(Operation::kWrite, 0, 512)), StatusCode::kOk);
}

TEST_F(SessionStoreTest, CrashWithAReceivedAndUnansweredMessageEndsTheConnection) {
  volume.is_paused = true;
  submit(Operation::kWrite, 0, 512);
  wait_until_saved();
  const Message packet = make_message(
      {}, MessageHeader{MessageType::kGetQueueBase, kVersion, sizeof(vhost_vring_state)},
      vhost_vring_state{});
  const std::span bytes{packet.payload};
  for (const auto part : {bytes.first(1), bytes.subspan(1)}) {
    ASSERT_EQ(send(guest->get_socket().get_descriptor(), part.data(), part.size(), 0), part.size());
    run_for_save_delays();
  }
  crash_export();
  EXPECT_TRUE(guest->get_socket().has_hung_up());
}

TEST_F(SessionStoreTest, CrashWithAPartialMessageEndsTheConnection) {
  wait_until_saved();
  ASSERT_EQ(send(guest->get_socket().get_descriptor(), "\1", 1, 0), 1);
  run_for_save_delays();
  crash_export();
  EXPECT_TRUE(guest->get_socket().has_hung_up());
}

TEST_F(SessionStoreTest, RequestsOfAGuestThatExitedDuringTheRestartAreDropped) {
  wait_until_saved();
  crash_export();
  submit(Operation::kWrite, 0, 512);
  guest.reset();
  start_export();
  run_until_idle();
  EXPECT_EQ(volume.submission_count, 0);
  EXPECT_EQ(volume_export->get_connection_count(), 0);
}

TEST_F(SessionStoreTest, ClosedExportEndsTheConnection) {
  wait_until_saved();
  volume_export->close();
  run_until_idle();
  EXPECT_TRUE(guest->get_socket().has_hung_up());
}

}  // namespace
}  // namespace keel::vhost
