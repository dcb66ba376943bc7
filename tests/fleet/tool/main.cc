#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "fleet/tool/commands.h"

int main(int argument_count, char** arguments) try {
  keel::fleet::FleetOptions options;
  CLI::App app{"Runs Keel's control plane at the size of a fleet."};
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.node_count)->check(CLI::Range(5, 10'000));
  app.add_option("--rack-nodes", options.rack_node_count)->check(CLI::Range(1, 1000));
  app.add_option("--node-shards", options.node_shard_count)->check(CLI::Range(1, 256));
  app.add_option("--node-iops", options.node_iops)->check(CLI::Range(1000, 100'000'000));
  app.add_option("--node-bytes", options.node_bytes)->check(CLI::PositiveNumber);
  app.add_option("--volumes", options.volume_count)->check(CLI::Range(10, 250'000));
  app.add_option("--host-volumes", options.host_volume_count)->check(CLI::Range(1, 250'000));
  app.add_option("--stores-per-host", options.stores_per_host)->check(CLI::Range(8, 1'000'000));
  app.fallthrough()->require_subcommand(1);
  app.add_subcommand("simulate", "Placement, admission and repair on virtual time")->callback([&] {
    run_simulation(options);
  });
  app.add_subcommand("rebuild", "The loss of single disks and nodes on virtual time")
      ->callback([&] { run_rebuilds(options); });
  app.add_subcommand("load", "The load generator of bench/control-plane")->callback([&] {
    run_control_load(options);
  });
  CLI11_PARSE(app, argument_count, arguments);
} catch (const std::exception& error) {
  fmt::print(stderr, "keel_fleet: {}\n", error.what());
  return 1;
}
