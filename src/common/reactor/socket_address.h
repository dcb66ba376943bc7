#pragma once

#include <netinet/in.h>
#include <sys/un.h>

#include <cstring>

#include "common/base/endpoint.h"

namespace keel::reactor {

union IpSocketAddress {
  sockaddr_in6 ipv6;  // The largest member is first, so that {} zeroes all bytes.
  sockaddr generic;
  sockaddr_in ipv4;
};

union SocketAddress {
  sockaddr_un local;
  sockaddr generic;
  IpSocketAddress ip;
};

inline constexpr std::size_t kMappedIpv4Offset = sizeof(in6_addr) - sizeof(in_addr);

inline IpSocketAddress make_address(const Endpoint& endpoint) {
  IpSocketAddress address{};
  if (endpoint.is_ipv4()) {
    address.ipv4 = {.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    std::memcpy(&address.ipv4.sin_addr, &endpoint.address[kMappedIpv4Offset], sizeof(in_addr));
  } else {
    address.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
    std::memcpy(&address.ipv6.sin6_addr, endpoint.address.data(), sizeof(in6_addr));
  }
  return address;
}

inline Endpoint make_endpoint(const IpSocketAddress& address) {
  Endpoint endpoint;
  if (address.generic.sa_family == AF_INET) {
    endpoint = {kAnyIpv4Endpoint.address, ntohs(address.ipv4.sin_port)};
    std::memcpy(&endpoint.address[kMappedIpv4Offset], &address.ipv4.sin_addr, sizeof(in_addr));
  } else {
    endpoint.port = ntohs(address.ipv6.sin6_port);
    std::memcpy(endpoint.address.data(), &address.ipv6.sin6_addr, sizeof(in6_addr));
  }
  return endpoint;
}

inline socklen_t get_size(const SocketAddress& address) {
  return address.generic.sa_family == AF_UNIX ? sizeof address.local : sizeof address.ip;
}

}  // namespace keel::reactor
