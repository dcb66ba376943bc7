#include "controller/http_server.h"

#include <absl/cleanup/cleanup.h>
#include <httplib.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "control/json.h"
#include "control/protocol.h"
#include "controller/caller_limiter.h"
#include "controller/connection_workers.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

constexpr std::size_t kThreadCount = 512;
constexpr std::size_t kBodyBytesMax = std::size_t{32} << 20;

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
      return 401;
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

void run_route(const Route& route, const httplib::Request& request, httplib::Response& response) {
  try {
    response.set_content(route.handle_request({request.body, request.params}), "application/json");
  } catch (const Error& error) {
    set_error(response, error.get_code(), error.what());
  } catch (const std::exception& error) {
    spdlog::error("{} failed: {}", route.path, error.what());
    set_error(response, StatusCode::kInternal, error.what());
  }
}

void run_limited_route(CallerLimiter& limiter, const Route& route, const httplib::Request& request,
                       httplib::Response& response) {
  std::string caller = request.get_header_value(control::kCallerHeader);
  if (caller.empty()) caller = request.remote_addr;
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
  run_route(route, request, response);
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

bool has_authorization(const httplib::Request& request, const std::string& expected) {
  const std::string actual = request.get_header_value("Authorization");
  return actual.size() == expected.size() &&
         CRYPTO_memcmp(actual.data(), expected.data(), actual.size()) == 0;
}

}  // namespace

class HttpServer::Listener : private httplib::Server {
 public:
  Listener(Endpoint& endpoint, const std::string& token, const std::vector<Route>& routes) {
    configure_connections();
    require_token(token);
    for (const Route& route : routes) add_route(route);
    bind_endpoint(endpoint);
    thread_ = std::jthread([this] { listen_after_bind(); });
    // stop() has no effect before this.
    while (!is_running()) std::this_thread::yield();
  }
  ~Listener() override { stop(); }

 private:
  bool process_and_close_socket(int socket) override {
    workers_.add_connection(reactor::FileDescriptor{socket});
    return true;
  }

  bool serve_request(int socket) {
    bool is_closing = false;
    // Despite its name, this function only wraps a socket in a Stream.
    return httplib::detail::process_client_socket(
        socket, read_timeout_sec_, 0, write_timeout_sec_, 0, [&](httplib::Stream& stream) {
          return process_request(stream, /*close_connection=*/false, is_closing, nullptr) &&
                 !is_closing;
        });
  }

  void configure_connections() {
    new_task_queue = [] { return new InlineTaskQueue; };
    set_tcp_nodelay(true);
    set_payload_max_length(kBodyBytesMax);
    set_error_handler(Handler{describe_http_error});
    set_post_routing_handler([this](const httplib::Request&, httplib::Response& response) {
      // A request that was refused early has left its body in the socket.
      if (workers_.get_connection_count() > connection_count_max_ || response.status == 401)
        response.set_header("Connection", "close");
    });
    // The default is SO_REUSEPORT, which would let a second controller share the port.
    set_socket_options([](int socket) {
      const int is_enabled = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    });
  }

  void require_token(const std::string& token) {
    set_pre_routing_handler([expected = "Bearer " + token](const httplib::Request& request,
                                                           httplib::Response& response) {
      if (has_authorization(request, expected)) return HandlerResponse::Unhandled;
      set_error(
          response, StatusCode::kPermissionDenied,
          "the bearer token is missing or wrong; use the token of the controller's token_file");
      return HandlerResponse::Handled;
    });
  }

  void add_route(const Route& route) {
    const Handler handler =
        route.cost == 0 ? Handler{std::bind_front(run_route, route)}
                        : Handler{std::bind_front(run_limited_route, std::ref(limiter_), route)};
    if (route.method == Route::Method::kGet) Get(route.path, handler);
    if (route.method == Route::Method::kPost) Post(route.path, handler);
    if (route.method == Route::Method::kDelete) Delete(route.path, handler);
  }

  void bind_endpoint(Endpoint& endpoint) {
    const std::string text = to_string(endpoint);
    std::string host = text.substr(0, text.rfind(':'));
    std::erase_if(host, [](char character) { return character == '[' || character == ']'; });
    int port = endpoint.port;
    if (port == 0 ? (port = bind_to_any_port(host)) < 0 : !bind_to_port(host, port)) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("cannot listen on {}: {}; choose another `listen` address", text,
                              std::generic_category().message(errno)));
    }
    endpoint.port = port;
    ::listen(svr_sock_, SOMAXCONN);  // httplib's backlog of 5 is fixed when it is compiled.
  }

  CallerLimiter limiter_;
  const std::size_t connection_count_max_ = get_connection_count_max();
  ConnectionWorkers workers_{kThreadCount, [this](int socket) { return serve_request(socket); }};
  std::jthread thread_;
};

HttpServer::HttpServer(const Endpoint& endpoint, const std::string& token,
                       const std::vector<Route>& routes)
    : endpoint_(endpoint), listener_(std::make_unique<Listener>(endpoint_, token, routes)) {}

HttpServer::~HttpServer() = default;

}  // namespace keel::controller
