#pragma once

#include "control_plane/api/json.h"
#include "control_plane/controller/database/database.h"
#include "control_plane/controller/server/route.h"

namespace keel::controller {

// How long a creation waits for the backup. It is below the attempt_timeout of ControlClient.
inline constexpr Duration kBackupTimeout = 2s;

// Decodes a request whose request_id is optional. One without it is not safe to retry.
template <typename Request>
Request decode_identified_request(const ApiRequest& request) {
  auto decoded = api::decode_json<Request>(request.body);
  if (!decoded.request_id) decoded.request_id = security::generate_random_hex(8);
  return decoded;
}

// Returns `context` for the request's tenant. Throws Error if the tenant does not exist, or if the
// request's token is revoked in this state, which is more recent than the one that authenticated
// it.
Context scope_context(const Context& context, const ApiRequest& request);

// A route that reads no record must call this, because the cache that authenticated the request may
// be of any age. Throws Error as scope_context does, and with kUnavailable without etcd.
void check_token(Database& database, const ApiRequest& request);

// Returns `routes`, which then end a command's earlier attempts before they handle a repetition.
// `database` must outlive them.
std::vector<Route> add_tombstones(Database& database, std::vector<Route> routes);

// The base of classes that serve routes. It runs their plans and replies with scope_context.
class RequestExecutor {
 protected:
  using Execution = decltype(&Database::execute_request);

  // `database` must outlive this object, which must outlive its routes.
  explicit RequestExecutor(Database& database) : database_(database) {}

  // Returns the JSON form of build_reply(context), after `plan` has nothing left to commit.
  std::string execute_request(const ApiRequest& request, const Database::Planner& plan,
                              const auto& build_reply,
                              Execution execution = &Database::execute_request) {
    std::invoke_result_t<decltype(build_reply), const Context&> reply;
    execute_plan(
        request, plan, [&](const Context& context) { reply = build_reply(context); }, execution);
    return api::encode_json(reply);
  }
  // Returns an empty JSON object.
  std::string execute_plan(const ApiRequest& request, const Database::Planner& plan,
                           const Database::Reader& read = {},
                           Execution execution = &Database::execute_request);
  // Follows the commit of a change whose unnoticed loss in a restore would be unsafe. Returns once
  // is_effect_stored holds, and at most 2 s after the request's start_time.
  void wait_until_effects_stored(const ApiRequest& request);

  Database& database_;
};

}  // namespace keel::controller
