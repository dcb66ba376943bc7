#include "node/shard_resources.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <future>

#include "common/logging/log.h"
#include "common/reactor/interface_name.h"
#include "common/reactor/thread.h"
#include "data_plane/media/calibration.h"
#include "keel/status.h"
#include "node/core_capacity.h"
#include "node/cpu_calibration.h"
#include "node/shard_device.h"

namespace keel::node {
namespace {

namespace fs = std::filesystem;

// The calling thread must be in the shard's network namespace. An address without an interface of
// its own is one of the loopback network.
std::size_t get_mtu_bytes(const Endpoint& endpoint) {
  return reactor::get_interface_mtu(reactor::find_interface_name(endpoint).value_or("lo"));
}

// Returns the same value for the files of one file system, and for the partitions of one disk.
std::optional<std::string> identify_disk(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 && stat(path.parent_path().c_str(), &status) != 0)
    return std::nullopt;
  if (!S_ISBLK(status.st_mode)) return std::to_string(status.st_dev);
  const fs::path entry = fs::weakly_canonical(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev)));
  return (exists(entry / "partition") ? entry.parent_path() : entry).native();
}

ShardResources build_resources(const NodeConfig& node, const media::DeviceOptions& device_options,
                               const media::CpuCosts& cpu_costs,
                               const media::MediaCosts& disk_costs, std::uint64_t core_iops) {
  std::vector layers{disk_costs};
  std::uint64_t iops_min = node.capacity_iops ? 0 : node.capacity_iops_min;
  std::uint64_t write_iops = media::get_bookable_write_iops(disk_costs);
  if (node.device_profile) {
    // The costs of flash depend on its history, so the shard finds them as it does on a real disk.
    layers.push_back(node.device_profile->flash
                         ? media::measure_profile(*node.device_profile)
                         : media::compute_profile_costs(*node.device_profile));
    if (node.device_profile->flash)
      write_iops = std::min(write_iops, media::get_bookable_write_iops(layers.back()));
    iops_min = std::min(iops_min,
                        media::build_cost_model({}, {&layers.back(), 1}, {}).get_capacity_iops());
  }
  const qos::CostModel model = media::build_cost_model(cpu_costs, layers, node.capacity_iops);
  const std::uint64_t iops =
      node.capacity_iops.value_or(std::min({model.get_capacity_iops(), core_iops, write_iops}));
  return {.device_options = device_options,
          .cost_model = model,
          .device_model = media::build_cost_model({}, layers, {}),
          .rates = {core_iops, write_iops, model},
          .capacity_iops = std::max(iops, iops_min),
          .overcommitted_iops = std::max(iops, iops_min) - iops,
          .capacity_iops_min = node.capacity_iops.value_or(iops_min)};
}

}  // namespace

ShardResources ShardResources::limit_capacity(std::optional<std::uint64_t> sustained_iops) const {
  ShardResources limited = *this;
  const std::uint64_t iops =
      std::min(capacity_iops - overcommitted_iops, sustained_iops.value_or(capacity_iops));
  limited.capacity_iops = std::max(iops, capacity_iops_min);
  limited.overcommitted_iops = limited.capacity_iops - iops;
  return limited;
}

ShardResources ShardResources::book_full_store(const NodeConfig& node,
                                               std::uint64_t capacity_block_count) const {
  if (node.capacity_iops) return *this;
  const auto [cache_bytes_min, cache_bytes_max] = get_map_cache_bounds(node);
  return limit_capacity(shard::estimate_full_store_iops(
      rates, {capacity_block_count, cache_bytes_min, cache_bytes_max, node.scrub_interval}));
}

struct DiskCalibration {
  std::mutex mutex;
  std::optional<media::MediaCosts> costs;
};

ResourcePlanner::ResourcePlanner(const NodeConfig& node, std::vector<unsigned> background_cpus)
    : node_(node),
      allowed_cpus_(reactor::get_allowed_cpus()),
      background_cpus_(std::move(background_cpus)),
      cpu_costs_(measure_cpu_costs()) {
  logging::log_info("measured the CPU time of requests",
                    {{"read_ns", cpu_costs_.read.per_request.count()},
                     {"read_block_ns", cpu_costs_.read.per_block.count()},
                     {"write_ns", cpu_costs_.write.per_request.count()},
                     {"write_block_ns", cpu_costs_.write.per_block.count()}});
}

ShardResources ResourcePlanner::determine_resources(std::size_t shard_index) {
  const ShardConfig& shard = node_.shards[shard_index];
  const std::optional<std::string> disk_id = identify_disk(shard.path);
  if (!disk_id) reactor::throw_system_error("open the directory of", shard.path.native());
  std::vector<media::DeviceOptions> devices;
  std::size_t device_index = 0;
  for (const ShardConfig& other : node_.shards) {
    if (&other == &shard) device_index = devices.size();
    if (&other == &shard || identify_disk(other.path) == disk_id)
      devices.push_back({other.path, other.size_bytes, background_cpus_});
  }
  // Without its siblings, each file without a size would offer all the free space to admission.
  for (std::size_t index = 0; index < devices.size(); ++index) {
    if (index != device_index)
      devices[device_index].siblings.push_back(
          {devices[index].path, devices[index].size_limit_bytes});
  }

  const std::shared_ptr<DiskCalibration> calibration = get_calibration(*disk_id);
  media::MediaCosts costs;
  if (node_.media == MediaKind::kFile) {
    const std::size_t shard_count = std::max(node_.disk_shard_count, devices.size());
    const std::scoped_lock lock(calibration->mutex);
    try {
      if (!calibration->costs) calibration->costs = calibrate_disk(devices, shard_count);
    } catch (const Error&) {
      // The fault may be another shard's, such as a partition that is mounted.
      if (devices.size() == 1) throw;
      calibration->costs = calibrate_disk({devices[device_index]}, shard_count);
    }
    costs = media::split_costs(*calibration->costs, shard_count);
  }
  ShardResources resources =
      build_resources(node_, devices[device_index], cpu_costs_, costs,
                      get_core_iops_max(node_.network, shard, get_mtu_bytes(shard.endpoint)));
  resources.calibration = calibration;
  return resources;
}

std::shared_ptr<DiskCalibration> ResourcePlanner::get_calibration(const std::string& disk_id) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<DiskCalibration> calibration = calibrations_[disk_id].lock();
  if (!calibration) calibrations_[disk_id] = calibration = std::make_shared<DiskCalibration>();
  return calibration;
}

// The calibration's threads must not inherit the single CPU of a pinned shard.
media::MediaCosts ResourcePlanner::calibrate_disk(const std::vector<media::DeviceOptions>& devices,
                                                  std::size_t shard_count) const {
  const fs::path cache_path =
      node_.calibration_file.value_or(devices.front().path.native() + ".calibration");
  const auto run_calibration = [&] {
    reactor::set_allowed_cpus(allowed_cpus_);
    return media::calibrate_disk(devices, shard_count, cache_path);
  };
  return std::async(std::launch::async, run_calibration).get();
}

}  // namespace keel::node
