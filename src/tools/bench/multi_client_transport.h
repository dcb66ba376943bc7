#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/reactor/reactor.h"
#include "control_plane/api/control_client.h"
#include "control_plane/leases/lease_manager.h"
#include "tools/bench/load/transport.h"
#include "tools/bench/scenario/volume_plan.h"

namespace keel::bench {

// Assigns the volumes to whole clients, as if each were on a compute host of its own: an engine
// with its connections to the shards, and a thread with its connection to the controller. The
// engines share only the worker's event loop.
class MultiClientTransport final : public Transport, private io::Poller {
 public:
  // Throws Error if a lease cannot be acquired.
  MultiClientTransport(const api::ControlClientOptions& control_options, Duration ping_timeout,
                       std::span<const unsigned> background_cpus, bool is_spinning,
                       std::span<const VolumePlan* const> volumes, std::size_t client_count);
  ~MultiClientTransport() override;

  Status submit(std::size_t volume_index, Request& request) override;
  void poll(Duration timeout) override { reactor_.run_once(timeout); }
  // A scenario does not allow these two.
  void reconnect(std::size_t /*volume_index*/) override {}
  void set_receiving(std::size_t /*volume_index*/, bool /*is_receiving*/) override {}
  void count_sent_blocks(std::size_t volume_index, SlidingWindow& window) override;
  std::uint64_t get_failover_count(std::size_t volume_index) const override;
  Counters read_counters() const override;

 private:
  class Host;

  Host& get_host(std::size_t volume_index) const { return *hosts_[volume_index % hosts_.size()]; }
  leases::HeldVolume& get_volume(std::size_t volume_index) const;
  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override { return timers_.get_next_deadline(); }

  reactor::Reactor reactor_;
  TimerQueue timers_;  // One for each engine, at its next deadline.
  std::vector<std::unique_ptr<Host>> hosts_;
};

}  // namespace keel::bench
