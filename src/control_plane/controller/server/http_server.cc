#include "control_plane/controller/server/http_server.h"

#include <fmt/format.h>

#include "common/logging/log.h"
#include "common/reactor/socket_setup.h"
#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/reloading_file.h"
#include "control_plane/controller/server/body_limits.h"
#include "control_plane/controller/server/caller_limiter.h"
#include "control_plane/controller/server/error_response.h"
#include "control_plane/controller/server/held_response.h"
#include "control_plane/controller/server/request_headers.h"
#include "control_plane/http/server.h"
#include "control_plane/http/worker_pool.h"

namespace keel::controller {
namespace {

constexpr std::size_t kEstablishedConnectionCountMax = 16384;

// The size of a pool whose tasks only read the cache,
constexpr std::size_t kCacheThreadCountMax = 4;
// and of one whose tasks wait for etcd, where concurrent tasks share their round trips.
constexpr std::size_t kEtcdThreadCountMax = 64;
// The routes with a cost share a pool. A request keeps its thread while its batch of up to 100
// forms, commits and reaches the cache, and Database overlaps these three stages.
constexpr std::size_t kSharedThreadCountMax = 300;
// The attempt_timeout of ControlClient. A request that was queued for longer has been abandoned.
constexpr Duration kQueueTimeout = 3s;

// A request on its way through the stages of HttpServer::Dispatcher. One stage at a time uses it.
struct Call {
  std::shared_ptr<http::Exchange> exchange;
  const http::Request& request = exchange->request;
  std::optional<api::TokenInfo> token;
  std::optional<BodyReservation> body_reservation;
  std::string audit_object;
  std::shared_ptr<HeldResponse> held_response;
  TimePoint deadline = TimePoint::max();
  std::optional<Attempt> attempt;
};

// Returns the response of `stage`, which was queued at `queue_time`, or that of its exception.
auto run_stage(const Call& call, TimePoint queue_time, const auto& stage) -> decltype(stage()) {
  if (BootClock::now() - queue_time > kQueueTimeout) {
    return make_error_response(
        StatusCode::kUnavailable,
        fmt::format("the request was queued for more than {} s; etcd is slow, or the controller is "
                    "overloaded",
                    kQueueTimeout / 1s));
  }
  try {
    return stage();
  } catch (const Error& error) {
    return make_error_response(error.get_code(), error.what());
  } catch (const std::exception& error) {
    logging::log_error("a request failed", {{"path", call.request.path}, {"error", error.what()}});
    return make_error_response(StatusCode::kInternal, error.what());
  }
}

// A tenant cannot get more shares of the controller by using more names, addresses or tokens.
std::string get_caller(const Call& call) {
  if (call.token->tenant) return "tenant " + *call.token->tenant;
  const std::string caller = call.request.get_header(api::kCallerHeader);
  return caller.empty() ? call.exchange->client_address : caller;
}

http::Response run_route(const Route& route, Call& call) {
  std::string tenant = authorize_request(route, *call.token, call.request.query);
  check_json_value_count(call.request.body);
  const auto hold_response = [&call]() -> std::function<void()> {
    call.held_response = std::make_shared<HeldResponse>(call.exchange);
    return std::bind_front(&HeldResponse::release_response, call.held_response);
  };
  check_request_deadline(call.deadline);
  return {200, route.handle_request({call.request.body, call.request.query, *call.token,
                                     std::move(tenant), call.audit_object, hold_response,
                                     call.deadline, call.attempt})};
}

reactor::FileDescriptor open_listener(const Endpoint& endpoint) try {
  return reactor::open_tcp_listener(endpoint);
} catch (const Error& error) {
  throw Error(StatusCode::kUnavailable,
              fmt::format("{}; choose another `listen` address", error.what()));
}

}  // namespace

// A request passes through these stages: authentication, reading the body, the caller's limit, and
// the route. Each kind of work that can block has a WorkerPool of its own, so that a backlog of one
// kind, such as lease reports after a failure, does not delay another, such as heartbeats.
class HttpServer::Dispatcher {
 public:
  Dispatcher(const HttpServerOptions& options, const std::vector<Route>& routes,
             AuditLog& audit_log, reactor::FileDescriptor listener)
      : options_(options), audit_log_(audit_log) {
    add_routes(routes);
    server_.emplace(std::move(listener), make_server_options(), [this](const auto& exchange) {
      authenticate_call(CallPointer{new Call{exchange}}, TokenSource::kCache);
    });
  }

 private:
  using CallPointer = std::shared_ptr<Call>;

  struct PooledRoute : Route {
    std::shared_ptr<http::WorkerPool> workers;
  };

  void add_routes(const std::vector<Route>& routes) {
    constexpr std::array kMethodNames{"GET", "POST", "DELETE"};
    const auto shared_workers = std::make_shared<http::WorkerPool>(kSharedThreadCountMax);
    for (const Route& route : routes) {
      const std::size_t thread_count_max =
          route.method == Route::Method::kGet ? kCacheThreadCountMax : kEtcdThreadCountMax;
      routes_[{kMethodNames.at(to_integer(route.method)), route.path}] = {
          route, route.cost == kExemptCost ? std::make_shared<http::WorkerPool>(thread_count_max)
                                           : shared_workers};
    }
  }

  http::ServerOptions make_server_options() {
    http::ServerOptions server_options{

        .established_connection_count_max = kEstablishedConnectionCountMax,
        .make_error_response = [](const std::string& message) {
          return make_error_response(StatusCode::kInvalidArgument, message);
        }};
    if (options_.certificate_file.empty()) return server_options;
    tls_context_.emplace(
        std::vector{options_.certificate_file, options_.key_file},
        std::bind_front(http::load_tls_context, options_.certificate_file, options_.key_file));
    server_options.get_tls_context = [this] { return tls_context_->get_value(); };
    // Any handshake may be that of a heartbeat.
    server_options.track_handshake_delay = options_.track_heartbeat;
    return server_options;
  }

  // Any unauthenticated client can cause a lookup in etcd, so those lookups must not occupy the
  // threads of valid tokens.
  void authenticate_call(const CallPointer& call, TokenSource source) {
    http::WorkerPool& workers =
        source == TokenSource::kCache ? cached_token_workers_ : unknown_token_workers_;
    workers.submit_task(
        [this, call, source, queue_time = BootClock::now(),
         backlog_entry = source == TokenSource::kCache ? track_heartbeat(*call) : nullptr] {
          auto refusal = run_stage(*call, queue_time, [&]() -> std::optional<http::Response> {
            call->token = options_.find_token(
                api::parse_bearer_token(call->request.get_header("Authorization")), source);
            if (!call->token && source == TokenSource::kEtcd) return refuse_token(*call);
            call->token ? read_body(call) : authenticate_call(call, TokenSource::kEtcd);
            return std::nullopt;
          });
          if (refusal) call->exchange->send_response(*std::move(refusal));
        });
  }

  http::Response refuse_token(const Call& call) {
    http::Response response = make_error_response(
        StatusCode::kPermissionDenied,
        "the bearer token is missing, unknown or revoked; an administrator can issue one with "
        "`keel token create`");
    response.status = 401;
    response.headers.emplace("WWW-Authenticate", "Bearer");
    audit_call(call, response);
    return response;
  }

  void read_body(const CallPointer& call) {
    const auto entry = routes_.find({call->request.method, call->request.path});
    if (entry == routes_.end()) {
      throw Error(StatusCode::kNotFound, fmt::format("the API has no {:.16} {:.200}",
                                                     call->request.method, call->request.path));
    }
    const PooledRoute& route = entry->second;
    std::size_t body_bytes_max = route.cost == kExemptCost ? kReportBodyBytesMax : kBodyBytesMax;
    // This limit also keeps a tenant's requests whole in the audit log.
    if (call->token->tenant) body_bytes_max = AuditLog::kBodyBytesMax;
    call->body_reservation.emplace(
        total_body_bytes_,
        std::min<std::uint64_t>(call->exchange->content_length.value_or(UINT64_MAX),
                                body_bytes_max));
    // These precede the status 100, and so the start of the client's timeout and its repetition.
    call->deadline = compute_request_deadline(call->request);
    if (route.is_audited()) call->attempt = parse_attempt(call->request, *call->token);
    if (call->attempt) call->attempt->start_revision = options_.get_cached_revision();
    call->exchange->read_body(body_bytes_max, [this, &route, call] { submit_call(route, call); });
  }

  // This runs on the I/O thread. A queued request already counts against its caller's share.
  void submit_call(const PooledRoute& route, const CallPointer& call) {
    const TimePoint now = BootClock::now();
    const std::string caller = get_caller(*call);
    const std::optional<Duration> retry_delay =
        route.cost == kExemptCost ? std::nullopt : limiter_.start_request(caller, route.cost, now);
    if (retry_delay) {
      return call->exchange->send_response(make_error_response(
          StatusCode::kBusy,
          fmt::format("caller \"{:.255}\" has too many requests in progress; retry after {} ms",
                      caller, *retry_delay / 1ms),
          retry_delay));
    }
    route.workers->submit_task(
        [this, &route, call, caller, now, backlog_entry = track_heartbeat(*call)] {
          http::Response response = run_stage(*call, now, [&] { return run_route(route, *call); });
          if (route.cost != kExemptCost) limiter_.finish_request(caller, route.cost);
          // A request that is refused as busy has done nothing, and comes again.
          if (response.status == 403 || (route.is_audited() && response.status != 429))
            audit_call(*call, response);
          if (call->held_response) return call->held_response->set_response(std::move(response));
          call->exchange->send_response(std::move(response));
        });
  }

  std::shared_ptr<void> track_heartbeat(const Call& call) const {
    return call.request.path == api::kHeartbeatPath ? options_.track_heartbeat() : nullptr;
  }

  void audit_call(const Call& call, const http::Response& response) {
    const http::Request& request = call.request;
    const std::string error_message =
        response.status == 200 ? "" : api::decode_json<api::ErrorBody>(response.body).message;
    audit_log_.record_event(
        {call.exchange->client_address, call.token ? &*call.token : nullptr, request.method,
         request.path, request.query, request.body, call.audit_object, response.status,
         error_message, options_.get_database_id(),
         call.token ? options_.wait_for_effects() : Revision{}},
        BootClock::now());
  }

  const HttpServerOptions& options_;
  AuditLog& audit_log_;
  std::optional<ReloadingFile<security::TlsContext>> tls_context_;
  CallerLimiter limiter_;
  std::atomic<std::uint64_t> total_body_bytes_ = 0;
  // Each of the following passes work only to those above it, which are destroyed later.
  std::map<std::pair<std::string_view, std::string>, PooledRoute> routes_;  // By method and path.
  http::WorkerPool unknown_token_workers_{kEtcdThreadCountMax};
  http::WorkerPool cached_token_workers_{kCacheThreadCountMax};
  std::optional<http::Server> server_;
};

HttpServer::HttpServer(const HttpServerOptions& options, const std::vector<Route>& routes,
                       AuditLog& audit_log)
    : options_(options) {
  if (options.certificate_file.empty() && !options.endpoint.is_loopback()) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("listening on {} without TLS would expose tokens and volume keys; "
                            "set certificate_file and key_file, or use `keel cluster init`",
                            to_string(options.endpoint)));
  }
  reactor::FileDescriptor listener = open_listener(options.endpoint);
  options_.endpoint.port = reactor::get_local_port(listener);
  dispatcher_ = std::make_unique<Dispatcher>(options_, routes, audit_log, std::move(listener));
}

HttpServer::~HttpServer() = default;

std::string HttpServer::get_url() const {
  return (options_.certificate_file.empty() ? "http://" : "https://") +
         to_string(options_.endpoint);
}

}  // namespace keel::controller
