#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/config/units.h"
#include "node/shard_device.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using api::NodeInfo;

// Without the option --shard, `shard_indexes` is empty and selects all shards.
bool is_selected(const std::vector<std::uint32_t>& shard_indexes, std::uint32_t index) {
  return shard_indexes.empty() || std::ranges::count(shard_indexes, index) > 0;
}

std::string format_space(const api::StoreHeartbeat& store) {
  return fmt::format("{} of {}", config::format_size(store.used_bytes),
                     config::format_size(store.capacity_bytes));
}

std::string format_slow_device_suffix(const api::StoreInfo& store) {
  return store.heartbeat.has_slow_device ? ", slow device" : "";
}

Row format_node(const NodeInfo& node) {
  api::StoreInfo total;
  for (const api::StoreInfo& store : node.stores) {
    total.replica_count += store.replica_count;
    total.witness_count += store.witness_count;
    total.booked_iops += store.booked_iops;
    total.heartbeat.capacity_iops += store.heartbeat.capacity_iops;
    total.heartbeat.has_slow_device |= store.heartbeat.has_slow_device;
    total.heartbeat.used_bytes += store.heartbeat.used_bytes;
    total.heartbeat.capacity_bytes += store.heartbeat.capacity_bytes;
  }
  return {node.name,
          node.failure_domain,
          fmt::format("{}, {}{}", node.is_up ? "up" : "down", to_string(node.state),
                      format_slow_device_suffix(total)),
          node.offline_shards.empty()
              ? format_count(node.stores.size())
              : fmt::format("{} of {}", node.stores.size(),
                            node.stores.size() + node.offline_shards.size()),
          format_count(total.replica_count),
          format_count(total.witness_count),
          fmt::format("{} of {}", format_count(total.booked_iops),
                      format_count(total.heartbeat.capacity_iops)),
          format_space(total.heartbeat),
          node.release.version};
}

void print_node_table(const std::vector<NodeInfo>& nodes) {
  std::vector<Row> rows{{"NAME", "DOMAIN", "STATE", "SHARDS", "REPLICAS", "WITNESSES",
                         "BOOKED IOPS", "USED SPACE", "VERSION"}};
  std::ranges::transform(nodes, std::back_inserter(rows), format_node);
  print_table(rows);
}

void list_nodes(Format format) {
  const std::vector<NodeInfo> nodes = connect_to_controllers().list_nodes();
  if (format == Format::kJson) return print_control_json(nodes);
  print_node_table(nodes);
}

void print_shard_table(const NodeInfo& node) {
  std::map<std::uint32_t, Row> rows_by_index;
  for (const api::StoreInfo& store : node.stores) {
    rows_by_index[store.shard_index] = {to_string(store.heartbeat.endpoint),
                                        format_count(store.member_count),
                                        format_space(store.heartbeat),
                                        (store.is_hung       ? "hung"
                                         : store.is_draining ? "draining"
                                                             : "online") +
                                            format_slow_device_suffix(store)};
  }
  for (const api::OfflineShard& shard : node.offline_shards)
    rows_by_index[shard.shard_index] = {to_string(shard.endpoint), "-", "-",
                                        "offline: " + shard.reason};
  std::vector<Row> rows{{"SHARD", "ENDPOINT", "MEMBERS", "USED SPACE", "STATE"}};
  for (auto& [index, row] : rows_by_index) {
    row.insert(row.begin(), std::to_string(index));
    rows.push_back(row);
  }
  print_table(rows);
}

// Returns false if the node has been removed and has no members.
bool refresh_node(api::ControlClient& client, NodeInfo& node) {
  const std::vector<NodeInfo> nodes = client.list_nodes();
  const auto match = std::ranges::find(nodes, node.name, &NodeInfo::name);
  if (match != nodes.end()) node = *match;
  return match != nodes.end();
}

NodeInfo fetch_node(const std::string& name) {
  api::ControlClient client = connect_to_controllers();
  NodeInfo node{.name = name};
  if (refresh_node(client, node)) return node;
  throw Error(StatusCode::kNotFound,
              fmt::format("node \"{}\" does not exist; see `keel node list`", name));
}

// The members of offline shards count too, because a
// shard may fail during its drain.
std::uint64_t count_members(const NodeInfo& node, const std::vector<std::uint32_t>& shard_indexes) {
  std::uint64_t member_count = node.member_count;
  for (const api::StoreInfo& store : node.stores)
    if (!is_selected(shard_indexes, store.shard_index)) member_count -= store.member_count;
  return member_count;
}

NodeInfo wait_until_drained(NodeInfo node, const std::vector<std::uint32_t>& shard_indexes,
                            Duration timeout) {
  const bool is_drained = poll_controllers(timeout, [&](api::ControlClient& client) -> Pending {
    if (!refresh_node(client, node) || count_members(node, shard_indexes) == 0) return std::nullopt;
    return fmt::format("{} members left; {}", format_count(count_members(node, shard_indexes)),
                       format_recovery(client.get_cluster_status().recovery));
  });
  if (is_drained) return node;
  throw Error(
      StatusCode::kUnavailable,
      fmt::format("node \"{}\" still has {} members after {}; the drain continues, and "
                  "`keel cluster status` shows what delays it",
                  node.name, count_members(node, shard_indexes), config::format_duration(timeout)));
}

NodeInfo wait_until_unused(NodeInfo node, Duration timeout) {
  const bool is_unused = poll_controllers(timeout, [&node](api::ControlClient& client) -> Pending {
    if (!refresh_node(client, node) || !node.dependent_stripe_count) {
      throw Error(
          StatusCode::kConflict,
          fmt::format("another command has ended the maintenance of node \"{}\"", node.name));
    }
    if (node.dependent_stripe_count == 0) return std::nullopt;
    return fmt::format("{} stripes still use the node", format_count(*node.dependent_stripe_count));
  });
  if (is_unused) return node;
  throw Error(StatusCode::kUnavailable,
              fmt::format("do not stop node \"{}\": {} stripes still use it after {}. It stays in "
                          "maintenance, and `keel cluster status` shows what delays them",
                          node.name, node.dependent_stripe_count.value(),
                          config::format_duration(timeout)));
}

// Adds a command that reads or changes the named node, and prints the result.
CLI::App& add_node_command(CLI::App& group, const std::string& command_name,
                           const std::string& description,
                           std::function<NodeInfo(const std::string&)> change_node) {
  const auto name = std::make_shared<std::string>();
  CLI::App& command = add_command(group, command_name, description,
                                  [name, change_node = std::move(change_node)](Format format) {
                                    api::validate_name("the node name", *name);
                                    const NodeInfo node = change_node(*name);
                                    if (format == Format::kJson) return print_control_json(node);
                                    print_node_table({node});
                                    fmt::print("\n");
                                    print_shard_table(node);
                                  });
  command.add_option("NAME", *name, "The node's name, from `keel node list`")->required();
  return command;
}

void format_shards(const node::NodeConfig& node, const std::vector<std::uint32_t>& shard_indexes) {
  for (const std::uint32_t index : shard_indexes) {
    if (index >= node.shards.size()) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("--shard={} is out of range; expected 0 to {}", index,
                              node.shards.size() - 1));
    }
  }
  std::size_t formatted_count = 0;
  for (std::uint32_t index = 0; index < node.shards.size(); ++index) {
    if (!is_selected(shard_indexes, index)) continue;
    if (!node::format_blank_shard(node, node.shards[index])) continue;
    fmt::print("Formatted shard {} at {}\n", index, node.shards[index].path.native());
    ++formatted_count;
  }
  if (formatted_count > 0) return;
  throw Error(
      StatusCode::kConflict,
      "each selected shard has a store, which is unchanged; to discard one, remove its file "
      "or zero its device's first 1 MiB");
}

void add_shard_option(CLI::App& command, std::vector<std::uint32_t>& shard_indexes,
                      const std::string& description) {
  const auto parse_indexes = [](const std::string& text) {
    std::vector<std::uint32_t> indexes;
    for (const absl::string_view item : absl::StrSplit(text, ','))
      indexes.push_back(parse_decimal(std::string{item}, 0, api::kNodeShardCountMax - 1));
    return indexes;
  };
  add_parsed_option(command, "--shard", shard_indexes, parse_indexes, description)
      ->type_name("N,...");
}

void add_format_command(CLI::App& group) {
  struct Arguments {
    std::string config_file = "/etc/keel/node.toml";
    std::vector<std::uint32_t> shard_indexes;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *group.add_subcommand("format", "Give this machine's shards without a store an empty one");
  command
      .add_option("--config", arguments->config_file,
                  "The node's configuration; /etc/keel/node.toml by default")
      ->type_name("FILE");
  add_shard_option(command, arguments->shard_indexes, "Only these shards, counted from 0");
  command.callback([arguments] {
    format_shards(node::load_node_config(arguments->config_file), arguments->shard_indexes);
  });
}

}  // namespace

void add_node_commands(CLI::App& node) {
  add_command(node, "list", "Print every node", list_nodes);

  add_node_command(node, "show", "Print a node and its shards", fetch_node);

  const auto timeout = std::make_shared<std::optional<Duration>>();
  const auto shard_indexes = std::make_shared<std::vector<std::uint32_t>>();
  CLI::App& drain = add_node_command(
      node, "drain", "Move the data of a node, or of some of its shards, elsewhere",
      [timeout, shard_indexes](const std::string& name) {
        api::ControlClient client = connect_to_controllers();
        const NodeInfo info = shard_indexes->empty() ? client.drain_node(name)
                                                     : client.drain_shards(name, *shard_indexes);
        return *timeout ? wait_until_drained(info, *shard_indexes, **timeout) : info;
      });
  add_shard_option(drain, *shard_indexes, "Drain only these shards, such as those of one disk");
  add_seconds_option(drain, "--wait", *timeout, "Wait until the drain is complete, or fail");

  CLI::App& maintain = add_node_command(
      node, "maintain", "Move I/O away from a node, and return when it can be stopped",
      [timeout](const std::string& name) {
        return wait_until_unused(connect_to_controllers().start_maintenance(name),
                                 timeout->value_or(1min));
      });
  add_seconds_option(maintain, "--wait", *timeout, "Fail after this long; 60 s by default");

  CLI::App& activate = add_node_command(
      node, "activate", "End a drain or a maintenance", [shard_indexes](const std::string& name) {
        api::ControlClient client = connect_to_controllers();
        return shard_indexes->empty() ? client.activate_node(name)
                                      : client.activate_shards(name, *shard_indexes);
      });
  add_shard_option(activate, *shard_indexes, "End the drain of these shards instead");
  add_node_command(
      node, "remove", "Remove a node that is drained or down",
      [](const std::string& name) { return connect_to_controllers().remove_node(name); });
  add_format_command(node);
}

}  // namespace keel::cli
