#include <random>

#include "unit/nvme/export_fixture.h"

namespace keel::nvme {
namespace {

using testing::Each;
using enum CommandStatus;

constexpr std::uint32_t kSectorCountMax = kDataBytesMax / kSectorBytes;

std::vector<std::byte> encode_ranges(const std::vector<SectorRange>& ranges) {
  const Bytes bytes = std::as_bytes(std::span{ranges});
  return {bytes.begin(), bytes.end()};
}

using IoTest = ExportFixture;

struct Transport {
  std::uint8_t digests;
  bool has_flow_control;
  std::size_t capsule_data_bytes_max;
};

class TransportTest : public ExportFixture, public testing::WithParamInterface<Transport> {};

TEST_P(TransportTest, ReadsReturnWrittenDataThroughFragmentingSockets) {
  Initiator& host = connect_host({.io_queue_count = 3,
                                  .digests = GetParam().digests,
                                  .has_flow_control = GetParam().has_flow_control});
  for (InitiatorQueue& queue : host.get_queues())
    queue.set_capsule_data_limit(GetParam().capsule_data_bytes_max);
  std::mt19937 random;
  for (Channel* channel : channels_) {
    channel->receive_bytes_max = 100 + random() % 50'000;
    channel->output_bytes_max = 100 + random() % 50'000;
  }
  std::vector<std::pair<std::uint64_t, TestCommand*>> writes;
  for (std::uint64_t sector = 0; sector + kSectorCountMax < kVolumeBytes / kSectorBytes;) {
    const std::uint32_t count =
        writes.empty() ? kSectorCountMax : 1 + random() % (1 << random() % 10);
    TestCommand& write = start_write(host, sector, count, 0, 1 + random() % 3);
    for (std::byte& byte : write.data) byte = std::byte(random());
    writes.emplace_back(sector, &write);
    sector += count;
  }
  run_until_idle();
  std::vector<TestCommand*> reads;
  reads.reserve(writes.size());
  for (const auto& [sector, write] : writes)
    reads.push_back(&start_read(host, sector, write->data.size() / kSectorBytes));
  run_until_idle();

  for (std::size_t index = 0; index < writes.size(); ++index) {
    const auto& [sector, write] = writes[index];
    ASSERT_EQ(write->get_status(), kSuccess);
    ASSERT_EQ(reads[index]->get_status(), kSuccess);
    ASSERT_TRUE(reads[index]->data == write->data);
    ASSERT_TRUE(
        std::equal(write->data.begin(), write->data.end(), &volume_.bytes[sector * kSectorBytes]));
  }
}

INSTANTIATE_TEST_SUITE_P(, TransportTest,
                         testing::Values(Transport{0, false, kDataBytesMax},
                                         Transport{kHasHeaderDigest, true, 0},
                                         Transport{kHasDataDigest, false, 8192},
                                         Transport{kHasHeaderDigest | kHasDataDigest, true, 8192}));

TEST_F(IoTest, DeallocationAndZeroingChangeOnlyTheirRanges) {
  Initiator& host = connect_host();
  std::ranges::fill(volume_.bytes, std::byte{7});
  const std::vector<std::byte> ranges =
      encode_ranges({{0, 0, 99}, {0, 2, 1}, {0, 0, 0}, {0, 1, 5}});
  Submission hint = make_deallocation(4);
  hint.dword11 = 0;
  EXPECT_EQ(run_command(host, 1, hint, ranges).get_status(), kSuccess);
  EXPECT_EQ(volume_.submission_count, 0);

  EXPECT_EQ(run_command(host, 1, make_deallocation(4), ranges).get_status(), kSuccess);
  EXPECT_EQ(run_command(host, 1, make_io_command(IoOpcode::kWriteZeroes, 7, 1)).get_status(),
            kSuccess);
  EXPECT_EQ(run_command(host, 1, make_io_command(IoOpcode::kFlush, 0, 1)).get_status(), kSuccess);
  std::vector<int> values(9);
  for (std::size_t sector = 0; sector < values.size(); ++sector)
    values[sector] = get_first_byte(sector);
  EXPECT_THAT(values, testing::ElementsAre(7, 0, 0, 7, 7, 0, 7, 0, 7));
}

TEST_F(IoTest, InvalidCommandsFailWithoutReachingTheVolume) {
  Initiator& host = connect_host();
  const auto get_status = [&](const Submission& submission, std::vector<std::byte> data) {
    return run_command(host, 1, submission, std::move(data)).get_status();
  };
  constexpr std::uint64_t kEndSector = kVolumeBytes / kSectorBytes;
  for (const std::uint64_t sector : {kEndSector - 1, UINT64_MAX, std::uint64_t{1} << 55}) {
    EXPECT_EQ(get_status(make_io_command(IoOpcode::kWrite, sector, 2), make_sectors(2)),
              kOutOfRange);
    EXPECT_EQ(get_status(make_deallocation(2), encode_ranges({{0, 1, 0}, {0, 2, sector}})),
              kOutOfRange);
  }
  EXPECT_EQ(get_status(make_io_command(IoOpcode::kWrite, 0, 2), make_sectors(1)),
            kInvalidDataLength);
  EXPECT_EQ(get_status(make_io_command(IoOpcode::kWrite, 0, 1), {}), kInvalidDataLength);
  EXPECT_EQ(get_status(make_deallocation(2), encode_ranges({{0, 1, 0}})), kInvalidDataLength);
  for (const IoOpcode opcode : {IoOpcode::kRead, IoOpcode::kWrite}) {
    EXPECT_EQ(get_status(make_io_command(opcode, 0, kSectorCountMax + 1),
                         make_sectors(kSectorCountMax + 1)),
              kInvalidField);
  }
  EXPECT_EQ(get_status(make_io_command(IoOpcode{0x04}, 0, 1), {}), kInvalidOpcode);
  Submission other_namespace = make_io_command(IoOpcode::kRead, 0, 1);
  other_namespace.namespace_id = 2;
  EXPECT_EQ(get_status(other_namespace, make_sectors(1)), kInvalidNamespace);

  EXPECT_EQ(volume_.submission_count, 0);
  EXPECT_EQ(get_status(make_io_command(IoOpcode::kRead, kEndSector - 1, 1), make_sectors(1)),
            kSuccess);
}

TEST_F(IoTest, RangesAreCheckedAgainOnceTheSizeIsKnown) {
  Initiator& host = connect_host();
  volume_.has_lease = false;
  constexpr std::uint64_t kEndSector = kVolumeBytes / kSectorBytes;
  const TestCommand& deallocation =
      run_command(host, 1, make_deallocation(2), encode_ranges({{0, 1, 0}, {0, 1, kEndSector}}));
  const TestCommand& write = start_write(host, kEndSector, 1, 1);
  advance_time(1s);
  EXPECT_EQ(deallocation.get_status(), std::nullopt);
  volume_.has_lease = true;
  advance_time(1s);
  EXPECT_EQ(deallocation.get_status(), kOutOfRange);
  EXPECT_EQ(write.get_status(), kOutOfRange);
}

TEST_F(IoTest, FailuresAreFinalAndCarryNoData) {
  Initiator& host = connect_host();
  for (const auto& [code, status] : {std::pair{StatusCode::kNoSpace, kCapacityExceeded},
                                     {StatusCode::kCorrupt, kUnrecoveredRead},
                                     {StatusCode::kFenced, kOperationDenied}}) {
    volume_.is_paused = true;
    const TestCommand& read = start_read(host, 0, 8);
    run_until_idle();
    volume_.completion_code = code;
    volume_.is_paused = false;
    run_until_idle();
    ASSERT_EQ(read.get_status(), status);
    EXPECT_NE(read.completion->status & Completion::kDoNotRetry, 0);
    EXPECT_THAT(read.data, Each(std::byte{0xee}));
  }
  EXPECT_EQ(run_command(host, 1, make_io_command(IoOpcode::kFlush, 0, 1)).get_status(),
            kOperationDenied);
}

class SnapshotTest : public ExportFixture {
 protected:
  SnapshotTest() : ExportFixture(make_snapshot()) {}

  static exports::MemoryVolume make_snapshot() {
    exports::MemoryVolume volume{kVolumeBytes};
    volume.base_snapshots = {{"base", 1}};
    return volume;
  }
};

TEST_F(SnapshotTest, OnlyReadsSucceed) {
  Initiator& host = connect_host();
  start_write(host, 0, 1, 1);
  start_command(host, 1, make_io_command(IoOpcode::kWriteZeroes, 0, 1));
  run_command(host, 1, make_deallocation(1), encode_ranges({{0, 1, 0}}));
  for (const TestCommand& command : commands_) EXPECT_EQ(command.get_status(), kWriteProtected);
  const TestCommand& read = start_read(host, 0, 1);
  run_until_idle();
  EXPECT_EQ(read.get_status(), kSuccess);
}

TEST_F(IoTest, HostThatReadsNoRepliesHoldsBoundedMemoryAndItsAdminQueueWorks) {
  Initiator& host = connect_host();
  host.get_queues()[1].set_receiving(false);
  channels_[1]->output_bytes_max = 1000;
  for (int index = 0; index < 100; ++index) start_read(host, 0, kSectorCountMax);
  run_until_idle();
  EXPECT_EQ(volume_.submission_count, kOptions.connection_memory_bytes_max / kDataBytesMax);
  EXPECT_EQ(run_command(host, 0, make_admin_command(AdminOpcode::kKeepAlive)).get_status(),
            kSuccess);

  channels_[1]->output_bytes_max = SIZE_MAX;
  host.get_queues()[1].set_receiving(true);
  run_until_idle();
  for (const TestCommand& command : commands_) EXPECT_EQ(command.get_status(), kSuccess);
}

TEST_F(IoTest, HostBeyondItsQueueDepthHoldsBoundedMemory) {
  connect_host();
  Channel& channel = *channels_[1];
  channel.output_bytes_max = 0;
  for (int index = 0; index < 20'000; ++index)
    write_command(channel, make_io_command(IoOpcode::kFlush, 0, 1));
  run_until_idle();
  EXPECT_GT(channel.get_unread_bytes(), 1'000'000);
}

TEST_F(IoTest, LargestCommandsCompleteWhileNeighborsKeepTheSharedMemory) {
  exports::MemoryBudget::Share neighbor(server_.get_memory_budget(), [] {});
  neighbor.charge(exports::MemoryBudget::kPrivateBytes + kOptions.shared_memory_bytes);
  Initiator& host = connect_host({.io_queue_count = 4});
  // The data of these follows the capsules of later commands.
  host.get_queues()[1].set_capsule_data_limit(kDataBytesMax / 2);
  for (std::uint16_t index = 0; index < 64; ++index)
    start_write(host, 0, kSectorCountMax >> index / 4 % 2, 1, 1 + index % 4);
  run_until_idle();
  for (const TestCommand& command : commands_) EXPECT_EQ(command.get_status(), kSuccess);
}

TEST_F(IoTest, RepliesThatWaitedForTheSocketLeaveAtTheRateOfTheCap) {
  disk_.nvme_export.set_qos({.limit_iops = 100, .limit_bytes_per_second = 1 << 30}, 1ms);
  Initiator& host = connect_host();
  channels_[1]->output_bytes_max = 0;
  for (int index = 0; index < 60; ++index) start_read(host, 0, 1);
  advance_time(0s);
  advance_time(10s);
  channels_[1]->output_bytes_max = SIZE_MAX;
  const auto count_completions = [this] {
    return std::ranges::count(commands_, kSuccess, &TestCommand::get_status);
  };
  for (int step = 0; step < 100; ++step) advance_time(1ms);
  EXPECT_THAT(count_completions(), testing::AllOf(testing::Ge(9), testing::Le(20)));
  for (int step = 0; step < 1000; ++step) advance_time(1ms);
  EXPECT_EQ(count_completions(), 60);
}

}  // namespace
}  // namespace keel::nvme
