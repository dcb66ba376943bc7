#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "control_plane/api/access.h"
#include "control_plane/controller/logic/access/attempts.h"

namespace keel::controller {

using Query = std::multimap<std::string, std::string>;

// A request whose token has one of the route's roles.
struct ApiRequest {
  const std::string& body;
  const Query& query;
  const api::TokenInfo& token;
  std::string tenant;  // The one whose volumes the request names.
  // The handler may store the name or the identifier of the request's object, whichever it lacks.
  std::string& audit_object;
  // Keeps a short response from being sent until the returned function is called, on any thread.
  std::function<std::function<void()>()> hold_response;
  TimePoint deadline = TimePoint::max();  // See check_request_deadline.
  std::optional<Attempt> attempt;
  TimePoint start_time = BootClock::now();
};

struct Route {
  enum class Method : std::uint8_t { kGet, kPost, kDelete };

  Method method;
  std::string path;
  // Returns the JSON body of the response, or throws Error. Many threads call it at once.
  std::function<std::string(const ApiRequest&)> handle_request;
  // A request's share of CallerLimiter::kTotalCost. A route with a cost of zero is never refused as
  // busy.
  unsigned cost = 1;
  std::vector<api::Role> roles{api::Role::kAdmin};  // A token needs one of them.

  // Routes without a cost carry the periodic reports of nodes and holders.
  bool is_audited() const { return method != Method::kGet && cost > 0; }
};

inline std::vector<api::Role> get_all_roles() {
  using enum api::Role;
  return {kAdmin, kHost, kNode, kTenant};
}

inline constexpr unsigned kDefaultCost = 1;
// Route::cost of a request that takes milliseconds of CPU time,
inline constexpr unsigned kListingCost = 32;
// and of those that nodes and holders pace themselves, whose loss would start repairs.
inline constexpr unsigned kExemptCost = 0;

std::string get_parameter(const Query& query, const std::string& name,
                          const std::string& fallback = "");
inline std::string get_parameter(const ApiRequest& request, const std::string& name,
                                 const std::string& fallback = "") {
  return get_parameter(request.query, name, fallback);
}

// Both throw Error with kInvalidArgument.
std::uint64_t get_integer_parameter(const ApiRequest& request, const std::string& name,
                                    std::uint64_t maximum);
VolumeId get_volume_id_parameter(const ApiRequest& request);

// Returns the tenant of a request. Throws Error with kPermissionDenied if `token` has none of the
// route's roles, or belongs to another tenant than the one that `query` names.
std::string authorize_request(const Route& route, const api::TokenInfo& token, const Query& query);

}  // namespace keel::controller
