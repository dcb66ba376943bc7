#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <memory>

#include "common/base/intrusive_list.h"
#include "data_plane/rpc/server.h"
#include "data_plane/shard/shard_context.h"

namespace keel::shard {

// The shard's end of a channel. Requests keep it alive after the channel closes.
struct Session : boost::intrusive_ref_counter<Session, boost::thread_unsafe_counter>,
                 ListNode<Session> {
  Session(ShardContext& shard_context, rpc::ServerConnection& client_connection)
      : context(shard_context), connection(&client_connection) {}

  bool has_member() const { return member && !member->is_deleted(); }

  void close() { is_closed = true; }

  // These three require has_member().
  // Records what any request tells of its holder, and takes the overhead out of `header`.
  void record_arrival(wire::FrameHeader& header) const;
  // Charges a request to its volume's arrival curve, and returns whether it conforms as it claims.
  bool check_conformance(const wire::FrameHeader& header, std::uint32_t block_count) const;
  // Answers a read of no blocks. It holds nothing, so it needs neither credit nor the scheduler.
  void answer_epoch_check(wire::FrameHeader header);

  // Stores the member's settled_through and delta_base in `header`.
  void copy_member_state(wire::FrameHeader& header) const;
  // Answers the request of `header`, with the member state that `header` holds.
  void send_reply(wire::FrameHeader header, wire::Result result,
                  std::initializer_list<Bytes> body = {}, const Buffer& data = {},
                  const wire::ShardTimes& times = {});
  // Answers the request of `header` with the member's present state and status.
  void send_status(wire::FrameHeader header, wire::Result result);

  ShardContext& context;
  // Null once the connection has ended. A closed channel still gets its replies.
  rpc::ServerConnection* connection;
  bool is_closed = false;
  rpc::MessageId last_ordered_reply;
  Duration queue_time{};  // That of the last request that has left the scheduler.
  // These are set once the capability is verified.
  std::shared_ptr<HostedMember> member;
  wire::Capability capability;
  wire::PullScope pull_scope;
  std::uint64_t stripe_block_count = 0;
};

using SessionPointer = boost::intrusive_ptr<Session>;

}  // namespace keel::shard
