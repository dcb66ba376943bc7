#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace keel::agent {

// A process of this host. No later process is equal to it, also after a reboot, unless /proc hides
// it from the agent. Its start_time then only identifies the boot.
struct ClientProcess {
  pid_t process_id = 0;    // Zero outside this PID namespace. It then runs until a reboot.
  std::string start_time;  // With the identifier of the boot.

  auto operator<=>(const ClientProcess&) const = default;

  // Also true if /proc is unreadable.
  bool is_running() const;
};

// Returns nothing for a process that has exited, and for this one: it only connects as a relay for
// TCP, whose key ends with the attachment. Throws Error if /proc is unreadable.
std::optional<ClientProcess> find_client_process(pid_t process_id);

// Returns the identifiers of this process and of its ancestors, up to the first hidden one.
std::vector<pid_t> list_ancestor_ids();

using ClientsByPath = std::map<std::filesystem::path, std::vector<ClientProcess>>;

// Returns the other processes that are connected to this one, by the path of the Unix socket.
// Returns nothing if /proc is unreadable.
std::optional<ClientsByPath> list_client_processes();

}  // namespace keel::agent
