#include "common/xdp/interface.h"

#include <fmt/core.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <system_error>

#include "common/reactor/interface_name.h"
#include "keel/status.h"

namespace keel::xdp {
namespace {

std::string get_interface_name(const Endpoint& endpoint) {
  if (const auto name = reactor::find_interface_name(endpoint)) return *name;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("cannot use AF_XDP for {}: no network interface has this address",
                          format_address(endpoint)));
}

}  // namespace

Interface find_interface(const Endpoint& endpoint) {
  Interface interface = {.name = get_interface_name(endpoint)};
  const sockaddr hardware_address =
      reactor::query_interface(interface.name, SIOCGIFHWADDR).ifr_hwaddr;
  if (hardware_address.sa_family != ARPHRD_ETHER) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("cannot use AF_XDP for {}: its interface {} is not Ethernet",
                            format_address(endpoint), interface.name));
  }
  std::memcpy(interface.mac_address.data(), hardware_address.sa_data, sizeof(MacAddress));
  interface.index = reactor::query_interface(interface.name, SIOCGIFINDEX).ifr_ifindex;
  interface.mtu_bytes = reactor::get_interface_mtu(interface.name);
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
