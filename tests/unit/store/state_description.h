#pragma once

#include <string>

#include "unit/store/reference_store.h"
#include "unit/store/store_driver.h"

namespace keel::store {

using LayerExtents = std::map<std::pair<MemberId, Sequence>, std::vector<Extent>>;

// Both return all observable state as text, which is equal if the states are. `layer_extents`
// receives the settled extents in that text.
std::string describe_state(const ReferenceStore& reference);
std::string describe_state(StoreDriver& driver, LayerExtents* layer_extents = nullptr);

std::string describe_block(const BlockInfo& block);

}  // namespace keel::store
