#include "data_plane/rpc/client.h"

#include "data_plane/rpc/client_connection.h"

namespace keel::rpc {

Client::Client(qos::CoreScheduler& scheduler, BufferPool& buffers, io::Network& network,
               const Options& options)
    : Multiplexer(scheduler, buffers, std::make_unique<StreamPort>(scheduler.get_timers(), network),
                  options.offer),
      network_(network),
      initial_window_bytes_(options.initial_window_bytes),
      random_(options.random_seed) {
  stream_port_.on_stream_end = [this](const Endpoint& server) {
    for (Connection* const connection : get_connections()) {
      if (connection != nullptr)
        static_cast<ClientConnection*>(connection)->handle_stream_end(server);
    }
  };
}

Path Client::get_udp_path(const Endpoint& server) {
  io::PacketPort*& port = udp_ports_[server.is_ipv4() ? 1 : 0];
  if (port == nullptr) {
    if (auto opened =
            network_.open_packet_port(server.is_ipv4() ? kAnyIpv4Endpoint : kAnyIpv6Endpoint))
      port = &add_port(std::move(opened));
  }
  return {port, server};
}

bool Client::on_packets(std::span<const IncomingPacket> packets) {
  for (const auto& [header, bytes, source] : packets) {
    if (auto* const connection = find_connection(header.connection_id)) {
      static_cast<ClientConnection*>(connection)->handle_packet(header, bytes, source);
    } else {
      ++statistics_.unknown_connection_packet_count;
    }
  }
  return false;
}

}  // namespace keel::rpc
