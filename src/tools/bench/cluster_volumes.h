#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "control_plane/api/control_client.h"
#include "front_ends/agent/protocol.h"
#include "tools/bench/scenario/volume_plan.h"

namespace keel::bench {

// The volumes that one run uses in a cluster. The destructor detaches them, deletes them unless
// they belong to a volume set, and prints a warning if that fails. The other methods throw Error.
class ClusterVolumes {
 public:
  // See RunOptions::volume_set.
  ClusterVolumes(api::ControlClient& control, const config::ClientConfig& config,
                 const std::string& volume_set);
  ClusterVolumes(const ClusterVolumes&) = delete;
  ClusterVolumes& operator=(const ClusterVolumes&) = delete;
  ~ClusterVolumes();

  // Sets the cluster_name, promises and placement of `volume`.
  void create_volume(VolumePlan& volume);
  // Sets the uri of `volume`.
  void attach_volume(VolumePlan& volume, const std::filesystem::path& agent_socket,
                     agent::Protocol protocol);
  // Returns the failovers of each attached volume since the previous call, by cluster_name.
  std::map<std::string, std::uint64_t> take_failover_counts();

 private:
  void delete_volumes();

  api::ControlClient& control_;
  const config::ClientConfig& config_;
  bool keeps_volumes_;
  std::string name_prefix_;
  std::vector<std::string> created_names_;
  // For each agent's control socket, its volumes' names and their last failover counts.
  std::map<std::filesystem::path, std::map<std::string, std::uint64_t>> attachments_;
};

}  // namespace keel::bench
