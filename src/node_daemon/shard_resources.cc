#include "node_daemon/shard_resources.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <map>

#include "logging/log.h"
#include "media/calibration.h"
#include "node_daemon/cpu_calibration.h"

namespace keel::node_daemon {
namespace {

namespace fs = std::filesystem;

// The calibration has warm caches and several requests in each packet. With many clients or on a
// busy machine, a core that it rates far higher serves about this many. See
// journal/capacity-calibration.md.
constexpr std::uint64_t kCoreIopsMax = 200'000;

// Returns the same value for the files of one file system, and for the partitions of one disk.
std::string identify_disk(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 && stat(path.parent_path().c_str(), &status) != 0)
    reactor::throw_system_error("open the directory of", path.native());
  if (!S_ISBLK(status.st_mode)) return std::to_string(status.st_dev);
  const fs::path entry = fs::weakly_canonical(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev)));
  return exists(entry / "partition") ? entry.parent_path() : entry;
}

// Otherwise each file without a size would offer all the free space to admission.
void split_free_space(std::vector<media::DeviceOptions>& files) {
  if (files.size() == 1 || is_block_file(files.front().path)) return;
  const fs::path& path = files.front().path;
  std::int64_t shared_bytes = space(exists(path) ? path : path.parent_path()).available;
  std::int64_t sharing_count = 0;
  for (const media::DeviceOptions& file : files) {
    shared_bytes +=
        (exists(file.path) ? file_size(file.path) : 0) - file.size_limit_bytes.value_or(0);
    sharing_count += !file.size_limit_bytes;
  }
  for (media::DeviceOptions& file : files)
    if (!file.size_limit_bytes)
      file.size_limit_bytes = std::max<std::int64_t>(shared_bytes / sharing_count, kShardBytesMin);
}

// Small group commits add a log block for about every three writes. See journal/file-media.md.
std::uint64_t get_sustained_iops(qos::CostModel model, const media::MediaCosts& disk_costs) {
  model.media_write = std::max(model.media_write, disk_costs.write * 4 / 3);
  return std::min(model.get_capacity_iops(), kCoreIopsMax);
}

ShardResources build_resources(const NodeConfig& node, const media::DeviceOptions& device_options,
                               const media::CpuCosts& cpu_costs,
                               const media::MediaCosts& disk_costs) {
  std::vector layers{disk_costs};
  std::uint64_t iops_min = node.capacity_iops ? 0 : node.capacity_iops_min;
  if (node.device_profile) {
    layers.push_back(media::compute_profile_costs(*node.device_profile));
    iops_min = std::min(iops_min,
                        media::build_cost_model({}, {&layers.back(), 1}, {}).get_capacity_iops());
  }
  const qos::CostModel model = media::build_cost_model(cpu_costs, layers, node.capacity_iops);
  const std::uint64_t iops = node.capacity_iops.value_or(get_sustained_iops(model, disk_costs));
  return {.device_options = device_options,
          .cost_model = model,
          .capacity_iops = std::max(iops, iops_min),
          .overcommitted_iops = std::max(iops, iops_min) - iops};
}

}  // namespace

std::vector<ShardResources> determine_resources(const NodeConfig& node,
                                                const std::vector<unsigned>& background_cpus) {
  const media::CpuCosts cpu_costs = measure_cpu_costs();
  logging::log_info("measured the CPU time of requests",
                    {{"read_ns", cpu_costs.read.per_request.count()},
                     {"read_block_ns", cpu_costs.read.per_block.count()},
                     {"write_ns", cpu_costs.write.per_request.count()},
                     {"write_block_ns", cpu_costs.write.per_block.count()}});

  std::map<std::string, std::vector<std::size_t>> shard_indexes_by_disk;
  for (std::size_t index = 0; index < node.shards.size(); ++index)
    shard_indexes_by_disk[identify_disk(node.shards[index].path)].push_back(index);

  std::vector<ShardResources> resources(node.shards.size());
  for (const auto& [disk, shard_indexes] : shard_indexes_by_disk) {
    std::vector<media::DeviceOptions> devices;
    for (const std::size_t index : shard_indexes)
      devices.push_back({node.shards[index].path, node.shards[index].size_bytes, background_cpus});
    split_free_space(devices);
    media::MediaCosts costs;
    if (node.media == MediaKind::kFile) {
      const std::size_t shard_count = std::max(node.disk_shard_count, devices.size());
      const fs::path cache_path =
          node.calibration_file.value_or(devices.front().path.native() + ".calibration");
      costs =
          media::split_costs(media::calibrate_disk(devices, shard_count, cache_path), shard_count);
    }
    for (std::size_t index = 0; index < devices.size(); ++index)
      resources[shard_indexes[index]] = build_resources(node, devices[index], cpu_costs, costs);
  }
  return resources;
}

}  // namespace keel::node_daemon
