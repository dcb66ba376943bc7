#include "controller/http_server.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <httplib.h>
#include <sys/resource.h>

#include "control/json.h"
#include "control/protocol.h"
#include "controller/audit_log.h"
#include "controller/caller_limiter.h"
#include "controller/connection_workers.h"
#include "controller/http_connection.h"
#include "controller/reloading_file.h"
#include "keel/status.h"
#include "logging/log.h"

namespace keel::controller {
namespace {

constexpr std::size_t kThreadCount = 512;
constexpr std::size_t kBodyBytesMax = std::size_t{32} << 20;

// The valid token of the request that this thread serves. httplib's handlers share no other state.
thread_local std::optional<control::TokenInfo> request_token;
thread_local HttpConnection* request_connection = nullptr;

// httplib's own pool would occupy a thread with each open connection.
struct InlineTaskQueue final : httplib::TaskQueue {
  void enqueue(std::function<void()> task) override { task(); }
  void shutdown() override {}
};

// Above this many connections, responses ask their clients to close.
std::size_t get_connection_count_max() {
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  return descriptor_limit.rlim_cur / 2;
}

int get_http_status(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return 400;
    case StatusCode::kPermissionDenied:
      return 403;
    case StatusCode::kNotFound:
      return 404;
    case StatusCode::kConflict:
      return 409;
    case StatusCode::kInsufficientCapacity:
      return 422;
    case StatusCode::kBusy:
      return 429;
    case StatusCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

void set_error(httplib::Response& response, StatusCode code, const std::string& message,
               std::optional<std::uint32_t> retry_delay_ms = {}) {
  response.status = get_http_status(code);
  response.set_content(control::encode_json(control::ErrorBody{std::string{to_string(code)},
                                                               message, retry_delay_ms}),
                       "application/json");
}

void run_route(const Route& route, const httplib::Request& request, httplib::Response& response,
               std::string& audit_object) {
  try {
    std::string tenant = authorize_request(route, *request_token, request.params);
    response.set_content(
        route.handle_request({request.body, request.params, *request_token, std::move(tenant),
                              audit_object, [] { return request_connection->hold_output(); }}),
        "application/json");
  } catch (const Error& error) {
    set_error(response, error.get_code(), error.what());
  } catch (const std::exception& error) {
    logging::log_error("a request failed", {{"path", route.path}, {"error", error.what()}});
    set_error(response, StatusCode::kInternal, error.what());
  }
}

// A tenant cannot get more shares of the controller by using more names, addresses or tokens.
std::string get_caller(const httplib::Request& request) {
  if (request_token->tenant) return "tenant " + *request_token->tenant;
  const std::string caller = request.get_header_value(control::kCallerHeader);
  return caller.empty() ? request.remote_addr : caller;
}

void run_limited_route(CallerLimiter& limiter, const Route& route, const httplib::Request& request,
                       httplib::Response& response, std::string& audit_object) {
  if (route.cost == kExemptCost) return run_route(route, request, response, audit_object);
  const std::string caller = get_caller(request);
  if (const std::optional<Duration> delay =
          limiter.start_request(caller, route.cost, BootClock::now())) {
    response.set_header("Retry-After",
                        std::to_string(std::chrono::ceil<std::chrono::seconds>(*delay).count()));
    return set_error(
        response, StatusCode::kBusy,
        fmt::format("caller \"{:.255}\" has too many requests in progress; retry after {} ms",
                    caller, *delay / 1ms),
        *delay / 1ms);
  }
  const absl::Cleanup finish = [&] { limiter.finish_request(caller, route.cost); };
  run_route(route, request, response, audit_object);
}

// Gives a body to the errors that httplib itself detects.
void describe_http_error(const httplib::Request& request, httplib::Response& response) {
  if (!response.body.empty()) return;
  if (response.status == 404) {
    set_error(response, StatusCode::kNotFound,
              fmt::format("the API has no {:.16} {:.200}", request.method, request.path));
  } else {
    set_error(response, StatusCode::kInvalidArgument,
              fmt::format("the request is malformed or too large (HTTP {}); expected at most {} "
                          "bytes of application/json",
                          response.status, kBodyBytesMax));
  }
}

// httplib would wait for the body of a POST request that has neither header.
void set_default_length(httplib::Request& request) {
  if (!request.has_header("Content-Length") && !request.has_header("Transfer-Encoding"))
    request.set_header("Content-Length", "0");
}

// Bounds the memory that a tenant can occupy, and keeps its requests whole in the audit log.
void check_tenant_body(const httplib::Request& request) {
  if (!request.has_header("Transfer-Encoding") && !request.has_header("Content-Encoding") &&

      request.get_header_value<std::uint64_t>("Content-Length") <= AuditLog::kBodyBytesMax) {
    return;
  }
  throw Error(
      StatusCode::kInvalidArgument,
      fmt::format("a tenant's request needs a Content-Length of at most {}, and no encoding",
                  AuditLog::kBodyBytesMax));
}

}  // namespace

class HttpServer::Listener : private httplib::Server {
 public:
  // Sets the port of options.endpoint if it is zero.
  Listener(HttpServerOptions& options, const std::vector<Route>& routes)
      : options_(options), audit_log_(options.audit_log) {
    configure_tls();
    configure_connections();
    set_pre_routing_handler(std::bind_front(&Listener::authenticate_request, this));
    for (const Route& route : routes) add_route(route);
    bind_endpoint(options.endpoint);
    thread_ = std::jthread([this] { listen_after_bind(); });
    // stop() has no effect before this.
    while (!is_running()) std::this_thread::yield();
  }
  ~Listener() override { stop(); }

 private:
  bool process_and_close_socket(int socket) override {
    const auto tls_context = tls_context_ ? tls_context_->get_value() : nullptr;
    const auto connection =
        std::make_shared<HttpConnection>(socket, tls_context ? tls_context->get() : nullptr);
    workers_.add_connection(reactor::FileDescriptor{socket}, [this, connection] {
      return connection->serve_input([&] { return serve_request(*connection); });
    });
    return true;
  }

  bool serve_request(HttpConnection& stream) {
    request_connection = &stream;
    bool is_closing = false;
    request_token.reset();
    return process_request(stream, /*close_connection=*/false, is_closing, set_default_length) &&
           !is_closing && request_token;
  }

  void configure_tls() {
    if (!options_.certificate_file.empty()) {
      tls_context_.emplace(
          std::vector{options_.certificate_file, options_.key_file},
          std::bind_front(load_tls_context, options_.certificate_file, options_.key_file));
    } else if (!options_.endpoint.is_loopback()) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("listening on {} without TLS would expose tokens and volume keys; "
                              "set certificate_file and key_file, or use `keel cluster init`",
                              to_string(options_.endpoint)));
    }
  }

  void configure_connections() {
    new_task_queue = [] { return new InlineTaskQueue; };
    set_tcp_nodelay(true);
    set_payload_max_length(kBodyBytesMax);
    set_error_handler(Handler{describe_http_error});
    set_post_routing_handler([this](const httplib::Request&, httplib::Response& response) {
      // A request that was refused early has left its body in the socket.
      if (workers_.get_connection_count() > connection_count_max_ || !request_token)
        response.set_header("Connection", "close");
    });
    // The default is SO_REUSEPORT, which would let a second controller share the port.
    set_socket_options([](int socket) {
      const int is_enabled = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    });
  }

  // Runs before the body is read.
  HandlerResponse authenticate_request(const httplib::Request& request,
                                       httplib::Response& response) {
    try {
      control::TokenInfo token = options_.authenticate_token(
          control::parse_bearer_token(request.get_header_value("Authorization")));
      if (token.tenant) check_tenant_body(request);
      request_token = std::move(token);
      request_connection->allow_body();
      return HandlerResponse::Unhandled;
    } catch (const Error& error) {
      set_error(response, error.get_code(), error.what());
      if (error.get_code() == StatusCode::kPermissionDenied) {
        response.status = 401;
        response.set_header("WWW-Authenticate", "Bearer");
        audit_request(request, response, "");
      }
      return HandlerResponse::Handled;
    }
  }

  void audit_request(const httplib::Request& request, const httplib::Response& response,
                     std::string_view object) {
    const std::string error_message =
        response.status == 200 ? ""
                               : control::decode_json<control::ErrorBody>(response.body).message;
    audit_log_.record_event(
        {request.remote_addr, request_token ? &*request_token : nullptr, request.method,
         request.path, request.params, request.body, object, response.status, error_message},
        BootClock::now());
  }

  void add_route(const Route& route) {
    const Handler handler = [this, route](const httplib::Request& request,
                                          httplib::Response& response) {
      std::string audit_object;
      response.status = 200;
      run_limited_route(limiter_, route, request, response, audit_object);
      // A request that is refused as busy has done nothing, and comes again.
      if (response.status == 403 || (route.is_audited() && response.status != 429))
        audit_request(request, response, audit_object);
    };
    if (route.method == Route::Method::kGet) Get(route.path, handler);
    if (route.method == Route::Method::kPost) Post(route.path, handler);
    if (route.method == Route::Method::kDelete) Delete(route.path, handler);
  }

  void bind_endpoint(Endpoint& endpoint) {
    const std::string text = to_string(endpoint);
    const std::string host = format_address(endpoint);
    int port = endpoint.port;
    if (port == 0 ? (port = bind_to_any_port(host)) < 0 : !bind_to_port(host, port)) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("cannot listen on {}: {}; choose another `listen` address", text,
                              std::generic_category().message(errno)));
    }
    endpoint.port = port;
    ::listen(svr_sock_, SOMAXCONN);  // httplib's backlog of 5 is fixed when it is compiled.
  }

  const HttpServerOptions& options_;
  AuditLog audit_log_;
  std::optional<ReloadingFile<security::TlsContext>> tls_context_;
  CallerLimiter limiter_;
  const std::size_t connection_count_max_ = get_connection_count_max();
  ConnectionWorkers workers_{kThreadCount};
  std::jthread thread_;
};

HttpServer::HttpServer(const HttpServerOptions& options, const std::vector<Route>& routes)
    : options_(options), listener_(std::make_unique<Listener>(options_, routes)) {}

HttpServer::~HttpServer() = default;

std::string HttpServer::get_url() const {
  return (options_.certificate_file.empty() ? "http://" : "https://") +
         to_string(options_.endpoint);
}

}  // namespace keel::controller
