#pragma once

#include "data_plane/store/components.h"

namespace keel::store {

// Recovers the store on the device, or formats the device, and opens the log for writing.
Task recover_or_format(Components& store, StoreOptions options);

}  // namespace keel::store
