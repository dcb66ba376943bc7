#include "control_plane/controller/routes/restore_api.h"

#include "control_plane/api/protocol.h"
#include "control_plane/controller/logic/restore/log_end.h"
#include "control_plane/controller/logic/restore/restore.h"

namespace keel::controller {
namespace {

// For a controller that has just started. It is below the attempt_timeout of ControlClient.
constexpr Duration kLogEndTimeout = 1500ms;

bool is_served_during_restore(const Route& route) {
  using namespace api;
  constexpr auto kPaths =
      std::to_array<std::string_view>({kFinishRestorePath, kRemovePath, kTokensPath, kRevokePath});
  return !route.is_audited() || std::ranges::count(kPaths, route.path) > 0;
}

}  // namespace

std::string RestoreApi::finish_restore(const ApiRequest& request) {
  database_.wait_for_state([](const Context& context) { return has_all_log_ends(context.state); },
                           request.start_time + kLogEndTimeout);
  return execute_plan(request, [&](const Context& context) {
    if (get_parameter(request, "without_offline_shards") != "true")
      check_offline_shards(context.state);
    if (get_parameter(request, "allow_incomplete_logs") != "true") {
      check_log_end(context.state);
      check_replayed_rollbacks(context.state);
    }
    return plan_restore_confirmation(context);
  });
}

std::vector<Route> RestoreApi::add_routes(std::vector<Route> routes) {
  routes.push_back({Route::Method::kPost, api::kFinishRestorePath,
                    std::bind_front(&RestoreApi::finish_restore, this)});
  routes.push_back({Route::Method::kDelete, api::kOrphansPath, [this](const ApiRequest& request) {
                      return execute_plan(request, plan_orphan_deletion);
                    }});
  for (Route& route : routes) {
    if (is_served_during_restore(route)) continue;
    route.handle_request = [this, handle_request =
                                      std::move(route.handle_request)](const ApiRequest& request) {
      // No controller runs when a restore starts, so no cache is from before it.
      database_.read_cached_state(check_not_restoring);
      return handle_request(request);
    };
  }
  return routes;
}

}  // namespace keel::controller
