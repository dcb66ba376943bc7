#pragma once

#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "common/reactor/reactor.h"
#include "control_plane/api/control_client.h"
#include "control_plane/leases/lease_manager.h"

namespace keel::controller {

// Holds volumes for repair on a thread of its own. It is an ordinary client that submits no
// requests: the engine resyncs, rebuilds and swaps, and reports through the control API.
class RepairRunner {
 public:
  explicit RepairRunner(api::ControlClientOptions client_options);
  // Abandons its leases. The next leader takes them over.
  ~RepairRunner();

  // Starts to hold the new ones among `leases`, and detaches from those that are no longer there.
  // Returns at once.
  void set_leases(std::vector<wire::Lease> leases);

 private:
  using LeaseKey = std::pair<VolumeId, LeaseEpoch>;
  struct Repair {
    std::unique_ptr<leases::HeldVolume> volume;
    bool is_detaching = false;
  };

  void reconcile_leases();

  api::ControlClient control_client_;
  reactor::Reactor reactor_;
  leases::LeaseManager lease_manager_{control_client_};
  std::unique_ptr<client::Engine> engine_;
  std::vector<wire::Lease> leases_;
  std::map<LeaseKey, Repair> repairs_;
  std::jthread thread_;
};

}  // namespace keel::controller
