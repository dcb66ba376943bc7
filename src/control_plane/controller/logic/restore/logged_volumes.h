#pragma once

#include "control_plane/controller/logic/state/records.h"

// Converts between a volume's record and its state in the effect log.

namespace keel::controller {

LoggedVolumeRecord make_logged_volume(const VolumeRecord& volume, Revision revision);

// `volume` must be older than `logged`, and unverified. Its lease ends.
void apply_logged_volume(const LoggedVolumeRecord& logged, VolumeRecord& volume);
// The part of it that needs the volume's stripes.
void apply_logged_absences(const LoggedVolumeRecord& logged, VolumeRecord& volume);

// Call it before a replay changes the lease.
inline ReplayRecord& get_or_create_replay(LeaseRecord& lease) {
  if (!lease.replay) lease.replay = ReplayRecord{.membership_epoch = lease.epoch};
  return *lease.replay;
}

}  // namespace keel::controller
