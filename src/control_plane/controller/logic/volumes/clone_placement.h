#pragma once

#include "control_plane/controller/logic/placement/placement.h"

// A clone forks from a source: its origin, or a cache of that snapshot. See images.h.

namespace keel::controller {

// The record of a new clone, with its own key and with stripes that have no members yet.
struct CloneDraft {
  VolumeRecord volume;
  const SnapshotRecord& origin;
  std::string origin_name;  // As the request has it.
};

// Returns the clone on the stores of `source`. Throws like Placer::place_volume.
VolumeRecord fork_clone(const Context& context, const CloneDraft& draft,
                        const SnapshotRecord& source, Placer& placer, bool groups_witnesses = true);

struct CreationPlan {
  std::optional<VolumeRecord> volume;  // Absent if it needs the new caches first.
  Transaction cache_writes;            // They create caches, or delete the one that it replaces.
};

// Places the clone on the least loaded source that admits it. Throws Error with kBusy while it must
// wait for a cache, and like Placer::place_volume. `placer` has booked the volumes in `planned`,
// and may be reset if there are none. If there are any, there are no cache_writes, and an error
// means only that those volumes must be committed first.
CreationPlan plan_clone(const Context& context, const CloneDraft& draft,
                        std::optional<Placer>& placer, const Transaction& planned);

}  // namespace keel::controller
