#include "common/base/endpoint.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "keel/status.h"

namespace keel {
namespace {

constexpr std::array<std::uint8_t, 12> kIpv4MappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

bool parse_address(std::string_view host, Endpoint& endpoint) {
  // inet_pton would ignore the text after a NUL.
  if (host.find('\0') != std::string_view::npos) return false;
  if (host.starts_with('[') && host.ends_with(']')) {
    const std::string address{host.substr(1, host.size() - 2)};
    return inet_pton(AF_INET6, address.c_str(), endpoint.address.data()) == 1;
  }
  std::ranges::copy(kIpv4MappedPrefix, endpoint.address.begin());
  const std::string address{host};
  return inet_pton(AF_INET, address.c_str(), &endpoint.address[kIpv4MappedPrefix.size()]) == 1;
}

bool parse_port(std::string_view port, Endpoint& endpoint) {
  const auto [end, error] = std::from_chars(port.begin(), port.end(), endpoint.port);
  return error == std::errc{} && end == port.end();
}

}  // namespace

bool Endpoint::is_ipv4() const {
  return std::equal(kIpv4MappedPrefix.begin(), kIpv4MappedPrefix.end(), address.begin());
}

bool Endpoint::is_loopback() const {
  return is_ipv4() ? address[kIpv4MappedPrefix.size()] == IN_LOOPBACKNET
                   : std::ranges::equal(address, in6addr_loopback.s6_addr);
}

Endpoint parse_endpoint(std::string_view text) {
  Endpoint endpoint;
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || !parse_address(text.substr(0, colon), endpoint) ||
      !parse_port(text.substr(colon + 1), endpoint)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("invalid endpoint \"{}\": expected a numeric address and a port, such "
                            "as 192.0.2.1:7000 or [2001:db8::1]:7000",
                            text));
  }
  return endpoint;
}

std::string format_address(const Endpoint& endpoint) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  return endpoint.is_ipv4()
             ? inet_ntop(AF_INET, &endpoint.address[kIpv4MappedPrefix.size()], host.data(),
                         host.size())
             : inet_ntop(AF_INET6, endpoint.address.data(), host.data(), host.size());
}

std::string to_string(const Endpoint& endpoint) {
  return endpoint.is_ipv4() ? fmt::format("{}:{}", format_address(endpoint), endpoint.port)
                            : fmt::format("[{}]:{}", format_address(endpoint), endpoint.port);
}

}  // namespace keel
