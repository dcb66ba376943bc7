#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/reactor/reactor.h"

namespace keel::agent {

// Pinned, spinning threads that make the TCP system calls of one Core, their client. Those take up
// to half of a busy core's time. Caps, ordering and encryption stay on the client, and so do
// datagrams, which carry the requests that arrive alone. See journal/network-cores.md.
//
// The threads share no state with the client. They post chunks of the streams to each other.
class NetworkCores final : public io::Network {
 public:
  // Starts a thread on each of `cpus`. Without any, the sockets are those of `client_reactor`. Only
  // its thread may use this object and its sockets. Throws Error if a CPU is not available.
  NetworkCores(reactor::Reactor& client_reactor, std::span<const unsigned> cpus);
  // The sockets must have been destroyed, and `client_reactor` must not run again.
  ~NetworkCores() override;

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override;
  std::unique_ptr<io::DatagramSocket> open_datagram_socket(const Endpoint& endpoint) override;

 private:
  class Thread;

  reactor::Reactor& client_reactor_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace keel::agent
