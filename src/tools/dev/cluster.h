#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/endpoint.h"
#include "tools/dev/process.h"
#include "tools/dev/settings.h"

namespace keel::dev {

enum class ProcessState { kStopped, kRunning, kPaused };

std::string_view to_string(ProcessState state);

struct ProcessStatus {
  std::string name;  // "etcd-0", "controller-0", "node-3" or "agent".
  ProcessState state = ProcessState::kStopped;
  std::optional<int> pid;
  std::vector<unsigned> cpus;          // The CPUs that the process may run on.
  std::vector<unsigned> polling_cpus;  // The subset of `cpus` that the process busy-polls.
  std::vector<std::uint16_t> ports;
  std::vector<Endpoint> endpoints;  // One for each of `ports`.
  std::optional<std::uint16_t> metrics_port;
  std::filesystem::path log_file;
};

// The processes of a development cluster on this machine. All state is in the cluster's directory,
// and a lock on it serializes the changes of all threads and processes. Every method blocks, and
// throws Error or std::filesystem::filesystem_error.
//
// `name` is a ProcessStatus::name, or a node's number such as "3". An operation whose result
// already holds does nothing.
class Cluster {
 public:
  // Creates the cluster in `directory` unless it exists, starts or resumes every process that is
  // not running, and returns when volumes can be created and attached.
  static Cluster start_cluster(const std::filesystem::path& directory, const Options& options);

  // `directory` must have been set up by `keel dev up`.
  explicit Cluster(const std::filesystem::path& directory);

  std::filesystem::path get_client_config_path() const;
  std::vector<ProcessStatus> list_processes() const;
  // Returns nothing if the process is stopped.
  std::optional<Process> find_process(std::string_view name) const;

  // Stops every process and keeps the data. Stores on ram media move to the cluster's directory.
  void stop_cluster() const;
  // Kills every process and deletes the cluster's data and files.
  void delete_cluster() const;

  // Sends SIGKILL and waits for the exit.
  void kill_process(std::string_view name) const;
  // Send SIGSTOP and SIGCONT.
  void pause_process(std::string_view name) const;
  void resume_process(std::string_view name) const;
  // Starts or resumes a process. Waits until it is ready, which for a node means that a controller,
  // if one is available, has its heartbeat.
  void start_process(std::string_view name) const;
  // Starts one more node. Its shards spin on `polling_cpus`, or block if there are none.
  void add_node(const std::vector<unsigned>& polling_cpus) const;
  // Deletes the stores of a stopped node.
  void wipe_node(std::string_view name) const;

 private:
  std::filesystem::path directory_;
};

}  // namespace keel::dev
