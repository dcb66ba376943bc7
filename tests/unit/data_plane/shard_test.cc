// A shard against a client that does not follow the protocol, and a client against a false shard.

#include <gtest/gtest.h>

#include <deque>

#include "common/base/checksum.h"
#include "data_plane/rpc/server.h"
#include "support/frame_client.h"
#include "unit/data_plane/rpc_host.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

using wire::MessageType;
using wire::Result;

constexpr ViewId kView = get_successor(get_first_of_epoch<ViewId>(LeaseEpoch{1}));
constexpr Sequence kFirstSequence = get_successor(get_first_of_epoch<Sequence>(LeaseEpoch{1}));

class RawClient {
 public:
  explicit RawClient(TestCluster& cluster)
      : cluster_(cluster),
        host_(cluster.loop, cluster.network, kClientHost),
        connection(host_.client, host_.buffers, TestCluster::get_endpoint(0),
                   [this](const wire::Frame& frame) { results_.push_back(frame.header.result); }) {
    EXPECT_TRUE(cluster.loop.run_until([&] { return connection.is_connected(); }, 5s));
  }

  Result wait_for_reply() {
    EXPECT_TRUE(cluster_.loop.run_until([&] { return !results_.empty(); }, 5s));
    if (results_.empty()) return Result::kSourceFailed;
    const Result result = results_.front();
    results_.pop_front();
    return result;
  }

  Result call(const wire::FrameHeader& header, Bytes body = {}, Bytes data = {}) {
    connection.send_frame(header, body, data);
    return wait_for_reply();
  }

  std::vector<std::byte> make_open_body(const wire::StripeGrant& grant,
                                        std::uint32_t slot = 0) const {
    return test::make_open_body(connection.get_binding(), grant.capability.members[slot].member_id,
                                grant.capability, grant.member_signatures[0]);
  }

  Result open(Bytes body, std::uint32_t channel_id = 0) {
    return call({.type = MessageType::kOpen, .channel_id = channel_id}, body);
  }

  bool wait_for_disconnect(Duration timeout) {
    return cluster_.loop.run_until([&] { return connection.has_ended(); }, timeout);
  }

 private:
  TestCluster& cluster_;
  RpcHost host_;
  std::deque<Result> results_;

 public:
  test::FrameClient connection;
};

class ShardTest : public testing::Test {
 protected:
  void accept_view() {
    ASSERT_EQ(client.open(client.make_open_body(grant)), Result::kOk);
    ASSERT_EQ(client.call({.type = MessageType::kAccept, .view_id = kView},
                          get_object_bytes(wire::AcceptRequest{})),
              Result::kOk);
  }

  Result append(const wire::WriteRequest& request, std::uint32_t checksum_error = 0) {
    const std::array<std::byte, kBlockBytes> data{};
    const struct {
      wire::WriteRequest request;
      std::array<std::uint32_t, 2> checksums;
    } body{request, {compute_checksum(data) ^ checksum_error}};
    return client.call({.type = MessageType::kAppend, .view_id = kView}, get_object_bytes(body),
                       data);
  }

  TestCluster cluster;
  RawClient client{cluster};
  const wire::StripeGrant grant = TestCluster::make_lease(1, {.limit_iops = 1000}).stripes[0];
};

TEST_F(ShardTest, RefusesAnAlteredCapability) {
  wire::StripeGrant altered_grant = grant;
  altered_grant.capability.qos.limit_iops *= 2;
  EXPECT_EQ(client.open(client.make_open_body(altered_grant)), Result::kDenied);
  EXPECT_EQ(client.call({.type = MessageType::kPromise, .view_id = kView}), Result::kUnknownMember);
}

TEST_F(ShardTest, RefusesACapabilityWithAnUnknownFieldAndKeepsOtherChannels) {
  accept_view();
  std::vector<std::byte> body = client.make_open_body(grant);
  body.insert(body.end(), 9, std::byte{255});
  EXPECT_EQ(client.open(body, 1), Result::kInvalid);
  EXPECT_EQ(client.call({.type = MessageType::kRenew, .view_id = kView}), Result::kOk);
}

TEST_F(ShardTest, RefusesAProofFromAnotherConnection) {
  const std::vector<std::byte> request = client.make_open_body(grant);
  ASSERT_EQ(client.open(request), Result::kOk);
  RawClient other_client{cluster};
  EXPECT_EQ(other_client.open(request), Result::kDenied);
}

TEST_F(ShardTest, RefusesAMemberOfAnotherStore) {
  EXPECT_EQ(client.open(client.make_open_body(grant, /*slot=*/1)), Result::kUnknownMember);
}

TEST_F(ShardTest, AnOldCapabilityDoesNotCreateADeletedMemberAgain) {
  accept_view();
  cluster.get_node(0).shard->reconcile_members({Revision{9}});
  EXPECT_EQ(client.call({.type = MessageType::kRenew, .view_id = kView}), Result::kOk)
      << "a list that is older than the member deleted it";
  cluster.get_node(0).shard->reconcile_members({Revision{11}});
  EXPECT_EQ(client.call({.type = MessageType::kRenew, .view_id = kView}), Result::kUnknownMember);
  EXPECT_EQ(client.open(client.make_open_body(grant), 1), Result::kUnknownMember);
}

TEST_F(ShardTest, RefusesAViewOfAnotherLeaseEpoch) {
  accept_view();
  EXPECT_EQ(client.call({.type = MessageType::kPromise,
                         .view_id = get_first_of_epoch<ViewId>(LeaseEpoch{2})}),
            Result::kInvalid);
}

TEST_F(ShardTest, RefusesMalformedWritesAndThenAcceptsAValidOne) {
  accept_view();
  const std::uint64_t end_block = grant.capability.volume_block_count;
  EXPECT_EQ(append({{kFirstSequence, end_block, 1}}), Result::kInvalid);
  EXPECT_EQ(append({{kFirstSequence, UINT64_MAX, 1}}), Result::kInvalid);
  EXPECT_EQ(append({{kFirstSequence, 0, 2}}), Result::kInvalid);
  EXPECT_EQ(append({{kFirstSequence, 0, 1}}, 1), Result::kInvalid);
  EXPECT_EQ(append({{get_successor(kFirstSequence), 0, 1}, kFirstSequence}), Result::kBehind);
  EXPECT_EQ(append({{kFirstSequence, end_block - 1, 1}}), Result::kOk);
}

TEST_F(ShardTest, RepeatedAcceptKeepsTheWritesOfItsView) {
  accept_view();
  ASSERT_EQ(append({{kFirstSequence, 0, 1}}), Result::kOk);
  ASSERT_EQ(client.call({.type = MessageType::kAccept, .view_id = kView},
                        get_object_bytes(wire::AcceptRequest{})),
            Result::kOk);
  EXPECT_EQ(append({{get_successor(kFirstSequence), 0, 1}, kFirstSequence}), Result::kOk);
}

TEST_F(ShardTest, AnswersBusyToAClientThatIgnoresItsCreditWindow) {
  accept_view();
  constexpr int kRequestCount = 3000;
  for (int index = 0; index < kRequestCount; ++index) {
    client.connection.send_frame(
        {.type = MessageType::kRead, .flags = wire::kFlagFirstPart, .view_id = kView},
        get_object_bytes(wire::ReadRequest{0, 1}));
  }
  std::map<Result, int> counts;
  const TimePoint start_time = cluster.loop.get_time();
  for (int index = 0; index < kRequestCount; ++index) ++counts[client.wait_for_reply()];
  EXPECT_EQ(counts[Result::kOk] + counts[Result::kBusy], kRequestCount);
  EXPECT_GT(counts[Result::kBusy], 1500);
  // The shard's own limit tag holds the rest to the cap, beyond 100 ms of credit.
  EXPECT_GE(cluster.loop.get_time() - start_time, (counts[Result::kOk] - 100) * 900us);
}

TEST_F(ShardTest, ClosesAConnectionThatSendsAnUnknownType) {
  client.connection.send_frame({.type = MessageType{200}});
  EXPECT_TRUE(client.wait_for_disconnect(1s));
  EXPECT_EQ(cluster.get_node(0).shard->get_network_statistics().server.protocol_violation_count, 1);
}

TEST_F(ShardTest, ClosesAConnectionThatNeverAuthenticates) {
  EXPECT_FALSE(client.wait_for_disconnect(9s));
  EXPECT_TRUE(client.wait_for_disconnect(2s));
}

// It accepts every kOpen, with the only proof that it can have without a key: the client's own.
struct FalseShard final : rpc::RequestHandler {
  FalseShard(rpc::ServerConnection& client, std::map<MessageType, int>& counts)
      : connection(client), request_counts(counts) {}

  void on_request(const rpc::Message& message) override {
    const wire::Frame frame = transport::parse_frame(message).value();
    ++request_counts[frame.header.type];
    const wire::OpenReply reply{
        .proof = wire::read_body<wire::OpenRequest>(frame).value_or(wire::OpenRequest{}).proof};
    connection.send_reply({get_object_bytes(frame.header), get_object_bytes(reply)}, {},
                          {.urgency = message.urgency});
  }

  rpc::ServerConnection& connection;
  std::map<MessageType, int>& request_counts;
};

TEST(FalseShardTest, ClientSendsOnlyOpensToAShardWithoutTheKey) {
  TestCluster cluster;
  constexpr simulation::HostId kFalseHost{50};
  constexpr std::uint16_t kPort = 7000;
  RpcHost host{cluster.loop, cluster.network, kFalseHost};
  std::map<MessageType, int> request_counts;
  const rpc::Server server{host.scheduler,
                           host.buffers,
                           host.interface.listen(kPort),
                           {},
                           [&](rpc::ServerConnection& connection) {
                             return std::make_unique<FalseShard>(connection, request_counts);
                           }};
  // The first view of a stripe needs all its members.
  static_cast<void>(TestClient{cluster, TestCluster::make_lease(1)});
  wire::Lease lease = TestCluster::make_lease(1, {}, LeaseEpoch{2});
  lease.stripes[0].endpoints[0] = simulation::SimulatedNetwork::get_endpoint(kFalseHost, kPort);

  TestClient client{cluster, lease, {}, /*waits_until_clean=*/false};
  EXPECT_EQ(client.run(Operation::kWrite, 0, kBlockBytes, 7).code, StatusCode::kOk);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, 0, kBlockBytes).bytes, 7));
  cluster.loop.run_for(3s);
  EXPECT_GT(request_counts[MessageType::kOpen], 1);
  EXPECT_EQ(request_counts.size(), 1);
}

}  // namespace
}  // namespace keel::data_plane_test
