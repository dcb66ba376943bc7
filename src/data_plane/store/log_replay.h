#pragma once

#include "data_plane/store/components.h"

namespace keel::store {

// Applies the log from store.superblock.checkpoint_position up to the first group that a crash left
// incomplete, and sets `end_position` to that group's position.
Task replay_log(Components& store, LogPosition& end_position);

}  // namespace keel::store
