#include "front_ends/agent/control_server.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "common/reactor/socket_setup.h"
#include "control_plane/api/snapshot.h"
#include "control_plane/api/volume.h"
#include "front_ends/agent/control_routes.h"

namespace keel::agent {
namespace {

using nlohmann::json;

// An attach occupies a thread until the volume's nodes answer, which must delay no other request.
// Threads start on demand.
constexpr std::size_t kThreadCountMax = kAttachmentCountMax;
constexpr std::size_t kBodyBytesMax = 16 << 10;

http::Response make_response(int status, const json& body) {
  return {status, body.dump(-1, ' ', false, json::error_handler_t::replace)};
}

http::Response make_error_response(StatusCode code, const std::string& message) {
  const bool is_server_error = code == StatusCode::kUnavailable || code == StatusCode::kInternal;
  return make_response(is_server_error ? 500 : 400, {{"code", code}, {"message", message}});
}

http::PooledServerOptions make_server_options() {
  return {.thread_count_max = kThreadCountMax,
          .body_bytes_max = kBodyBytesMax,
          .server = {.handler_timeout = kReplyTimeout,
                     .make_error_response =
                         std::bind_front(make_error_response, StatusCode::kInvalidArgument)}};
}

VolumeName get_volume_name(const json& body) {
  VolumeName volume{body.at("volume_name"), body.value("tenant", api::kDefaultTenant)};
  api::validate_attachment_name(volume.name);
  api::validate_name("tenant", volume.tenant);
  return volume;
}

Protocol get_protocol(const json& body) {
  if (!body.value("nvme", false))
    return body.value("vhost", false) ? Protocol::kVhost : Protocol::kNbd;
  for (const char* key : {"vhost", "standby", "allow_reconnect"}) {
    if (body.value(key, false))
      throw Error(StatusCode::kInvalidArgument, fmt::format("nvme excludes {}", key));
  }
  return Protocol::kNvme;
}

AttachOptions get_attach_options(const json& body) {
  return {.is_forced = body.value("force", false),
          .protocol = get_protocol(body),
          .is_standby = body.value("standby", false),
          .allows_reconnect = body.value("allow_reconnect", false),
          .allows_stale_memory = body.value("allow_stale_memory", false),
          .caller_process_ids = body.value("caller_process_ids", std::vector<int>{})};
}

}  // namespace

ControlServer::ControlServer(std::filesystem::path socket_path,
                             const config::ClientConfig& controller_access, std::string host_name,
                             AttachmentManager& manager)
    : socket_path_(std::move(socket_path)),
      routes_(make_routes(manager)),
      verifier_(controller_access, std::move(host_name)),
      server_(reactor::open_unix_listener(socket_path_, 0600), make_server_options(),
              std::bind_front(&ControlServer::handle_request, this)) {}

ControlServer::~ControlServer() { unlink(socket_path_.c_str()); }

ControlServer::Routes ControlServer::make_routes(AttachmentManager& manager) {
  Routes routes;
  routes[{"POST", kAttachRoute}] = [&manager](const json& body) {
    const VolumeName volume_name = get_volume_name(body);
    return json(manager.attach_volume(volume_name, get_attach_options(body)));
  };
  routes[{"POST", kTcpExportRoute}] = [&manager](const json& body) {
    return json(manager.export_over_tcp(get_volume_name(body)));
  };
  routes[{"POST", kDetachRoute}] = [&manager](const json& body) {
    manager.detach_volume(get_volume_name(body), body.value("force", false));
    return json::object();
  };
  routes[{"POST", kLookupRoute}] = [&manager](const json& body) {
    const std::optional<AttachmentInfo> info = manager.look_up_attachment(get_volume_name(body));
    return info ? json(*info) : json(nullptr);
  };
  routes[{"GET", kAttachmentsRoute}] = [&manager](const json&) {
    return json(manager.list_attachments());
  };
  return routes;
}

http::Response ControlServer::handle_request(const http::Request& request) try {
  const auto route = routes_.find({request.method, request.path});
  if (route == routes_.end()) {
    return make_response(404, {{"code", StatusCode::kNotFound},
                               {"message", fmt::format("the agent has no {:.16} {:.200}",
                                                       request.method, request.path)}});
  }
  verifier_.verify_token(api::parse_bearer_token(request.get_header("Authorization")),
                         /*is_urgent=*/request.method == "GET");
  return make_response(200,
                       route->second(request.body.empty() ? json{} : json::parse(request.body)));
} catch (const Error& error) {
  return make_error_response(error.get_code(), error.what());
} catch (const json::exception& error) {
  return make_error_response(StatusCode::kInvalidArgument, error.what());
}

}  // namespace keel::agent
