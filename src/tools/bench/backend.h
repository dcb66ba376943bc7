#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/config/client_config.h"
#include "common/reactor/thread.h"
#include "control_plane/api/control_client.h"
#include "keel/client.h"
#include "tools/bench/cluster_volumes.h"
#include "tools/bench/fault_injector.h"
#include "tools/bench/load/transport.h"
#include "tools/bench/runner.h"
#include "tools/bench/scenario/volume_plan.h"

namespace keel::bench {

// The storage that a run measures: a Keel cluster, or another server's exports. It must outlive
// its transports. Every method throws Error.
class Backend {
 public:
  // Rejects a scenario that needs what `options` do not provide. `options` must outlive it.
  Backend(const Scenario& scenario, const RunOptions& options);

  // Makes `volume` exist. Throws kInsufficientCapacity if admission refuses it.
  void create_volume(VolumePlan& volume);
  // Thread-safe.
  std::unique_ptr<Transport> create_transport(const std::vector<const VolumePlan*>& volumes,
                                              bool is_spinning) const;

  // Adds the failovers since the previous call that only an agent sees.
  void add_agent_failovers(std::span<VolumeResult> results);
  // Returns zero for other servers.
  std::uint64_t count_storage_cores() const;
  // Returns an empty status for other servers.
  api::ClusterStatus get_cluster_status() const {
    return control_ ? control_->get_cluster_status() : api::ClusterStatus{};
  }
  // Returns a reason why the cluster is not healthy, if there is one.
  std::optional<std::string> find_health_problem() const;
  // Returns the bytes that nodes have sent to each other since the previous call, as of their
  // latest heartbeats.
  std::uint64_t take_resync_bytes();
  // Only for a scenario with faults.
  FaultInjector& get_fault_injector() { return *fault_injector_; }

 private:
  void connect_to_cluster();
  api::ControlClientOptions get_control_options() const;

  const RunOptions& options_;
  const std::vector<unsigned> background_cpus_ = reactor::get_allowed_cpus();
  std::size_t used_uri_count_ = 0;
  std::optional<dev::Cluster> dev_cluster_;
  config::ClientConfig config_;
  std::unique_ptr<api::ControlClient> control_;
  std::optional<ClusterVolumes> volumes_;
  std::unique_ptr<Client> client_;
  std::optional<FaultInjector> fault_injector_;
  std::map<std::uint64_t, std::uint64_t> resync_bytes_by_instance_;
};

}  // namespace keel::bench
