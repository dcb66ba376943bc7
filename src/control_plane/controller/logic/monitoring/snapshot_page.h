#pragma once

#include "control_plane/api/snapshot.h"
#include "control_plane/controller/logic/monitoring/volume_page.h"

namespace keel::controller {

// A page ends after the volume with which it reaches this many snapshots.
inline constexpr std::size_t kPageSnapshotCount = 1000;

struct SnapshotPageRequest {
  PageRequest volumes;  // Of one tenant.
  std::string name;     // Empty for all snapshots.
};

// Throws what select_volume_page does.
api::SnapshotPage list_snapshot_page(const Context& context, const SnapshotPageRequest& request);

}  // namespace keel::controller
