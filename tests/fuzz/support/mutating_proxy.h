#pragma once

#include <deque>
#include <list>
#include <string>
#include <vector>

#include "fuzz/support/frame_host.h"
#include "fuzz/support/input.h"
#include "unit/data_plane/test_cluster.h"

namespace keel::fuzz {

// Stands in front of each node of a TestCluster and falsifies its replies, with valid frame
// checksums. Replies of real shards get a client into states that generated ones would not reach.
class MutatingProxy {
 public:
  explicit MutatingProxy(data_plane_test::TestCluster& cluster);

  static Endpoint get_endpoint(std::uint32_t node_index);

  // Takes a mutation from `input`, which will apply to later replies of `type`.
  void add_mutation(Input& input, wire::MessageType type);
  void close_connections();

 private:
  enum class Action : std::uint8_t {
    kChangeHeader,
    kChangeBody,
    kChangeResult,
    kChangeType,
    kChangeFlags,
    kResizeBody,
    kResizeData,
    kDrop,
    kDuplicate,
    kSendRawBytes,
    kMaxValue = kSendRawBytes,  // For ConsumeEnum.
  };

  struct Mutation {
    wire::MessageType type;
    std::uint32_t skip_count;
    std::uint32_t repeat_count;
    Action action;
    std::uint8_t operand;
    FieldMutation field;
    std::string raw_bytes;
  };

  struct Reply {
    wire::FrameHeader header;
    std::vector<std::byte> body;
    std::vector<std::byte> data;
    unsigned copy_count = 1;
  };

  struct Link {
    Link(MutatingProxy& proxy, std::unique_ptr<io::Socket> socket, std::uint32_t node_index);

    FrameStream client;
    FrameStream node;
  };

  struct Port final : io::SocketObserver {
    Port(MutatingProxy& owner, std::uint32_t index);
    void on_readable() override;

    MutatingProxy& proxy;
    std::uint32_t node_index;
    std::unique_ptr<io::Listener> listener;
  };

  void forward_reply(const wire::Frame& frame, FrameStream& client);
  static void apply_mutation(const Mutation& mutation, Reply& reply, FrameStream& client);

  FrameHost host_;
  std::deque<Port> ports_;
  std::list<Link> links_;
  std::vector<Mutation> mutations_;
};

}  // namespace keel::fuzz
