#include "front_ends/agent/agent_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "control_plane/api/snapshot.h"
#include "control_plane/api/volume.h"
#include "control_plane/http/client_connection.h"
#include "front_ends/agent/client_process.h"
#include "front_ends/agent/control_routes.h"
#include "keel/status.h"

namespace keel::agent {
namespace {

constexpr std::array<std::string_view, 4> kStateNames{"attaching", "attached", "fenced", "standby"};

AttachmentState parse_state(std::string_view name) {
  const auto* position = std::ranges::find(kStateNames, name);
  if (position == kStateNames.end()) {
    throw Error(StatusCode::kInternal,
                fmt::format("the agent reports the unknown state \"{}\"; upgrade keel", name));
  }
  return static_cast<AttachmentState>(position - kStateNames.begin());
}

http::Response send_request(const std::filesystem::path& control_socket,
                            const http::Request& request) try {
  // A listing waits for no node, and only briefly for a controller.
  constexpr Duration kListingTimeout = 10s;
  const Duration timeout = request.method == "GET" ? kListingTimeout : Duration{kReplyTimeout};
  return http::ClientConnection{{.socket_path = control_socket, .timeout = timeout}}.send_request(
      request);
} catch (const Error& error) {
  throw NoAgentError(
      StatusCode::kUnavailable,
      fmt::format("no agent answers on {} ({}); start it with `keel agent run`, and check "
                  "agent_socket and its permissions",
                  control_socket.native(), error.what()));
}

}  // namespace

AgentClient::AgentClient(std::filesystem::path control_socket, const config::ClientConfig& caller)
    : control_socket_(std::move(control_socket)),
      token_(caller.token),
      tenant_(caller.tenant.empty() ? api::kDefaultTenant : caller.tenant) {}

nlohmann::json AgentClient::call_agent(const char* route, const nlohmann::json& body) const {
  http::Request request{.method = body.is_null() ? "GET" : "POST",
                        .path = route,
                        .headers = {{"Authorization", "Bearer " + token_}}};
  if (!body.is_null()) request.body = body.dump();
  const http::Response response = send_request(control_socket_, request);
  auto reply = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (response.status == 200 && !reply.is_discarded()) return reply;
  if (reply.contains("code") && reply.contains("message")) {
    throw Error(reply["code"].get<StatusCode>(), reply["message"].get<std::string>());
  }
  throw Error(StatusCode::kInternal,
              fmt::format("{} answered {} with HTTP status {} and an unexpected body; check that "
                          "it is an agent's control socket",
                          control_socket_.native(), route, response.status));
}

std::string_view to_string(AttachmentState state) {
  return kStateNames.at(static_cast<std::size_t>(state));
}

void to_json(nlohmann::json& json, const AttachmentInfo& info) {
  json = {{"volume_name", info.volume_name},
          {"tenant", info.tenant},
          {"uri", info.uri},
          {"read_only_uri", info.read_only_uri},
          {"serial_number", info.serial_number},
          {"size_bytes", info.size_bytes},
          {"is_read_only", info.is_read_only},
          {"state", to_string(info.state)},
          {"core_index", info.core_index},
          {"connection_count", info.connection_count},
          {"failover_count", info.failover_count},
          {"has_stale_memory", info.has_stale_memory},
          {"is_modified", info.is_modified}};
}

void from_json(const nlohmann::json& json, AttachmentInfo& info) {
  json.at("volume_name").get_to(info.volume_name);
  json.at("tenant").get_to(info.tenant);
  json.at("uri").get_to(info.uri);
  json.at("read_only_uri").get_to(info.read_only_uri);
  info.serial_number = json.value("serial_number", "");
  json.at("size_bytes").get_to(info.size_bytes);
  info.is_read_only = json.value("is_read_only", false);
  info.state = parse_state(json.at("state").get<std::string>());
  json.at("core_index").get_to(info.core_index);
  json.at("connection_count").get_to(info.connection_count);
  json.at("failover_count").get_to(info.failover_count);
  info.has_stale_memory = json.at("has_stale_memory");
  info.is_modified = json.at("is_modified");
}

nlohmann::json AgentClient::make_selector(const std::string& volume_name) const {
  api::validate_attachment_name(volume_name);
  api::validate_name("tenant name", tenant_);
  return {{"volume_name", volume_name}, {"tenant", tenant_}};
}

AttachmentInfo AgentClient::attach_volume(const std::string& volume_name,
                                          const AttachOptions& options) const {
  nlohmann::json body = make_selector(volume_name);
  body["force"] = options.is_forced;
  body["standby"] = options.is_standby;
  body["allow_reconnect"] = options.allows_reconnect;
  body["allow_stale_memory"] = options.allows_stale_memory;
  body["caller_process_ids"] = list_ancestor_ids();
  body["vhost"] = options.protocol == Protocol::kVhost;
  body["nvme"] = options.protocol == Protocol::kNvme;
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

std::optional<AttachmentInfo> AgentClient::find_attachment(const std::string& volume_name) const {
  const nlohmann::json reply = call_agent(kLookupRoute, make_selector(volume_name));
  if (reply.is_null()) return std::nullopt;
  return reply.get<AttachmentInfo>();
}

std::vector<AttachmentInfo> AgentClient::list_attachments() const {
  return call_agent(kAttachmentsRoute, nullptr);
}

AgentClient make_agent_client(const config::ClientConfig& config) {
  if (config.agent_socket.empty()) {
    throw Error(StatusCode::kInvalidArgument,
                "the client configuration has no agent_socket; set it to the control socket of "
                "this host's `keel agent run`");
  }
  return AgentClient{config.agent_socket, config};
}

}  // namespace keel::agent
