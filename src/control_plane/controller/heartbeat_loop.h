#pragma once

#include <thread>

#include "control_plane/controller/database/database.h"
#include "control_plane/controller/server/audit_log.h"

namespace keel::controller {

// The thread that probes etcd's members, and writes this controller's ControllerHeartbeat. During a
// restore, it also reports where the controller's own logs end.
class HeartbeatLoop {
 public:
  // `database` must outlive this object.
  HeartbeatLoop(Database& database, AuditLog& audit_log, std::string name);

 private:
  std::jthread thread_;
};

}  // namespace keel::controller
