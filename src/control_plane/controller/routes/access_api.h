#pragma once

#include <vector>

#include "control_plane/controller/server/authenticator.h"
#include "control_plane/controller/server/request_executor.h"

namespace keel::controller {

// The requests about tokens, tenants and cluster keys.
class AccessApi : RequestExecutor {
 public:
  // The arguments must outlive this object.
  AccessApi(Database& database, Authenticator& authenticator)
      : RequestExecutor(database), authenticator_(authenticator) {}

  std::vector<Route> get_routes();

 private:
  using TenantPlanner = Transaction (*)(const Context&, const api::TenantRequest&);

  std::string create_token(const ApiRequest& request);
  std::string show_tokens(const ApiRequest& request);
  std::string show_own_token(const ApiRequest& request);
  std::string revoke_token(const ApiRequest& request);
  std::string change_tenant(TenantPlanner plan, const ApiRequest& request);
  std::string show_tenant(const ApiRequest& request);
  std::string delete_tenant(const ApiRequest& request);
  std::string change_assignment(bool is_assigned, const ApiRequest& request);
  std::string remove_controller(const ApiRequest& request);
  std::string rotate_cluster_key(const ApiRequest& request);

  Authenticator& authenticator_;
};

}  // namespace keel::controller
