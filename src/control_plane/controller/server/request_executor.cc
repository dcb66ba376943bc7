#include "control_plane/controller/server/request_executor.h"

#include <fmt/format.h>

#include "common/logging/log.h"
#include "control_plane/controller/logic/access/tokens.h"
#include "control_plane/controller/logic/restore/stored_effects.h"
#include "control_plane/controller/server/request_headers.h"

namespace keel::controller {
namespace {

// Above the default heartbeat_interval, and below the attempt_timeout of ControlClient.
constexpr Duration kEffectTimeout = 2s;

}  // namespace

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
  scoped.may_know_other_tenants = request.token.has_role(api::Role::kAdmin);
  return scoped;
}

void check_token(Database& database, const ApiRequest& request) {
  database.read_recent_state([&](const Context& context) { scope_context(context, request); });
}

std::vector<Route> add_tombstones(Database& database, std::vector<Route> routes) {
  for (Route& route : routes) {
    route.handle_request = [&database, handle_request = std::move(route.handle_request)](
                               const ApiRequest& request) {
      if (request.attempt && request.attempt->number > 1) {
        database.execute_write(
            [&](const Context& context) { return plan_tombstone(context.state, *request.attempt); },
            {});
      }
      return handle_request(request);
    };
  }
  return routes;
}

std::string RequestExecutor::execute_plan(const ApiRequest& request, const Database::Planner& plan,
                                          const Database::Reader& read, Execution execution) {
  (database_.*execution)(
      [&](const Context& context) {
        Transaction transaction = plan ? plan(scope_context(context, request)) : Transaction{};
        if (transaction.empty()) return transaction;
        check_request_deadline(request.deadline);
        if (request.attempt) add_attempt_condition(context.state, *request.attempt, transaction);
        return transaction;
      },
      [&](const Context& context) {
        if (read) read(scope_context(context, request));
      });
  return "{}";
}

void RequestExecutor::wait_until_effects_stored(const ApiRequest& request) {
  EffectLog& effect_log = database_.get_effect_log();
  effect_log.wait_until_durable();
  const Revision revision = effect_log.get_confirmed_revision();
  const auto is_stored = [&](const Context& context) {
    return is_effect_stored(context, revision);
  };
  if (database_.wait_for_state(is_stored, request.start_time + kEffectTimeout)) return;
  logging::log_warning(
      "a change is confirmed before nodes of two failure domains have stored its revision, so a "
      "restore may not notice logs that lack it",
      {{"effect_revision", revision}});
}

}  // namespace keel::controller
