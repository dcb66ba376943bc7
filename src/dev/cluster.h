#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace keel::dev {

enum class ProcessState { kStopped, kRunning, kPaused };

std::string_view to_string(ProcessState state);

struct ProcessStatus {
  std::string name;  // "etcd-0", "controller-0", "node-3" or "agent".
  ProcessState state = ProcessState::kStopped;
  std::optional<int> pid;
  std::vector<unsigned> cpus;  // The CPUs that the process may run on.
  bool is_spinning = false;    // Whether it busy-polls CPUs of its own.
  std::filesystem::path log_file;
};

// The processes of a development cluster on this machine. All state is in the cluster's directory,
// so any number of threads and processes may operate on it. Every method blocks, and throws Error.
//
// `name` is a ProcessStatus::name, or a node's number such as "3". An operation whose result
// already holds does nothing.
class Cluster {
 public:
  // `directory` must have been set up by `keel dev up`.
  explicit Cluster(const std::filesystem::path& directory);

  std::filesystem::path get_client_config_path() const;
  std::vector<ProcessStatus> list_processes() const;

  // Sends SIGKILL and waits for the exit.
  void kill_process(std::string_view name) const;
  // Send SIGSTOP and SIGCONT.
  void pause_process(std::string_view name) const;
  void resume_process(std::string_view name) const;
  // Starts a stopped process and waits until it accepts connections.
  void start_process(std::string_view name) const;
  // Deletes the stores of a stopped node.
  void wipe_node(std::string_view name) const;

 private:
  std::filesystem::path directory_;
};

}  // namespace keel::dev
