#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "bench/load/transport.h"
#include "reactor/epoll.h"

namespace keel::bench {

struct NbdExport {
  std::string uri;
  std::uint64_t size_bytes_min = 0;
};

// One libnbd connection for each volume. Writes carry FUA, so that any server promises what Keel
// does. An NBD error completes a request with kNoSpace, kInvalidArgument or kUnavailable.
class NbdTransport final : public Transport {
 public:
  // Throws Error if an export is unreachable or too small.
  NbdTransport(std::span<const NbdExport> exports, bool is_spinning);
  ~NbdTransport() override;

  Status submit(std::size_t volume_index, Request& request) override;
  void poll(Duration timeout) override;
  std::uint64_t get_failover_count(std::size_t /*volume_index*/) const override { return 0; }

 private:
  class Connection;

  bool is_spinning_;
  reactor::Epoll epoll_;
  std::vector<std::unique_ptr<Connection>> connections_;
};

}  // namespace keel::bench
