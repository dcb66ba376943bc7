#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/base/time.h"

namespace keel::dev {

inline constexpr unsigned kNodeCountMin = 3;
inline constexpr unsigned kNodeCountMax = 1000;
inline constexpr unsigned kCoreCountMax = 256;  // This limit applies to each node and to the agent.
inline constexpr unsigned kShardCountMax = 4096;
inline constexpr unsigned kVirtualNetworkShardCountMax = 1000;  // Its subnet has 1,024 addresses.
inline constexpr unsigned kMtuBytesMin = 1280;
inline constexpr unsigned kMtuBytesMax = 9000;
inline constexpr unsigned kControllerCountMax = 7;
inline constexpr unsigned kCapacityIopsMax = 10'000'000;  // This limit applies to each shard.
inline constexpr Duration kRepairDelayMin = 2s;           // Two heartbeat intervals.

// The options of `keel dev up`. An absent one keeps the value that the cluster has.
struct Options {
  std::optional<unsigned> node_count;
  std::optional<unsigned> cores_per_node;
  std::optional<unsigned> controller_count;
  std::optional<std::string> media;
  std::optional<std::string> qos_algorithm;

  std::optional<std::string> device_profile;
  std::optional<std::vector<unsigned>> cpus;
  std::optional<unsigned> agent_core_count;
  std::optional<std::string> polling;
  std::optional<Duration> repair_delay;
  std::optional<unsigned> capacity_iops_min;
  std::optional<std::string> network;
  std::optional<unsigned> mtu_bytes;
};

// A node from `keel dev add-node`.
struct AddedNode {
  std::uint16_t base_port = 0;
  std::vector<unsigned> polling_cpus;  // One for each shard, or none.
};

// What a cluster remembers between commands.
struct Settings {
  // See virtual_network.h. Without one, the shards are on the loopback interface.
  bool has_virtual_network() const { return network == "xdp" || mtu_bytes != 0; }

  // These settings never change.
  std::string cluster_id;  // Random. It names the cluster's directories in /dev/shm and /tmp.
  std::uint16_t base_port = 0;
  unsigned node_count = 4;  // One more than a stripe needs, so that repair has a target.
  unsigned cores_per_node = 1;
  unsigned controller_count = 1;  // The cluster has as many etcd members.
  std::string media = "file";     // Or "ram".
  std::string qos_algorithm = "keel";

  // These settings may change while every process is stopped.
  std::string device_profile = "none";  // Or "nvme" or "flash".
  std::vector<unsigned> cpus;
  // If this is false, `cpus` are those of the latest `keel dev up`.
  bool has_explicit_cpus = false;
  unsigned agent_core_count = 0;  // Zero follows the CPUs.
  std::string polling = "auto";   // Or "block".
  Duration repair_delay = 10min;
  // See NodeConfig::capacity_iops_min. The default admits a performance volume on any disk.
  unsigned capacity_iops_min = 5000;
  std::string network = "udp";  // Or "xdp".
  unsigned mtu_bytes = 0;       // Zero if --mtu was not given.

  std::vector<AddedNode> added_nodes;  // The numbers of these nodes start at node_count.
};

enum class ClusterState { kNew, kStopped, kRunning };

// Throws Error with kConflict if `state` does not allow a change that `options` asks for.
void apply_options(const Options& options, ClusterState state, Settings& settings);

// Throws Error if the cluster has its limit of nodes, or `node` has unusable CPUs.
void add_node(const AddedNode& node, Settings& settings);

Settings load_settings(const std::filesystem::path& path);
void save_settings(const Settings& settings, const std::filesystem::path& path);

}  // namespace keel::dev
