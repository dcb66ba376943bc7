#include "front_ends/agent/client_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>
#include <optional>

#include "common/config/files.h"
#include "keel/status.h"

namespace keel::agent {
namespace {

struct ProcessStatus {
  pid_t parent_id = 0;
  std::string start_time;
};

std::string read_boot_id() { return config::read_secret_file("/proc/sys/kernel/random/boot_id"); }

// The service's ProtectProc=invisible hides the processes of other users.
bool is_hidden(pid_t process_id) {
  return process_id == 0 || (access(fmt::format("/proc/{}/stat", process_id).c_str(), R_OK) != 0 &&
                             (kill(process_id, 0) == 0 || errno == EPERM));
}

// Returns nothing if the process has exited, and throws Error if its status is unreadable, as at
// the limit of descriptors. See proc_pid_stat(5).
std::optional<ProcessStatus> read_process_status(pid_t process_id) try {
  constexpr std::size_t kStartTimeIndex = 19;
  if (is_hidden(process_id)) return ProcessStatus{.start_time = read_boot_id()};
  const std::string text = config::read_text_file(fmt::format("/proc/{}/stat", process_id));
  const std::vector<std::string> fields =
      absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty{});
  ProcessStatus status;
  if (fields.size() <= kStartTimeIndex || fields[0] == "Z" ||
      !absl::SimpleAtoi(fields[1], &status.parent_id)) {
    return std::nullopt;
  }
  status.start_time = fmt::format("{}:{}", fields[kStartTimeIndex], read_boot_id());
  return status;
} catch (const Error&) {
  if (process_id == 0 || kill(process_id, 0) == 0 || errno == EPERM) throw;
  return std::nullopt;
}

// Returns the socket's path and the peer if `descriptor` is an open connection that was accepted.
std::optional<std::pair<std::string, pid_t>> find_peer(int descriptor) {
  sockaddr_un address{};
  socklen_t address_bytes = sizeof(address);
  ucred peer{};
  socklen_t peer_bytes = sizeof(peer);
  int is_listener = 0;
  socklen_t flag_bytes = sizeof(is_listener);
  pollfd hangup{.fd = descriptor};
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &address_bytes) != 0 ||
      address.sun_family != AF_UNIX || address.sun_path[0] == '\0' ||
      getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &is_listener, &flag_bytes) != 0 ||
      is_listener != 0 || poll(&hangup, 1, 0) != 0 ||
      getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &peer, &peer_bytes) != 0) {
    return std::nullopt;
  }
  return std::pair{
      std::string{address.sun_path, strnlen(address.sun_path, sizeof(address.sun_path))}, peer.pid};
}

}  // namespace

bool ClientProcess::is_running() const try {
  const std::optional<ProcessStatus> status = read_process_status(process_id);
  return status && status->start_time == start_time;
} catch (const Error&) {
  return true;
}

std::optional<ClientProcess> find_client_process(pid_t process_id) {
  const auto status = process_id == getpid() ? std::nullopt : read_process_status(process_id);
  return status ? std::optional{ClientProcess{process_id, status->start_time}} : std::nullopt;
}

std::vector<pid_t> list_ancestor_ids() {
  std::vector<pid_t> ids;
  try {
    for (pid_t id = getpid(); id > 0;
         id = read_process_status(id).value_or(ProcessStatus{}).parent_id)
      ids.push_back(id);
  } catch (const Error&) {
    return ids;
  }
  return ids;
}

// It only inspects descriptors, so it does no harm if another thread closes or reuses one.
std::optional<ClientsByPath> list_client_processes() try {
  ClientsByPath processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const auto peer = find_peer(std::stoi(entry.path().filename()));
    if (const auto process = peer ? find_client_process(peer->second) : std::nullopt)
      processes[peer->first].push_back(*process);
  }
  return processes;
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace keel::agent
