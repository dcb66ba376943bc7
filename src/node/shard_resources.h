#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "data_plane/media/backing_file.h"
#include "data_plane/media/media_costs.h"
#include "data_plane/qos/cost_model.h"
#include "data_plane/shard/full_store_capacity.h"
#include "node/node_config.h"

namespace keel::node {

struct DiskCalibration;

// One shard's share of the node's hardware.
struct ShardResources {
  // Returns these resources with the capacity of a shard that has learned `sustained_iops`.
  ShardResources limit_capacity(std::optional<std::uint64_t> sustained_iops) const;

  // Returns these resources with the capacity that remains once the store is full.
  ShardResources book_full_store(const NodeConfig& node, std::uint64_t capacity_block_count) const;

  media::DeviceOptions device_options;
  qos::CostModel cost_model;
  qos::CostModel device_model{};         // As calibrated, and without the CPU.
  shard::ShardRates rates{};             // The bounds from which capacity_iops follows.
  std::uint64_t capacity_iops = 0;       // What admission books against.
  std::uint64_t overcommitted_iops = 0;  // The part of it that comes from capacity_iops_min.
  std::uint64_t capacity_iops_min = 0;   // The configuration keeps the capacity at or above it.
  // A disk is calibrated again only when no shard holds this any more, because it may be a new one.
  std::shared_ptr<DiskCalibration> calibration;
};

// Measures the CPU and each disk, and splits a disk's rates and a file system's space equally among
// their shards.
class ResourcePlanner {
 public:
  // Measures the CPU, and accesses no disk. `node` must outlive the planner.
  ResourcePlanner(const NodeConfig& node, std::vector<unsigned> background_cpus);

  // Any thread in the shard's network namespace may call it. A disk that fails or hangs affects
  // only the calls for its own shards.
  ShardResources determine_resources(std::size_t shard_index);

 private:
  std::shared_ptr<DiskCalibration> get_calibration(const std::string& disk_id);
  media::MediaCosts calibrate_disk(const std::vector<media::DeviceOptions>& devices,
                                   std::size_t shard_count) const;

  const NodeConfig& node_;
  const std::vector<unsigned> allowed_cpus_;
  const std::vector<unsigned> background_cpus_;
  const media::CpuCosts cpu_costs_;
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<DiskCalibration>> calibrations_;  // By disk.
};

}  // namespace keel::node
