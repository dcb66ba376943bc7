#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/reactor/epoll.h"
#include "front_ends/nvme/initiator.h"
#include "tools/bench/load/transport.h"
#include "tools/bench/scenario/volume_plan.h"

namespace keel::bench {

// Is the NVMe/TCP host of each volume, with one I/O queue for each connection of the scenario, as
// far as the controller has queues. After the end of a connection, requests fail with kUnavailable.
class NvmeTransport final : public Transport, private nvme::InitiatorNetwork {
 public:
  // Throws Error if an export is unreachable or too small.
  NvmeTransport(std::span<const VolumePlan* const> volumes, bool is_spinning);

  Status submit(std::size_t volume_index, Request& request) override {
    return initiators_[volume_index]->submit(request);
  }
  void poll(Duration timeout) override;
  void reconnect(std::size_t volume_index) override;
  void set_receiving(std::size_t volume_index, bool is_receiving) override;
  std::uint64_t get_failover_count(std::size_t /*volume_index*/) const override { return 0; }

 private:
  std::unique_ptr<io::Socket> connect() override;
  void wait_for_sockets() override;
  bool poll_ready_queues();

  const std::vector<const VolumePlan*> volumes_;
  const bool is_spinning_;
  reactor::Epoll epoll_;
  nvme::InitiatorQueue::ReadyList ready_queues_;
  std::vector<std::unique_ptr<nvme::Initiator>> initiators_;
  // During reconnect().
  Endpoint endpoint_;
  TimePoint connect_deadline_;
};

}  // namespace keel::bench
