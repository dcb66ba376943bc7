#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "data_plane/rpc/server.h"
#include "fuzz/support/input.h"
#include "unit/data_plane/rpc_host.h"
#include "unit/data_plane/test_cluster.h"

namespace keel::fuzz {

// Stands in front of each node of a TestCluster and falsifies its replies. It has the nodes'
// key, and proves each kOpen anew in both directions. Replies of real shards get a client into
// states that generated ones would not reach.
class MutatingProxy {
 public:
  explicit MutatingProxy(data_plane_test::TestCluster& cluster);
  ~MutatingProxy();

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

  struct Message {
    explicit Message(const wire::Frame& frame)
        : header(frame.header),
          body(frame.body.begin(), frame.body.end()),
          data(frame.data.begin(), frame.data.end()) {}

    wire::FrameHeader header;
    std::vector<std::byte> body;
    std::vector<std::byte> data;
    unsigned copy_count = 1;
  };

  class Link;

  // Returns the bytes to send as a message of their own, if any.
  static Bytes apply_mutation(const Mutation& mutation, Message& reply);

  data_plane_test::RpcHost host_;
  std::vector<Mutation> mutations_;
  std::set<rpc::ServerConnection*> connections_;
  std::deque<rpc::Server> servers_;
};

}  // namespace keel::fuzz
