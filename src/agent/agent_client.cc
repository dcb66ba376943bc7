#include "agent/agent_client.h"

#include <fmt/core.h>
#include <httplib.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "agent/control_routes.h"
#include "base/time.h"
#include "control/snapshot.h"
#include "control/volume.h"
#include "keel/status.h"

namespace keel::agent {
namespace {

// Longer than any operation of the agent, which has timeouts of its own with better messages.
constexpr auto kReplyTimeout = 3min;

constexpr std::array<std::string_view, 3> kStateNames{"attaching", "attached", "fenced"};

AttachmentState parse_state(std::string_view name) {
  const auto* position = std::ranges::find(kStateNames, name);
  if (position == kStateNames.end()) {
    throw Error(StatusCode::kInternal,
                fmt::format("the agent reports the unknown state \"{}\"; upgrade keel", name));
  }
  return static_cast<AttachmentState>(position - kStateNames.begin());
}

}  // namespace

AgentClient::AgentClient(std::filesystem::path control_socket, const config::ClientConfig& caller)
    : control_socket_(std::move(control_socket)),
      token_(caller.token),
      tenant_(caller.tenant.empty() ? control::kDefaultTenant : caller.tenant) {}

nlohmann::json AgentClient::call_agent(const char* route, const nlohmann::json& body) const {
  httplib::Client client(control_socket_, /*port=*/80);
  client.set_bearer_token_auth(token_);
  client.set_address_family(AF_UNIX);
  client.set_default_headers({{"Host", "localhost"}});
  client.set_read_timeout(kReplyTimeout);
  const httplib::Result result =
      body.is_null() ? client.Get(route) : client.Post(route, body.dump(), kJsonContentType);
  if (!result) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("no agent answers on {} ({} error); start it with `keel agent run`, "
                            "and check agent_socket and its permissions",
                            control_socket_.native(), httplib::to_string(result.error())));
  }
  auto reply = nlohmann::json::parse(result->body, nullptr, /*allow_exceptions=*/false);
  if (result->status == 200 && !reply.is_discarded()) return reply;
  if (reply.contains("code") && reply.contains("message")) {
    throw Error(reply["code"].get<StatusCode>(), reply["message"].get<std::string>());
  }
  throw Error(StatusCode::kInternal,
              fmt::format("{} answered {} with HTTP status {} and an unexpected body; check that "
                          "it is an agent's control socket",
                          control_socket_.native(), route, result->status));
}

std::string_view to_string(AttachmentState state) {
  return kStateNames.at(static_cast<std::size_t>(state));
}

void to_json(nlohmann::json& json, const AttachmentInfo& info) {
  json = {{"volume_name", info.volume_name},
          {"tenant", info.tenant},
          {"uri", info.uri},
          {"size_bytes", info.size_bytes},
          {"state", to_string(info.state)},
          {"core_index", info.core_index},
          {"connection_count", info.connection_count},
          {"failover_count", info.failover_count}};
}

void from_json(const nlohmann::json& json, AttachmentInfo& info) {
  json.at("volume_name").get_to(info.volume_name);
  json.at("tenant").get_to(info.tenant);
  json.at("uri").get_to(info.uri);
  json.at("size_bytes").get_to(info.size_bytes);
  info.state = parse_state(json.at("state").get<std::string>());
  json.at("core_index").get_to(info.core_index);
  json.at("connection_count").get_to(info.connection_count);
  json.at("failover_count").get_to(info.failover_count);
}

nlohmann::json AgentClient::make_selector(const std::string& volume_name) const {
  control::validate_attachment_name(volume_name);
  control::validate_name("tenant name", tenant_);
  return {{"volume_name", volume_name}, {"tenant", tenant_}};
}

AttachmentInfo AgentClient::attach_volume(const std::string& volume_name, bool force) const {
  nlohmann::json body = make_selector(volume_name);
  body["force"] = force;
  return call_agent(kAttachRoute, body);
}

AttachmentInfo AgentClient::export_over_tcp(const std::string& volume_name) const {
  return call_agent(kTcpExportRoute, make_selector(volume_name));
}

void AgentClient::detach_volume(const std::string& volume_name, bool force) const {
  nlohmann::json body = make_selector(volume_name);
  body["force"] = force;
  call_agent(kDetachRoute, body);
}

std::vector<AttachmentInfo> AgentClient::list_attachments() const {
  return call_agent(kAttachmentsRoute, nullptr);
}

}  // namespace keel::agent
