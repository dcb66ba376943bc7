#pragma once

#include <map>

#include "data_plane/transport/shard_connection.h"

namespace keel::transport {

// The outgoing connections of one core: one for each shard and TrafficClass, which batches the
// frames of all its volumes (journal/shared-connections.md). It must outlive its channels.
class ConnectionPool {
 public:
  struct Options {
    std::uint64_t random_seed = 0;
    Duration ping_timeout{};
    // See client::EngineOptions for the rest.
    bool skips_backoff = false;
    bool skips_startup_window = false;
    void (*on_version_mismatch)(const Endpoint& shard, std::uint64_t protocol_version) = nullptr;
    std::function<void(wire::FrameHeader&)> edit_request;
  };

  ConnectionPool(io::Network& network, ConnectionContext& context, const Options& options)
      : network_(network),
        context_(context),
        timers_(context.scheduler.get_timers()),
        options_(options),
        random_(options.random_seed) {}

  ShardConnection& get_connection(const ConnectionKey& key) {
    return connections_.try_emplace(key, *this, key).first->second;
  }
  void destroy_connection(ConnectionKey key) { connections_.erase(key); }

  bool skips_startup_window() const { return options_.skips_startup_window; }
  void schedule_retry(Timer& timer, Backoff& backoff) {
    const Duration delay = options_.skips_backoff ? 0ns : backoff.draw_delay(random_);
    timers_.schedule(timer, timers_.get_time() + delay);
  }

  void report_version_mismatch(const Endpoint& shard, std::uint64_t protocol_version) const {
    if (options_.on_version_mismatch != nullptr)
      options_.on_version_mismatch(shard, protocol_version);
  }

  void edit_request(wire::FrameHeader& header) const {
    if (options_.edit_request) options_.edit_request(header);
  }

  // Returns the port for the address family of `shard`.
  DatagramPort& get_datagram_port(const Endpoint& shard) {
    std::optional<DatagramPort>& port = shard.is_ipv4() ? ipv4_port_ : ipv6_port_;
    if (port) return *port;
    return port.emplace(
        context_.scheduler,
        network_.open_packet_port(shard.is_ipv4() ? kAnyIpv4Endpoint : kAnyIpv6Endpoint,
                                  io::Fragmentation::kAllowed),
        wire::Sender::kClient);
  }

  io::Network& get_network() { return network_; }
  ConnectionContext& get_context() { return context_; }
  TimerQueue& get_timers() { return timers_; }
  RandomEngine& get_random() { return random_; }
  NetworkEstimate& get_network_estimate() { return network_estimate_; }

 private:
  io::Network& network_;
  ConnectionContext& context_;
  TimerQueue& timers_;
  const Options options_;
  NetworkEstimate network_estimate_{options_.ping_timeout};
  RandomEngine random_;
  std::optional<DatagramPort> ipv4_port_;
  std::optional<DatagramPort> ipv6_port_;
  std::map<ConnectionKey, ShardConnection> connections_;
};

}  // namespace keel::transport
