#pragma once

#include <string>

#include "unit/store/reference_store.h"
#include "unit/store/store_driver.h"

namespace keel::store {

// Both return all observable state as text, which is equal if the states are.
std::string describe_state(const ReferenceStore& reference);
std::string describe_state(StoreDriver& driver);

std::string describe_block(const BlockInfo& block);

}  // namespace keel::store
