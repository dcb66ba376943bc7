#pragma once

#include "data_plane/store/codec.h"
#include "data_plane/store/components.h"

namespace keel::store {

// Restores `count` backlogs from `decoder`, and their entries from the runs at `run_heads`. The
// members and the planes must be loaded.
Task load_backlogs(Components& store, Decoder& decoder, std::uint64_t count,
                   std::span<const BlockPointer> run_heads);

}  // namespace keel::store
