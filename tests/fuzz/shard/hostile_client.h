#pragma once

#include <vector>

#include "data_plane/wire/messages.h"
#include "fuzz/support/input.h"
#include "support/frame_client.h"
#include "unit/data_plane/rpc_host.h"
#include "unit/data_plane/test_cluster.h"

namespace keel::fuzz {

// A connection with a valid capability for the member of stripe 0 on one node. Each field of its
// requests defaults to a value that the member accepts, and the input may change any of them.
class HostileClient {
 public:
  // Returns with an open channel, an accepted view, and settled writes in an empty member.
  HostileClient(data_plane_test::TestCluster& cluster, data_plane_test::RpcHost& host,
                std::uint32_t node_index);

  test::FrameClient& get_connection() { return connection_; }

  // Neither awaits the reply, so that requests overlap.
  void send_request(Input& input, wire::MessageType type);
  void read_first_chunk();

 private:
  struct Message {
    template <Packed T>
    void append(const T& value) {
      const Bytes bytes = get_object_bytes(value);
      body.insert(body.end(), bytes.begin(), bytes.end());
    }

    wire::FrameHeader header;
    std::vector<std::byte> body;
    std::vector<std::byte> data;
  };

  void record_reply(const wire::Frame& frame);
  std::vector<std::byte> make_open_body(std::uint32_t stripe_index, LeaseEpoch lease_epoch) const;
  void send_message(const Message& message);
  void append_write(const Extent& extent, Message& message);
  wire::FrameHeader take_header(Input& input, wire::MessageType type);
  void take_body(Input& input, Message& message);
  void take_write(Input& input, Message& message);

  std::uint32_t node_index_;
  test::FrameClient connection_;
  std::uint64_t reply_count_ = 0;
  ViewId view_id_ = get_successor(get_first_of_epoch<ViewId>(LeaseEpoch{1}));
  Sequence last_sequence_{};
  std::uint64_t staged_write_count_ = 0;
};

}  // namespace keel::fuzz
