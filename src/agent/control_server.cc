#include "agent/control_server.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "agent/control_routes.h"
#include "control/snapshot.h"
#include "control/volume.h"
#include "reactor/socket_setup.h"

namespace keel::agent {
namespace {

using nlohmann::json;

// An attach occupies a thread until the previous holder is fenced.
constexpr std::size_t kThreadCount = 32;
constexpr std::size_t kBodyBytesMax = 16 << 10;

void set_body(httplib::Response& response, const json& body) {
  response.set_content(body.dump(-1, ' ', false, json::error_handler_t::replace), kJsonContentType);
}

void set_error(httplib::Response& response, StatusCode code, const char* message) {
  const bool is_server_error = code == StatusCode::kUnavailable || code == StatusCode::kInternal;
  response.status = is_server_error ? 500 : 400;
  set_body(response, {{"code", code}, {"message", message}});
}

// Adapts a function from the request's body to the reply's body.
template <typename Function>
httplib::Server::Handler make_handler(CallerVerifier& verifier, Function function) {
  return [&verifier, function](const httplib::Request& request, httplib::Response& response) {
    try {
      verifier.verify_token(control::parse_bearer_token(request.get_header_value("Authorization")));
      set_body(response, function(request.body.empty() ? json{} : json::parse(request.body)));
    } catch (const Error& error) {
      set_error(response, error.get_code(), error.what());
    } catch (const json::exception& error) {
      set_error(response, StatusCode::kInvalidArgument, error.what());
    }
  };
}

VolumeName get_volume_name(const json& body) {
  VolumeName volume{body.at("volume_name"), body.value("tenant", control::kDefaultTenant)};
  control::validate_attachment_name(volume.name);
  control::validate_name("tenant", volume.tenant);
  return volume;
}

}  // namespace

ControlServer::ControlServer(std::filesystem::path socket_path,
                             const config::ClientConfig& controller_access,
                             AttachmentManager& manager)
    : socket_path_(std::move(socket_path)), verifier_(controller_access) {
  new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  set_payload_max_length(kBodyBytesMax);
  add_routes(manager);
  open_socket();
  thread_ = std::jthread([this] { listen_after_bind(); });
  // stop() has no effect before the server runs.
  while (!is_running()) std::this_thread::yield();
}

ControlServer::~ControlServer() {
  unlink(socket_path_.c_str());
  stop();
}

void ControlServer::add_routes(AttachmentManager& manager) {
  Post(kAttachRoute, make_handler(verifier_, [&manager](const json& body) {
         const VolumeName volume_name = get_volume_name(body);
         return json(manager.attach_volume(volume_name, body.value("force", false)));
       }));
  Post(kTcpExportRoute, make_handler(verifier_, [&manager](const json& body) {
         return json(manager.export_over_tcp(get_volume_name(body)));
       }));
  Post(kDetachRoute, make_handler(verifier_, [&manager](const json& body) {
         manager.detach_volume(get_volume_name(body), body.value("force", false));
         return json::object();
       }));
  Get(kAttachmentsRoute, make_handler(verifier_, [&manager](const json&) {
        return json(manager.list_attachments());
      }));
}

// httplib's own bind has a backlog of 5, past which a Unix socket refuses concurrent clients, and
// it fails on the socket file of a crashed agent.
void ControlServer::open_socket() {
  const reactor::FileDescriptor listener = reactor::open_unix_listener(socket_path_, 0600);
  if (fcntl(listener.get(), F_SETFL, /*blocking*/ 0) != 0 ||
      (svr_sock_ = fcntl(listener.get(), F_DUPFD_CLOEXEC, 0)) < 0) {
    reactor::throw_system_error("set up", socket_path_.native());
  }
}

}  // namespace keel::agent
