#pragma once

#include "data_plane/store/components.h"

namespace keel::store {

// Both restore store.reference_counts, and mark the mapped blocks as used.
Task load_planes(Components& store, std::span<const StoredPlanePage> pages,
                 std::span<const BlockPointer> run_heads);
// For a root of version 1 or 2. The next checkpoint replaces the share pages with planes.
Task load_legacy_counts(Components& store, std::span<const BlockPointer> bitmap_pages,
                        std::span<const BlockPointer> share_pages);

}  // namespace keel::store
