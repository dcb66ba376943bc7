// What a front end can do to the descriptors that it shares must not stop the core.

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include "support/error_matchers.h"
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

}  // namespace
}  // namespace keel::vhost
