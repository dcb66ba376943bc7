#pragma once

#include "control_plane/api/salvage.h"
#include "control_plane/controller/logic/state/context.h"

// One member cannot prove that it has every acknowledged write, so a stripe that has lost the other
// two stays unavailable until an operator accepts that risk. See journal/salvage.md.

namespace keel::controller {

// Both cover the predecessors too, and each record takes a transaction.
std::vector<api::LostStripe> list_lost_stripes(const Context& context, const VolumeRecord& volume);

// Makes the surviving replica of each lost stripe authoritative, and fences the volume's holder.
Transaction plan_salvage(const Context& context, const VolumeRecord& current);

}  // namespace keel::controller
