#pragma once

#include <optional>
#include <string>

#include "common/base/endpoint.h"

namespace keel::reactor {

// Returns the network interface of this namespace that has the address of `endpoint`. Throws Error.
std::optional<std::string> find_interface_name(const Endpoint& endpoint);

}  // namespace keel::reactor
