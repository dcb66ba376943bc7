#include "node/node_config.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>

#include "common/config/units.h"
#include "control_plane/api/heartbeat.h"
#include "control_plane/api/volume.h"
#include "control_plane/metrics/metrics_config.h"
#include "data_plane/media/backing_file.h"

namespace keel::node {
namespace {

constexpr std::uint64_t kDiskShardCountMax = 4096;
constexpr std::uint64_t kMapCacheBytesMin = std::uint64_t{64} << 10;
constexpr std::uint64_t kBandwidthMin = std::uint64_t{4} << 10;
constexpr std::uint64_t kTebibyte = std::uint64_t{1} << 40;
constexpr std::uint64_t kChannelCountMax = 4096;
constexpr std::uint64_t kCapacityIopsMax = 10'000'000;

// Returns `value`, which was read from `key`, if it is within the inclusive bounds.
template <typename T>
T require_range(const config::Table& table, std::string_view key, T value, T minimum, T maximum,
                std::string (*format)(T)) {
  if (value < minimum || value > maximum) {
    table.reject_value(key, fmt::format("{} is out of range; expected {} to {}", format(value),
                                        format(minimum), format(maximum)));
  }
  return value;
}

Duration read_duration(const config::Table& table, std::string_view key, Duration minimum,
                       Duration maximum, Duration fallback) {
  return require_range(table, key, table.get_duration(key, fallback), minimum, maximum,
                       config::format_duration);
}

std::uint64_t read_size(const config::Table& table, std::string_view key, std::uint64_t minimum,
                        std::uint64_t maximum, std::optional<std::uint64_t> fallback = {}) {
  return require_range(table, key, table.get_size(key, fallback), minimum, maximum,
                       config::format_size);
}

std::optional<media::DeviceProfile> read_profile(const config::Table& root) {
  enum class Kind : std::uint8_t { kNone, kNvme, kFlash };
  const bool has_custom_values = root.has_key("profile");
  const Kind kind = root.get_choice<Kind>(
      "device_profile", {{"none", Kind::kNone}, {"nvme", Kind::kNvme}, {"flash", Kind::kFlash}},
      has_custom_values ? Kind::kNvme : Kind::kNone);
  if (kind == Kind::kNone) {
    if (has_custom_values) root.reject_value("device_profile", "\"none\" excludes [profile]");
    return std::nullopt;
  }
  const config::Table table = root.get_table("profile");
  media::DeviceProfile profile = media::kNvmeProfile;
  profile.read_latency = read_duration(table, "read_latency", 0s, 1s, profile.read_latency);
  profile.write_latency = read_duration(table, "write_latency", 0s, 1s, profile.write_latency);
  profile.channel_count = table.get_integer("channels", 1, kChannelCountMax, profile.channel_count);
  profile.bytes_per_second =
      require_range(table, "bandwidth", table.get_bandwidth("bandwidth", profile.bytes_per_second),
                    kBandwidthMin, kTebibyte, config::format_size);
  if (table.has_key("throttle_delay"))
    profile.throttle_delay = read_duration(table, "throttle_delay", 0s, 24h, 0s);
  if (kind == Kind::kFlash) {
    media::FlashProfile& flash = profile.flash.emplace();
    if (table.has_key("slowdown_delay"))
      flash.slowdown_delay = read_duration(table, "slowdown_delay", 0s, 24h, 0s);
  }
  return profile;
}

std::optional<std::filesystem::path> read_state_directory(const config::Table& root) {
  if (root.has_key("state_directory")) return root.get_path("state_directory");
  // systemd separates the directories of a unit with colons.
  const char* variable = std::getenv("STATE_DIRECTORY");
  const std::string_view paths = variable != nullptr ? variable : "";
  if (paths.empty()) return std::nullopt;
  return paths.substr(0, paths.find(':'));
}

bool is_wildcard(Endpoint endpoint) {
  endpoint.port = 0;
  return endpoint == Endpoint{} || endpoint == parse_endpoint("0.0.0.0:0");
}

ShardConfig read_shard(const config::Table& table, NetworkKind network,
                       std::span<const ShardConfig> earlier_shards) {
  ShardConfig shard{.path = table.get_path("path"), .endpoint = table.get_endpoint("listen")};
  if (table.has_key("size")) {
    shard.size_bytes = read_size(table, "size", kShardBytesMin, media::kDeviceBytesMax);
  }
  if (table.has_key("cpu")) shard.cpu = table.get_integer("cpu", 0, config::kCpuCountMax - 1);
  if (table.has_key("xdp_queue"))
    shard.xdp_queue = table.get_integer("xdp_queue", 0, kXdpQueueCountMax - 1);
  if (table.has_key("xdp_transmit_cpu")) {
    if (network != NetworkKind::kXdp)
      table.reject_value("xdp_transmit_cpu", "it needs network = \"xdp\"");
    shard.xdp_transmit_cpu = table.get_integer("xdp_transmit_cpu", 0, config::kCpuCountMax - 1);
  }
  if (table.has_key("network_namespace"))
    shard.network_namespace = table.get_path("network_namespace");
  if (is_wildcard(shard.endpoint)) {
    table.reject_value("listen", "clients connect to this address, so it cannot be a wildcard");
  }
  for (const ShardConfig& other : earlier_shards) {
    if (other.path == shard.path) table.reject_value("path", "another shard has this path");
    if (other.endpoint == shard.endpoint && shard.endpoint.port != 0) {
      table.reject_value("listen", "another shard has this endpoint");
    }
  }
  return shard;
}

std::vector<ShardConfig> read_shards(const config::Table& root, NetworkKind network) {
  const std::vector<config::Table> tables = root.get_tables("shard");
  if (tables.empty() || tables.size() > api::kNodeShardCountMax) {
    root.reject_value("shard", fmt::format("found {} [[shard]] tables; expected 1 to {}",
                                           tables.size(), api::kNodeShardCountMax));
  }
  std::vector<ShardConfig> shards;
  shards.reserve(tables.size());
  for (const config::Table& table : tables) shards.push_back(read_shard(table, network, shards));
  for (std::size_t index = 0; index < shards.size(); ++index) {
    const std::optional<unsigned> cpu = shards[index].xdp_transmit_cpu;
    if (cpu && (std::ranges::count(shards, cpu, &ShardConfig::cpu) > 0 ||
                std::ranges::count(shards, cpu, &ShardConfig::xdp_transmit_cpu) > 1)) {
      tables[index].reject_value("xdp_transmit_cpu", "another polling thread has this CPU");
    }
  }
  return shards;
}

}  // namespace

NodeConfig load_node_config(const std::filesystem::path& path) {
  const config::Table root = config::Table::load_file(path);
  NodeConfig node;
  node.name = root.get_string("name");
  api::validate_name("name", node.name);
  node.failure_domain = root.get_string("failure_domain", node.name);
  api::validate_name("failure_domain", node.failure_domain);
  node.controller_access = config::read_controller_access(root);
  node.media = root.get_choice<MediaKind>(
      "media", {{"file", MediaKind::kFile}, {"ram", MediaKind::kRam}}, node.media);
  node.device_profile = read_profile(root);
  node.network = root.get_choice<NetworkKind>(
      "network", {{"udp", NetworkKind::kUdp}, {"xdp", NetworkKind::kXdp}}, node.network);
  node.is_spinning = root.get_boolean("spin", node.is_spinning);
  if (root.has_key("capacity_iops")) {
    node.capacity_iops = root.get_integer("capacity_iops", 1, kCapacityIopsMax);
  }
  node.capacity_iops_min = root.get_integer("capacity_iops_min", 0, kCapacityIopsMax, 0);
  node.disk_shard_count = root.get_integer("disk_shard_count", 1, kDiskShardCountMax, 1);
  if (root.has_key("calibration_file")) node.calibration_file = root.get_path("calibration_file");
  node.state_directory = read_state_directory(root);
  node.config_directory = std::filesystem::absolute(path).parent_path();
  if (root.has_key("map_cache"))
    node.map_cache_bytes = read_size(root, "map_cache", kMapCacheBytesMin, kTebibyte, 0);
  node.heartbeat_interval =
      read_duration(root, "heartbeat_interval", 10ms, 1min, node.heartbeat_interval);
  node.open_timeout = read_duration(root, "open_timeout", 1s, 24h, node.open_timeout);
  node.scrub_interval = read_duration(root, "scrub_interval", 1s, 8760h, node.scrub_interval);
  node.shards = read_shards(root, node.network);
  node.metrics_config = metrics::read_metrics_config(root);
  root.reject_unknown_keys();
  return node;
}

}  // namespace keel::node
