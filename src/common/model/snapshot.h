#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "common/base/ids.h"

namespace keel {

// The most snapshots that one volume keeps.
inline constexpr std::uint32_t kSnapshotCountMax = 256;

// One member's copy of a snapshot. BlockInfo is part of the wire format.
struct SnapshotSummary {
  SnapshotId snapshot_id{};
  SnapshotId previous_snapshot_id{};  // The next older one that the member has, if any.
  Sequence sequence{};                // The snapshot holds the stripe's writes up to it.
  // Upper bounds: all its data blocks, and those that the previous snapshot does not share.
  std::uint64_t allocated_block_count = 0;
  std::uint64_t added_block_count = 0;

  bool operator==(const SnapshotSummary&) const = default;
};

// The snapshots of a volume that the control plane has not deleted.
struct SnapshotRetention {
  SnapshotId last_snapshot_id{};
  std::vector<SnapshotId> kept_snapshot_ids;  // At most kSnapshotCountMax.

  bool is_kept(SnapshotId snapshot_id) const {
    return snapshot_id > last_snapshot_id ||
           std::ranges::find(kept_snapshot_ids, snapshot_id) != kept_snapshot_ids.end();
  }
  bool operator==(const SnapshotRetention&) const = default;
};

// The snapshot from which one stripe of a clone starts, or zeros. The clone's own sequences are
// higher. BlockInfo is part of the wire format.
struct Origin {
  VolumeId volume_id{};
  Sequence sequence{};

  bool operator==(const Origin&) const = default;
};

// The origins of a clone's parent and of its earlier ancestors, the nearest first, and then zeros.
// A longer ancestry omits entries from its middle. BlockInfo is part of the wire format.
inline constexpr std::size_t kAncestorCountMax = 4;
using Ancestors = std::array<Origin, kAncestorCountMax>;

}  // namespace keel
