#pragma once

#include <memory>

#include "common/io/network.h"
#include "common/reactor/epoll.h"

namespace keel::reactor {

// Returns a UDP socket that is bound to `endpoint`, or null if that fails. A server's socket has
// many senders, so it uses Watch::poll_directly.
std::unique_ptr<io::DatagramSocket> open_udp_socket(Epoll& epoll, const Endpoint& endpoint,
                                                    bool is_server);

}  // namespace keel::reactor
