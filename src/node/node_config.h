#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/base/endpoint.h"
#include "common/config/client_config.h"
#include "control_plane/metrics/metrics_config.h"
#include "data_plane/media/device_profile.h"
#include "data_plane/shard/shard.h"

namespace keel::node {

inline constexpr std::uint64_t kShardBytesMin = std::uint64_t{64} << 20;
inline constexpr unsigned kXdpQueueCountMax = 1024;

enum class MediaKind : std::uint8_t { kFile, kRam };
enum class NetworkKind : std::uint8_t { kUdp, kXdp };

struct ShardConfig {
  std::filesystem::path path;
  std::optional<std::uint64_t> size_bytes;
  Endpoint endpoint;
  std::optional<unsigned> cpu;
  std::optional<unsigned> xdp_queue{};
  std::optional<std::filesystem::path> network_namespace{};
  // With a driver that has only copy mode, it takes 6 of the 16 µs of a lone request off the
  // shard's core. It is off because it takes a whole CPU, with which another shard would gain more.
  // Turn it on if CPUs are spare but disks or queues are not. See journal/af-xdp.md.
  std::optional<unsigned> xdp_transmit_cpu{};
};

// The TOML keys (docs/reference/configuration.md). Paths are relative to the file's directory.
//
//   name = "node0"
//   failure_domain = "rack1"                 # default: the name
//   controllers = ["http://127.0.0.1:7400"]  # with token_file and ca_file, as in ClientConfig
//   token_file = "node.token"
//   media = "file"                           # or "ram", whose paths must be on tmpfs
//   device_profile = "none"                  # or "nvme" or "flash"
//   network = "udp"                          # or "xdp": AF_XDP on the shards' interfaces
//   spin = true                              # false: pinned shards too block when idle
//   capacity_iops = 150000                   # of each shard; default: from the cost model
//   capacity_iops_min = 0                    # admission may book this much of a slower shard
//   disk_shard_count = 4                     # if other nodes share the disk: all shards on it
//   calibration_file = "disk.calibration"    # then the same file for all of them
//   state_directory = "/var/lib/keel"        # default: $STATE_DIRECTORY, which systemd sets
//   map_cache = "256MiB"                     # of each shard; default: it follows the shard's data
//   heartbeat_interval = "1s"
//   open_timeout = "60s"                     # how long one store may delay the others at start
//   scrub_interval = "168h"                  # between the starts of two passes over a store
//   metrics_listen = "127.0.0.1:7402"        # default: no metrics
//
//   [profile]                                # optional: replaces values of the nvme profile
//   read_latency = "80us"
//   write_latency = "20us"
//   channels = 16
//   bandwidth = "2GiB"
//
//   [[shard]]                                # 1 to 256
//   path = "shard0.store"                    # a file or a block device
//   size = "100GiB"                          # limit of growth; default: the file system's size
//   listen = "127.0.0.1:7500"                # as clients reach it; port 0 picks a free port
//   cpu = 2                                  # default: not pinned, and blocks when idle
//   xdp_queue = 4                            # default: its index among the interface's shards
//   xdp_transmit_cpu = 3                     # polls to send the shard's frames; default: none
//   network_namespace = "/run/netns/storage" # of the shard's sockets; default: the node's
struct NodeConfig {
  std::string name;
  std::string failure_domain;
  config::ClientConfig controller_access;
  MediaKind media = MediaKind::kFile;
  std::optional<media::DeviceProfile> device_profile;
  // kXdp takes 20% off a shard's time for a lone request in copy mode, and 55% if the NIC or
  // xdp_transmit_cpu does the sending. It is off because it needs capabilities, a NIC queue and a
  // flow rule, and bypasses the host's firewall. Turn it on if hundreds of clients saturate the
  // shards' cores and the MTU is 9,000. See journal/af-xdp.md.
  NetworkKind network = NetworkKind::kUdp;
  bool is_spinning = true;
  std::optional<std::uint64_t> capacity_iops;
  // Lets a development cluster on a slow disk admit ordinary volumes. It is zero by default,
  // because the reservations above the measured capacity are not met. See
  // journal/capacity-calibration.md.
  std::uint64_t capacity_iops_min = 0;
  std::size_t disk_shard_count = 1;
  std::optional<std::filesystem::path> calibration_file;
  std::optional<std::uint64_t> map_cache_bytes;
  Duration heartbeat_interval = 1s;
  Duration open_timeout = 1min;
  Duration scrub_interval = shard::ShardOptions{}.scrub_interval;
  std::optional<metrics::MetricsConfig> metrics_config;
  std::vector<ShardConfig> shards;
  std::optional<std::filesystem::path> state_directory{};
  std::optional<std::filesystem::path> config_directory{};  // The directory of the loaded file.
};

// Throws Error with kInvalidArgument.
NodeConfig load_node_config(const std::filesystem::path& path);

}  // namespace keel::node
