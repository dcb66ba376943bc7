#include "tools/dev/settings.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "common/config/files.h"
#include "common/config/table.h"
#include "common/config/units.h"
#include "common/reactor/thread.h"
#include "keel/status.h"

namespace keel::dev {
namespace {

// Assigns `option` to `setting`. `refusal` is the reason why it must not differ, or empty.
template <typename T>
void apply_option(std::string_view flag, const std::optional<T>& option, T& setting,
                  std::string_view refusal) {
  if (!option || *option == setting) return;
  if (!refusal.empty()) {
    throw Error(StatusCode::kConflict, fmt::format("{} differs from {}", flag, refusal));
  }
  setting = *option;
}

// The list may go beyond the caller's affinity mask, as that of taskset may.
void check_cpus_exist(const std::vector<unsigned>& cpus) {
  std::vector<unsigned> usable_cpus;
  std::thread{[&] {
    try {
      reactor::set_allowed_cpus(cpus);
      usable_cpus = reactor::get_allowed_cpus();
    } catch (const Error&) {
      usable_cpus.clear();
    }
  }}.join();
  if (usable_cpus == cpus) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("--cpus {} names CPUs that are not available; choose from {}",
                          config::format_cpu_list(cpus),
                          config::format_cpu_list(reactor::get_allowed_cpus())));
}

unsigned get_shard_count_max(const Settings& settings) {
  return settings.has_virtual_network() ? kVirtualNetworkShardCountMax : kShardCountMax;
}

}  // namespace

void apply_options(const Options& options, ClusterState state, Settings& settings) {
  const std::string fixed =
      state == ClusterState::kNew
          ? ""
          : fmt::format(
                "the existing cluster (--nodes {} --cores-per-node {} --controllers {} --media "
                "{} --qos-algorithm {}); omit it, use another directory, or run `keel dev down "
                "--delete` first",
                settings.node_count, settings.cores_per_node, settings.controller_count,
                settings.media, settings.qos_algorithm);
  apply_option("--nodes", options.node_count, settings.node_count, fixed);
  apply_option("--cores-per-node", options.cores_per_node, settings.cores_per_node, fixed);
  apply_option("--controllers", options.controller_count, settings.controller_count, fixed);
  apply_option("--media", options.media, settings.media, fixed);
  apply_option("--qos-algorithm", options.qos_algorithm, settings.qos_algorithm, fixed);

  const std::string_view in_use = state == ClusterState::kRunning
                                      ? "the running cluster; omit it, or run `keel dev down` first"
                                      : "";
  apply_option("--device-profile", options.device_profile, settings.device_profile, in_use);
  apply_option("--cpus", options.cpus, settings.cpus, in_use);
  apply_option("--agent-cores", options.agent_core_count, settings.agent_core_count, in_use);
  apply_option("--polling", options.polling, settings.polling, in_use);
  apply_option("--repair-delay", options.repair_delay, settings.repair_delay, in_use);
  apply_option("--capacity-iops-min", options.capacity_iops_min, settings.capacity_iops_min,
               in_use);
  // A change of the network returns to its default MTU.
  if (options.network && *options.network != settings.network) settings.mtu_bytes = 0;
  apply_option("--network", options.network, settings.network, in_use);
  apply_option("--mtu", options.mtu_bytes, settings.mtu_bytes, in_use);
  if ((settings.node_count + settings.added_nodes.size()) * settings.cores_per_node >
      get_shard_count_max(settings)) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("--nodes {} times --cores-per-node {} exceeds the limit of {} shards",
                    settings.node_count, settings.cores_per_node, get_shard_count_max(settings)));
  }
  if (settings.repair_delay < kRepairDelayMin) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("--repair-delay must be at least {} s", kRepairDelayMin / 1s));
  }
  if (state == ClusterState::kRunning) return;

  settings.has_explicit_cpus |= options.cpus.has_value();
  if (settings.has_explicit_cpus) {
    check_cpus_exist(settings.cpus);
  } else {
    settings.cpus = reactor::get_allowed_cpus();
  }
}

void add_node(const AddedNode& node, Settings& settings) {
  const std::size_t node_count = settings.node_count + settings.added_nodes.size() + 1;
  if (node_count > kNodeCountMax ||
      node_count * settings.cores_per_node > get_shard_count_max(settings)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("a development cluster has at most {} nodes and {} shards",
                            kNodeCountMax, get_shard_count_max(settings)));
  }
  if (!node.polling_cpus.empty()) {
    if (node.polling_cpus.size() != settings.cores_per_node) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("--cpus names {} CPUs; expected {}, one for each shard of a node",
                              node.polling_cpus.size(), settings.cores_per_node));
    }
    check_cpus_exist(node.polling_cpus);
  }
  settings.added_nodes.push_back(node);
}

Settings load_settings(const std::filesystem::path& path) {
  const auto table = config::Table::load_file(path);
  Settings settings;
  settings.cluster_id = table.get_string("cluster_id");
  // Directories that are named after it are deleted recursively.
  if (settings.cluster_id.empty() ||
      !std::ranges::all_of(settings.cluster_id, absl::ascii_isxdigit)) {
    table.reject_value("cluster_id", "expected hexadecimal digits");
  }
  settings.base_port = table.get_integer("base_port", 1, UINT16_MAX);
  settings.node_count = table.get_integer("nodes", kNodeCountMin, kNodeCountMax);
  settings.cores_per_node = table.get_integer("cores_per_node", 1, kCoreCountMax);
  settings.controller_count = table.get_integer("controllers", 1, kControllerCountMax);
  settings.media = table.get_string("media");
  settings.qos_algorithm = table.get_string("qos_algorithm");
  settings.device_profile = table.get_string("device_profile");
  settings.cpus = table.get_cpu_list("cpus");
  settings.has_explicit_cpus = table.get_boolean("has_explicit_cpus");
  settings.agent_core_count = table.get_integer("agent_cores", 0, kCoreCountMax);
  settings.polling = table.get_string("polling");
  settings.repair_delay = table.get_duration("repair_delay");
  settings.capacity_iops_min = table.get_integer("capacity_iops_min", 0, kCapacityIopsMax);
  settings.network = table.get_string("network", settings.network);
  settings.mtu_bytes = table.get_integer("mtu", 0, kMtuBytesMax, 0);
  for (const config::Table& node : table.get_tables("added_nodes")) {
    settings.added_nodes.push_back(
        {static_cast<std::uint16_t>(node.get_integer("base_port", 1, UINT16_MAX)),
         node.get_cpu_list("cpus", std::vector<unsigned>{})});
  }
  table.reject_unknown_keys();
  return settings;
}

void save_settings(const Settings& settings, const std::filesystem::path& path) {
  toml::table table{{"cluster_id", settings.cluster_id},
                    {"base_port", settings.base_port},
                    {"nodes", settings.node_count},
                    {"cores_per_node", settings.cores_per_node},
                    {"controllers", settings.controller_count},
                    {"media", settings.media},
                    {"qos_algorithm", settings.qos_algorithm},
                    {"device_profile", settings.device_profile},
                    {"cpus", config::format_cpu_list(settings.cpus)},
                    {"has_explicit_cpus", settings.has_explicit_cpus},
                    {"agent_cores", settings.agent_core_count},
                    {"polling", settings.polling},
                    {"network", settings.network},
                    {"mtu", settings.mtu_bytes},
                    {"capacity_iops_min", settings.capacity_iops_min},
                    {"repair_delay", config::format_duration(settings.repair_delay)}};
  for (const AddedNode& node : settings.added_nodes) {
    toml::table entry{{"base_port", node.base_port}};
    if (!node.polling_cpus.empty())
      entry.insert("cpus", config::format_cpu_list(node.polling_cpus));
    table.emplace<toml::array>("added_nodes").first->second.as_array()->push_back(std::move(entry));
  }
  std::ostringstream text;
  text << "# Written by `keel dev up`. Do not edit.\n" << table << '\n';
  config::write_private_file(path, text.str());
}

}  // namespace keel::dev
