// A front end that reconnects during or after a live migration.

#include "support/known_issue.h"
#include "unit/vhost/export_fixture.h"

namespace keel::vhost {
namespace {

class ReconnectedSourceTest : public ExportFixture {
 protected:
  // Leaves one write in the inflight file and one only in the ring, which both must wait.
  void reconnect_after_handover() {
    volume.is_paused = true;
    submit(Operation::kWrite, 0, 512);
    run_until_idle();
    crash_export();
    submit(Operation::kWrite, 512, 512);
    volume.is_paused = false;
    volume.is_handed_over = true;
    volume.submission_count = 0;
    start_export();
    guest->reads_size = false;
    connect(*guest);
    run_until_idle();
    EXPECT_EQ(volume.submission_count, 0);
  }
};

TEST_F(ReconnectedSourceTest, RequestsOfAStoppedGuestWaitAndLetItsQueueStop) {
  reconnect_after_handover();
  call(make_message(MessageType::kGetQueueBase, vhost_vring_state{0, 0}));
  EXPECT_EQ(volume.submission_count, 0);
}

TEST_F(ReconnectedSourceTest, RequestOnAnotherQueueShowsThatTheGuestRuns) {
  reconnect_after_handover();
  submit(Operation::kRead, 4096, 512, /*queue_index=*/1);
  for (const GuestRequest& request : requests) EXPECT_EQ(wait_for(request), StatusCode::kOk);
}

TEST_F(ReconnectedSourceTest, PauseAndResumptionShowThatTheGuestRuns) {
  reconnect_after_handover();
  stop_queues();
  EXPECT_EQ(volume.submission_count, 0);
  start_queues();
  for (const GuestRequest& request : requests) EXPECT_EQ(wait_for(request), StatusCode::kOk);
}

class SplitWriteHandoverTest : public ExportFixture {
 protected:
  // The lease moves after the first part of a write that the session has found in its ring.
  SplitWriteHandoverTest() {
    neighbor_.charge(exports::MemoryBudget::kPrivateBytes +
                     server.get_options().shared_memory_bytes);
    volume.resize(2 << 20);
    volume.is_paused = true;
    crash_export();
    submit(Operation::kWrite, 0, 2 << 20);
    start_export();
    guest->reads_size = false;
    connect(*guest);
    run_until_idle();
    volume.is_handed_over = true;
    volume.is_paused = false;
    run_until_idle();
    EXPECT_EQ(volume.submission_count, 1);
  }

 private:
  exports::MemoryBudget::Share neighbor_{server.get_ciphertext_budget(), [] {}};
};

TEST_F(SplitWriteHandoverTest, LaterPartWaitsUntilTheGuestRuns) {
  submit(Operation::kRead, 0, 512, /*queue_index=*/1);
  EXPECT_EQ(wait_for(requests.front()), StatusCode::kOk);
  EXPECT_TRUE(is_stored(requests.front()));
}

TEST_F(SplitWriteHandoverTest, WaitingPartLetsItsQueueStop) {
  stop_queues();
  EXPECT_EQ(volume.submission_count, 1);
  EXPECT_NE(wait_for(requests.front()), StatusCode::kOk);
}

TEST_F(ReconnectedSourceTest, FirstRequestOfANewGuestDoesNotWait) {
  volume.is_handed_over = true;
  guest = std::make_unique<FrontEnd>(2, kQueueSize);
  const GuestRequest& request = submit(Operation::kRead, 0, 512);
  connect(*guest);
  EXPECT_EQ(wait_for(request), StatusCode::kOk);
}

TEST_F(ReconnectedSourceTest, RequestsContinueWhenTheVolumeEndsTheWait) {
  reconnect_after_handover();
  volume.is_handed_over = false;
  for (const GuestRequest& request : requests) EXPECT_EQ(wait_for(request), StatusCode::kOk);
}

TEST_F(ReconnectedSourceTest, ConnectionThatStartsWithLoggingMarksAllMemory) {
  constexpr std::size_t kMemoryBytes = 20 << 20;
  constexpr std::size_t kLogBytes = kMemoryBytes / 4096 / 8;
  DeviceContext context{
      poller, server.get_timers(), server.get_ciphertext_budget(), nullptr, volume, "serial",
      [] {}};
  Device device{context};
  const reactor::FileDescriptor log_file = create_memory_file("log", kLogBytes);
  const Mapping log(log_file, {kLogBytes});
  device.handle_message(make_message(MessageType::kSetFeatures, make_mask(VHOST_F_LOG_ALL)));
  device.handle_message(make_message(MessageType::kSetMemoryTable,
                                     MemoryTableHeader{.region_count = 1},
                                     RegionDescription{.size_bytes = kMemoryBytes})
                            .with_descriptor(create_memory_file("memory", kMemoryBytes)));
  device.handle_message(
      make_message(MessageType::kSetLogBase, FileRange{kLogBytes}).with_descriptor(log_file));
  const Message stop = make_message(MessageType::kGetQueueBase, vhost_vring_state{0, 0});
  while (!device.try_quiesce(stop)) device.run_slice(1);
  EXPECT_EQ(std::ranges::count(log.get_bytes(), std::byte{0xff}), kLogBytes);
}

// The front end is both the source and the destination, whose inflight file is new.
class LostDirtyLogTest : public ExportFixture {
 protected:
  LostDirtyLogTest() {
    call(make_message(MessageType::kSetLogBase, FileRange{kLogBytes}).with_descriptor(log_file_));
    set_logging(true);
  }

  void set_logging(bool is_logging) {
    call(make_message(MessageType::kSetFeatures,
                      make_mask(VIRTIO_F_VERSION_1, kFeatureProtocolFeatures) |
                          (is_logging ? make_mask(VHOST_F_LOG_ALL) : 0)));
  }
  void complete_request(Operation operation) { wait_for(submit(operation, 0, 512)); }
  void reconnect() {
    crash_export();
    start_export();
    connect(*guest);
  }
  void start_destination() {
    guest->discard_inflight_file();
    reconnect();
  }
  // Submits a write to each queue.
  std::size_t count_served_queues() {
    volume.submission_count = 0;
    for (const std::size_t queue_index : {0, 1}) submit(Operation::kWrite, 0, 512, queue_index);
    run_until_idle();
    return volume.submission_count;
  }

 private:
  static constexpr std::size_t kLogBytes = DriverMemory::kSizeBytes / 4096 / 8;

  reactor::FileDescriptor log_file_ = create_memory_file("log", kLogBytes);
};

TEST_F(LostDirtyLogTest, DestinationServesNoQueueUntilAReset) {
  complete_request(Operation::kRead);
  start_destination();
  EXPECT_EQ(count_served_queues(), 0);
  stop_queues();
  start_queues();
  reconnect();
  EXPECT_EQ(count_served_queues(), 0);

  guest = std::make_unique<FrontEnd>(2, kQueueSize);
  connect(*guest);
  EXPECT_EQ(count_served_queues(), 2);
}

TEST_F(LostDirtyLogTest, DestinationServesNoQueueIfItsAgentRestartsBeforeTheFirstStarts) {
  complete_request(Operation::kRead);
  run_front_end([this] { guest->request_inflight_file(); });
  reconnect();
  EXPECT_EQ(count_served_queues(), 0);
}

// The agent gets the same messages and the same empty rings after a reboot, which is a remedy.
TEST_F(LostDirtyLogTest, DestinationServesNoQueueAfterItsDriverResetsTheDevice) {
  complete_request(Operation::kRead);
  start_destination();
  ASSERT_EQ(count_served_queues(), 0);
  stop_queues();
  guest->get_queues().clear();
  while (guest->get_queues().size() < 2)
    guest->get_queues().emplace_back(guest->get_memory(), kQueueSize);
  start_destination();
  const std::size_t served_count = count_served_queues();
  test::expect_known_issue([&] { EXPECT_EQ(served_count, 0); });
}

TEST_F(LostDirtyLogTest, PermissionReleasesTheWaitingRequestsAndClearsTheMark) {
  complete_request(Operation::kRead);
  start_destination();
  EXPECT_EQ(count_served_queues(), 0);
  EXPECT_TRUE(volume_export->has_stale_memory());
  volume.is_stale_memory_allowed = true;
  volume_export->on_volume_change();
  run_until_idle();
  EXPECT_EQ(volume.submission_count, 2);
  EXPECT_FALSE(volume_export->has_stale_memory());

  volume.is_stale_memory_allowed = false;
  start_destination();
  EXPECT_EQ(count_served_queues(), 2);
}

TEST_F(LostDirtyLogTest, PermissionMayPrecedeTheMigration) {
  complete_request(Operation::kRead);
  volume.is_stale_memory_allowed = true;
  start_destination();
  EXPECT_FALSE(volume_export->has_stale_memory());
  EXPECT_EQ(count_served_queues(), 2);

  volume.is_stale_memory_allowed = false;
  start_destination();
  EXPECT_EQ(count_served_queues(), 2);
}

TEST_F(LostDirtyLogTest, PermissionDuringAPauseAppliesAtTheResumption) {
  complete_request(Operation::kRead);
  start_destination();
  stop_queues();
  EXPECT_FALSE(volume_export->has_stale_memory());
  volume.is_stale_memory_allowed = true;
  start_queues();
  EXPECT_EQ(count_served_queues(), 2);
}

TEST_F(LostDirtyLogTest, QueueThatTheSourceHadStoppedWaitsToo) {
  complete_request(Operation::kRead);
  call(make_message(MessageType::kGetQueueBase, vhost_vring_state{0, 0}));
  start_destination();
  EXPECT_EQ(count_served_queues(), 0);
}

TEST_F(LostDirtyLogTest, DestinationServesAfterTheSourceHasStoppedItsQueues) {
  complete_request(Operation::kRead);
  stop_queues();
  start_destination();
  EXPECT_EQ(count_served_queues(), 2);
}

// The guest may have read from another device, and could write that buffer to this one.
TEST_F(LostDirtyLogTest, DeviceWithoutReadsWaitsToo) {
  complete_request(Operation::kWrite);
  start_destination();
  EXPECT_EQ(count_served_queues(), 0);
}

TEST_F(LostDirtyLogTest, QueuesThatStartedDuringTheMigrationWaitToo) {
  stop_queues();
  start_queues();
  start_destination();
  EXPECT_EQ(count_served_queues(), 0);
}

// QEMU starts the queues of a stopped guest when it reconnects, and leaves them running at the
// switch.
TEST_F(LostDirtyLogTest, GuestThatHasNotRunSinceAReconnectionIsServed) {
  guest->reads_size = false;
  reconnect();
  set_logging(true);
  start_destination();
  EXPECT_EQ(count_served_queues(), 2);
}

TEST_F(LostDirtyLogTest, GuestThatHasRunSinceAReconnectionWaits) {
  guest->reads_size = false;
  reconnect();
  complete_request(Operation::kWrite);
  set_logging(true);
  start_destination();
  EXPECT_EQ(count_served_queues(), 0);
}

TEST_F(LostDirtyLogTest, GuestWhoseFirstRequestSinceAReconnectionIsLoggedWaits) {
  guest->reads_size = false;
  reconnect();
  set_logging(true);
  complete_request(Operation::kWrite);
  start_destination();
  EXPECT_EQ(count_served_queues(), 0);
}

TEST_F(LostDirtyLogTest, LoggedReadFromBeforeAReconnectionSetsTheMark) {
  guest->reads_size = false;
  volume.is_paused = true;
  crash_export();
  const GuestRequest& read = submit(Operation::kRead, 0, 512);
  start_export();
  connect(*guest);
  set_logging(true);
  volume.is_paused = false;
  wait_for(read);
  start_destination();
  EXPECT_EQ(count_served_queues(), 0);
}

TEST_F(LostDirtyLogTest, MigrationOfAWaitingGuestKeepsItsMark) {
  start_destination();
  set_logging(true);
  stop_queues();
  start_destination();
  EXPECT_EQ(count_served_queues(), 0);
}

TEST_F(LostDirtyLogTest, CancelledMigrationDoesNotAffectTheNext) {
  complete_request(Operation::kRead);
  set_logging(false);
  start_destination();
  EXPECT_EQ(count_served_queues(), 2);
}

TEST_F(LostDirtyLogTest, SourceThatReconnectsAfterACancellationServesAndMayMigrate) {
  complete_request(Operation::kRead);
  reconnect();
  EXPECT_EQ(count_served_queues(), 2);
  start_destination();
  EXPECT_EQ(count_served_queues(), 2);
}

}  // namespace
}  // namespace keel::vhost
