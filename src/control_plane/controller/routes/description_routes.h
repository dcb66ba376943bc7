#pragma once

#include <vector>

#include "control_plane/controller/database/database.h"
#include "control_plane/controller/server/route.h"

namespace keel::controller {

// Returns `routes` and two more: the OpenAPI document, and the list of all these routes.
std::vector<Route> add_description_routes(Database& database, std::vector<Route> routes);

}  // namespace keel::controller
