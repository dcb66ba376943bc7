#pragma once

#include <memory>

#include "common/reactor/epoll.h"
#include "common/xdp/program.h"
#include "common/xdp/socket.h"

namespace keel::xdp {

// Returns a server's port for `endpoint`, whose address belongs to the interface of `program` and
// `socket`. The arguments must outlive it. Returns null if the UDP port is in use.
//
// The port also has a kernel UDP socket, for what AF_XDP cannot carry. That socket receives IP
// fragments, and the packets of this host, of other interfaces and of other queues. It sends
// packets that exceed the MTU, and those for a host whose last packet did not arrive through
// AF_XDP. For the other hosts, the destination MAC address is the source of that last packet, so
// the port needs neither routes nor ARP. See journal/af-xdp.md.
std::unique_ptr<io::PacketPort> open_xdp_port(reactor::Epoll& epoll, const Program& program,
                                              Socket& socket, const Endpoint& endpoint);

}  // namespace keel::xdp
