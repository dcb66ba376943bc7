#include "tools/dev/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>

#include "common/config/files.h"
#include "common/reactor/thread.h"
#include "keel/status.h"

namespace keel::dev {
namespace {

// Field numbers of /proc/<pid>/stat, from proc(5).
constexpr std::size_t kStateField = 3;
constexpr std::size_t kStartTimeField = 22;

// Returns an empty string if the process does not exist.
std::string read_stat_field(int pid, std::size_t field_number) {
  std::string line;
  std::getline(std::ifstream{fmt::format("/proc/{}/stat", pid)}, line);
  // The second field is the program's name in parentheses, and may contain anything.
  const std::size_t name_end = line.rfind(") ");
  if (name_end == std::string::npos) return {};
  const std::vector<std::string> fields = absl::StrSplit(line.substr(name_end + 2), ' ');
  return fields.at(field_number - kStateField);
}

std::string read_identity(int pid) {
  return fmt::format("{} {} {}", pid, read_stat_field(pid, kStartTimeField),
                     config::read_text_file("/proc/sys/kernel/random/boot_id"));
}

// Unlike fork, posix_spawn does not write-protect the caller's memory, which would stall the load
// threads of a benchmark that restarts a node.
int spawn_detached(const Command& command) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };

  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, command.log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, command.working_directory.c_str());

  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> arguments(command.arguments.size() + 1);
  std::ranges::transform(command.arguments, arguments.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  int pid = 0;
  const int error_number =
      posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  if (error_number == ENOENT) {
    throw Error(StatusCode::kNotFound,
                fmt::format("cannot run {}: it is not installed", command.arguments[0]));
  }
  if (error_number != 0) reactor::throw_system_error("run", command.arguments[0], error_number);
  return pid;
}

}  // namespace

Process::Process(int pid) : pid_(pid), pidfd_(syscall(SYS_pidfd_open, pid, 0)) {
  // ENOENT and EINVAL mean that the number now belongs to a thread.
  if (!pidfd_.is_valid() && errno != ESRCH && errno != ENOENT && errno != EINVAL) {
    reactor::throw_system_error("open process", std::to_string(pid));
  }
}

Process Process::spawn(const Command& command) {
  // The child inherits the CPUs of the thread that starts it.
  auto pid = std::async(std::launch::async, [&command] {
    reactor::set_allowed_cpus(command.cpus);
    return spawn_detached(command);
  });
  return Process{pid.get()};
}

std::optional<Process> Process::find(const std::filesystem::path& pid_file) {
  if (!std::filesystem::exists(pid_file)) return std::nullopt;
  const std::string identity = config::read_text_file(pid_file);
  // The identity is compared after the pidfd is open, so it is the identity of that process.
  Process process{std::atoi(identity.c_str())};
  if (process.wait_for_exit(0s) || read_identity(process.pid_) != identity) return std::nullopt;
  return process;
}

void Process::save_pid_file(const std::filesystem::path& pid_file) const {
  config::write_private_file(pid_file, read_identity(pid_));
}

bool Process::is_paused() const { return read_stat_field(pid_, kStateField) == "T"; }

void Process::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, pidfd_.get(), signal_number, nullptr, 0) != 0 &&
      errno != ESRCH) {
    reactor::throw_system_error("signal process", std::to_string(pid_));
  }
}

bool Process::wait_for_exit(Duration timeout) const {
  if (!pidfd_.is_valid()) return true;
  pollfd request{.fd = pidfd_.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(poll(&request, 1, std::max(timeout, Duration{}) / 1ms)) > 0;
}

bool Process::wait_for_success() const {
  int status = 0;
  return TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0)) == pid_ && status == 0;
}

}  // namespace keel::dev
