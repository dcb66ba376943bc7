#include "tools/dev/layout.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "front_ends/agent/agent_daemon.h"
#include "keel/status.h"
#include "tools/dev/cpu_plan.h"
#include "tools/dev/ports.h"

namespace keel::dev {

std::vector<Endpoint> Service::list_endpoints() const {
  std::vector<Endpoint> endpoints;
  for (std::size_t index = 0; index < ports.size(); ++index) {
    endpoints.push_back(parse_endpoint(
        fmt::format("{}:{}", links.empty() ? "127.0.0.1" : links[index].address, ports[index])));
  }
  return endpoints;
}

Layout::Layout(std::filesystem::path absolute_directory, Settings cluster_settings)
    : directory(std::move(absolute_directory)), settings(std::move(cluster_settings)) {
  CpuDemand demand{.shard_count = settings.node_count * settings.cores_per_node,
                   .may_spin = settings.polling == "auto",
                   .leaves_cpus_for_clients = !settings.has_explicit_cpus};
  if (settings.agent_core_count != 0) demand.agent_core_count = settings.agent_core_count;
  const CpuPlan plan = plan_cpus(settings.cpus, demand);
  agent_core_count = plan.agent_core_count;

  std::uint16_t base_port = settings.base_port;
  unsigned port_index = 0;
  const auto add_service = [&](Role role, const std::string& name, unsigned port_count,
                               std::span<const unsigned> polling_cpus) {
    Service service{.role = role,
                    .name = name,
                    .directory = directory / name,
                    .cpus = plan.background_cpus,
                    .polling_cpus = {polling_cpus.begin(), polling_cpus.end()}};
    service.cpus.insert(service.cpus.end(), polling_cpus.begin(), polling_cpus.end());
    while (service.ports.size() < port_count) {
      service.ports.push_back(get_reserved_port(base_port, port_index++));
    }
    if (role != Role::kEtcd) service.metrics_port = get_reserved_port(base_port, port_index++);
    services.push_back(std::move(service));
  };
  for (unsigned index = 0; index < settings.controller_count; ++index) {
    add_service(Role::kEtcd, fmt::format("etcd-{}", index), 2, {});
  }
  for (unsigned index = 0; index < settings.controller_count; ++index) {
    add_service(Role::kController, fmt::format("controller-{}", index), 1, {});
  }
  const std::size_t cpus_per_node = plan.shard_cpus.size() / settings.node_count;
  for (unsigned index = 0; index < settings.node_count; ++index) {
    add_service(Role::kNode, fmt::format("node-{}", index), settings.cores_per_node,
                std::span{plan.shard_cpus}.subspan(index * cpus_per_node, cpus_per_node));
  }
  unsigned node_number = settings.node_count;
  for (const AddedNode& node : settings.added_nodes) {
    base_port = node.base_port;
    port_index = 0;
    add_service(Role::kNode, fmt::format("node-{}", node_number++), settings.cores_per_node,
                node.polling_cpus);
  }
  add_service(Role::kAgent, "agent", 1, plan.agent_cpus);

  unsigned shard_number = 0;
  for (Service& service : services) {
    if (service.role != Role::kNode || !settings.has_virtual_network()) continue;
    for (; service.links.size() < service.ports.size(); ++shard_number) {
      service.links.push_back({fmt::format("keel-dev-{}-{}", settings.cluster_id, shard_number),
                               fmt::format("keel{:.7}-{}", settings.cluster_id, shard_number),
                               format_address(2 + shard_number)});
    }
  }
}

// No two running clusters have the same block of ports, so its index selects the subnet.
std::string Layout::format_address(unsigned host_number) const {
  const unsigned offset = settings.base_port / kBlockPortCount * 1024 + host_number;
  return fmt::format("127.{}.{}.{}", 128 + (offset >> 16), offset >> 8 & 255, offset & 255);
}

const Service& Layout::find_service(std::string_view name) const {
  const std::string node_name = fmt::format("node-{}", name);
  for (const Service& service : services) {
    if (service.name == name || service.name == node_name) return service;
  }
  throw Error(StatusCode::kNotFound,
              fmt::format("the cluster has no process \"{}\"; give a node number from 0 to {}, or "
                          "a name from `keel dev status`",
                          name, list_services(Role::kNode).size() - 1));
}

std::vector<Service> Layout::list_services(Role role) const {
  std::vector<Service> matches;
  std::ranges::copy_if(services, std::back_inserter(matches),
                       [role](const Service& service) { return service.role == role; });
  return matches;
}

std::vector<std::string> Layout::list_urls(Role role) const {
  std::vector<std::string> urls;
  for (const Service& service : services) {
    if (service.role == role) urls.push_back(format_loopback_url(service.ports.front()));
  }
  return urls;
}

unsigned Layout::count_ports() const {
  unsigned port_count = 0;
  for (const Service& service : services)
    port_count += service.ports.size() + service.metrics_port.has_value();
  return port_count;
}

std::vector<std::filesystem::path> Layout::list_entries() const {
  std::vector<std::filesystem::path> entries(services.size());
  std::ranges::transform(services, entries.begin(), &Service::directory);
  for (const auto name : {kClientConfigFileName, kCredentialsDirectoryName, kCalibrationFileName,
                          kSettingsFileName}) {
    entries.push_back(directory / name);
  }
  return entries;
}

std::filesystem::path Layout::get_ram_directory() const {
  return "/dev/shm/keel-dev-" + settings.cluster_id;
}

std::filesystem::path Layout::get_socket_directory() const {
  const std::string path = services.back().directory;
  // The path is also written to TOML files and JSON replies, which cannot hold arbitrary bytes.
  if (path.size() <= agent::kSocketDirectoryBytesMax &&
      std::ranges::all_of(path, absl::ascii_isprint)) {
    return path;
  }
  return "/tmp/keel-dev-" + settings.cluster_id;
}

std::string format_loopback_url(std::uint16_t port) {
  return fmt::format("https://127.0.0.1:{}", port);
}

}  // namespace keel::dev
