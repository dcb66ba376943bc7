#pragma once

#include <cstdint>
#include <deque>
#include <span>

#include "common/reactor/epoll.h"
#include "front_ends/vhost/front_end.h"
#include "tools/bench/load/transport.h"
#include "tools/bench/scenario/volume_plan.h"

namespace keel::bench {

// Is the vhost-user front end and the guest of each volume, with one queue for each connection of
// the scenario. It assigns a volume's requests to its queues in turn. While it spins it disables
// interrupts, as a guest's polled queues do. The end of a connection throws Error from poll().
class VhostTransport final : public Transport {
 public:
  // Throws Error if an export is unreachable or too small.
  VhostTransport(std::span<const VolumePlan* const> volumes, bool is_spinning);

  Status submit(std::size_t volume_index, Request& request) override;
  void poll(Duration timeout) override;
  void reconnect(std::size_t volume_index) override;
  void set_receiving(std::size_t volume_index, bool is_receiving) override {
    devices_[volume_index].is_receiving = is_receiving;
  }
  std::uint64_t get_failover_count(std::size_t /*volume_index*/) const override { return 0; }

 private:
  struct Device {
    explicit Device(const VolumePlan& plan);

    const VolumePlan& volume;
    vhost::FrontEnd front_end;
    std::deque<reactor::Watch> watches;
    std::uint64_t request_count = 0;
    bool is_receiving = true;
  };

  bool run_queues();

  bool is_spinning_;
  reactor::Epoll epoll_;
  std::deque<Device> devices_;
};

}  // namespace keel::bench
