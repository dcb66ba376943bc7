#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace keel {

// A numeric IP address and port. BlockInfo is part of the wire format.
struct Endpoint {
  std::array<std::uint8_t, 16> address{};  // IPv6, or an IPv4-mapped IPv6 address
  std::uint16_t port = 0;

  bool is_ipv4() const;
  bool is_loopback() const;
  auto operator<=>(const Endpoint&) const = default;
};

// The wildcard addresses, with a port that the kernel chooses.
inline constexpr Endpoint kAnyIpv4Endpoint{.address = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}};
inline constexpr Endpoint kAnyIpv6Endpoint{};

// Parses "192.0.2.1:7000" or "[2001:db8::1]:7000". Throws Error with kInvalidArgument.
Endpoint parse_endpoint(std::string_view text);

// Returns the address without the port, and without brackets.
std::string format_address(const Endpoint& endpoint);
std::string to_string(const Endpoint& endpoint);

}  // namespace keel
