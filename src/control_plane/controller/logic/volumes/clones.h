#pragma once

#include "control_plane/api/lease.h"
#include "control_plane/controller/logic/state/context.h"

// A clone is a volume whose replicas start on the stores of its parent's, where they share the
// blocks of a snapshot. A reader is a read-only clone with the name VOLUME@SNAPSHOT, which exists
// only while a client has the snapshot attached. It books nothing, and each of its members follows
// the parent's member in the same slot.

namespace keel::controller {

// Throws Error with kBusy unless both replicas of every stripe are known to have `snapshot`. The
// witness of a clone does not get the blocks that its parent's witness keeps for a stale replica.
void check_replicated(const ClusterState& state, const SnapshotRecord& snapshot);

// Gives `clone` the keys, the stripes and the stores of the snapshot's volume. The writable clone
// of an image volume keeps its own volume_key.
void inherit_snapshot(const Context& context, const SnapshotRecord& snapshot, VolumeRecord& clone);
// Gives `reader` the tier, the caps and the weight of `volume`, and no reservation.
void inherit_rates(const VolumeRecord& volume, VolumeRecord& reader);

// Makes the transaction that creates `clone` fail if its snapshot is deleted or its parent moves,
// and that of a reader also if the volume is renamed or unassigned.
void add_parent_condition(const ClusterState& state, const VolumeRecord& clone,
                          Transaction& transaction);

// Returns the volume or the reader that `request` names. The reader may be a new one.
VolumeRecord get_attachment_record(const Context& context, const api::AttachRequest& request);

// Throws Error with kInvalidArgument if `volume` is a reader, and kConflict if it is a predecessor.
void check_writable(const VolumeRecord& volume);

// Returns whether a reader of `volume` waits for a stale replica of `volume` to copy its snapshot,
// and two members of that stripe are live. Only a holder of `volume` can start that sync.
bool has_waiting_reader(const Context& context, const VolumeRecord& volume);

// Returns whether moving a replica of `volume` may copy blocks that stay on its store.
bool shares_blocks(const ClusterState& state, const VolumeRecord& volume);

}  // namespace keel::controller
