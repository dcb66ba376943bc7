#pragma once

#include <memory>
#include <vector>

#include "simulation/cluster/lease_session.h"
#include "simulation/cluster/simulated_node.h"

namespace keel::simulation {

struct ClientOptions {
  client::EngineOptions engine;
  client::VolumeOptions volume;
  Duration report_interval = 500ms;
  std::uint32_t helper_count = 0;  // The cores among which the stripes move at random.
};

// A compute host whose volumes share one home core. Call it only between steps of the loop.
class SimulatedClient {
 public:
  SimulatedClient(Context& context, ControlPlane& control_plane, HostId host,
                  const ClientOptions& options);
  ~SimulatedClient();

  HostId get_host() const { return host_; }

  // Starts the process if it is down. The client owns the session, and destroys it when it crashes
  // or some time after the session has finished.
  LeaseSession& create_session(TrackedVolume& volume);
  const std::vector<std::shared_ptr<LeaseSession>>& get_sessions() const { return sessions_; }

  void crash(CrashKind kind);
  // It lasts until the next call or crash.
  void set_paused(bool is_paused);
  void pause_with_clock();

 private:
  struct ClientProcess;

  Context& context_;
  ControlPlane& control_plane_;
  const HostId host_;
  const ClientOptions options_;
  std::unique_ptr<ClientProcess> process_;
  std::vector<std::shared_ptr<LeaseSession>> sessions_;
};

}  // namespace keel::simulation
