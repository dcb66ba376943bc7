#pragma once

#include <net/if.h>

#include <optional>
#include <string>

#include "common/base/endpoint.h"

namespace keel::reactor {

// Returns the network interface of this namespace that has the address of `endpoint`. Throws Error.
std::optional<std::string> find_interface_name(const Endpoint& endpoint);

// `request` is an ioctl of netdevice(7). Both throw Error.
ifreq query_interface(const std::string& name, unsigned long request);
std::size_t get_interface_mtu(const std::string& name);

}  // namespace keel::reactor
