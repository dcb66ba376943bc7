#pragma once

#include <thread>

#include "control_plane/controller/database/database.h"
#include "control_plane/controller/logic/metering/usage_queue.h"

namespace keel::controller {

// The thread that writes the changes of a UsageQueue to etcd, in at most one transaction a second.
class UsageWriter {
 public:
  // The arguments must outlive this object.
  UsageWriter(Database& database, UsageQueue& queue);

 private:
  std::jthread thread_;
};

}  // namespace keel::controller
