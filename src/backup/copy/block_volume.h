#pragma once

#include <future>

#include "backup/bucket/payloads.h"
#include "keel/request.h"

namespace keel::backup {

// An attached volume or snapshot. Thread-safe. Calls and futures throw Error.
class BlockVolume {
 public:
  virtual ~BlockVolume() = default;

  // Like Operation::kBlockStatus.
  virtual std::vector<VolumeExtent> list_extents(const Range& range,
                                                 std::uint32_t base_snapshot_id) = 0;
  // Fills pack.get_data().
  virtual void read_pack(Pack& pack) = 0;
  // Packs take effect in the order of the calls.
  virtual std::future<void> start_write(Pack pack) = 0;
};

}  // namespace keel::backup
