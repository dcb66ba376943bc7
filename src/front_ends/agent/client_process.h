#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace keel::agent {

// A process of this host. No later process is equal to it, also after a reboot.
struct ClientProcess {
  pid_t process_id = 0;
  std::string start_time;  // With the identifier of the boot.

  bool is_running() const;
  // Returns whether it is the process `descendant_id`, or one of its ancestors.
  bool has_descendant(pid_t descendant_id) const;
};

// Returns the other processes that are connected to this one at `socket_path`. It omits those
// outside this PID namespace.
std::vector<ClientProcess> list_client_processes(const std::filesystem::path& socket_path);

}  // namespace keel::agent
