// Presents a controller's capabilities to a running shard, in ways that the client library never
// does.

#include <gtest/gtest.h>

#include <thread>

#include "common/reactor/reactor.h"
#include "control_plane/api/control_client.h"
#include "support/frame_client.h"

namespace keel {
namespace {

using wire::MessageType;
using wire::Result;

constexpr Duration kTimeout = 120s;

// A connection to the shard of a grant's first replica.
class ShardClient {
 public:
  explicit ShardClient(const wire::StripeGrant& grant)
      : grant_(grant),
        connection_(client_, buffers_, grant.endpoints[0],
                    [this](const wire::Frame& reply) { result_ = reply.header.result; }) {
    reactor_.add_poller(scheduler_);
    run_until([&] { return connection_.is_connected(); });
  }

  std::vector<std::byte> make_open_body(const wire::Capability& capability, MemberId member_id,
                                        const wire::PullScope& pull_scope = {}) const {
    return test::make_open_body(connection_.get_binding(), member_id, capability,
                                grant_.member_signatures[0], pull_scope);
  }
  std::vector<std::byte> make_open_body(const wire::PullScope& pull_scope = {}) const {
    return make_open_body(grant_.capability, grant_.capability.members[0].member_id, pull_scope);
  }
  Result open_channel(Bytes body) { return send_request({.type = MessageType::kOpen}, body); }
  Result open_channel() { return open_channel(make_open_body()); }

  // Sends a request in the first view of `lease_epoch`.
  Result send_request(MessageType type, LeaseEpoch lease_epoch, Bytes body = {}) {
    return send_request(
        {.type = type, .view_id = get_successor(get_first_of_epoch<ViewId>(lease_epoch))}, body);
  }
  Result accept_view(LeaseEpoch lease_epoch) {
    return send_request(MessageType::kAccept, lease_epoch, get_object_bytes(wire::AcceptRequest{}));
  }
  Result read_block(LeaseEpoch lease_epoch) {
    return send_request(MessageType::kRead, lease_epoch,
                        get_object_bytes(wire::ReadRequest{.first_block = 0, .block_count = 1}));
  }

 private:
  void run_until(const std::function<bool()>& is_done) {
    for (const TimePoint deadline = BootClock::now() + kTimeout; !is_done();
         reactor_.run_once(1s)) {
      if (connection_.has_ended() || BootClock::now() > deadline)
        throw std::runtime_error("the shard has closed the connection, or does not answer");
    }
  }

  Result send_request(const wire::FrameHeader& header, Bytes body) {
    result_.reset();
    connection_.send_frame(header, body);
    run_until([&] { return result_.has_value(); });
    return result_.value();
  }

  const wire::StripeGrant grant_;
  reactor::Reactor reactor_;
  BufferPool buffers_;
  qos::CoreScheduler scheduler_;
  rpc::Client client_{scheduler_, buffers_, reactor_, {}};
  std::optional<Result> result_;
  test::FrameClient connection_;
};

class CapabilityTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(holder.open_channel(), Result::kOk);
    ASSERT_EQ(holder.accept_view(epoch), Result::kOk);
    ASSERT_EQ(holder.read_block(epoch), Result::kOk);
  }

  wire::Lease attach_new_volume(const std::string& volume_name, std::uint32_t stripe_count = 1) {
    control.create_volume(
        {.name = volume_name, .size_bytes = 1 << 20, .stripe_count = stripe_count});
    return control.attach_volume({.volume_name = volume_name, .holder = "test"});
  }

  api::ControlClient control{api::make_client_options(config::load_client_config())};
  const std::string name = security::generate_random_hex(8);
  const wire::Lease lease = attach_new_volume(name);
  const LeaseEpoch epoch = lease.lease_epoch;
  const wire::StripeGrant& grant = lease.stripes.at(0);
  ShardClient holder{grant};
};

TEST_F(CapabilityTest, ReplayedOpenIsRefused) {
  ShardClient other{grant};
  EXPECT_EQ(other.open_channel(holder.make_open_body()), Result::kDenied);
  EXPECT_EQ(other.read_block(epoch), Result::kUnknownMember);
}

TEST_F(CapabilityTest, AlteredCapabilityIsRefused) {
  ShardClient other{grant};
  for (std::size_t index = 0; index < sizeof(wire::Capability); ++index) {
    wire::Capability capability = grant.capability;
    std::as_writable_bytes(std::span{&capability, 1})[index] ^= std::byte{1};
    const auto request = other.make_open_body(capability, grant.capability.members[0].member_id);
    ASSERT_EQ(other.open_channel(request), Result::kDenied) << "byte " << index << " is not signed";
    ASSERT_EQ(other.read_block(epoch), Result::kUnknownMember);
    ASSERT_EQ(other.open_channel(), Result::kOk);
  }
}

// The other members' signatures are all that their nodes' keys can compute.
TEST_F(CapabilityTest, SignatureOfAnotherNodeIsRefused) {
  for (const wire::Digest& signature :
       {grant.member_signatures[1], grant.member_signatures[2], grant.signature}) {
    wire::StripeGrant other_grant = grant;
    other_grant.member_signatures[0] = signature;
    EXPECT_EQ(ShardClient{other_grant}.open_channel(), Result::kDenied);
  }
}

TEST_F(CapabilityTest, PullTicketPermitsOnlyPullsWithinItsScope) {
  const wire::PullScope scope{get_successor(get_first_of_epoch<ViewId>(epoch))};
  const wire::PullScope other_scope{scope.view_id, Sequence{1}};
  const auto make_ticket_grant = [&](const wire::PullScope& ticket_scope) {
    wire::StripeGrant result = grant;
    result.member_signatures[0] =
        wire::derive_pull_ticket(grant.member_signatures[0], ticket_scope);
    return result;
  };
  const wire::ListRequest listing{.end_block = 1};

  ShardClient peer{make_ticket_grant(scope)};
  EXPECT_EQ(peer.open_channel(), Result::kDenied);
  EXPECT_EQ(peer.open_channel(peer.make_open_body(other_scope)), Result::kDenied);
  ASSERT_EQ(peer.open_channel(peer.make_open_body(scope)), Result::kOk);
  EXPECT_EQ(peer.send_request(MessageType::kPullList, epoch, get_object_bytes(listing)),
            Result::kOk);
  using enum MessageType;
  for (const MessageType type :
       {kAppend, kStage, kForward, kAccept, kPromise, kRenew, kSync, kRepair})
    EXPECT_EQ(peer.send_request(type, epoch), Result::kDenied) << "type=" << to_integer(type);

  ShardClient other_peer{make_ticket_grant(other_scope)};
  ASSERT_EQ(other_peer.open_channel(other_peer.make_open_body(other_scope)), Result::kOk);
  EXPECT_EQ(other_peer.send_request(kPullList, epoch, get_object_bytes(listing)), Result::kDenied);
}

TEST_F(CapabilityTest, SupersededCapabilityIsRefused) {
  const wire::Lease next_lease =
      control.attach_volume({.volume_name = name, .holder = "next", .is_forced = true});
  ShardClient next_holder{next_lease.stripes.at(0)};
  ASSERT_EQ(next_holder.open_channel(), Result::kOk);
  ASSERT_EQ(next_holder.accept_view(next_lease.lease_epoch), Result::kOk);

  ShardClient reconnected_holder{grant};
  reconnected_holder.open_channel();  // Its reply tells a holder that it is fenced.
  for (ShardClient* client : {&holder, &reconnected_holder}) {
    EXPECT_EQ(client->read_block(epoch), Result::kStaleView);
    EXPECT_EQ(client->accept_view(epoch), Result::kStaleView);
    EXPECT_EQ(client->send_request(MessageType::kAppend, epoch), Result::kStaleView);
    EXPECT_EQ(client->read_block(next_lease.lease_epoch), Result::kInvalid);
  }
}

TEST_F(CapabilityTest, CapabilityOfAnotherVolumeIsRefused) {
  // This grant has a valid signature for the shard, on which it has a member too.
  wire::StripeGrant other_grant;
  for (const wire::StripeGrant& stripe : attach_new_volume(name + "-other", 16).stripes) {
    for (const std::uint32_t slot : kTwoCopies.get_members()) {
      if (stripe.endpoints[slot] != grant.endpoints[0]) continue;
      other_grant = stripe;
      other_grant.member_signatures[0] = stripe.member_signatures[slot];
    }
  }
  other_grant.endpoints = grant.endpoints;
  ShardClient other{other_grant};
  const auto request =
      other.make_open_body(other_grant.capability, grant.capability.members[0].member_id);
  EXPECT_EQ(other.open_channel(request), Result::kUnknownMember);
  EXPECT_EQ(other.read_block(epoch), Result::kUnknownMember);
}

TEST_F(CapabilityTest, CapabilityOfADeletedVolumeIsRefused) {
  control.detach_volume({.volume_id = lease.volume_id, .lease_epoch = epoch});
  control.delete_volume(name);
  for (const TimePoint deadline = BootClock::now() + kTimeout;
       holder.read_block(epoch) != Result::kUnknownMember; std::this_thread::sleep_for(50ms)) {
    ASSERT_LT(BootClock::now(), deadline) << "the shard still serves the deleted volume";
  }
  EXPECT_EQ(ShardClient{grant}.open_channel(), Result::kUnknownMember);
}

}  // namespace
}  // namespace keel
