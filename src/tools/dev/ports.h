#pragma once

#include <cstdint>
#include <vector>

#include "common/base/endpoint.h"
#include "common/reactor/file_descriptor.h"

namespace keel::dev {

inline constexpr unsigned kBlockPortCount = 32;

// Free loopback ports outside the kernel's ephemeral range, where no outgoing connection can take
// the port of a stopped process.
//
// Ports are handed out in aligned blocks. A reservation listens on the first port of each of its
// blocks, which excludes concurrent reservations. Afterwards, a block counts as taken while any of
// its ports is in use.
class PortReservation {
 public:
  // Throws Error if there are not enough free ports.
  explicit PortReservation(unsigned port_count);

  std::uint16_t get_base_port() const { return base_port_; }

 private:
  bool try_reserve(unsigned block_count);

  std::uint16_t base_port_ = 0;
  std::vector<reactor::FileDescriptor> listeners_;
};

// Returns one of the ports of the reservation that had `base_port`.
std::uint16_t get_reserved_port(std::uint16_t base_port, unsigned port_index);

bool is_port_free(std::uint16_t port);
bool is_accepting(const Endpoint& endpoint);

}  // namespace keel::dev
