#pragma once

#include <string>

#include "common/xdp/frame.h"

namespace keel::xdp {

// An Ethernet interface in the calling thread's network namespace.
struct Interface {
  std::string name;
  unsigned index = 0;
  MacAddress mac_address{};
  std::size_t mtu_bytes = 0;
};

// Returns the interface that has the address of `endpoint`. Throws Error if there is none, or if
// it is not Ethernet.
Interface find_interface(const Endpoint& endpoint);

// Throws Error with the message "cannot <operation> on <interface>: <error>; <advice>". A missing
// privilege has its own advice.
[[noreturn]] void throw_setup_error(std::string_view operation, const Interface& interface,
                                    int error_number, std::string_view advice);

}  // namespace keel::xdp
