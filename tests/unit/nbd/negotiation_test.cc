#include <string>

#include "unit/nbd/server_fixture.h"

namespace keel::nbd {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;
using enum OptionReply;

class NegotiationTest : public ServerFixture {
 protected:
  void SetUp() override {
    write_client_flags(client_);
    run_until_idle();
    ASSERT_EQ(client_.output.size(), sizeof(Greeting));
  }

  // Returns the types of the replies.
  std::vector<OptionReply> exchange_option(Option option, std::string_view data = {}) {
    client_.output.clear();
    write_option(client_, option, data);
    run_until_idle();
    std::vector<OptionReply> types;
    Bytes output = client_.output;
    while (const auto header = take_object<OptionReplyHeader>(output)) {
      EXPECT_EQ(header->option, static_cast<std::uint32_t>(option));
      types.push_back(OptionReply{header->type.value()});
      output = output.subspan(header->length_bytes);
    }
    return types;
  }

  Channel& client_ = disk_.clients.connect();
};

TEST_F(NegotiationTest, RefusedOptionsLeaveTheHandshakeUsable) {
  constexpr Option kStartTls{5};
  EXPECT_THAT(exchange_option(kStartTls), ElementsAre(kErrorUnsupported));
  EXPECT_THAT(exchange_option(Option{12345}, "data"), ElementsAre(kErrorUnsupported));
  EXPECT_THAT(exchange_option(Option::kList, "data"), ElementsAre(kErrorInvalid));
  EXPECT_THAT(exchange_option(Option::kStructuredReply, "data"), ElementsAre(kErrorInvalid));
  EXPECT_THAT(exchange_option(Option::kGo), ElementsAre(kErrorInvalid));
  EXPECT_THAT(exchange_option(Option::kGo, "\377\377\377\377\0\0"sv), ElementsAre(kErrorInvalid));
  EXPECT_THAT(exchange_option(Option::kGo, "\0\0\0\0\0\2\0\3"sv), ElementsAre(kErrorInvalid));
  EXPECT_THAT(exchange_option(Option::kGo, "\0\0\0\1x\0\0"sv), ElementsAre(kErrorUnknown));
  EXPECT_THAT(exchange_option(Option::kGo, std::string(kMebibyte, 'x')), ElementsAre(kErrorTooBig));

  EXPECT_THAT(exchange_option(Option::kGo, "\0\0\0\4disk\0\0"sv),
              ElementsAre(kInfo, kInfo, kInfo, kAck));
}

TEST_F(NegotiationTest, ExtendedHeadersReplaceStructuredRepliesForGood) {
  EXPECT_THAT(exchange_option(Option::kExtendedHeaders, "data"), ElementsAre(kErrorInvalid));
  EXPECT_THAT(exchange_option(Option::kStructuredReply), ElementsAre(kAck));
  EXPECT_THAT(exchange_option(Option::kExtendedHeaders), ElementsAre(kAck));
  EXPECT_THAT(exchange_option(Option::kStructuredReply), ElementsAre(kErrorExtendedHeaders));
}

TEST_F(NegotiationTest, WildcardsListTheAllocationContextButDoNotSelectIt) {
  constexpr auto kNoQuery = "\0\0\0\0\0\0\0\0"sv;
  constexpr auto kNamespaceQuery = "\0\0\0\0\0\0\0\1\0\0\0\5base:"sv;
  EXPECT_THAT(exchange_option(Option::kSetMetaContext, kNoQuery), ElementsAre(kErrorInvalid));
  ASSERT_THAT(exchange_option(Option::kStructuredReply), ElementsAre(kAck));

  for (const std::string_view data : {kNoQuery, kNamespaceQuery}) {
    EXPECT_THAT(exchange_option(Option::kListMetaContext, data), ElementsAre(kMetaContext, kAck));
    EXPECT_THAT(exchange_option(Option::kSetMetaContext, data), ElementsAre(kAck));
  }
  EXPECT_THAT(exchange_option(Option::kListMetaContext, "\0\0\0\0\377\377\377\377"sv),
              ElementsAre(kErrorInvalid));
}

TEST_F(NegotiationTest, AbortIsAcknowledgedBeforeTheConnectionCloses) {
  EXPECT_THAT(exchange_option(Option::kAbort, "ignored"), ElementsAre(kAck));
  EXPECT_TRUE(client_.is_server_closed());
}

TEST_F(NegotiationTest, UnknownExportNameClosesTheConnection) {
  EXPECT_THAT(exchange_option(Option::kExportName, "other"), ElementsAre());
  EXPECT_TRUE(client_.is_server_closed());
}

TEST_F(NegotiationTest, WrongMagicAndUnknownClientFlagsCloseTheConnection) {
  client_.write_object(OptionHeader{.magic = 1});
  Channel& other_client = disk_.clients.connect();
  other_client.write_object(BigEndian32{1U << 20});
  run_until_idle();
  EXPECT_TRUE(client_.is_server_closed());
  EXPECT_TRUE(other_client.is_server_closed());
}

TEST_F(NegotiationTest, TimeoutClosesOnlyConnectionsInTheHandshake) {
  Channel& established_client = connect_client(disk_);
  advance_time(kOptions.negotiation_timeout - 1ms);
  EXPECT_FALSE(client_.is_server_closed());
  advance_time(1h);
  EXPECT_TRUE(client_.is_server_closed());
  EXPECT_FALSE(established_client.is_server_closed());
  EXPECT_EQ(disk_.nbd_export.get_connection_count(), 1);
}

TEST_F(NegotiationTest, ConnectionsAboveTheLimitAreClosed) {
  while (disk_.nbd_export.get_connection_count() < kOptions.export_connection_count_max) {
    ASSERT_FALSE(connect_client(disk_).is_server_closed());
  }
  EXPECT_TRUE(connect_client(disk_).is_server_closed());

  client_.is_input_closed = true;
  run_until_idle();
  EXPECT_FALSE(connect_client(disk_).is_server_closed());
}

}  // namespace
}  // namespace keel::nbd
