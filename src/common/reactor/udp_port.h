#pragma once

#include <memory>

#include "common/io/packet_port.h"
#include "common/reactor/epoll.h"
#include "common/reactor/udp_batch.h"

namespace keel::reactor {

// The other packets wait for one batch of deferrable ones. See journal/main-job-tail.md.
inline constexpr std::size_t kDeferrableBatchBytes = 64 << 10;

// Returns a port on a kernel UDP socket that is bound to `endpoint`, or null if that fails. A
// server's socket has many senders, so it uses Watch::poll_directly. It has a second one for
// deferrable packets.
std::unique_ptr<io::PacketPort> open_udp_port(Epoll& epoll, const Endpoint& endpoint,
                                              bool is_server);

}  // namespace keel::reactor
