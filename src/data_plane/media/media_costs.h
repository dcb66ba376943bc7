#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "data_plane/media/device_profile.h"
#include "data_plane/qos/cost_model.h"

namespace keel::media {

// What one layer of a device contributes to a qos::CostModel. The times are the reciprocals of
// its peak rates.
struct MediaCosts {
  Duration read{};
  Duration write{};
  Duration read_per_block{};
  Duration write_per_block{};
  Duration idle_latency{};       // Of the slower 4 KiB operation.
  bool has_shared_sync = false;  // The writes of a group commit share its cost.

  bool operator==(const MediaCosts&) const = default;
};

inline constexpr std::array kRateFields{&MediaCosts::read, &MediaCosts::write,
                                        &MediaCosts::read_per_block, &MediaCosts::write_per_block};

struct CpuCosts {
  qos::CostModel::Line read{};
  qos::CostModel::Line write{};
};

// Returns the costs of one of `shard_count` shards that share a device equally.
MediaCosts split_costs(MediaCosts costs, std::size_t shard_count);

MediaCosts compute_profile_costs(const DeviceProfile& profile);

// Returns the rate of 4 KiB writes that admission may sell of a measured device. A calibration
// finds the peak, at which an SSD's garbage collection delays reads by several budgets.
std::uint64_t get_bookable_write_iops(const MediaCosts& costs);

// Returns the model of a shard whose requests pass through all of `layers`, such as a disk and its
// profile. Without layers, only the CPU limits it. If there is a `capacity_iops`, all costs are
// scaled to that capacity.
qos::CostModel build_cost_model(const CpuCosts& cpu_costs, std::span<const MediaCosts> layers,
                                std::optional<std::uint64_t> capacity_iops);

}  // namespace keel::media
