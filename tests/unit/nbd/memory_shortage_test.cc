#include <algorithm>

#include "unit/nbd/client_messages.h"
#include "unit/nbd/server_fixture.h"

namespace keel::nbd {
namespace {

using testing::ElementsAre;
using enum CommandType;

// A neighbor whose client is paused holds all of the shared memory.
class MemoryShortageTest : public ServerFixture {
 protected:
  MemoryShortageTest() {
    neighbor_.charge(exports::MemoryBudget::kPrivateBytes + kOptions.shared_memory_bytes);
  }

  void run_for_one_second() {
    for (int step = 0; step < 100; ++step) advance_time(10ms);
  }

  // Completes two pieces of the client's request, and fails the third.
  void fail_third_piece() {
    volume_.is_paused = true;
    run_for_one_second();
    for (int piece = 0; piece < 3; ++piece) {
      ASSERT_EQ(volume_.requests.size(), 1);
      if (piece == 2) volume_.completion_code = StatusCode::kCorrupt;
      volume_.is_paused = false;
      volume_.poll(now_);
      volume_.is_paused = true;
      run_until_idle();
    }
    volume_.completion_code = StatusCode::kOk;
    volume_.is_paused = false;
    run_until_idle();
  }

  exports::MemoryBudget::Share neighbor_{server_.get_memory_budget(), [] {}};
  exports::MemoryVolume& volume_ = disk_.volume;
  Channel& client_ = connect_client(disk_);
};

TEST_F(MemoryShortageTest, LargeRequestsAndThoseBehindThemCompleteInOrder) {
  write_request(client_, kWrite, 512, 2 * kMebibyte);
  write_request(client_, kTrim, 2 * kMebibyte, 512);
  run_for_one_second();
  EXPECT_THAT(take_errors(client_), ElementsAre(0, 0));

  write_reads(client_, 2, 3 * kMebibyte);
  run_until_idle();
  EXPECT_EQ(std::ranges::count(volume_.bytes, kPattern), 2 * kMebibyte - 512);
  EXPECT_EQ(std::ranges::count(client_.output, kPattern), 2 * (2 * kMebibyte - 512));
  EXPECT_THAT(take_errors(client_, 3 * kMebibyte), ElementsAre(0, 0));
}

TEST_F(MemoryShortageTest, ExportThatHasBorrowedNoticesFreeMemory) {
  Channel& paused_client = connect_client(disk_);
  paused_client.output_bytes_max = 0;
  write_reads(paused_client, 1, kMebibyte / 2);
  write_reads(paused_client, 1, kMebibyte);
  neighbor_.release(kMebibyte / 2);
  run_until_idle();
  write_reads(client_, 1, kMebibyte);
  run_until_idle();
  ASSERT_EQ(volume_.submission_count, 2);

  neighbor_.release(neighbor_.get_used_bytes());
  advance_time(100ms);
  EXPECT_THAT(take_errors(client_, kMebibyte), ElementsAre(0));
  EXPECT_EQ(volume_.submission_count, 3);
}

TEST_F(MemoryShortageTest, WaitingExportDoesNotKeepOthersFromBorrowing) {
  neighbor_.release(kMebibyte);
  client_.output_bytes_max = 0;
  write_reads(client_, 1, kMebibyte / 2);
  write_reads(client_, 1, kVolumeBytes);
  run_for_one_second();
  exports::MemoryBudget::Share other_share{server_.get_memory_budget(), [] {}};
  EXPECT_TRUE(other_share.request_memory(2 * kMebibyte));
}

TEST_F(MemoryShortageTest, FailedPieceOfAWriteLeavesTheConnectionUsable) {
  write_request(client_, kWrite, 512, 2 * kMebibyte);
  write_request(client_, kFlush, 0, 0);
  fail_third_piece();
  EXPECT_THAT(take_errors(client_), ElementsAre(EIO, 0));
  EXPECT_EQ(std::ranges::count(volume_.bytes, kPattern), 2 * kChunkBytes - 512);
}

TEST_F(MemoryShortageTest, FailedPieceOfAReadEndsAConnectionWithSimpleReplies) {
  write_reads(client_, 2, 2 * kMebibyte);
  fail_third_piece();
  EXPECT_EQ(client_.output.size(), sizeof(SimpleReply) + 2 * kChunkBytes);
  EXPECT_TRUE(client_.is_server_closed());
}

TEST_F(MemoryShortageTest, FailedPieceOfAReadEndsAStructuredReplyWithAnError) {
  Channel& client = disk_.clients.connect();
  write_handshake(client, /*has_extensions=*/true);
  run_until_idle();
  client.output.clear();
  write_reads(client, 1, 2 * kMebibyte);
  fail_third_piece();

  std::vector<std::pair<std::uint16_t, std::uint16_t>> types_and_flags;
  for (Bytes output = client.output; const auto chunk = take_object<ChunkHeader>(output);) {
    types_and_flags.emplace_back(chunk->type, chunk->flags);
    output = output.subspan(chunk->length_bytes);
  }
  using testing::Pair;
  EXPECT_THAT(types_and_flags, ElementsAre(Pair(kChunkOffsetData, 0), Pair(kChunkOffsetData, 0),
                                           Pair(kChunkError, kChunkDone)));
  EXPECT_FALSE(client.is_server_closed());
}

TEST_F(MemoryShortageTest, ClosingTheExportEndsSplitRequests) {
  volume_.is_paused = true;
  write_request(client_, kWrite, 0, 2 * kMebibyte);
  write_reads(connect_client(disk_), 1, 2 * kMebibyte);
  run_for_one_second();
  ASSERT_EQ(volume_.requests.size(), 2);
  disk_.nbd_export.close();
  volume_.is_paused = false;
  run_until_idle();
  EXPECT_EQ(volume_.submission_count, 2);
  EXPECT_EQ(disk_.nbd_export.get_connection_count(), 0);
}

}  // namespace
}  // namespace keel::nbd
