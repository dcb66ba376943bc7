#pragma once

#include <vector>

#include "control_plane/controller/server/request_executor.h"

namespace keel::controller {

// Reads kAllTenantsParameter. Throws Error if it is invalid, or needs another role.
api::TenantScope parse_scope(const ApiRequest& request);

// The requests that list the volumes or the usage of one tenant, or of all.
class ListingApi : private RequestExecutor {
 public:
  explicit ListingApi(Database& database) : RequestExecutor(database) {}

  std::vector<Route> get_routes();
};

}  // namespace keel::controller
