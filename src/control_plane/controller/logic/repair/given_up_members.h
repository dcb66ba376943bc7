#pragma once

#include "control_plane/controller/logic/state/context.h"

// A holder cannot tell whether a silent or refusing member will return with the only good copy of a
// block. It waits for that member until its grant says that the leader has given it up.

namespace keel::controller {

// Returns the changed stripe, if Member::is_given_up of any member is out of date.
std::optional<StripeRecord> update_given_up_members(const Context& context,
                                                    const StripeRecord& stripe);

}  // namespace keel::controller
