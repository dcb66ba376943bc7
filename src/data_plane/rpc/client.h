#pragma once

#include <array>

#include "common/base/backoff.h"
#include "data_plane/rpc/congestion_window.h"
#include "data_plane/rpc/multiplexer.h"

namespace keel::rpc {

// The outgoing side of one core: a holder's, or that of a shard that pulls from others. It must
// outlive its ClientConnections.
class Client final : public Multiplexer {
 public:
  struct Options {
    std::uint64_t random_seed = 0;  // For backoff jitter.
    Offer offer;
    // At most CongestionWindow::kInitialBytes. Background work starts with less.
    std::uint32_t initial_window_bytes = CongestionWindow::kInitialBytes;
  };

  // `scheduler`, `buffers` and `network` must outlive the client.
  Client(qos::CoreScheduler& scheduler, BufferPool& buffers, io::Network& network,
         const Options& options);

 private:
  friend class ClientConnection;

  // The port is null if none can be opened.
  Path get_udp_path(const Endpoint& server);
  bool on_packets(std::span<const IncomingPacket> packets) override;

  io::Network& network_;
  const std::uint32_t initial_window_bytes_;
  RandomEngine random_;
  std::array<io::PacketPort*, 2> udp_ports_{};  // For IPv6 and IPv4.
};

}  // namespace keel::rpc
