#pragma once

#include <map>

#include "data_plane/transport/shard_connection.h"

namespace keel::transport {

// The outgoing connections of one core, one for each shard. It must outlive its channels.
class ConnectionPool {
 public:
  struct Options {
    std::uint64_t random_seed = 0;
    Duration ping_timeout{};
    std::uint32_t initial_window_bytes = rpc::CongestionWindow::kInitialBytes;
    // See client::EngineOptions for the rest.
    bool skips_backoff = false;
    void (*on_version_mismatch)(const Endpoint& shard, const rpc::Offer& offer) = nullptr;
    std::function<void(wire::FrameHeader&)> edit_request;
  };

  ConnectionPool(io::Network& network, qos::CoreScheduler& scheduler, BufferPool& buffers,
                 const Options& options)
      : scheduler_(scheduler),
        timers_(scheduler.get_timers()),
        options_(options),
        random_(std::mt19937_64{options.random_seed}()),
        client_(scheduler, buffers, network,
                {options.random_seed, make_offer(), options.initial_window_bytes}) {}

  ShardConnection& get_connection(const Endpoint& endpoint) {
    return connections_.try_emplace(endpoint, *this, endpoint).first->second;
  }
  void destroy_connection(Endpoint endpoint) { connections_.erase(endpoint); }
  void reset_connections() {
    for (auto& [endpoint, connection] : connections_) connection.rpc.reset();
  }

  void schedule_retry(Timer& timer, Backoff& backoff) {
    const Duration delay = options_.skips_backoff ? 0ns : backoff.draw_delay(random_);
    timers_.schedule(timer, timers_.get_time() + delay);
  }

  void report_version_mismatch(const Endpoint& shard, const rpc::Offer& offer) const {
    if (options_.on_version_mismatch != nullptr) options_.on_version_mismatch(shard, offer);
  }

  void edit_request(wire::FrameHeader& header) const {
    if (options_.edit_request) options_.edit_request(header);
  }

  const rpc::Statistics& get_statistics() const { return client_.get_statistics(); }
  qos::CoreScheduler& get_scheduler() { return scheduler_; }
  rpc::Client& get_client() { return client_; }
  TimerQueue& get_timers() { return timers_; }
  RandomEngine& get_random() { return random_; }
  Duration get_failure_timeout() const { return options_.ping_timeout; }

 private:
  qos::CoreScheduler& scheduler_;
  TimerQueue& timers_;
  const Options options_;
  RandomEngine random_;
  rpc::Client client_;
  std::map<Endpoint, ShardConnection> connections_;
};

}  // namespace keel::transport
