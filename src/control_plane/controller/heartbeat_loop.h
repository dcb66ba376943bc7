#pragma once

#include <thread>

#include "control_plane/controller/database/database.h"

namespace keel::controller {

// The thread that probes etcd's members, and writes this controller's ControllerHeartbeat.
class HeartbeatLoop {
 public:
  // `database` must outlive this object.
  HeartbeatLoop(Database& database, std::string name);

 private:
  std::jthread thread_;
};

}  // namespace keel::controller
