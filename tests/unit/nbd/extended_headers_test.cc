// The transmission phase with extended headers. The expected bytes follow the specification, and
// not the structures of protocol.h.

#include <fmt/format.h>

#include "unit/nbd/client_messages.h"
#include "unit/nbd/server_fixture.h"

namespace keel::nbd {
namespace {

using enum CommandType;

class ExtendedHeadersTest : public ServerFixture {
 protected:
  void SetUp() override {
    write_handshake(client_, /*has_extensions=*/true, Option::kExtendedHeaders);
    take_output();
  }

  void send_request(CommandType type, std::uint64_t offset_bytes, std::uint64_t length_bytes,
                    std::uint16_t flags = 0) {
    client_.write_object(ExtendedRequestHeader{.flags = flags,
                                               .type = static_cast<std::uint16_t>(type),
                                               .cookie = 0xc0,
                                               .offset_bytes = offset_bytes,
                                               .length_bytes = length_bytes});
    if ((flags & kCommandPayloadLength) != 0) client_.write(std::vector(length_bytes, kPattern));
  }

  // Returns the output in hexadecimal.
  std::string take_output() {
    run_until_idle();
    std::string text;
    for (const std::byte byte : std::exchange(client_.output, {}))
      text += fmt::format("{:02x}", std::to_integer<int>(byte));
    return text;
  }

  static std::string format_header(unsigned type, std::uint64_t offset_bytes,
                                   std::uint64_t length_bytes) {
    return fmt::format("6e8a278c0001{:04x}{:016x}{:016x}{:016x}", type, 0xc0, offset_bytes,
                       length_bytes);
  }

  void expect_invalid_request() {
    const std::string output = take_output();
    ASSERT_GT(output.size(), 72);
    EXPECT_EQ(output.substr(0, 72), format_header(0x8001, 0, output.size() / 2 - 32) + "00000016");
  }

  Channel& client_ = disk_.clients.connect();
};

TEST_F(ExtendedHeadersTest, EveryReplyIsAnExtendedChunk) {
  send_request(kWrite, 4096, 2, kCommandPayloadLength);
  EXPECT_EQ(take_output(), format_header(0, 4096, 0));
  send_request(kRead, 4097, 2);
  EXPECT_EQ(take_output(), format_header(1, 4097, 10) + "0000000000001001" + "5a00");
  send_request(kBlockStatus, 0, 8192);
  EXPECT_EQ(take_output(), format_header(6, 0, 40) + "0000000000000002" +
                               "00000000000010000000000000000003" +
                               "00000000000010000000000000000000");
  send_request(kWriteZeroes, 0, kVolumeBytes);
  EXPECT_EQ(take_output(), format_header(0, 0, 0));
  EXPECT_EQ(std::ranges::count(disk_.volume.bytes, kPattern), 0);
}

TEST_F(ExtendedHeadersTest, LengthHas64Bits) {
  send_request(kTrim, 0, (std::uint64_t{1} << 32) + kBlockBytes);
  expect_invalid_request();
}

TEST_F(ExtendedHeadersTest, UnexpectedPayloadIsSkipped) {
  for (const CommandType type : {kRead, kBlockStatus, kWriteZeroes}) {
    send_request(type, 0, 100, kCommandPayloadLength);
    expect_invalid_request();
  }
  send_request(kWriteZeroes, 0, kTransferBytesMax + 1, kCommandPayloadLength | kCommandNoHole);
  expect_invalid_request();
  send_request(kFlush, 0, 0);
  EXPECT_EQ(take_output(), format_header(0, 0, 0));
}

TEST_F(ExtendedHeadersTest, CompactRequestClosesTheConnection) {
  write_request(client_, kWrite, 0, 512);
  EXPECT_EQ(take_output(), "");
  EXPECT_TRUE(client_.is_server_closed());
}

}  // namespace
}  // namespace keel::nbd
