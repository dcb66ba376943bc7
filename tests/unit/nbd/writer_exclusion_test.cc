#include <algorithm>

#include "support/known_issue.h"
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

  void expect_exclusion(Channel& dead_client) {
    EXPECT_EQ(run_request(dead_client, kWrite), std::nullopt);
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

TEST_F(WriterExclusionTest, FirstWriteExcludesEarlierAndLaterConnections) {
  Channel& handshaking_client = start_tcp_handshake();
  Channel& earlier_client = connect_tcp_client();
  Channel& successor = connect_tcp_client();
  Channel& later_client = connect_tcp_client();
  EXPECT_EQ(run_request(successor, kWriteZeroes), 0);
  expect_exclusion(finish_handshake(handshaking_client));
  expect_exclusion(earlier_client);
  expect_exclusion(later_client);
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
  EXPECT_EQ(run_request(dead_client, kWrite), 0);
  dead_unix_client.is_input_closed = dead_unix_client.is_output_closed = true;
  write_request(dead_unix_client, kWrite, 0, kBlockBytes);
  run_until_idle();
  EXPECT_EQ(run_request(successor, kWriteZeroes), 0);
  expect_exclusion(dead_client);
}

TEST_F(WriterExclusionTest, ReadersAndTheWriterDoNotDisconnectEachOther) {
  Channel& earlier_reader = connect_tcp_client();
  Channel& writer = connect_tcp_client();
  EXPECT_EQ(run_request(writer, kWrite), 0);
  for (Channel* reader : {&earlier_reader, &connect_tcp_client(), &connect_client(disk_)}) {
    EXPECT_EQ(run_request(*reader, kRead), 0);
    EXPECT_EQ(run_request(*reader, kWrite, kVolumeBytes), ENOSPC);
    EXPECT_EQ(run_request(writer, kWrite), 0);
    EXPECT_EQ(run_request(*reader, kRead), 0);
  }
}

TEST_F(WriterExclusionTest, FirstWriteAfterAStaleReadEndsTheConnectionWithoutAnErrorReply) {
  Channel& dead_client = connect_tcp_client();
  EXPECT_EQ(run_request(dead_client, kWrite), 0);
  Channel& successor = connect_tcp_client();
  EXPECT_EQ(run_request(successor, kRead), 0);
  EXPECT_EQ(run_request(dead_client, kWrite), 0);
  EXPECT_EQ(run_request(successor, kWriteZeroes), std::nullopt);
  EXPECT_TRUE(successor.is_server_closed());
  EXPECT_EQ(disk_.volume.bytes.front(), kPattern);

  EXPECT_EQ(run_request(connect_tcp_client(), kWriteZeroes), 0);
  expect_exclusion(dead_client);
}

TEST_F(WriterExclusionTest, StaleReadIsFoundAmongManyRanges) {
  constexpr std::uint64_t kStrideBytes = 2 * kBlockBytes;
  for (const std::uint64_t range_count : {300, 3000}) {
    disk_.volume.resize(range_count * kStrideBytes);
    Channel& dead_client = connect_tcp_client();
    Channel& successor = connect_client(disk_);
    for (std::uint64_t index = 0; index < range_count; ++index)
      EXPECT_EQ(run_request(successor, kRead, index * kStrideBytes), 0);
    EXPECT_EQ(run_request(dead_client, kTrim, (range_count - 2) * kStrideBytes), 0);
    EXPECT_EQ(run_request(successor, kWrite), std::nullopt);
  }
}

TEST_F(WriterExclusionTest, StaleRangeMayBeReadAgainInParts) {
  Channel& dead_client = connect_tcp_client();
  Channel& partial_reader = connect_client(disk_);
  Channel& successor = connect_client(disk_);
  for (Channel* reader : {&partial_reader, &successor})
    EXPECT_EQ(run_request(*reader, kRead, 512), 0);
  EXPECT_EQ(run_request(successor, kRead, kMebibyte), 0);
  EXPECT_EQ(run_request(dead_client, kWrite, 512), 0);
  for (Channel* reader : {&partial_reader, &successor}) EXPECT_EQ(run_request(*reader, kRead), 0);
  EXPECT_EQ(run_request(partial_reader, kWrite), std::nullopt);
  EXPECT_EQ(run_request(successor, kRead, kBlockBytes), 0);
  EXPECT_EQ(run_request(successor, kWrite), 0);
}

TEST_F(WriterExclusionTest, DelayedWriteDoesNotFollowTheSuccessorsRead) {
  Channel& dead_client = connect_tcp_client();
  EXPECT_EQ(run_request(connect_tcp_client(), kRead), 0);
  test::expect_known_issue([&] { expect_exclusion(dead_client); });
}

TEST_F(WriterExclusionTest, DelayedFirstWriteDoesNotReplaceThatOfAnEarlierTcpWriter) {
  Channel& successor = connect_tcp_client();
  EXPECT_EQ(run_request(successor, kWriteZeroes), 0);
  Channel& dead_client = connect_tcp_client();
  EXPECT_EQ(run_request(successor, kWriteZeroes), 0);
  test::expect_known_issue([&] { expect_exclusion(dead_client); });
}

}  // namespace
}  // namespace keel::nbd
