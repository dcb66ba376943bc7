// What a front end can do to the descriptors that it shares must not stop the core.

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "support/error_matchers.h"
#include "support/known_issue.h"
#include "unit/vhost/export_fixture.h"

namespace keel::vhost {
namespace {

using IsolationTest = ExportFixture;

TEST_F(IsolationTest, FullBlockingCallEventDoesNotBlockTheCore) {
  const int event = get_queue().get_call_event().get();
  // More interrupts than the kernel keeps completions for.
  for (int index = 0; index < 5000; ++index) {
    eventfd_t count = 0;
    ASSERT_EQ(eventfd_read(event, &count), 0);
    ASSERT_EQ(eventfd_write(event, UINT64_MAX - 1), 0);
    ASSERT_EQ(fcntl(event, F_SETFL, 0), 0);
    ASSERT_EQ(wait_for(submit(Operation::kRead, 0, 512)), StatusCode::kOk);
  }
}

TEST_F(IsolationTest, EventOfAnotherTypeEndsTheConnection) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const reactor::FileDescriptor reader{descriptors[0]};
  const reactor::FileDescriptor writer{descriptors[1]};
  for (const MessageType type : {MessageType::kSetQueueCall, MessageType::kSetQueueKick}) {
    EXPECT_ERROR(call(make_message(type, std::uint64_t{0}).with_descriptor(writer)), kUnavailable,
                 "ended");
    connect(*guest);
  }
}

TEST_F(IsolationTest, LostPageEndsTheConnectionAndItsReadIsRepeated) {
  constexpr std::size_t kPageBytes = 4096;
  const GuestRequest& write = submit(Operation::kWrite, 0, kPageBytes);
  wait_for(write);
  volume.is_paused = true;
  const GuestRequest& read = submit(Operation::kRead, 0, kPageBytes);
  run_until_idle();
  // A page beyond the end of a file raises SIGBUS, as a freed huge page does.
  const reactor::FileDescriptor empty_file = create_memory_file("empty", 0);
  ASSERT_NE(mmap(volume.requests.front()->data, kPageBytes, PROT_READ | PROT_WRITE,
                 MAP_SHARED | MAP_FIXED, empty_file.get(), 0),
            MAP_FAILED);
  volume.is_paused = false;
  run_until_idle();
  EXPECT_EQ(get_queue().load_used_index(), 1);
  EXPECT_TRUE(guest->get_socket().has_hung_up());

  connect(*guest);
  EXPECT_EQ(wait_for(read), StatusCode::kOk);
  EXPECT_TRUE(read.bytes == write.bytes);
}

TEST_F(IsolationTest, MessageWithSurplusDescriptorsEndsTheConnection) {
  const reactor::FileDescriptor& event = get_queue().get_call_event();
  EXPECT_ERROR(call(make_message(MessageType::kSetQueueSize, vhost_vring_state{0, kQueueSize})
                        .with_descriptor(event)),
               kUnavailable, "ended");
}

using PageFaultTest = ExportFixture;

// The front end chooses how long such a fault takes, for example by punching a large hole.
TEST_F(PageFaultTest, FrontEndCannotMakeTheCoreFault) {
  constexpr std::size_t kReadBytes = 256 << 10;
  const auto count_faults_of_read = [this](bool frees_buffer) {
    volume.is_paused = true;
    const GuestRequest& read = submit(Operation::kRead, 0, kReadBytes);
    run_until_idle();
    if (frees_buffer) {
      EXPECT_EQ(madvise(volume.requests.front()->data, 4096, MADV_REMOVE), 0);
    }
    volume.is_paused = false;
    rusage before{};
    rusage after{};
    getrusage(RUSAGE_THREAD, &before);
    volume.poll(BootClock::now());
    getrusage(RUSAGE_THREAD, &after);
    EXPECT_EQ(wait_for(read), StatusCode::kOk);
    return after.ru_minflt - before.ru_minflt;
  };
  count_faults_of_read(/*frees_buffer=*/false);
  const auto usual_count = count_faults_of_read(/*frees_buffer=*/false);
  const auto fault_count = count_faults_of_read(/*frees_buffer=*/true);
  test::allow_known_issue([&] { EXPECT_LE(fault_count, usual_count); });
}

// The last close of each socket from open_lingering_socket blocks, because its peer reads nothing.
class BlockingCloseTest : public ExportFixture {
 protected:
  static constexpr std::chrono::seconds kLingerTime = 30s;

  reactor::FileDescriptor open_lingering_socket() {
    const reactor::FileDescriptor listener =
        reactor::open_tcp_listener(parse_endpoint("127.0.0.1:0"));
    reactor::FileDescriptor socket =
        reactor::start_tcp_connection(reactor::get_local_endpoint(listener));
    pollfd entry{.fd = listener.get(), .events = POLLIN};
    EXPECT_EQ(poll(&entry, 1, -1), 1);
    peers_.emplace_back(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    const std::vector<std::byte> bytes(1 << 20);
    while (send(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT) > 0) {
    }
    const linger option{.l_onoff = 1, .l_linger = kLingerTime.count()};
    EXPECT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &option, sizeof(option)), 0);
    return socket;
  }

  void send_lingering_socket(const MessageSocket& socket, Message message) {
    socket.send(std::move(message).with_descriptor(open_lingering_socket()));
  }

  MessageSocket set_back_end_channel() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    MessageSocket channel{reactor::FileDescriptor{descriptors[0]}};
    Message message{MessageType::kSetBackEndChannel};
    message.descriptors.emplace_back(descriptors[1]);
    call(std::move(message));
    return channel;
  }

  void expect_responsive_core() {
    const TimePoint start_time = BootClock::now();
    run_until_idle();
    connect(*guest);
    EXPECT_EQ(wait_for(submit(Operation::kRead, 0, 512)), StatusCode::kOk);
    EXPECT_LT(BootClock::now() - start_time, kLingerTime * 9 / 10);
  }

  std::vector<reactor::FileDescriptor> peers_;
};

TEST_F(BlockingCloseTest, DescriptorOfAMessageDoesNotBlockTheCore) {
  using enum MessageType;
  for (const MessageType type :
       {kGetFeatures, kSetQueueCall, kSetQueueError, kSetLogBase, kSetBackEndChannel}) {
    send_lingering_socket(guest->get_socket(), make_message(type, FileRange{}));
    expect_responsive_core();
    peers_.clear();
  }
}

TEST_F(BlockingCloseTest, DescriptorBeyondTheLimitDoesNotBlockTheCore) {
  Message message{MessageType::kSetMemoryTable};
  while (message.descriptors.size() < kRegionCountMax)
    message = std::move(message).with_descriptor(guest->get_memory().get_file());
  send_lingering_socket(guest->get_socket(), std::move(message));
  expect_responsive_core();
}

TEST_F(BlockingCloseTest, UnreadDescriptorDoesNotBlockTheCore) {
  guest->get_socket().send({MessageType{999}});
  send_lingering_socket(guest->get_socket(), {MessageType::kGetFeatures});
  expect_responsive_core();
}

TEST_F(BlockingCloseTest, DescriptorInTheBackEndChannelDoesNotBlockTheCore) {
  send_lingering_socket(set_back_end_channel(), {});
  expect_responsive_core();
}

// QEMU replaces the channel when a device is removed and added again.
TEST_F(BlockingCloseTest, OnlyAnEmptyBackEndChannelMayBeReplaced) {
  set_back_end_channel();
  send_lingering_socket(set_back_end_channel(), {});
  EXPECT_ERROR(set_back_end_channel(), kUnavailable, "ended");
  expect_responsive_core();
}

TEST_F(BlockingCloseTest, RefusedConnectionsBlockOnlyTheirOwnExport) {
  for (std::size_t index = 0; index < DescriptorCloser::kCloseCountMax; ++index) {
    const MessageSocket socket{reactor::start_unix_connection(path)};
    send_lingering_socket(socket, {MessageType::kGetFeatures});
    test::run_until(reactor, [&] { return socket.has_hung_up(); });
  }
  const MessageSocket waiting_socket{reactor::start_unix_connection(path)};
  EXPECT_EQ(wait_for(submit(Operation::kRead, 0, 512)), StatusCode::kOk);
  EXPECT_FALSE(waiting_socket.has_hung_up());
  peers_.clear();
  test::run_until(reactor, [&] { return waiting_socket.has_hung_up(); });
}

}  // namespace
}  // namespace keel::vhost
