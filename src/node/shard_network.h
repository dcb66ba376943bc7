#pragma once

#include <memory>
#include <vector>

#include "common/reactor/reactor.h"
#include "node/node_config.h"

namespace keel::xdp {
class Program;
class Socket;
}  // namespace keel::xdp

namespace keel::node {

// What one shard listens on: the kernel's sockets, and with NetworkKind::kXdp a queue of a NIC.
class ShardNetwork {
 public:
  // Returns one for each shard of `node`, which must outlive them. Throws Error if AF_XDP is
  // selected and a shard cannot use it.
  static std::vector<ShardNetwork> open_networks(const NodeConfig& node);

  // Call it on the shard's thread, before that opens a socket.
  void enter_namespace() const;
  // This object must outlive the listener and its packet port.
  std::unique_ptr<io::Listener> listen(reactor::Reactor& reactor, const Endpoint& endpoint) const;

 private:
  explicit ShardNetwork(const ShardConfig& config) : config_(config) {}

  void open_xdp_socket(std::span<const ShardNetwork> earlier_networks);

  const ShardConfig& config_;
  std::shared_ptr<const xdp::Program> program_;  // The shards of one interface share it.
  std::shared_ptr<xdp::Socket> socket_;
};

}  // namespace keel::node
