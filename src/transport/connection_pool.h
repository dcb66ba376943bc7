#pragma once

#include <map>

#include "transport/shard_connection.h"

namespace keel::transport {

// The outgoing connections of one core: one for each shard and TrafficClass, which batches the
// frames of all its volumes (journal/shared-connections.md). It must outlive its channels.
class ConnectionPool {
 public:
  struct Options {
    std::uint64_t random_seed = 0;
    Duration ping_timeout{};
    // See client::EngineOptions for these two.
    bool skips_backoff = false;
    void (*on_version_mismatch)(const Endpoint& shard, std::uint64_t protocol_version) = nullptr;
  };

  ConnectionPool(io::Network& network, ConnectionSet& connection_set, TimerQueue& timers,
                 const Options& options)
      : network_(network),
        connection_set_(connection_set),
        timers_(timers),
        options_(options),
        random_(options.random_seed) {}

  ShardConnection& get_connection(const ConnectionKey& key) {
    return connections_.try_emplace(key, *this, key).first->second;
  }
  void destroy_connection(ConnectionKey key) { connections_.erase(key); }

  void schedule_retry(Timer& timer, Backoff& backoff) {
    const Duration delay = options_.skips_backoff ? 0ns : backoff.draw_delay(random_);
    timers_.schedule(timer, timers_.get_time() + delay);
  }

  void report_version_mismatch(const Endpoint& shard, std::uint64_t protocol_version) const {
    if (options_.on_version_mismatch != nullptr)
      options_.on_version_mismatch(shard, protocol_version);
  }

  io::Network& get_network() { return network_; }
  ConnectionSet& get_connection_set() { return connection_set_; }
  TimerQueue& get_timers() { return timers_; }
  RandomEngine& get_random() { return random_; }
  PingTimeout& get_ping_timeout() { return ping_timeout_; }
  std::size_t get_connection_count() const { return connections_.size(); }

 private:
  io::Network& network_;
  ConnectionSet& connection_set_;
  TimerQueue& timers_;
  const Options options_;
  PingTimeout ping_timeout_{options_.ping_timeout};
  RandomEngine random_;
  std::map<ConnectionKey, ShardConnection> connections_;
};

}  // namespace keel::transport
