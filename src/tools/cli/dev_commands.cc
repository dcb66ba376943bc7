#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/config/units.h"
#include "tools/cli/arguments.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/dev/cluster.h"

namespace keel::cli {
namespace {

void print_status_json(const dev::Cluster& cluster) {
  nlohmann::json processes = nlohmann::json::array();
  for (const dev::ProcessStatus& process : cluster.list_processes()) {
    processes.push_back({{"name", process.name},
                         {"state", to_string(process.state)},
                         {"pid", process.pid ? nlohmann::json(*process.pid) : nlohmann::json()},
                         {"cpus", process.cpus},
                         {"polling_cpus", process.polling_cpus},
                         {"log_file", process.log_file}});
    if (process.metrics_port)
      processes.back()["metrics_address"] = fmt::format("127.0.0.1:{}", *process.metrics_port);
  }
  print_json({{"client_config", cluster.get_client_config_path()}, {"processes", processes}});
}

void print_status(const dev::Cluster& cluster, Format format) {
  if (format == Format::kJson) return print_status_json(cluster);
  std::vector<Row> rows{{"NAME", "STATE", "PID", "CPUS", "POLLING CPUS"}};
  for (const dev::ProcessStatus& process : cluster.list_processes()) {
    rows.push_back(
        {process.name, std::string{to_string(process.state)},
         process.pid ? fmt::to_string(*process.pid) : "-", config::format_cpu_list(process.cpus),
         process.polling_cpus.empty() ? "-" : config::format_cpu_list(process.polling_cpus)});
  }
  print_table(rows);
  fmt::print("\nexport KEEL_CONFIG='{}'\n",
             absl::StrReplaceAll(cluster.get_client_config_path().string(), {{"'", R"('\'')"}}));
}

// Adds a command with the option --directory.
CLI::App& add_dev_command(CLI::App& group, const std::string& name, const std::string& description,
                          std::function<void(const std::string&, Format)> handle_command) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command = add_command(group, name, description,
                                  [directory, handle_command = std::move(handle_command)](
                                      Format format) { handle_command(*directory, format); });
  command.add_option("--directory", *directory, "Holds the configuration, logs and data")
      ->type_name("DIR")
      ->required()
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
  return command;
}

void add_up_command(CLI::App& group) {
  const auto options = std::make_shared<dev::Options>();
  CLI::App& command =
      add_dev_command(group, "up", "Create or restart a cluster, and write DIR/client.toml",
                      [options](const std::string& directory, Format format) {
                        print_status(dev::Cluster::start_cluster(directory, *options), format);
                      });
  add_integer_option(command, "--nodes", options->node_count, dev::kNodeCountMin,
                     dev::kNodeCountMax, "Storage nodes (default: 4)");
  add_integer_option(command, "--cores-per-node", options->cores_per_node, 1, dev::kCoreCountMax,
                     "Shards of each node (default: 1)");
  add_parsed_option(command, "--cpus", options->cpus, config::parse_cpu_list,
                    "The CPUs of all processes, such as 0-7 (default: all allowed CPUs)")
      ->type_name("LIST");
  command.add_option("--media", options->media, "Stores in DIR, or in /dev/shm (default: file)")
      ->check(CLI::IsMember({"file", "ram"}));
  command
      .add_option("--device-profile", options->device_profile,
                  "Injected latency and bandwidth (default: none)")
      ->check(CLI::IsMember({"none", "nvme", "flash"}));
  add_integer_option(command, "--agent-cores", options->agent_core_count, 1, dev::kCoreCountMax,
                     "Cores of the agent (default: from the CPUs that the nodes leave)");
  command
      .add_option("--polling", options->polling,
                  "auto spins if each core can have a CPU; block never spins (default: auto)")
      ->check(CLI::IsMember({"auto", "block"}));
  command
      .add_option("--network", options->network,
                  "xdp runs the shards on AF_XDP, in network namespaces; needs root (default: udp)")
      ->check(CLI::IsMember({"udp", "xdp"}));
  add_integer_option(command, "--mtu", options->mtu_bytes, dev::kMtuBytesMin, dev::kMtuBytesMax,
                     "Put the shards behind links with this MTU; needs root (default: loopback "
                     "for udp, 9000 for xdp)");
  add_integer_option(command, "--controllers", options->controller_count, 1,
                     dev::kControllerCountMax, "Controllers, and etcd members (default: 1)");
  add_seconds_option(command, "--repair-delay", options->repair_delay,
                     "Rebuild a silent node's data after this long (default: 600)");
  add_integer_option(command, "--capacity-iops-min", options->capacity_iops_min, 0,
                     dev::kCapacityIopsMax,
                     "Book this much of a slower shard, which breaks reservations (default: 5000)");
  command
      .add_option("--qos-algorithm", options->qos_algorithm,
                  "A weaker scheduler, for benchmarks only (default: keel)")
      ->check(CLI::IsMember({"keel", "dmclock", "mclock", "fifo"}));
}

void add_down_command(CLI::App& group) {
  const auto is_deleting = std::make_shared<bool>(false);
  CLI::App& command =
      add_dev_command(group, "down", "Stop every process, and keep the data in DIR",
                      [is_deleting](const std::string& directory, Format format) {
                        const dev::Cluster cluster{directory};
                        *is_deleting ? cluster.delete_cluster() : cluster.stop_cluster();
                        if (format == Format::kJson)
                          print_json({{*is_deleting ? "deleted" : "stopped", directory}});
                      });
  command.add_flag("--delete", *is_deleting, "Also delete the cluster's data and files");
}

void add_node_addition_command(CLI::App& group) {
  const auto cpus = std::make_shared<std::vector<unsigned>>();
  CLI::App& command = add_dev_command(
      group, "add-node", "Start one more storage node, which the rebalancer then fills",
      [cpus](const std::string& directory, Format format) {
        const dev::Cluster cluster{directory};
        cluster.add_node(*cpus);
        print_status(cluster, format);
      });
  add_parsed_option(command, "--cpus", *cpus, config::parse_cpu_list,
                    "A CPU for each of its shards to spin on (default: they block when idle)")
      ->type_name("LIST");
}

void add_fault_command(CLI::App& group, const std::string& name, const std::string& description,
                       void (dev::Cluster::*operation)(std::string_view) const) {
  const auto process_name = std::make_shared<std::string>();
  CLI::App& command =
      add_dev_command(group, name, description,
                      [process_name, operation](const std::string& directory, Format format) {
                        const dev::Cluster cluster{directory};
                        (cluster.*operation)(*process_name);
                        if (format == Format::kJson) print_status_json(cluster);
                      });
  command
      .add_option("NODE_NUMBER", *process_name,
                  "A node's number from 0, or a name such as agent, controller-0 or etcd-0")
      ->required();
}

}  // namespace

void add_dev_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "dev", "Run a development cluster on this machine");
  add_up_command(group);
  add_down_command(group);
  add_node_addition_command(group);
  add_dev_command(group, "status", "Print each process with its pid and CPUs",
                  [](const std::string& directory, Format format) {
                    print_status(dev::Cluster{directory}, format);
                  });
  add_fault_command(group, "kill", "Kill a process with SIGKILL", &dev::Cluster::kill_process);
  add_fault_command(group, "pause", "Pause a process with SIGSTOP", &dev::Cluster::pause_process);
  add_fault_command(group, "resume", "Resume a paused process", &dev::Cluster::resume_process);
  add_fault_command(group, "start", "Start a stopped process", &dev::Cluster::start_process);
  add_fault_command(group, "wipe", "Empty a stopped node's disk", &dev::Cluster::wipe_node);
}

}  // namespace keel::cli
