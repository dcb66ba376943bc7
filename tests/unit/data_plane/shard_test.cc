// A shard against a client that does not follow the protocol.

#include <gtest/gtest.h>

#include <deque>

#include "common/base/checksum.h"
#include "data_plane/transport/connection.h"
#include "data_plane/wire/messages.h"
#include "unit/data_plane/test_cluster.h"

namespace keel::data_plane_test {
namespace {

using wire::MessageType;
using wire::Result;

constexpr ViewId kView = get_successor(get_first_of_epoch<ViewId>(LeaseEpoch{1}));
constexpr Sequence kFirstSequence = get_successor(get_first_of_epoch<Sequence>(LeaseEpoch{1}));

class RawClient final : public transport::Connection {
 public:
  RawClient(TestCluster& cluster, transport::ConnectionContext& context)
      : Connection(context, SIZE_MAX),
        cluster_(cluster),
        process_(cluster.loop),
        interface_(cluster.network, kClientHost) {
    process_.add_poller(interface_);
    process_.add_poller(context.scheduler);
    attach_socket(interface_.connect(TestCluster::get_endpoint(0)));
    wait_for_reply();
  }
  ~RawClient() override { disconnect(); }

  Result wait_for_reply() {
    EXPECT_TRUE(cluster_.loop.run_until([&] { return !results_.empty(); }, 5s));
    if (results_.empty()) return Result::kSourceFailed;
    const Result result = results_.front();
    results_.pop_front();
    return result;
  }

  Result call(wire::FrameHeader header, std::initializer_list<Bytes> body = {}, Bytes data = {}) {
    send(header, body, {&data, 1});
    return wait_for_reply();
  }

  wire::OpenRequest make_open_request(const wire::StripeGrant& grant) const {
    return {grant.capability.members[0].member_id, grant.capability,
            wire::compute_proof(grant.member_signatures[0], challenge_)};
  }

  Result open(const wire::OpenRequest& request, std::uint32_t channel_id = 0) {
    return call({.type = MessageType::kOpen, .channel_id = channel_id},
                {get_object_bytes(request)});
  }

  bool wait_for_disconnect(Duration timeout) {
    return cluster_.loop.run_until([&] { return !has_socket(); }, timeout);
  }

 private:
  void on_disconnect() override {}
  bool on_frame(const wire::Frame& frame) override {
    if (frame.header.type == MessageType::kHello) {
      challenge_ = wire::read_body<wire::Hello>(frame).value().challenge;
    }
    results_.push_back(frame.header.result);
    return true;
  }

  TestCluster& cluster_;
  simulation::Process process_;
  simulation::NetworkInterface interface_;
  wire::Challenge challenge_{};
  std::deque<Result> results_;
};

class ShardTest : public testing::Test {
 protected:
  void accept_view() {
    ASSERT_EQ(client.open(client.make_open_request(grant)), Result::kOk);
    ASSERT_EQ(client.call({.type = MessageType::kAccept, .view_id = kView},
                          {get_object_bytes(wire::AcceptRequest{})}),
              Result::kOk);
  }

  Result append(const wire::WriteRequest& request, std::uint32_t checksum_error = 0) {
    const std::array<std::byte, kBlockBytes> data{};
    const std::uint32_t checksum = compute_checksum(data) ^ checksum_error;
    return client.call({.type = MessageType::kAppend, .view_id = kView},
                       {get_object_bytes(request), get_object_bytes(checksum)}, data);
  }

  TestCluster cluster;
  qos::CoreScheduler scheduler;
  transport::ConnectionContext connections{scheduler};
  RawClient client{cluster, connections};
  const wire::StripeGrant grant = TestCluster::make_lease(1, {.limit_iops = 1000}).stripes[0];
};

TEST_F(ShardTest, RefusesAnAlteredCapability) {
  wire::OpenRequest request = client.make_open_request(grant);
  request.capability.qos.limit_iops *= 2;
  EXPECT_EQ(client.open(request), Result::kDenied);
  EXPECT_EQ(client.call({.type = MessageType::kPromise, .view_id = kView}), Result::kUnknownMember);
}

TEST_F(ShardTest, RefusesAProofFromAnotherConnection) {
  const wire::OpenRequest request = client.make_open_request(grant);
  ASSERT_EQ(client.open(request), Result::kOk);
  RawClient other_client{cluster, connections};
  EXPECT_EQ(other_client.open(request), Result::kDenied);
}

TEST_F(ShardTest, RefusesAMemberOfAnotherStore) {
  wire::OpenRequest request = client.make_open_request(grant);
  request.member_id = grant.capability.members[1].member_id;
  EXPECT_EQ(client.open(request), Result::kUnknownMember);
}

TEST_F(ShardTest, AnOldCapabilityDoesNotCreateADeletedMemberAgain) {
  accept_view();
  cluster.get_node(0).shard->reconcile_members({Revision{9}});
  EXPECT_EQ(client.call({.type = MessageType::kRenew, .view_id = kView}), Result::kOk)
      << "a list that is older than the member deleted it";
  cluster.get_node(0).shard->reconcile_members({Revision{11}});
  EXPECT_EQ(client.call({.type = MessageType::kRenew, .view_id = kView}), Result::kUnknownMember);
  EXPECT_EQ(client.open(client.make_open_request(grant), 1), Result::kUnknownMember);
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

TEST_F(ShardTest, AnswersBusyToAClientThatIgnoresItsCreditWindow) {
  accept_view();
  constexpr int kRequestCount = 3000;
  for (int index = 0; index < kRequestCount; ++index) {
    client.send({.type = MessageType::kRead, .flags = wire::kFlagFirstPart, .view_id = kView},
                {get_object_bytes(wire::ReadRequest{0, 1})});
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
  client.send({.type = MessageType{200}});
  EXPECT_TRUE(client.wait_for_disconnect(1s));
}

TEST_F(ShardTest, ClosesAConnectionThatNeverAuthenticates) {
  EXPECT_FALSE(client.wait_for_disconnect(9s));
  EXPECT_TRUE(client.wait_for_disconnect(2s));
}

}  // namespace
}  // namespace keel::data_plane_test
