#pragma once

#include <vector>

#include "control_plane/controller/server/request_executor.h"

namespace keel::controller {

// The requests under /v1/restore.
class RestoreApi : private RequestExecutor {
 public:
  explicit RestoreApi(Database& database) : RequestExecutor(database) {}

  // Returns `routes` and its own. Those that change volumes answer kUnavailable during a restore,
  // whose records would justify neither a change nor a final refusal.
  std::vector<Route> add_routes(std::vector<Route> routes);

 private:
  std::string finish_restore(const ApiRequest& request);
};

}  // namespace keel::controller
