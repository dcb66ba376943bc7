#pragma once

#include "data_plane/rpc/client.h"
#include "simulation/world/simulated_network.h"

namespace keel::data_plane_test {

// A simulated host for clients and servers that tests write directly on rpc.
class RpcHost {
 public:
  RpcHost(simulation::EventLoop& loop, simulation::SimulatedNetwork& network,
          simulation::HostId host_id)
      : interface(network, host_id), process_(loop) {
    scheduler.run_timers(loop.get_time());
    process_.add_poller(interface);
    process_.add_poller(scheduler);
  }

  simulation::NetworkInterface interface;
  BufferPool buffers;
  qos::CoreScheduler scheduler;
  rpc::Client client{scheduler, buffers, interface, {}};

 private:
  simulation::Process process_;
};

}  // namespace keel::data_plane_test
