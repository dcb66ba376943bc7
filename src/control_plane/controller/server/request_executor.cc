#include "control_plane/controller/server/request_executor.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/access/tokens.h"

namespace keel::controller {

Context scope_context(const Context& context, const ApiRequest& request) {
  if (is_revoked(context.state, request.token.sha256)) {
    throw Error(StatusCode::kPermissionDenied,
                fmt::format("token \"{}\" is revoked", request.token.name));
  }
  context.state.get_tenant(request.tenant);
  Context scoped = context.with_tenant(request.tenant);
  scoped.may_override_rates = !request.token.tenant || context.policy.tenants_override_rates;
  scoped.host_name = request.token.host_name;
  scoped.sees_attached_volumes = request.token.has_implied_host;
  return scoped;
}

void check_token(Database& database, const ApiRequest& request) {
  database.read_recent_state([&](const Context& context) { scope_context(context, request); });
}

std::string RequestExecutor::execute_plan(const ApiRequest& request, const Database::Planner& plan,
                                          const Database::Reader& read, Execution execution) {
  (database_.*execution)(
      [&](const Context& context) {
        return plan ? plan(scope_context(context, request)) : Transaction{};
      },
      [&](const Context& context) {
        if (read) read(scope_context(context, request));
      });
  return "{}";
}

}  // namespace keel::controller
