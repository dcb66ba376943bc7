#include "common/reactor/interface_name.h"

#include <absl/cleanup/cleanup.h>
#include <ifaddrs.h>
#include <sys/ioctl.h>

#include "common/reactor/file_descriptor.h"
#include "common/reactor/socket_address.h"

namespace keel::reactor {

std::optional<std::string> find_interface_name(const Endpoint& endpoint) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) throw_system_error("list", "the network interfaces");
  const absl::Cleanup free_list = [list] { freeifaddrs(list); };
  const int family = endpoint.is_ipv4() ? AF_INET : AF_INET6;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != family) continue;
    IpSocketAddress address{};
    std::memcpy(&address, entry->ifa_addr,
                family == AF_INET ? sizeof address.ipv4 : sizeof address.ipv6);
    if (make_endpoint(address).address != endpoint.address) continue;
    const std::string label = entry->ifa_name;  // That of an alias is "eth0:1".
    return label.substr(0, label.find(':'));
  }
  return std::nullopt;
}

ifreq query_interface(const std::string& name, unsigned long request) {
  const FileDescriptor descriptor{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  ifreq result{};
  name.copy(result.ifr_name, IFNAMSIZ - 1);
  if (ioctl(descriptor.get(), request, &result) != 0)
    throw_system_error("query the network interface", name);
  return result;
}

std::size_t get_interface_mtu(const std::string& name) {
  return query_interface(name, SIOCGIFMTU).ifr_mtu;
}

}  // namespace keel::reactor
