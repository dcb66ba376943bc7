#include "node/shard_network.h"

#include <fmt/core.h>

#include "common/logging/log.h"
#include "common/reactor/network_namespace.h"
#include "common/xdp/xdp_port.h"
#include "keel/status.h"

namespace keel::node {
namespace {

static_assert(kXdpQueueCountMax == xdp::Program::kQueueCountMax);

// A TCP listener whose packet port uses AF_XDP.
class XdpListener final : public io::Listener {
 public:
  XdpListener(reactor::Reactor& reactor, const Endpoint& endpoint, const xdp::Program& program,
              xdp::Socket& socket)
      : epoll_(reactor.get_epoll()),
        tcp_(reactor.listen_tcp(endpoint)),
        program_(program),
        socket_(socket) {}

  void set_observer(io::SocketObserver& observer) override {
    tcp_.listener->set_observer(observer);
  }
  std::unique_ptr<io::Socket> accept() override { return tcp_.listener->accept(); }
  std::unique_ptr<io::PacketPort> open_packet_port() override {
    return xdp::open_xdp_port(epoll_, program_, socket_, tcp_.endpoint);
  }

 private:
  reactor::Epoll& epoll_;
  const reactor::TcpListener tcp_;
  const xdp::Program& program_;
  xdp::Socket& socket_;
};

}  // namespace

std::vector<ShardNetwork> ShardNetwork::open_networks(const NodeConfig& node) {
  std::vector<ShardNetwork> networks;
  for (const ShardConfig& shard : node.shards) {
    ShardNetwork network{shard};
    if (node.network == NetworkKind::kXdp) {
      const auto open_socket = [&] { network.open_xdp_socket(networks); };
      shard.network_namespace
          ? reactor::run_in_network_namespace(*shard.network_namespace, open_socket)
          : open_socket();
    }
    networks.push_back(std::move(network));
  }
  return networks;
}

void ShardNetwork::enter_namespace() const {
  if (config_.network_namespace) reactor::enter_network_namespace(*config_.network_namespace);
}

std::unique_ptr<io::Listener> ShardNetwork::listen(reactor::Reactor& reactor,
                                                   const Endpoint& endpoint) const {
  if (!socket_) return reactor.listen_tcp(endpoint).listener;
  return std::make_unique<XdpListener>(reactor, endpoint, *program_, *socket_);
}

void ShardNetwork::open_xdp_socket(std::span<const ShardNetwork> earlier_networks) {
  const xdp::Interface interface = xdp::find_interface(config_.endpoint);
  std::vector<unsigned> used_queues;
  for (const ShardNetwork& other : earlier_networks) {
    if (other.config_.network_namespace != config_.network_namespace ||
        other.program_->get_interface().index != interface.index) {
      continue;
    }
    program_ = other.program_;
    used_queues.push_back(other.socket_->get_queue_index());
  }
  const unsigned queue_index = config_.xdp_queue.value_or(used_queues.size());
  if (std::ranges::count(used_queues, queue_index) != 0) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("two shards use queue {} of {}; give each its own xdp_queue",
                            queue_index, interface.name));
  }
  // The socket is first, because it waits until the kernel has cleaned up after a killed node.
  socket_ = std::make_shared<xdp::Socket>(interface, queue_index);
  if (config_.xdp_transmit_cpu) socket_->start_transmitter(*config_.xdp_transmit_cpu);
  if (!program_) program_ = std::make_shared<xdp::Program>(interface);
  logging::log_info("opened an AF_XDP socket",
                    {{"endpoint", to_string(config_.endpoint)},
                     {"interface", interface.name},
                     {"queue", queue_index},
                     {"mtu_bytes", interface.mtu_bytes},
                     {"mode", socket_->is_zero_copy() ? "zero-copy" : "copy"}});
}

}  // namespace keel::node
