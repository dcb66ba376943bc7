#include "control_plane/controller/routes/description_routes.h"

#include <array>
#include <nlohmann/json.hpp>

#include "control_plane/api/openapi.h"
#include "control_plane/api/protocol.h"

namespace keel::controller {
namespace {

auto make_constant_handler(std::string body) {
  return [body = std::move(body)](const ApiRequest&) { return body; };
}

std::string format_route_list(const std::vector<Route>& routes) {
  constexpr std::array kMethodNames{"get", "post", "delete"};
  nlohmann::json paths;
  for (const Route& route : routes)
    paths[route.path].push_back(kMethodNames.at(to_integer(route.method)));
  return paths.dump();
}

}  // namespace

std::vector<Route> add_description_routes(std::vector<Route> routes) {
  routes.push_back({Route::Method::kGet, api::kOpenApiPath,
                    make_constant_handler(api::format_openapi_document()), kDefaultCost,
                    get_all_roles()});
  routes.push_back({Route::Method::kGet, api::kRoutesPath, {}, kDefaultCost, get_all_roles()});
  routes.back().handle_request = make_constant_handler(format_route_list(routes));
  return routes;
}

}  // namespace keel::controller
