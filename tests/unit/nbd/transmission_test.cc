#include <algorithm>

#include "unit/nbd/client_messages.h"
#include "unit/nbd/server_fixture.h"

namespace keel::nbd {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;
using enum CommandType;

class TransmissionTest : public ServerFixture {
 protected:
  std::size_t count_written_bytes() const { return std::ranges::count(volume_.bytes, kPattern); }

  // Returns the client of a new export with a reservation.
  Channel& connect_reserved_client() {
    exports_.emplace_back(server_, kVolumeBytes).nbd_export.set_qos({.reservation_iops = 10}, 5ms);
    return connect_client(exports_.back());
  }

  exports::MemoryVolume& volume_ = disk_.volume;
  Channel& client_ = connect_client(disk_);
};

TEST_F(TransmissionTest, InvalidRequestsGetTheirErrorAndKeepTheStreamInSync) {
  write_request(client_, CommandType{99}, 0, 512);
  write_request(client_, kRead, 0, 0);
  write_request(client_, kRead, kVolumeBytes, 1);
  write_request(client_, kRead, ~std::uint64_t{0}, 2);
  write_request(client_, kRead, 0, 512, kCommandDontFragment);
  write_request(client_, kTrim, 1, kVolumeBytes);
  write_request(client_, kFlush, 0, 1);
  write_request(client_, kBlockStatus, 0, 512);
  write_request(client_, kWrite, 0, 512, kCommandNoHole);
  write_request(client_, kWrite, 0, kTransferBytesMax + 1);
  run_until_idle();
  EXPECT_THAT(take_errors(client_), AllOf(SizeIs(10), Each(EINVAL)));

  write_request(client_, kWrite, kVolumeBytes - 1, 2);
  write_request(client_, kWriteZeroes, kVolumeBytes - 1, 2);
  write_request(client_, kWriteZeroes, 0, 512, kCommandNoHole | kCommandFastZero);
  write_request(client_, kWrite, kVolumeBytes - 1, 1);
  run_until_idle();
  EXPECT_THAT(take_errors(client_), ElementsAre(ENOSPC, ENOSPC, ENOTSUP, 0));
  EXPECT_EQ(count_written_bytes(), 1);
}

TEST_F(TransmissionTest, WrongMagicClosesTheConnectionAfterEarlierReplies) {
  write_request(client_, kWrite, 0, 512);
  client_.write_object(RequestHeader{.magic = 0});
  write_request(client_, kWrite, 512, 512);
  run_until_idle();
  EXPECT_THAT(take_errors(client_), ElementsAre(0));
  EXPECT_TRUE(client_.is_server_closed());
  EXPECT_EQ(count_written_bytes(), 512);
}

TEST_F(TransmissionTest, RequestsMayArriveOneByteAtATime) {
  client_.receive_bytes_max = 1;
  write_request(client_, kWrite, 3, 40'000);
  write_request(client_, kFlush, 0, 0);
  run_until_idle();
  EXPECT_THAT(take_errors(client_), ElementsAre(0, 0));
  EXPECT_EQ(count_written_bytes(), 40'000);
}

TEST_F(TransmissionTest, TruncatedWriteIsNotApplied) {
  write_request(client_, kWrite, 0, kMebibyte);
  client_.input.pop_back();
  client_.is_input_closed = true;
  run_until_idle();
  EXPECT_EQ(volume_.submission_count, 0);
  EXPECT_EQ(disk_.nbd_export.get_connection_count(), 0);
}

TEST_F(TransmissionTest, RequestsBeforeADisconnectAreAnswered) {
  for (int index = 0; index < 4; ++index) {
    write_request(client_, kWrite, index * kMebibyte, kMebibyte);
  }
  write_request(client_, kDisconnect, 0, 0);
  run_until_idle();
  EXPECT_THAT(take_errors(client_), ElementsAre(0, 0, 0, 0));
  EXPECT_EQ(count_written_bytes(), kVolumeBytes);
  EXPECT_TRUE(client_.is_server_closed());
}

TEST_F(TransmissionTest, BacklogOfADeadClientDoesNotOverwriteItsSuccessor) {
  volume_.request_count_max = 1;
  for (int index = 0; index < 50; ++index) write_request(client_, kWrite, 0, 4096);
  client_.is_input_closed = client_.is_output_closed = true;

  Channel& successor = disk_.clients.connect();
  write_handshake(successor, /*has_extensions=*/false);
  write_request(successor, kWriteZeroes, 0, 4096);
  run_until_idle();
  EXPECT_EQ(count_written_bytes(), 0);
  EXPECT_EQ(disk_.nbd_export.get_connection_count(), 1);
}

TEST_F(TransmissionTest, DeferredWritesOfADeadClientDoNotOverwriteAnotherConnection) {
  Channel& survivor = connect_client(disk_);
  volume_.request_count_max = 0;
  for (int index = 0; index < 8; ++index) write_request(client_, kWrite, index * 4096UL, 4096);
  run_until_idle();
  client_.is_input_closed = client_.is_output_closed = true;
  write_request(survivor, kWriteZeroes, 0, 8 * 4096);
  run_until_idle();

  volume_.request_count_max = 100;
  advance_time(1s);
  EXPECT_THAT(take_errors(survivor), ElementsAre(0));
  EXPECT_EQ(count_written_bytes(), 0);
  EXPECT_EQ(disk_.nbd_export.get_connection_count(), 1);
}

TEST_F(TransmissionTest, WriteThatWaitsForTheLeaseEndsWithItsClient) {
  volume_.has_lease = false;
  write_request(client_, kWrite, 0, 4096);
  run_until_idle();
  client_.is_input_closed = client_.is_output_closed = true;
  volume_.has_lease = true;
  advance_time(1s);
  EXPECT_EQ(volume_.submission_count, 0);
  EXPECT_EQ(disk_.nbd_export.get_connection_count(), 0);
}

TEST_F(TransmissionTest, RangeIsValidatedAgainstTheSizeOfTheLease) {
  volume_.has_lease = false;
  write_request(client_, kWrite, kVolumeBytes, 4096);
  write_request(client_, kWrite, 2 * kVolumeBytes, 4096);
  advance_time(1s);
  EXPECT_THAT(take_errors(client_), ElementsAre());
  volume_.resize(2 * kVolumeBytes);
  volume_.has_lease = true;
  advance_time(1s);
  EXPECT_THAT(take_errors(client_), testing::UnorderedElementsAre(0, ENOSPC));
  EXPECT_EQ(count_written_bytes(), 4096);
}

TEST_F(TransmissionTest, HandshakeWaitsUntilTheSizeIsRecorded) {
  volume_.has_recorded_size = false;
  Channel& channel = connect_client(disk_);
  write_request(channel, kWrite, 0, 4096);
  advance_time(1s);
  EXPECT_TRUE(channel.output.empty());
  volume_.has_recorded_size = true;
  disk_.nbd_export.on_volume_change();
  run_until_idle();
  EXPECT_EQ(count_written_bytes(), 4096);
}

TEST_F(TransmissionTest, VolumeErrorsCarryNoData) {
  for (const auto& [code, expected_error] : {std::pair{StatusCode::kCorrupt, EIO},
                                             {StatusCode::kNoSpace, ENOSPC},
                                             {StatusCode::kFenced, EIO}}) {
    volume_.completion_code = code;
    write_request(client_, kRead, 0, 4096);
    run_until_idle();
    EXPECT_THAT(take_errors(client_), ElementsAre(expected_error));
  }
}

TEST_F(TransmissionTest, FlushFailsOnAFencedVolume) {
  volume_.completion_code = StatusCode::kFenced;
  write_request(client_, kFlush, 0, 0);
  run_until_idle();
  EXPECT_THAT(take_errors(client_), ElementsAre(EIO));
}

TEST_F(TransmissionTest, ClosingTheExportSendsNoErrorForIncompleteRequests) {
  volume_.is_paused = true;
  write_reads(client_, 4, 4096);
  run_until_idle();
  disk_.nbd_export.close();
  run_until_idle();
  EXPECT_FALSE(client_.is_server_closed());

  volume_.is_paused = false;
  volume_.completion_code = StatusCode::kDetached;
  run_until_idle();
  EXPECT_THAT(client_.output, SizeIs(0));
  EXPECT_TRUE(client_.is_server_closed());
  EXPECT_EQ(disk_.nbd_export.get_connection_count(), 0);
}

TEST_F(TransmissionTest, ClosingTheExportEndsNoConnectionBeforeTheWritesOfAll) {
  const Channel& idle_client = connect_client(disk_);
  volume_.is_paused = true;
  write_request(client_, kWrite, 0, 4096);
  run_until_idle();
  disk_.nbd_export.close();
  run_until_idle();
  EXPECT_FALSE(idle_client.is_server_closed());

  volume_.is_paused = false;
  run_until_idle();
  EXPECT_TRUE(idle_client.is_server_closed());
  EXPECT_EQ(disk_.nbd_export.get_connection_count(), 0);
}

TEST_F(TransmissionTest, ZeroFillDoesNotOverwriteALaterWrite) {
  volume_.resize(3 * kTransferBytesMax);
  for (const std::uint32_t length_bytes : {8 * kMebibyte, 3 * kTransferBytesMax}) {
    write_request(client_, kWriteZeroes, 0, length_bytes, kCommandNoHole);
    write_request(client_, kWrite, length_bytes - 4096, 4096);
    run_until_idle();
    EXPECT_THAT(take_errors(client_), ElementsAre(0, 0));
    EXPECT_EQ(volume_.bytes[length_bytes - 1], kPattern);
  }
}

// The volume paces and completes one request as a whole.
TEST_F(TransmissionTest, ZeroFillIsSplitOnlyAboveTheTransferLimitAndBetweenBlocks) {
  volume_.resize(2 * kTransferBytesMax);
  volume_.is_paused = true;
  write_request(client_, kWriteZeroes, 512, kTransferBytesMax, kCommandNoHole);
  write_request(client_, kWriteZeroes, 512, kTransferBytesMax + 1, kCommandNoHole);
  run_until_idle();
  ASSERT_THAT(volume_.requests, SizeIs(2));
  EXPECT_EQ(volume_.requests[0]->length_bytes, kTransferBytesMax);
  EXPECT_EQ(volume_.requests[1]->length_bytes, kTransferBytesMax - 512);
}

TEST_F(TransmissionTest, CompletedPieceOfAZeroFillEndsTheRetryDelay) {
  volume_.resize(2 * kTransferBytesMax);
  volume_.request_count_max = 1;
  volume_.is_paused = true;
  write_request(client_, kWriteZeroes, 0, kTransferBytesMax + 1, kCommandNoHole);
  run_until_idle();
  Channel& other_client = connect_client(disk_);
  write_request(other_client, kTrim, 0, 4096);
  run_until_idle();
  volume_.is_paused = false;
  run_until_idle();
  EXPECT_THAT(take_errors(client_), ElementsAre(0));
  EXPECT_THAT(take_errors(other_client), ElementsAre(0));
}

TEST_F(TransmissionTest, ChangedCapsEndTheRetryDelay) {
  volume_.request_count_max = 0;
  write_request(client_, kWrite, 0, 4096);
  run_until_idle();
  volume_.request_count_max = 1;
  disk_.nbd_export.set_qos({}, 5ms);
  run_until_idle();
  EXPECT_THAT(take_errors(client_), ElementsAre(0));
}

TEST_F(TransmissionTest, SmallRequestsShareSystemCalls) {
  write_reads(client_, 16, 4096);
  run_until_idle();
  EXPECT_THAT(take_errors(client_, 4096), SizeIs(16));
  EXPECT_EQ(client_.call_count, 2);
}

TEST_F(TransmissionTest, BusyVolumeStopsTheSocketUntilTheRetryDelayHasPassed) {
  volume_.request_count_max = 0;
  for (int index = 0; index < 100; ++index) write_request(client_, kWrite, index * 4096, 4096);
  run_until_idle();
  EXPECT_FALSE(client_.has_read_interest);
  EXPECT_GT(client_.get_unread_bytes(), 0);
  EXPECT_THAT(client_.output, SizeIs(0));

  volume_.request_count_max = 3;
  advance_time(1ms);
  EXPECT_THAT(take_errors(client_), AllOf(SizeIs(100), Each(0)));
  EXPECT_EQ(count_written_bytes(), 100 * 4096);
}

TEST_F(TransmissionTest, ConnectionsOfABusyVolumeTakeTurns) {
  Channel& other_client = connect_client(disk_);
  volume_.request_count_max = 1;
  write_reads(client_, 1000, 1);
  write_reads(other_client, 1000, 1);
  while (volume_.submission_count < 200) run_iteration();
  EXPECT_NEAR(take_errors(client_, 1).size(), take_errors(other_client, 1).size(), 3);
}

TEST_F(TransmissionTest, ClientThatReadsNoRepliesHoldsBoundedMemory) {
  client_.output_bytes_max = 0;
  write_reads(client_, 10'000, 4096);
  run_until_idle();
  // One slice of replies has left the commands for the output buffer.
  EXPECT_LE(volume_.submission_count,
            kOptions.connection_memory_bytes_max / (16 << 10) + exports::kLongSliceBytes / 4096);

  client_.output_bytes_max = 100 * kMebibyte;
  run_until_idle();
  EXPECT_THAT(take_errors(client_, 4096), SizeIs(10'000));
}

TEST_F(TransmissionTest, ExhaustedExportMemoryDelaysOnlyLargeRequestsOfThatExport) {
  std::vector<Channel*> stalled_clients;
  for (int index = 0; index < 5; ++index) {
    stalled_clients.push_back(&connect_client(disk_));
    stalled_clients.back()->output_bytes_max = 0;
    write_reads(*stalled_clients.back(), 10, kMebibyte);
  }
  Channel& neighbor = connect_client(exports_.emplace_back(server_, kVolumeBytes));
  ASSERT_EQ(volume_.submission_count * kMebibyte, kOptions.export_memory_bytes_max);

  write_reads(neighbor, 10, kMebibyte);
  write_reads(client_, 10, 4096);
  write_reads(client_, 1, kMebibyte);
  run_until_idle();
  EXPECT_THAT(take_errors(neighbor, kMebibyte), SizeIs(10));
  EXPECT_THAT(take_errors(client_, 4096), SizeIs(10));

  for (Channel* channel : stalled_clients) channel->is_output_closed = true;
  run_until_idle();
  EXPECT_THAT(take_errors(client_, kMebibyte), SizeIs(1));
}

TEST_F(TransmissionTest, ExhaustedCoreMemoryDelaysOnlyRequestsBeyondThePrivatePart) {
  exports::MemoryBudget::Share neighbor(server_.get_memory_budget(), [] {});
  neighbor.charge(exports::MemoryBudget::kPrivateBytes + kOptions.shared_memory_bytes);
  write_reads(client_, 10, kMebibyte);
  write_reads(client_, 1, 2 * kMebibyte);
  run_until_idle();
  EXPECT_EQ(volume_.submission_count, 10);
  EXPECT_THAT(take_errors(client_, kMebibyte), SizeIs(10));

  neighbor.release(neighbor.get_used_bytes());
  run_until_idle();
  EXPECT_THAT(take_errors(client_, 2 * kMebibyte), SizeIs(1));
}

TEST_F(TransmissionTest, LargeRequestsMoveOneSliceAnIterationAndAreSubmittedWhole) {
  scheduler_.request_short_steps();
  Channel& reader = connect_client(disk_);
  write_request(client_, kWrite, 0, kMebibyte);
  write_request(reader, kRead, kMebibyte, kMebibyte);
  const auto count_moved_bytes = [&] { return client_.input_offset + reader.output.size(); };
  for (std::size_t moved_bytes = count_moved_bytes(); run_iteration();) {
    const std::size_t previous_bytes = std::exchange(moved_bytes, count_moved_bytes());
    EXPECT_LE(moved_bytes - previous_bytes, 2 * exports::kShortSliceBytes);
  }
  EXPECT_EQ(volume_.submission_count, 2);
  EXPECT_EQ(count_written_bytes(), kMebibyte);
  EXPECT_THAT(take_errors(reader, kMebibyte), ElementsAre(0));
}

TEST_F(TransmissionTest, SlicesAreShortOnlyBesideConformingWork) {
  Channel& neighbor = connect_reserved_client();
  now_ += 1s;
  write_request(client_, kWrite, 0, kVolumeBytes);
  const auto measure_slice = [&] {
    const std::size_t previous_offset = client_.input_offset;
    run_iteration();
    return client_.input_offset - previous_offset;
  };
  run_iteration();
  EXPECT_EQ(measure_slice(), exports::kLongSliceBytes);

  write_reads(neighbor, 1, 4096);
  run_iteration();
  run_iteration();
  for (int iteration = 0; iteration < 10; ++iteration)
    EXPECT_EQ(measure_slice(), exports::kShortSliceBytes);
}

TEST_F(TransmissionTest, NeighborIsAnsweredInTwoIterationsBesideManyBulkConnections) {
  Channel& neighbor = connect_reserved_client();
  std::vector<Channel*> bulk_clients(4);
  for (Channel*& channel : bulk_clients) channel = &connect_client(disk_);
  for (Channel* channel : bulk_clients) write_request(*channel, kWrite, 0, kMebibyte / 2);
  write_reads(neighbor, 1, 4096);
  run_iteration();
  run_iteration();

  EXPECT_THAT(take_errors(neighbor, 4096), ElementsAre(0));
  std::size_t bulk_bytes = 0;
  for (const Channel* channel : bulk_clients) bulk_bytes += channel->input_offset;
  EXPECT_LT(bulk_bytes, 3 * exports::kShortSliceBytes);
}

TEST_F(TransmissionTest, ExportWithinItsReservationGoesBeforeAllBulkExports) {
  std::vector<Channel*> bulk_clients(8);
  for (Channel*& channel : bulk_clients) channel = &connect_reserved_client();
  const auto count_bulk_bytes = [&] {
    std::size_t byte_count = 0;
    for (const Channel* channel : bulk_clients) byte_count += channel->input_offset;
    return byte_count;
  };
  for (Channel* channel : bulk_clients) write_request(*channel, kWrite, 0, kMebibyte);
  for (int iteration = 0; iteration < 128; ++iteration)
    run_iteration();  // They use up their bursts.

  const std::size_t initial_bytes = count_bulk_bytes();
  disk_.nbd_export.set_qos({.reservation_iops = 250}, 5ms);
  write_reads(client_, 1, 4096);
  run_iteration();
  run_iteration();
  EXPECT_THAT(take_errors(client_, 4096), ElementsAre(0));
  EXPECT_EQ(count_bulk_bytes(), initial_bytes);

  run_until_idle();
  for (Channel* channel : bulk_clients) EXPECT_THAT(take_errors(*channel, 0), ElementsAre(0));
}

class ReplyBatchTest : public TransmissionTest {
 protected:
  ReplyBatchTest() {
    volume_.is_paused = true;
    write_reads(client_, exports::ReplyBatch::kCommandCountMin + 1, 512);
    run_until_idle();
    scheduler_.schedule(other_job_, qos::Priority::kBulk);
  }

  // Returns the number of replies that the client has received since the last call.
  std::size_t take_reply_count() {
    for (int iteration = 0; iteration < 4; ++iteration) run_iteration();
    return take_errors(client_, 512).size();
  }

  void complete_request() {
    volume_.requests.front()->on_completion({});
    volume_.requests.pop_front();
  }

  qos::Job other_job_{[this] {
    scheduler_.schedule(other_job_, qos::Priority::kBulk);
    return Duration{1ms};
  }};
};

TEST_F(ReplyBatchTest, RepliesWaitUntilTheQueueIsShallow) {
  complete_request();
  EXPECT_EQ(take_reply_count(), 0);
  complete_request();
  EXPECT_EQ(take_reply_count(), 2);
}

TEST_F(ReplyBatchTest, ReplyWaitsAtMostTheDelayLimit) {
  complete_request();
  now_ += exports::ReplyBatch::kDelayMax;
  EXPECT_EQ(take_reply_count(), 1);
}

TEST_F(ReplyBatchTest, IdleCoreSendsHeldRepliesInsteadOfBlocking) {
  complete_request();
  other_job_.unlink();
  EXPECT_EQ(scheduler_.get_next_deadline(), kImmediately);
  EXPECT_EQ(take_reply_count(), 1);
}

TEST_F(ReplyBatchTest, ExportWithinItsReservationIsNotHeld) {
  disk_.nbd_export.set_qos({.reservation_iops = 250}, 5ms);
  complete_request();
  EXPECT_EQ(take_reply_count(), 1);
}

}  // namespace
}  // namespace keel::nbd
