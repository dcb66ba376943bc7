#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/model/io_totals.h"

// The quantities from which a bill is computed.

namespace keel::api {

struct MeteredVolume {
  std::string name;
  std::string tenant;
  VolumeId volume_id{};
  std::string tier;
  std::uint32_t copy_count = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t reservation_iops = 0;
  // An upper bound of one copy of the data of the volume and of its snapshots. It includes the
  // blocks that a clone, or a volume after a rollback, shares with its origin.
  std::uint64_t allocated_bytes = 0;
  IoTotals io;  // The totals since the volume's creation.
};

// See VolumePage.
struct MeteredVolumePage {
  std::vector<MeteredVolume> volumes;
  std::optional<std::string> next_start_after;
};

// Holds the sums over a tenant's volumes.
struct MeteredTenant {
  std::string name;
  std::uint64_t volume_count = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t reservation_iops = 0;
  std::uint64_t allocated_bytes = 0;
  IoTotals io;  // It includes deleted volumes and the reads of attached snapshots.
  // The parts of size_bytes and allocated_bytes that have three copies.
  std::uint64_t three_copy_size_bytes = 0;
  std::uint64_t three_copy_allocated_bytes = 0;
};

}  // namespace keel::api
