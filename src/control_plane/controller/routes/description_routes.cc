#include "control_plane/controller/routes/description_routes.h"

#include <array>
#include <nlohmann/json.hpp>

#include "control_plane/api/openapi.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/server/request_executor.h"

namespace keel::controller {
namespace {

auto make_constant_handler(Database& database, std::string body) {
  return [&database, body = std::move(body)](const ApiRequest& request) {
    check_token(database, request);
    return body;
  };
}

std::string format_route_list(const std::vector<Route>& routes) {
  constexpr std::array kMethodNames{"get", "post", "delete"};
  nlohmann::json paths;
  for (const Route& route : routes)
    paths[route.path].push_back(kMethodNames.at(to_integer(route.method)));
  return paths.dump();
}

}  // namespace

std::vector<Route> add_description_routes(Database& database, std::vector<Route> routes) {
  routes.push_back({Route::Method::kGet, api::kOpenApiPath,
                    make_constant_handler(database, api::format_openapi_document()), kDefaultCost,
                    get_all_roles()});
  routes.push_back({Route::Method::kGet, api::kRoutesPath, {}, kDefaultCost, get_all_roles()});
  routes.back().handle_request = make_constant_handler(database, format_route_list(routes));
  return routes;
}

}  // namespace keel::controller
