#pragma once

#include "common/model/quorum.h"

namespace keel {

// The slot of the only witness of a stripe with two copies.
inline constexpr std::uint32_t kWitnessSlot = kTwoCopies.get_witnesses().front();

}  // namespace keel
