#include "front_ends/agent/caller_verifier.h"

#include <fmt/format.h>

#include "common/config/files.h"

namespace keel::agent {
namespace {

// The error must arrive within AgentClient's timeout for a listing.
constexpr Duration kUrgentTimeout = 1500ms;

void check_host_role(const api::TokenInfo& token, const std::string& host_name) {
  if (token.host_name && token.host_name != host_name) {
    throw Error(StatusCode::kPermissionDenied,
                fmt::format("token \"{}\" is limited to another host, \"{}\"; this agent is \"{}\"",
                            token.name, *token.host_name, host_name));
  }
  if (token.has_role(api::Role::kHost)) return;
  throw Error(
      StatusCode::kPermissionDenied,
      fmt::format("the agent needs a token with the role host, but token \"{}\" has the role {}",
                  token.name, api::format_roles(token.roles, " and ")));
}

}  // namespace

CallerVerifier::CallerVerifier(const config::ClientConfig& controller_access, std::string host_name)
    : controller_access_(controller_access),
      host_name_(std::move(host_name)),
      own_sha256_(security::compute_sha256(controller_access.token)) {}

void CallerVerifier::verify_token(const std::string& token, bool is_urgent) {
  if (!config::is_valid_secret(token))
    throw Error(StatusCode::kPermissionDenied, "the request has no bearer token; send a host's");
  const security::Sha256 sha256 = security::compute_sha256(token);
  if (sha256 == own_sha256_) return;

  if (const auto client = find_client(sha256)) {
    try {
      return check_host_role(client->get_own_token(), host_name_);
    } catch (const Error& error) {
      if (error.get_code() == StatusCode::kUnavailable) return;
      const std::scoped_lock lock(mutex_);
      clients_.erase(sha256);
      throw;
    }
  }
  api::ControlClientOptions options = api::make_client_options(controller_access_);
  options.token = token;
  api::ControlClientOptions first_options = options;
  if (is_urgent) {
    first_options.retry_timeout = 0s;
    first_options.attempt_timeout = kUrgentTimeout;
  }
  check_host_role(api::ControlClient{first_options}.get_own_token(), host_name_);
  options.retry_timeout = 0s;
  const std::scoped_lock lock(mutex_);
  clients_[sha256] = std::make_shared<api::ControlClient>(options);
}

std::shared_ptr<api::ControlClient> CallerVerifier::find_client(const security::Sha256& sha256) {
  const std::scoped_lock lock(mutex_);
  const auto entry = clients_.find(sha256);
  return entry == clients_.end() ? nullptr : entry->second;
}

}  // namespace keel::agent
