#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/reactor/epoll.h"
#include "tools/bench/load/transport.h"
#include "tools/bench/scenario/volume_plan.h"

namespace keel::bench {

// Connects to each volume with libnbd, and assigns the volume's requests to its connections in
// turn. Writes carry FUA, so that any server promises what Keel does. An NBD error completes a
// request with kNoSpace, kInvalidArgument or kUnavailable.
class NbdTransport final : public Transport {
 public:
  // Throws Error if an export is unreachable or too small.
  NbdTransport(std::span<const VolumePlan* const> volumes, bool is_spinning);
  ~NbdTransport() override;

  Status submit(std::size_t volume_index, Request& request) override;
  void poll(Duration timeout) override;
  void reconnect(std::size_t volume_index) override;
  void set_receiving(std::size_t volume_index, bool is_receiving) override;
  std::uint64_t get_failover_count(std::size_t /*volume_index*/) const override { return 0; }

 private:
  class Connection;

  struct Export {
    const VolumePlan* volume = nullptr;
    std::vector<std::unique_ptr<Connection>> connections;
    std::uint64_t request_count = 0;
  };

  bool is_spinning_;
  reactor::Epoll epoll_;
  std::vector<Export> exports_;
};

}  // namespace keel::bench
