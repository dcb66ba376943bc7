#include "common/xdp/interface.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <system_error>

#include "common/reactor/file_descriptor.h"
#include "common/reactor/socket_address.h"
#include "keel/status.h"

namespace keel::xdp {
namespace {

std::string find_interface_name(const Endpoint& endpoint) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) reactor::throw_system_error("list", "the network interfaces");
  const absl::Cleanup free_list = [list] { freeifaddrs(list); };
  const int family = endpoint.is_ipv4() ? AF_INET : AF_INET6;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != family) continue;
    reactor::IpSocketAddress address{};
    std::memcpy(&address, entry->ifa_addr,
                family == AF_INET ? sizeof address.ipv4 : sizeof address.ipv6);
    if (reactor::make_endpoint(address).address != endpoint.address) continue;
    const std::string label = entry->ifa_name;  // That of an alias is "eth0:1".
    return label.substr(0, label.find(':'));
  }
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("cannot use AF_XDP for {}: no network interface has this address",
                          format_address(endpoint)));
}

ifreq query_interface(const std::string& name, unsigned long request) {
  const reactor::FileDescriptor descriptor{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  ifreq result{};
  name.copy(result.ifr_name, IFNAMSIZ - 1);
  if (ioctl(descriptor.get(), request, &result) != 0)
    reactor::throw_system_error("query the network interface", name);
  return result;
}

}  // namespace

Interface find_interface(const Endpoint& endpoint) {
  Interface interface = {.name = find_interface_name(endpoint)};
  const sockaddr hardware_address = query_interface(interface.name, SIOCGIFHWADDR).ifr_hwaddr;
  if (hardware_address.sa_family != ARPHRD_ETHER) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("cannot use AF_XDP for {}: its interface {} is not Ethernet",
                            format_address(endpoint), interface.name));
  }
  std::memcpy(interface.mac_address.data(), hardware_address.sa_data, sizeof(MacAddress));
  interface.index = query_interface(interface.name, SIOCGIFINDEX).ifr_ifindex;
  interface.mtu_bytes = query_interface(interface.name, SIOCGIFMTU).ifr_mtu;
  return interface;
}

void throw_setup_error(std::string_view operation, const Interface& interface, int error_number,
                       std::string_view advice) {
  const bool lacks_privilege = error_number == EPERM || error_number == EACCES;
  throw Error(lacks_privilege ? StatusCode::kPermissionDenied : StatusCode::kUnavailable,
              fmt::format("cannot {} on {}: {}; {}", operation, interface.name,
                          std::generic_category().message(error_number),
                          lacks_privilege ? "AF_XDP needs CAP_BPF, CAP_NET_ADMIN and CAP_NET_RAW"
                                          : advice));
}

}  // namespace keel::xdp
