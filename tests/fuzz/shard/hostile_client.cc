#include "fuzz/shard/hostile_client.h"

#include <utility>

#include "common/base/assert.h"
#include "common/base/checksum.h"
#include "fuzz/support/mutating_proxy.h"

namespace keel::fuzz {
namespace {

using data_plane_test::TestCluster;
using wire::MessageType;

// Few enough that requests often meet the blocks of earlier ones.
constexpr std::uint32_t kUsedBlockCount = 64;

std::uint64_t take_block(Input& input) {
  return input.take_near<std::uint64_t>(input.take_below(kUsedBlockCount));
}

std::uint64_t take_block_count(Input& input) {
  return input.take_near<std::uint64_t>(1 + input.take_below(kChunkBlockCount));
}

// The ticket is valid on a channel of the first stripe and lease. All nodes have the same key.
wire::Digest make_masked_ticket(const wire::FrameHeader& header, MemberId source_id) {
  const wire::Digest signature =
      TestCluster::make_lease(2, {}, LeaseEpoch{1}).stripes[0].member_signatures[0];
  const wire::PullScope scope = wire::get_pull_scope(header);
  return wire::mask_pull_ticket(wire::derive_pull_ticket(signature, scope), signature, source_id,
                                scope);
}

}  // namespace

HostileClient::HostileClient(TestCluster& cluster, data_plane_test::RpcHost& host,
                             std::uint32_t node_index)
    : node_index_(node_index),
      connection_(host.client, host.buffers, TestCluster::get_endpoint(node_index),
                  [this](const wire::Frame& frame) { record_reply(frame); }) {
  const auto wait_for_reply = [&](std::uint64_t count) {
    KEEL_ASSERT(cluster.loop.run_until([&] { return reply_count_ == count; }, 10s));
  };
  KEEL_ASSERT(cluster.loop.run_until([&] { return connection_.is_connected(); }, 10s));
  connection_.send_frame({.type = MessageType::kOpen}, make_open_body(0, LeaseEpoch{1}));
  wait_for_reply(1);
  connection_.send_frame({.type = MessageType::kAccept, .view_id = view_id_},
                         get_object_bytes(wire::AcceptRequest{}));
  // Each node has more writes than the previous one, so that there is something to pull.
  const std::uint32_t write_count = 2 + 2 * node_index;
  for (std::uint32_t index = 0; index < write_count; ++index) {
    Message message{{.type = MessageType::kAppend, .view_id = view_id_}};
    const auto kind = index == 3 ? ExtentKind::kTrim : ExtentKind::kData;
    append_write({get_successor(last_sequence_), 3 * index, 2, kind}, message);
    send_message(message);
  }
  wait_for_reply(2 + write_count);
  connection_.send_frame(
      {.type = MessageType::kRenew, .view_id = view_id_, .settled_through = last_sequence_});
}

void HostileClient::read_first_chunk() {
  connection_.send_frame({.type = MessageType::kRead, .view_id = view_id_},
                         get_object_bytes(wire::ReadRequest{0, kChunkBlockCount}));
}

void HostileClient::send_message(const Message& message) {
  connection_.send_frame(message.header, message.body, message.data);
}

void HostileClient::record_reply(const wire::Frame& frame) {
  ++reply_count_;
  const auto status = wire::read_body<wire::MemberStatus>(frame);
  if (status && frame.header.result != wire::Result::kOk && frame.header.channel_id == 0) {
    view_id_ = std::max(view_id_, status->promised_view_id);
    if (frame.header.type == MessageType::kAppend) last_sequence_ = status->last_sequence;
  }
}

std::vector<std::byte> HostileClient::make_open_body(std::uint32_t stripe_index,
                                                     LeaseEpoch lease_epoch) const {
  const wire::StripeGrant grant = TestCluster::make_lease(2, {}, lease_epoch).stripes[stripe_index];
  return test::make_open_body(
      connection_.get_binding(),
      grant.capability.members[(node_index_ + 3 - stripe_index) % 3].member_id, grant.capability,
      grant.member_signatures[0]);
}

void HostileClient::send_request(Input& input, MessageType type) {
  Message message{.header = take_header(input, type)};
  take_body(input, message);
  switch (input.take_below(16)) {
    case 12:
      FieldMutation{input}.apply(std::as_writable_bytes(std::span{&message.header, 1}));
      break;
    case 13:
      FieldMutation{input}.apply(message.body);
      break;
    case 14:
      message.body.resize(input.take_near<std::uint16_t>(message.body.size() / 2));
      break;
    case 15:
      message.data.resize(input.take_below(kChunkBlockCount + 1) * kBlockBytes);
      break;
    default:
      break;
  }
  // Copies exceed the credit window.
  const unsigned copy_count = input.take_below(64) == 63 ? 80 : 1;
  for (unsigned count = 0; count < copy_count; ++count) send_message(message);
}

wire::FrameHeader HostileClient::take_header(Input& input, MessageType type) {
  wire::FrameHeader header{
      .type = type,
      .channel_id =
          input.take_below(type == MessageType::kOpen || type == MessageType::kClose ? 2 : 16) == 1,
      .flags = input.ConsumeIntegral<std::uint16_t>()};
  if (input.take_below(16) == 15) {
    view_id_ = get_successor(view_id_);
    staged_write_count_ = 0;
  }
  header.view_id = view_id_;
  const auto take_sequence = [&] {
    return input.take_below(4) == 3 ? input.take_near(last_sequence_) : Sequence{};
  };
  header.settled_through = take_sequence();
  header.delta_base = take_sequence();
  return header;
}

void HostileClient::take_body(Input& input, Message& message) {
  switch (message.header.type) {
    case MessageType::kOpen: {
      const LeaseEpoch lease_epoch{1 + input.take_below(4) / 3};
      view_id_ = std::max(view_id_, get_first_of_epoch<ViewId>(lease_epoch));
      message.body = make_open_body(input.take_below(4) / 3, lease_epoch);
      return;
    }
    case MessageType::kReadTail:
      message.header.request_id = to_integer(input.take_near(last_sequence_));
      return;
    case MessageType::kStage:
      ++staged_write_count_;
      [[fallthrough]];
    case MessageType::kAppend:
    case MessageType::kForward:
      return take_write(input, message);
    case MessageType::kAccept:
      return message.append(wire::AcceptRequest{input.take_near(staged_write_count_)});
    case MessageType::kRead:
      return message.append(wire::ReadRequest{take_block(input), take_block_count(input)});
    case MessageType::kList:
    case MessageType::kPullList:
      return message.append(wire::ListRequest{input.take_near(Sequence{}), take_block(input),
                                              input.take_near<std::uint64_t>(1000)});
    case MessageType::kSync:
    case MessageType::kRepair: {
      const std::uint32_t source_index = input.take_below(3);
      return message.append(wire::PullRequest{
          .source_id = MemberId{source_index + 1},
          .lost_block = input.take_below(kChunkBlockCount),
          .source_endpoint = MutatingProxy::get_endpoint(source_index),
          .lost_corruption_id = input.take_near(wire::CorruptionId{}),
          .masked_ticket = make_masked_ticket(message.header, MemberId{source_index + 1})});
    }
    case MessageType::kPullBlocks: {
      message.append(
          wire::PullBlocksRequest{input.take_near(Sequence{}), input.take_near(kLiveLayer)});
      std::uint64_t block = take_block(input);
      const std::uint64_t stride = input.take_near<std::uint64_t>(1);
      for (auto count = input.take_below(kChunkBlockCount + 2); count > 0; --count) {
        message.append(block);
        block += stride;
      }
      return;
    }
    default:
      return;
  }
}

void HostileClient::take_write(Input& input, Message& message) {
  Extent extent{input.take_near(get_successor(last_sequence_)), take_block(input),
                take_block_count(input)};
  if (input.take_below(4) == 3) extent.kind = ExtentKind::kTrim;
  if (input.take_below(8) == 7)
    extent = make_snapshot_marker(SnapshotId{input.take_below(4)}, extent.sequence);
  append_write(extent, message);
}

void HostileClient::append_write(const Extent& extent, Message& message) {
  message.append(wire::WriteRequest{extent, std::exchange(last_sequence_, extent.sequence)});
  const std::array<std::byte, kBlockBytes> block{};
  const std::uint32_t block_count = std::min(extent.get_data_block_count(), kChunkBlockCount);
  message.data.resize(block_count * kBlockBytes);
  for (std::uint32_t index = 0; index < block_count; ++index) {
    message.append(compute_checksum(block));
  }
}

}  // namespace keel::fuzz
