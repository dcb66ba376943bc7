#include <algorithm>

#include "front_ends/nbd/writer_exclusion.h"
#include "unit/nbd/client_messages.h"
#include "unit/nbd/server_fixture.h"

namespace keel::nbd {
namespace {

using testing::ElementsAre;
using enum CommandType;

// The export never learns that a client is dead. A dead client writes kPattern, and its successor
// zeros.
class WriterExclusionTest : public ServerFixture {
 protected:
  Channel& start_tcp_handshake() {
    Channel& channel = disk_.clients.connect();
    write_client_flags(channel);
    write_option(channel, Option::kRelayed);
    run_until_idle();
    return channel;
  }

  Channel& finish_handshake(Channel& channel) {
    write_option(channel, Option::kExportName);
    run_until_idle();
    channel.output.clear();
    return channel;
  }

  Channel& connect_tcp_client() { return finish_handshake(start_tcp_handshake()); }

  // Returns the error field of the reply, or nothing without a reply.
  std::optional<int> run_request(Channel& channel, CommandType type,
                                 std::uint64_t offset_bytes = 0) {
    write_request(channel, type, offset_bytes, kBlockBytes);
    run_until_idle();
    const std::vector<int> errors = take_errors(channel, type == kRead ? kBlockBytes : 0);
    return errors.empty() ? std::nullopt : std::optional{errors.front()};
  }

  void close_client(Channel& channel) {
    channel.is_input_closed = channel.is_output_closed = true;
    advance_time(10ms);
  }

  void expect_exclusion(Channel& dead_client) {
    EXPECT_EQ(run_request(dead_client, kWrite), std::nullopt);
    advance_time(WriterExclusion::kWaitTimeout);
    EXPECT_THAT(take_errors(dead_client), testing::IsEmpty());
    EXPECT_TRUE(dead_client.is_server_closed());
    EXPECT_EQ(std::ranges::count(disk_.volume.bytes, kPattern), 0);
  }
};

TEST_F(WriterExclusionTest, FirstWriteDropsTheBacklogOfAnEarlierWriter) {
  Channel& dead_client = connect_tcp_client();
  disk_.volume.has_lease = false;
  for (int index = 0; index < 8; ++index) write_request(dead_client, kWrite, 0, kBlockBytes);
  Channel& successor = connect_tcp_client();
  EXPECT_EQ(run_request(successor, kTrim), std::nullopt);
  disk_.volume.has_lease = true;
  advance_time(1s);
  EXPECT_THAT(take_errors(successor), ElementsAre(0));
  expect_exclusion(dead_client);
}

TEST_F(WriterExclusionTest, FirstWriteExcludesEarlierConnections) {
  Channel& handshaking_client = start_tcp_handshake();
  Channel& earlier_client = connect_tcp_client();
  Channel& successor = connect_tcp_client();
  EXPECT_EQ(run_request(successor, kWriteZeroes), 0);
  expect_exclusion(finish_handshake(handshaking_client));
  expect_exclusion(earlier_client);
  EXPECT_EQ(run_request(successor, kWrite), 0);
}

TEST_F(WriterExclusionTest, EachWriteOnTheUnixSocketExcludesTcpConnections) {
  Channel& successor = connect_client(disk_);
  for (int round = 0; round < 2; ++round) {
    Channel& dead_client = connect_tcp_client();
    EXPECT_EQ(run_request(successor, kWriteZeroes), 0);
    expect_exclusion(dead_client);
  }
}

TEST_F(WriterExclusionTest, BacklogOfADeadClientDoesNotExcludeItsSuccessor) {
  Channel& dead_client = connect_tcp_client();
  Channel& dead_unix_client = connect_client(disk_);
  Channel& successor = start_tcp_handshake();
  EXPECT_EQ(run_request(dead_client, kWrite), 0);
  finish_handshake(successor);
  EXPECT_EQ(run_request(dead_client, kWrite), std::nullopt);
  dead_unix_client.is_input_closed = dead_unix_client.is_output_closed = true;
  write_request(dead_unix_client, kWrite, 0, kBlockBytes);
  run_until_idle();
  EXPECT_EQ(run_request(successor, kWriteZeroes), 0);
  expect_exclusion(dead_client);
}

TEST_F(WriterExclusionTest, ReadersOfOtherRangesAndTheWriterDoNotDisconnectEachOther) {
  Channel& earlier_reader = connect_tcp_client();
  Channel& writer = connect_tcp_client();
  EXPECT_EQ(run_request(writer, kWrite), 0);
  for (Channel* reader : {&earlier_reader, &connect_client(disk_)}) {
    EXPECT_EQ(run_request(*reader, kRead, kBlockBytes), 0);
    EXPECT_EQ(run_request(*reader, kWrite, kVolumeBytes), ENOSPC);
    EXPECT_EQ(run_request(writer, kWrite), 0);
    EXPECT_EQ(run_request(*reader, kRead, kBlockBytes), 0);
  }
}

TEST_F(WriterExclusionTest, ReadOnlyConnectionsExcludeNobody) {
  Channel& writer = connect_tcp_client();
  Channel& tcp_reader = disk_.read_only_clients.connect();
  write_client_flags(tcp_reader);
  write_option(tcp_reader, Option::kRelayed);
  for (Channel* reader : {&finish_handshake(tcp_reader), &connect_client(disk_, true)}) {
    EXPECT_EQ(run_request(*reader, kRead), 0);
    for (const CommandType type : {kWrite, kTrim, kWriteZeroes})
      EXPECT_EQ(run_request(*reader, type), EPERM);
    EXPECT_EQ(run_request(writer, kWrite), 0);
    EXPECT_EQ(run_request(*reader, kRead), 0);
  }
}

TEST_F(WriterExclusionTest, ReadOnlyConnectionsLeaveRoomForTheWriter) {
  for (std::size_t count = 0; count < kOptions.export_connection_count_max; ++count)
    EXPECT_FALSE(connect_client(disk_, /*is_read_only=*/true).is_server_closed());
  EXPECT_TRUE(connect_client(disk_, /*is_read_only=*/true).is_server_closed());
  EXPECT_EQ(run_request(connect_tcp_client(), kWrite), 0);
}

TEST_F(WriterExclusionTest, WriteWaitsForTheEndOfAShortLaterConnection) {
  Channel& writer = connect_tcp_client();
  for (int round = 0; round < 3; ++round) {
    Channel& reader = connect_tcp_client();
    EXPECT_EQ(run_request(reader, kRead, kBlockBytes), 0);
    EXPECT_EQ(run_request(writer, kWrite), std::nullopt);
    advance_time(WriterExclusion::kWaitTimeout / 2);
    close_client(reader);
    EXPECT_THAT(take_errors(writer), ElementsAre(0));
  }
}

TEST_F(WriterExclusionTest, WriterReconnectsBesideALaterReader) {
  Channel& writer = connect_tcp_client();
  Channel& reader = connect_tcp_client();
  EXPECT_EQ(run_request(reader, kRead), 0);
  expect_exclusion(writer);
  EXPECT_EQ(run_request(connect_tcp_client(), kWrite), 0);
  EXPECT_EQ(run_request(reader, kRead), 0);
}

TEST_F(WriterExclusionTest, DelayedWriteDoesNotFollowTheSuccessorsRead) {
  Channel& dead_client = connect_tcp_client();
  EXPECT_EQ(run_request(connect_tcp_client(), kRead), 0);
  expect_exclusion(dead_client);
}

TEST_F(WriterExclusionTest, DelayedWriteDoesNotFollowTheReadOfAnEarlierOrClosedConnection) {
  for (const bool is_tcp : {false, true}) {
    Channel& successor = is_tcp ? connect_tcp_client() : connect_client(disk_);
    Channel& dead_client = connect_tcp_client();
    EXPECT_EQ(run_request(dead_client, kWriteZeroes), 0);
    EXPECT_EQ(run_request(successor, kRead, 512), 0);
    close_client(successor);
    expect_exclusion(dead_client);
  }
}

TEST_F(WriterExclusionTest, DeferredWriteDoesNotFollowARead) {
  Channel& dead_client = connect_tcp_client();
  write_request(dead_client, kWrite, 0, kBlockBytes);
  const auto last_byte = dead_client.input.back();
  dead_client.input.pop_back();
  run_until_idle();
  EXPECT_EQ(run_request(connect_client(disk_), kRead), 0);
  dead_client.input.push_back(last_byte);
  expect_exclusion(dead_client);
}

TEST_F(WriterExclusionTest, DeferredWriteOfAnExcludedConnectionDoesNotFollowARead) {
  Channel& dead_client = connect_tcp_client();
  Channel& successor = connect_client(disk_);
  disk_.volume.has_lease = false;
  EXPECT_EQ(run_request(successor, kRead), std::nullopt);
  EXPECT_EQ(run_request(dead_client, kWrite), std::nullopt);
  connect_tcp_client();  // It excludes the next write, while the volume still refuses the first.
  EXPECT_EQ(run_request(dead_client, kWrite), std::nullopt);
  advance_time(WriterExclusion::kWaitTimeout);
  disk_.volume.has_lease = true;
  advance_time(10ms);
  EXPECT_THAT(take_errors(successor, kBlockBytes), ElementsAre(0));
  expect_exclusion(dead_client);
}

TEST_F(WriterExclusionTest, ReadIsFoundAmongManyRanges) {
  constexpr std::uint64_t kStrideBytes = 2 * kBlockBytes;
  for (const std::uint64_t range_count : {300, 3000}) {
    disk_.volume.resize(range_count * kStrideBytes);
    Channel& dead_client = connect_tcp_client();
    Channel& successor = connect_client(disk_);
    for (std::uint64_t index = 0; index < range_count; ++index)
      EXPECT_EQ(run_request(successor, kRead, index * kStrideBytes), 0);
    EXPECT_EQ(run_request(dead_client, kTrim, kBlockBytes), 0);
    EXPECT_EQ(run_request(dead_client, kTrim, (range_count - 2) * kStrideBytes), std::nullopt);
    EXPECT_TRUE(dead_client.is_server_closed());
    EXPECT_EQ(run_request(successor, kWrite), 0);
  }
}

// The successor's write is acknowledged only on a connection that follows the dead client's.
TEST_F(WriterExclusionTest, DelayedFirstWriteDoesNotReplaceThatOfAnEarlierTcpWriter) {
  Channel& successor = connect_tcp_client();
  EXPECT_EQ(run_request(successor, kWriteZeroes), 0);
  Channel& dead_client = connect_tcp_client();
  expect_exclusion(successor);
  EXPECT_EQ(run_request(connect_tcp_client(), kWriteZeroes), 0);
  expect_exclusion(dead_client);
}

}  // namespace
}  // namespace keel::nbd
