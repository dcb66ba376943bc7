#pragma once

#include "data_plane/store/components.h"

namespace keel::store {

// Restores the state that store.superblock.root points to. It reads no map page.
Task load_checkpoint(Components& store);

}  // namespace keel::store
