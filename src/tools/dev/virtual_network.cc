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

// Linux drops packets with addresses in 127.0.0.0/8 on any other interface than lo.
void allow_loopback_addresses(std::string_view interface_name) {
  const std::string path = fmt::format("/proc/sys/net/ipv4/conf/{}/route_localnet", interface_name);
  if (!(std::ofstream{path} << '1' << std::flush)) reactor::throw_system_error("write", path);
}

// The route is in the table `local`, where lo has all of 127.0.0.0/8.
std::string format_setup_commands(const Layout& layout, std::string_view interface_name,
                                  std::string_view address) {
  return fmt::format(
      "link set {0} addrgenmode none\n"
      "address add {1}/32 dev {0}\n"
      "link set {0} up\n"
      "route replace {2} dev {0} src {1} table local\n",
      interface_name, address, layout.get_subnet());
}

std::string format_deletion_commands(const ShardLink& link) {
  std::string commands;
  if (has_interface(link.bridge_port))
    commands += fmt::format("link delete {}\n", link.bridge_port);
  if (fs::exists(link.get_namespace_path()))
    commands += fmt::format("netns delete {}\n", link.namespace_name);
  return commands;
}

unsigned get_mtu_bytes(const Settings& settings) {
  return settings.mtu_bytes != 0 ? settings.mtu_bytes : kDefaultMtuBytes;
}

void create_bridge(const Layout& layout) {
  const std::string name = layout.get_bridge_name();
  // Without an address of its own, a bridge would change it whenever a port is added.
  run_ip_commands(layout,
                  fmt::format("link add {} address 02:00:00:00:00:01 mtu {} type bridge "
                              "mcast_snooping 0\n{}",
                              name, get_mtu_bytes(layout.settings),
                              format_setup_commands(layout, name, layout.format_address(1))));
  allow_loopback_addresses(name);
}

void create_link(const Layout& layout, const ShardLink& link) {
  run_ip_commands(layout, fmt::format("{0}netns add {1}\n"
                                      "link add {2} mtu {3} master {4} type veth peer name {5} "
                                      "mtu {3} netns {1}\n"
                                      "link set {2} addrgenmode none\n"
                                      "link set {2} up\n",
                                      format_deletion_commands(link), link.namespace_name,
                                      link.bridge_port, get_mtu_bytes(layout.settings),
                                      layout.get_bridge_name(), kShardInterfaceName));
  reactor::run_in_network_namespace(link.get_namespace_path(), [&] {
    allow_loopback_addresses(kShardInterfaceName);
    run_ip_commands(layout, "link set lo up\n" +
                                format_setup_commands(layout, kShardInterfaceName, link.address));
  });
}

}  // namespace

void create_virtual_network(const Layout& layout, const Service& node) {
  for (const ShardLink& link : node.links) {
    if (!has_interface(layout.get_bridge_name())) create_bridge(layout);
    if (!has_interface(link.bridge_port)) create_link(layout, link);
  }
}

void delete_virtual_network(const Layout& layout) {
  if (!layout.settings.has_virtual_network()) return;
  std::string commands;
  for (const Service& service : layout.services) {
    for (const ShardLink& link : service.links) commands += format_deletion_commands(link);
  }
  if (has_interface(layout.get_bridge_name()))
    commands += fmt::format("link delete {}\n", layout.get_bridge_name());
  if (!commands.empty()) run_ip_commands(layout, commands);
}

}  // namespace keel::dev
