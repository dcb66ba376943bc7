#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/bench/report/report.h"
#include "tools/bench/scenario/scenario.h"

namespace keel::bench {

enum class Interface : std::uint8_t { kNative, kNbd, kVhost, kNvme };
inline constexpr std::array<std::string_view, 4> kInterfaceNames{"native", "nbd", "vhost", "nvme"};

struct RunOptions {
  Interface interface = Interface::kNative;
  // Existing exports to overwrite, one for each volume, instead of creating volumes.
  std::vector<std::string> uris;
  // The control socket of the aggressors' agent. Empty selects the victims' agent.
  std::filesystem::path aggressor_agent_socket;

  // The development cluster to inject faults into. Empty selects the cluster of KEEL_CONFIG.
  std::filesystem::path cluster_directory;
  // The program that performs kIsolate and kReconnect. Its arguments are the action's name and the
  // node's ports.
  std::filesystem::path partition_command;

  // Workers are pinned to these and spin, if there is one for each. Otherwise they block when idle.
  std::vector<unsigned> cpus;
  // Assigns all volumes to all workers, whatever their groups say.
  bool mixes_groups = false;
  // Assigns each worker's volumes to this many native clients. With zero, all workers share one.
  std::uint32_t worker_client_count = 0;
  std::uint64_t random_seed = 0;

  // Keeps the volumes under this name, and uses those that an earlier run kept. May be empty.
  std::string volume_set;
  // Runs only this part of the scenario, and writes its measurements to `part_path`.
  std::optional<Part> part;
  std::filesystem::path part_path;
  // Reads Part::start_time from standard input once the volumes are prefilled.
  bool reads_start_time = false;
};

// Creates and prefills the volumes, runs the phases, reads everything back and deletes the volumes.
// Prints progress to stderr. It skips the remaining phases once Report::error_count is positive.
// Throws Error if the run cannot continue, and soon after `is_interrupted` is set.
Report run_scenario(const Scenario& scenario, const RunOptions& options,
                    const std::atomic<bool>& is_interrupted);

}  // namespace keel::bench
