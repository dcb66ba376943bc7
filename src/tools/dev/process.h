#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/reactor/file_descriptor.h"

namespace keel::dev {

struct Command {
  std::vector<std::string> arguments;  // The first is the program, which is searched in PATH.
  std::filesystem::path working_directory;
  std::filesystem::path log_file;  // Standard output and standard error are appended to it.
  std::vector<unsigned> cpus;
};

// A handle of one process. It holds a pidfd, so it never signals another process that has reused
// the pid. Methods throw Error.
class Process {
 public:
  // Starts `command` in a session of its own, with none of the caller's descriptors.
  static Process spawn(const Command& command);
  // Returns the process that saved `pid_file`, unless it has exited.
  static std::optional<Process> find(const std::filesystem::path& pid_file);

  // Records the pid, the start time and the boot, which together are never reused.
  void save_pid_file(const std::filesystem::path& pid_file) const;

  int get_pid() const { return pid_; }
  bool is_paused() const;
  // Does nothing if the process has exited.
  void send_signal(int signal_number) const;
  // Returns whether all of its threads exited within `timeout`, which also closes its files.
  bool wait_for_exit(Duration timeout) const;
  // Waits for a process from spawn(), and returns whether its exit code is zero.
  bool wait_for_success() const;

 private:
  explicit Process(int pid);

  int pid_;
  reactor::FileDescriptor pidfd_;
};

}  // namespace keel::dev
