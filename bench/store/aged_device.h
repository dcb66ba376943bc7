#pragma once

#include <memory>
#include <vector>

#include "aged_store.h"
#include "common/io/device.h"

namespace keel::bench {

// Whether `block` is the current version that an aged device has generated for `volume_block`.
bool is_aged_block(Bytes block, std::uint64_t volume_block);

// Returns a device in this process's memory that starts with an AgedStore, and is 60% full. It
// generates that store's leaves and data when they are read, and keeps every written block: in 24
// bytes if a BlockVerifier has generated it. `layouts` has that of each member's volume.
std::unique_ptr<io::Device> create_aged_device(StoreId store_id, const store::StoreState& state,
                                               std::vector<AgedMember> members,
                                               std::vector<StripeLayout> layouts);

}  // namespace keel::bench
