// What a guest can put in its queues.

#include <sys/eventfd.h>

#include "unit/vhost/export_fixture.h"

namespace keel::vhost {
namespace {

class RequestTest : public ExportFixture {
 protected:
  vring_avail& get_available_ring() {
    return *get_pointer<vring_avail>(get_queue().get_addresses(0).avail_user_addr);
  }
  // These return parts of the only request in flight on queue 0, which has head 0.
  vring_desc& get_head() {
    return *get_pointer<vring_desc>(get_queue().get_addresses(0).desc_user_addr);
  }
  std::span<vring_desc> get_table() {
    return {get_pointer<vring_desc>(get_head().addr), get_head().len / sizeof(vring_desc)};
  }
  virtio_blk_outhdr& get_header() { return *get_pointer<virtio_blk_outhdr>(get_table()[0].addr); }
  virtio_blk_discard_write_zeroes& get_range() {
    return *get_pointer<virtio_blk_discard_write_zeroes>(get_table()[0].addr +
                                                         sizeof(virtio_blk_outhdr));
  }
  std::uint8_t wait_for_status() {
    wait_for(requests.back());
    return *get_pointer<std::uint8_t>(get_table().back().addr);
  }
};

TEST_F(RequestTest, ReadsWhatAnotherQueueWroteWithOtherSegments) {
  get_queue(0).segment_bytes = 1000;
  get_queue(1).segment_bytes = 4096;
  // More requests than the rings hold, so that their indexes wrap around.
  for (std::uint64_t index = 0; index < 3 * kQueueSize; ++index) {
    const GuestRequest& write = submit(Operation::kWrite, index * 512, 20 << 10, 0);
    ASSERT_EQ(wait_for(write), StatusCode::kOk);
    ASSERT_TRUE(is_stored(write));
    const GuestRequest& read = submit(Operation::kRead, index * 512, 20 << 10, 1);
    ASSERT_EQ(wait_for(read), StatusCode::kOk);
    ASSERT_TRUE(read.bytes == write.bytes);
  }
}

TEST_F(RequestTest, IdleCoreAsksForKicksAndGuestChoosesInterrupts) {
  for (const bool expects_interrupt : {true, false}) {
    run_until_idle();
    EXPECT_EQ(get_pointer<vring_used>(get_queue().get_addresses(0).used_user_addr)->flags, 0);
    eventfd_t count = 0;
    eventfd_read(get_queue().get_call_event().get(), &count);
    get_queue().set_interrupts_enabled(expects_interrupt);
    wait_for(submit(Operation::kRead, 0, 512));
    EXPECT_EQ(eventfd_read(get_queue().get_call_event().get(), &count) == 0, expects_interrupt);
  }
}

TEST_F(RequestTest, OnlyWriteOfZerosWithoutUnmapAllocates) {
  const auto get_operation = [this](std::uint32_t type, std::uint32_t flags) {
    wait_for(submit(Operation::kWrite, 0, 64 << 10));
    const GuestRequest& request = submit(Operation::kTrim, 512, 32 << 10);
    get_header().type = type;
    get_range().flags = flags;
    volume.is_paused = true;
    run_until_idle();
    const Operation operation = volume.requests.at(0)->operation;
    volume.is_paused = false;
    EXPECT_EQ(wait_for(request), StatusCode::kOk);
    EXPECT_TRUE(is_stored(request));
    return operation;
  };
  EXPECT_EQ(get_operation(VIRTIO_BLK_T_DISCARD, 0), Operation::kTrim);
  EXPECT_EQ(get_operation(VIRTIO_BLK_T_WRITE_ZEROES, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP),
            Operation::kTrim);
  EXPECT_EQ(get_operation(VIRTIO_BLK_T_WRITE_ZEROES, 0), Operation::kWrite);
}

TEST_F(RequestTest, InvalidRequestFailsWithoutReachingTheVolume) {
  for (const std::uint64_t sector : {volume.bytes.size() / 512 - 1, 1UL << 55, UINT64_MAX}) {
    submit(Operation::kWrite, 0, 1024);
    get_header().sector = sector;
    EXPECT_EQ(wait_for_status(), VIRTIO_BLK_S_IOERR) << sector;
  }
  submit(Operation::kRead, 0, 100);
  EXPECT_EQ(wait_for_status(), VIRTIO_BLK_S_IOERR);
  submit(Operation::kRead, 0, 512);
  get_header().type = 99;
  EXPECT_EQ(wait_for_status(), VIRTIO_BLK_S_UNSUPP);
  submit(Operation::kTrim, 0, 512);
  get_range().flags = 2;
  EXPECT_EQ(wait_for_status(), VIRTIO_BLK_S_UNSUPP);
  volume.base_snapshots = {{"base", 1}};
  submit(Operation::kWrite, 0, 512);
  EXPECT_EQ(wait_for_status(), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(volume.submission_count, 0);
}

TEST_F(RequestTest, RequestBeyondTheSizeWaitsForTheLease) {
  volume.has_lease = false;
  const GuestRequest& added = submit(Operation::kWrite, 1 << 20, 512);
  const GuestRequest& invalid = submit(Operation::kWrite, 2 << 20, 512);
  run_until_idle();
  EXPECT_EQ(get_queue().load_used_index(), 0);
  volume.resize(2 << 20);
  volume.has_lease = true;
  EXPECT_EQ(wait_for(added), StatusCode::kOk);
  EXPECT_NE(wait_for(invalid), StatusCode::kOk);
}

TEST_F(RequestTest, GuestCannotSubmitMoreRequestsThanItsRingHas) {
  volume.is_paused = true;
  submit(Operation::kRead, 0, 512);
  for (int count = 0; count < 2 * kQueueSize; ++count) {
    run_until_idle();
    ++get_available_ring().idx;
    eventfd_write(get_queue().get_kick_event().get(), 1);
  }
  EXPECT_EQ(volume.submission_count, kQueueSize);
}

TEST_F(RequestTest, FencedVolumeFailsEvenAFlush) {
  for (const std::uint8_t expected_status : {VIRTIO_BLK_S_OK, VIRTIO_BLK_S_IOERR}) {
    for (const std::uint32_t type : {VIRTIO_BLK_T_IN, VIRTIO_BLK_T_FLUSH}) {
      submit(Operation::kRead, 0, 512);
      get_header().type = type;
      EXPECT_EQ(wait_for_status(), expected_status);
    }
    volume.completion_code = StatusCode::kFenced;
  }
}

TEST_F(RequestTest, BusyVolumeLeavesRequestsInTheRing) {
  volume.request_count_max = 2;
  volume.is_paused = true;
  for (std::uint64_t index = 0; index < 10; ++index) submit(Operation::kWrite, index * 512, 512);
  test::run_until(reactor, [this] { return volume.submission_count == 2; });
  volume.is_paused = false;
  for (const GuestRequest& write : requests) {
    EXPECT_EQ(wait_for(write), StatusCode::kOk);
    EXPECT_TRUE(is_stored(write));
  }
  EXPECT_EQ(volume.submission_count, 10);
}

TEST_F(RequestTest, WritesBeyondThePrivateMemoryWaitForANeighborsRelease) {
  exports::MemoryBudget::Share neighbor(server.get_ciphertext_budget(), [] {});
  neighbor.charge(exports::MemoryBudget::kPrivateBytes + server.get_options().shared_memory_bytes);
  volume.resize(2 << 20);
  volume.is_paused = true;
  for (int index = 0; index < 3; ++index) submit(Operation::kWrite, 0, 512 << 10);
  run_until_idle();
  EXPECT_EQ(volume.submission_count, 2);
  volume.is_paused = false;
  EXPECT_EQ(wait_for(requests.back()), StatusCode::kOk);

  volume.is_paused = true;
  submit(Operation::kWrite, 0, 512);
  submit(Operation::kWrite, 0, 2 << 20);
  run_until_idle();
  EXPECT_EQ(volume.submission_count, 4);
  neighbor.release(neighbor.get_used_bytes());
  run_until_idle();
  EXPECT_EQ(volume.submission_count, 5);
}

TEST_F(RequestTest, LargeWriteDoesNotWaitForStalledVolumesWithoutLimit) {
  exports::MemoryBudget::Share neighbor(server.get_ciphertext_budget(), [] {});
  neighbor.charge(exports::MemoryBudget::kPrivateBytes + server.get_options().shared_memory_bytes);
  volume.resize(3 << 20);
  volume.is_paused = true;
  const GuestRequest& write = submit(Operation::kWrite, 512, 2 << 20);
  run_until_idle();
  ASSERT_EQ(volume.requests.size(), 1);
  EXPECT_EQ(volume.requests.front()->length_bytes, exports::MemoryBudget::kPrivateBytes - 512);

  volume.request_count_max = 0;  // The second part gets kBusy.
  volume.is_paused = false;
  run_until_idle();
  get_queue().run_completions();
  EXPECT_FALSE(write.code.has_value());
  volume.request_count_max = 1;
  EXPECT_EQ(wait_for(write), StatusCode::kOk);
  EXPECT_TRUE(is_stored(write));
  EXPECT_EQ(volume.submission_count, 3);
}

TEST_F(RequestTest, SplitWriteEndsWithAFailureOrItsConnection) {
  exports::MemoryBudget::Share neighbor(server.get_ciphertext_budget(), [] {});
  neighbor.charge(exports::MemoryBudget::kPrivateBytes + server.get_options().shared_memory_bytes);
  volume.resize(2 << 20);
  volume.is_paused = true;
  const GuestRequest& failed_write = submit(Operation::kWrite, 0, 2 << 20);
  run_until_idle();
  volume.completion_code = StatusCode::kFenced;
  volume.is_paused = false;
  EXPECT_NE(wait_for(failed_write), StatusCode::kOk);
  EXPECT_EQ(volume.submission_count, 1);

  volume.completion_code = StatusCode::kOk;
  volume.is_paused = true;
  submit(Operation::kWrite, 0, 2 << 20);
  run_until_idle();
  volume.request_count_max = 0;
  volume.is_paused = false;
  run_until_idle();
  guest->disconnect();
  test::run_until(reactor, [this] { return volume_export->get_connection_count() == 0; });
  EXPECT_EQ(volume.submission_count, 2);
}

TEST_F(RequestTest, WritesDoNotWaitForTheMemoryOfNbdClients) {
  exports::MemoryBudget::Share neighbor(server.get_memory_budget(), [] {});
  neighbor.charge(exports::MemoryBudget::kPrivateBytes + server.get_options().shared_memory_bytes);
  volume.resize(2 << 20);
  submit(Operation::kWrite, 0, 2 << 20);
  run_until_idle();
  EXPECT_EQ(volume.submission_count, 1);
}

TEST_F(RequestTest, ChangeToDescriptorsInFlightHasNoEffect) {
  volume.is_paused = true;
  const GuestRequest& write = submit(Operation::kWrite, 4096, 4096);
  run_until_idle();
  get_header().sector = UINT64_MAX;
  for (vring_desc& descriptor : get_table()) descriptor = {.addr = UINT64_MAX, .len = UINT32_MAX};
  volume.is_paused = false;
  EXPECT_EQ(wait_for(write), StatusCode::kOk);
  EXPECT_TRUE(is_stored(write));
}

// Parsing a write of any size is little work, which does not show whether the volume conforms.
TEST_F(RequestTest, LargeWriteDoesNotShortenTheStepsOfTheCore) {
  static_cast<exports::Task&>(*volume_export).set_qos({.reservation_iops = 250}, 5ms);
  EXPECT_EQ(wait_for(submit(Operation::kWrite, 0, 1 << 20)), StatusCode::kOk);
  EXPECT_FALSE(scheduler.has_short_steps());
}

TEST_F(RequestTest, MalformedRingStopsOnlyItsQueue) {
  const std::vector<std::function<void()>> corruptions{
      [this] { get_available_ring().idx = kQueueSize + 1; },
      [this] { get_available_ring().ring[0] = kQueueSize; },
      [this] { get_head().addr = DriverMemory::kSizeBytes - 8; },
      [this] { get_head().len = 0; },
      [this] { get_table()[0].len = 0, get_table()[1].len = 15; },
      [this] { get_table()[1] = get_head(); },
      [this] { get_table()[1].next = 1; },
      [this] { get_table()[1].next = 3; },
      [this] { get_table()[1].addr = DriverMemory::kSizeBytes - 511; },
      [this] { get_table()[1].addr = UINT64_MAX; },
      [this] { get_table()[2].flags = 0; }};
  for (std::size_t index = 0; index < corruptions.size(); ++index) {
    guest = std::make_unique<FrontEnd>(2, kQueueSize);
    connect(*guest);
    const GuestRequest& write = submit(Operation::kWrite, 0, 512);
    corruptions[index]();
    run_until_idle();
    EXPECT_EQ(wait_for(submit(Operation::kRead, 0, 512, 1)), StatusCode::kOk) << index;
    EXPECT_FALSE(write.code.has_value()) << index;
    EXPECT_EQ(volume.submission_count, index + 1) << index;
  }
}

}  // namespace
}  // namespace keel::vhost
