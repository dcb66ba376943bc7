#include "tools/dev/virtual_network.h"

#include <fmt/core.h>
#include <net/if.h>

#include <fstream>

#include "common/config/files.h"
#include "common/reactor/network_namespace.h"
#include "common/reactor/thread.h"
#include "keel/status.h"
#include "tools/dev/process.h"

namespace keel::dev {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kDefaultMtuBytes = 9000;
constexpr std::string_view kShardInterfaceName = "eth0";

bool has_interface(const std::string& name) { return if_nametoindex(name.c_str()) != 0; }

// `commands` has one command of ip(8) on each line.
void run_ip_commands(const Layout& layout, const std::string& commands) {
  const fs::path directory = layout.services.front().directory;
  const fs::path input = directory / "ip.batch";
  const fs::path log = directory / "ip.log";
  config::write_private_file(input, commands);
  const bool has_succeeded =
      Process::spawn({{"ip", "-batch", input}, directory, log, reactor::get_allowed_cpus()})
          .wait_for_success();
  const std::string output = config::read_text_file(log);
  fs::remove(input);
  fs::remove(log);
  if (has_succeeded) return;
  throw Error(StatusCode::kPermissionDenied,
              fmt::format("cannot change the cluster's network namespaces, which --network xdp and "
                          "--mtu use and which need root; `ip` reports: {}",
                          output));
}

void enable_option(std::string_view interface_name, std::string_view option) {
  const std::string path = fmt::format("/proc/sys/net/ipv4/conf/{}/{}", interface_name, option);
  if (!(std::ofstream{path} << '1' << std::flush)) reactor::throw_system_error("write", path);
}

// Linux drops addresses of 127.0.0.0/8 on other interfaces than lo unless route_localnet is set.
// The route is in the table `local`, where lo has all of that range. Without ARP, frames go to the
// interface's own MAC address, which both ends have.
void start_interface(const Layout& layout, std::string_view interface_name,
                     std::string_view address, std::string_view destination) {
  enable_option(interface_name, "route_localnet");
  run_ip_commands(layout,
                  fmt::format("link set {0} address 02:00:00:00:00:01 arp off addrgenmode none\n"
                              "address add {1}/32 dev {0}\n"
                              "link set {0} up\n"
                              "route replace {2} dev {0} src {1} table local\n",
                              interface_name, address, destination));
}

std::string format_deletion_commands(const ShardLink& link) {
  std::string commands;
  if (has_interface(link.host_interface))
    commands += fmt::format("link delete {}\n", link.host_interface);
  if (fs::exists(link.get_namespace_path()))
    commands += fmt::format("netns delete {}\n", link.namespace_name);
  return commands;
}

void create_link(const Layout& layout, const ShardLink& link) {
  const unsigned mtu_bytes =
      layout.settings.mtu_bytes != 0 ? layout.settings.mtu_bytes : kDefaultMtuBytes;
  run_ip_commands(
      layout, fmt::format("{0}netns add {1}\n"
                          "link add {2} mtu {3} type veth peer name {4} mtu {3} netns {1}\n",
                          format_deletion_commands(link), link.namespace_name, link.host_interface,
                          mtu_bytes, kShardInterfaceName));
  reactor::run_in_network_namespace(link.get_namespace_path(), [&] {
    run_ip_commands(layout, "link set lo up\n");
    start_interface(layout, kShardInterfaceName, link.address, layout.get_subnet());
  });
  enable_option(link.host_interface, "forwarding");  // For the traffic between shards.
  start_interface(layout, link.host_interface, layout.format_address(1), link.address);
}

}  // namespace

void create_virtual_network(const Layout& layout, const Service& node) {
  for (const ShardLink& link : node.links) {
    if (!has_interface(link.host_interface)) create_link(layout, link);
  }
}

void delete_virtual_network(const Layout& layout) {
  if (!layout.settings.has_virtual_network()) return;
  std::string commands;
  for (const Service& service : layout.services) {
    for (const ShardLink& link : service.links) commands += format_deletion_commands(link);
  }
  if (!commands.empty()) run_ip_commands(layout, commands);
}

}  // namespace keel::dev
