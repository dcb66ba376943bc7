// Crashes, migration, growth, and the messages of a front end.

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "common/reactor/socket_setup.h"
#include "support/error_matchers.h"
#include "unit/vhost/export_fixture.h"

namespace keel::vhost {
namespace {

using SessionTest = ExportFixture;

TEST_F(SessionTest, NextExportRepeatsExactlyTheRequestsInFlight) {
  volume.is_paused = true;
  for (std::uint64_t index = 0; index < 4; ++index) submit(Operation::kWrite, index * 512, 512);
  run_until_idle();
  // The first is published. The second completes too, but is never published.
  volume.requests[0]->on_completion({});
  run_until_idle();
  volume.requests[1]->on_completion({});
  crash_export();
  submit(Operation::kWrite, 4 * kSectorBytes, 512);

  volume.is_paused = false;
  volume.submission_count = 0;
  start_export();
  connect(*guest);
  for (const GuestRequest& write : requests) {
    EXPECT_EQ(wait_for(write), StatusCode::kOk);
    EXPECT_EQ(is_stored(write), &write != &requests[0]);
  }
  EXPECT_EQ(volume.submission_count, 4);
}

// QEMU migrates no InflightLog.
TEST_F(SessionTest, CompletionsBehindASlowRequestKeepTheCap) {
  volume_export->set_qos({.limit_iops = 10}, 1ms);
  volume.is_paused = true;
  for (std::uint64_t index = 0; index < 4; ++index) submit(Operation::kWrite, index * 512, 512);
  run_until_idle();
  const TimePoint start_time = BootClock::now();
  for (; !volume.requests.empty(); volume.requests.pop_back())
    volume.requests.back()->on_completion({});
  wait_for(requests.back());
  EXPECT_GE(BootClock::now() - start_time, 200ms);
}

TEST_F(SessionTest, RaisedCapReleasesAHeldCompletion) {
  volume_export->set_qos({.limit_bytes_per_second = 4096}, 1ms);
  submit(Operation::kRead, 0, 512);
  submit(Operation::kRead, 0, 1 << 20);
  run_until_idle();
  ASSERT_EQ(get_queue().load_used_index(), 1);
  volume_export->set_qos({}, 1ms);
  run_until_idle();
  EXPECT_EQ(get_queue().load_used_index(), 2);
}

TEST_F(SessionTest, UsedIndexAloneShowsWhichRequestsToRepeat) {
  // The heads of the later requests are not in the order of their submission.
  for (std::uint64_t index = 0; index < 3; ++index) submit(Operation::kWrite, index * 512, 512);
  wait_for(requests.back());
  volume.is_paused = true;
  for (std::uint64_t index = 3; index < 7; ++index) submit(Operation::kWrite, index * 512, 512);
  run_until_idle();
  volume.requests[2]->on_completion({});
  run_until_idle();
  crash_export();

  start_export();
  connect(*guest);
  run_until_idle();
  ASSERT_EQ(volume.requests.size(), 4);
  volume.requests[0]->on_completion({});
  volume.requests[3]->on_completion({});
  run_until_idle();
  EXPECT_EQ(get_queue().load_used_index(), 4);
  crash_export();

  volume.is_paused = false;
  guest->discard_inflight_file();
  start_export();
  connect(*guest);
  for (const GuestRequest& write : requests) {
    EXPECT_EQ(wait_for(write), StatusCode::kOk);
    EXPECT_EQ(is_stored(write), &write != &requests[3]);
  }
}

TEST_F(SessionTest, RequestsThatAnEarlierReleasePublishedOutOfOrderAreNotRepeated) {
  volume.is_paused = true;
  for (std::uint64_t index = 0; index < 3; ++index) submit(Operation::kWrite, index * 512, 512);
  run_until_idle();
  crash_export();
  vring_used& used = *get_pointer<vring_used>(get_queue().get_addresses(0).used_user_addr);
  used.ring[used.idx++].id = 1;

  volume.is_paused = false;
  start_export();
  connect(*guest);
  for (const GuestRequest& write : requests) {
    wait_for(write);
    EXPECT_EQ(is_stored(write), &write != &requests[1]);
  }
}

// QEMU sends the dirty log between the start of a queue and its enabling.
TEST_F(SessionTest, RecoveredRequestWaitsUntilItsQueueIsEnabledOrStops) {
  for (const Message& message :
       {make_message(MessageType::kSetQueueEnabled, vhost_vring_state{0, 1}),
        make_message(MessageType::kGetQueueBase, vhost_vring_state{})}) {
    volume.is_paused = true;
    const GuestRequest& read = submit(Operation::kRead, 0, 512);
    run_until_idle();
    crash_export();
    volume.is_paused = false;
    volume.submission_count = 0;
    start_export();
    guest->enables_queues = false;
    connect(*guest);
    run_until_idle();
    EXPECT_EQ(volume.submission_count, 0);
    call({.type = message.type, .payload = message.payload});
    EXPECT_EQ(wait_for(read), StatusCode::kOk);
  }
}

TEST_F(SessionTest, RecoveredWriteEndsWithAFrontEndThatWaitsForItsQueueToStop) {
  volume.is_paused = true;
  submit(Operation::kWrite, 0, 512);
  run_until_idle();
  crash_export();
  volume.has_lease = false;
  start_export();
  connect(*guest);
  guest->get_socket().send(make_message(MessageType::kGetQueueBase, vhost_vring_state{}));
  run_until_idle();
  guest.reset();
  run_until_idle();
  EXPECT_EQ(volume_export->get_connection_count(), 0);
}

TEST_F(SessionTest, CrashDuringPublicationRepeatsNoPublishedRequest) {
  volume.is_paused = true;
  const GuestRequest& published = submit(Operation::kWrite, 0, 512);
  const GuestRequest& in_flight = submit(Operation::kWrite, 512, 512);
  run_until_idle();
  crash_export();
  vring_used& used = *get_pointer<vring_used>(get_queue().get_addresses(0).used_user_addr);
  used.ring[used.idx++].id = 0;
  wait_for(published);

  volume.is_paused = false;
  volume.submission_count = 0;
  start_export();
  connect(*guest);
  EXPECT_EQ(wait_for(in_flight), StatusCode::kOk);
  EXPECT_EQ(wait_for(submit(Operation::kRead, 0, 512)), StatusCode::kOk);
  EXPECT_EQ(volume.submission_count, 2);
}

TEST_F(SessionTest, ClosedExportKeepsTheConnectionUntilItsRequestsEndAndFailsNone) {
  volume.is_paused = true;
  submit(Operation::kWrite, 0, 512);
  run_until_idle();
  volume_export->close();
  run_until_idle();
  EXPECT_FALSE(guest->get_socket().has_hung_up());
  volume.completion_code = StatusCode::kDetached;
  volume.is_paused = false;
  run_until_idle();
  EXPECT_TRUE(guest->get_socket().has_hung_up());
  EXPECT_EQ(get_queue().load_used_index(), 0);
}

TEST_F(SessionTest, SuccessorOfDeadFrontEndWaitsForItsRequestsAndDropsItsBacklog) {
  volume.is_paused = true;
  volume.request_count_max = 1;
  submit(Operation::kWrite, 0, 512);
  submit(Operation::kWrite, 512, 512);
  test::run_until(reactor, [this] { return volume.submission_count == 1; });
  guest.reset();

  MessageSocket successor(reactor::start_unix_connection(path));
  successor.send({MessageType::kGetFeatures});
  run_until_idle();
  EXPECT_FALSE(successor.receive().has_value());
  volume.is_paused = false;
  test::run_until(reactor, [&] { return successor.receive().has_value(); });
  EXPECT_TRUE(is_stored(requests[0]));
  EXPECT_EQ(volume.submission_count, 1);
}

TEST_F(SessionTest, OnlyAFewOfManyIdleQueuesStayPolled) {
  constexpr std::size_t kQueueCount = 3 * QueuePoller::kLongPollQueueCountMax;
  guest = std::make_unique<FrontEnd>(kQueueCount, kQueueSize);
  connect(*guest);
  for (std::size_t index = 0; index < kQueueCount; ++index) submit(Operation::kRead, 0, 512, index);
  // A reactor that has work polls its queues.
  while (volume.submission_count < kQueueCount || scheduler.get_next_deadline() == kImmediately) {
    reactor.post([] {});
    reactor.run_once(0s);
  }
  for (const int count : {1, 2}) poller.poll(BootClock::now() + count * 1ms);
  const auto is_polled = [this](const DriverQueue& queue) {
    return get_pointer<vring_used>(queue.get_addresses(0).used_user_addr)->flags != 0;
  };
  EXPECT_LE(std::ranges::count_if(guest->get_queues(), is_polled),
            QueuePoller::kLongPollQueueCountMax);
  for (std::size_t index = 0; index < kQueueCount; ++index)
    EXPECT_EQ(wait_for(submit(Operation::kRead, 0, 512, index)), StatusCode::kOk);
}

TEST_F(SessionTest, SecondFrontEndIsRefused) {
  FrontEnd second(1, kQueueSize);
  EXPECT_ERROR(connect(second), kUnavailable, "ended");
  EXPECT_EQ(wait_for(submit(Operation::kRead, 0, 512)), StatusCode::kOk);
}

TEST_F(SessionTest, QueueStopsOnlyAfterItsRequestsArePublished) {
  volume.is_paused = true;
  submit(Operation::kWrite, 0, 512);
  run_until_idle();
  guest->get_socket().send(make_message(MessageType::kGetQueueBase, vhost_vring_state{}));
  run_until_idle();
  EXPECT_FALSE(guest->get_socket().receive().has_value());

  const GuestRequest& late_write = submit(Operation::kWrite, 512, 512);
  const GuestRequest& other_queue = submit(Operation::kWrite, 1024, 512, 1);
  volume.is_paused = false;
  run_until_idle();
  EXPECT_EQ(guest->get_socket().receive().value().get_object<vhost_vring_state>().num, 1);
  EXPECT_EQ(get_queue().load_used_index(), 1);
  EXPECT_EQ(wait_for(other_queue), StatusCode::kOk);
  EXPECT_FALSE(is_stored(late_write));

  call(make_message(MessageType::kSetQueueKick, std::uint64_t{0})
           .with_descriptor(get_queue().get_kick_event()));
  EXPECT_EQ(wait_for(late_write), StatusCode::kOk);
}

TEST_F(SessionTest, StoppedQueueSendsNoInterruptUntilItStarts) {
  const auto take_interrupt = [this] {
    eventfd_t count = 0;
    return eventfd_read(get_queue().get_call_event().get(), &count) == 0;
  };
  call(make_message(MessageType::kGetQueueBase, vhost_vring_state{}));
  take_interrupt();
  call(make_message(MessageType::kSetQueueCall, std::uint64_t{0})
           .with_descriptor(get_queue().get_call_event()));
  EXPECT_FALSE(take_interrupt());
  call(make_message(MessageType::kSetQueueKick, std::uint64_t{0})
           .with_descriptor(get_queue().get_kick_event()));
  EXPECT_TRUE(take_interrupt());
}

TEST_F(SessionTest, DeprecatedAndOptionalMessagesAreIgnored) {
  call(Message{MessageType::kResetOwner});
  call(Message{MessageType::kSetLogEvent}.with_descriptor(get_queue().get_call_event()));
  EXPECT_EQ(wait_for(submit(Operation::kRead, 0, 512)), StatusCode::kOk);
}

TEST_F(SessionTest, DirtyLogHasEveryPageThatTheDeviceChanged) {
  constexpr std::size_t kPageBytes = 4096;
  constexpr std::size_t kPageCount = 256;
  wait_for(submit(Operation::kWrite, 0, 64 << 10));
  volume.is_paused = true;
  get_queue().segment_bytes = 5000;
  const GuestRequest& read = submit(Operation::kRead, 512, 30 << 10);
  run_until_idle();

  const reactor::FileDescriptor log_file = create_memory_file("log", kPageCount / 8);
  const Mapping log(log_file, {kPageCount / 8});
  call(make_message(MessageType::kSetLogBase, FileRange{kPageCount / 8}).with_descriptor(log_file));
  call(make_message(MessageType::kSetFeatures, make_mask(VHOST_F_LOG_ALL)));
  const std::byte* const memory = get_pointer<std::byte>(0);
  const std::vector<std::byte> previous(memory, memory + kPageCount * kPageBytes);
  volume.is_paused = false;
  run_until_idle();

  std::size_t changed_page_count = 0;
  for (std::size_t page = 0; page < kPageCount; ++page) {
    const std::size_t offset = page * kPageBytes;
    const bool has_changed = std::memcmp(&previous[offset], memory + offset, kPageBytes) != 0;
    changed_page_count += has_changed;
    EXPECT_EQ(std::to_integer<int>(log.get_bytes()[page / 8] >> page % 8) & 1, has_changed) << page;
  }
  EXPECT_GT(changed_page_count, 8);
  EXPECT_EQ(wait_for(read), StatusCode::kOk);
}

TEST_F(SessionTest, GrowthIsAnnouncedOnce) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  MessageSocket channel{reactor::FileDescriptor{descriptors[0]}};
  call(Message{MessageType::kSetBackEndChannel}.with_descriptor(
      reactor::FileDescriptor{descriptors[1]}));
  EXPECT_FALSE(channel.receive().has_value());

  volume.bytes.resize(2 << 20);
  volume.has_lease = false;
  volume_export->on_volume_change();
  run_until_idle();
  EXPECT_FALSE(channel.receive().has_value());
  volume.has_lease = true;
  volume_export->on_volume_change();
  run_until_idle();
  EXPECT_EQ(channel.receive().value().type, kConfigChangeMessage);
  EXPECT_EQ(run_front_end([this] { return guest->read_size_bytes(); }), 2 << 20);
  EXPECT_FALSE(channel.receive().has_value());
}

TEST_F(SessionTest, GrowthIsAnnouncedAtEachStartUntilTheFrontEndHasReadIt) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  MessageSocket channel{reactor::FileDescriptor{descriptors[0]}};
  call(Message{MessageType::kSetBackEndChannel}.with_descriptor(
      reactor::FileDescriptor{descriptors[1]}));
  volume.bytes.resize(2 << 20);
  volume_export->on_volume_change();
  run_until_idle();
  EXPECT_TRUE(channel.receive().has_value());
  stop_queues();
  start_queues();
  EXPECT_TRUE(channel.receive().has_value());

  EXPECT_EQ(run_front_end([this] { return guest->read_size_bytes(); }), 2 << 20);
  stop_queues();
  start_queues();
  EXPECT_FALSE(channel.receive().has_value());
}

TEST_F(SessionTest, InvalidMessageEndsOnlyItsConnection) {
  const reactor::FileDescriptor unsealed_file{memfd_create("memory", MFD_CLOEXEC)};
  ASSERT_EQ(ftruncate(unsealed_file.get(), 1 << 20), 0);
  const auto make_table = [](const reactor::FileDescriptor& file, std::uint64_t size_bytes) {
    return make_message(MessageType::kSetMemoryTable, MemoryTableHeader{1},
                        RegionDescription{.size_bytes = size_bytes})
        .with_descriptor(file);
  };
  std::array messages{
      Message{MessageType{999}},
      Message{MessageType::kSetFeatures},
      make_message(MessageType::kSetFeatures, std::array<std::byte, 5000>{}),
      make_message(MessageType::kSetQueueSize, vhost_vring_state{kQueueCountMax, 1}),
      make_message(MessageType::kSetQueueKick, std::uint64_t{0}),
      make_message(MessageType::kSetQueueAddresses, vhost_vring_addr{.used_user_addr = 2}),
      make_message(MessageType::kGetConfig, ConfigHeader{200, 57}),
      make_table(unsealed_file, 1 << 20),
      make_table(guest->get_memory().get_file(), DriverMemory::kSizeBytes + 1),
      make_table(guest->get_memory().get_file(), 64)};
  for (Message& message : messages) {
    EXPECT_ERROR(call(std::move(message)), kUnavailable, "ended");
    connect(*guest);
    EXPECT_EQ(wait_for(submit(Operation::kRead, 0, 512)), StatusCode::kOk);
  }
}

}  // namespace
}  // namespace keel::vhost
