#include "control_plane/api/http_client.h"

#include <fmt/format.h>

#include <regex>
#include <utility>

#include "common/config/files.h"
#include "control_plane/api/protocol.h"
#include "keel/status.h"

namespace keel::api {
namespace {

// Servers that are slower than the last are tried in turn with the request itself.
constexpr std::array<Duration, 2> kProbeTimeouts{30ms, 250ms};
constexpr std::size_t kIdleConnectionCountMax = 64;

void exchange_messages(http::ClientConnection& connection, const HttpClientOptions& options,
                       const HttpRequest& request, HttpResponse& response) {
  http::Request message{request.method, request.path, request.query, options.headers, request.body};
  if (!options.bearer_token.empty())
    message.headers.emplace("Authorization", "Bearer " + options.bearer_token);
  if (!request.attempt.empty()) {
    message.headers.emplace(kAttemptHeader, request.attempt);
    message.headers.emplace("Expect", "100-continue");
    message.headers.emplace(kTimeoutHeader, std::to_string(options.timeout / 1ms));
    // A request without a body would be complete before the status 100.
    if (message.body.empty()) message.body = "{}";
  }
  try {
    http::Response reply = connection.send_request(message, request.hold_time, request.on_data);
    response.status = reply.status;
    response.body = std::move(reply.body);
  } catch (const Error& error) {
    response.body = error.what();
  }
  response.was_request_sent = connection.was_request_sent();
}

}  // namespace

HttpClient::HttpClient(HttpClientOptions options) : options_(std::move(options)) {
  if (options_.urls.empty())
    throw Error(StatusCode::kInvalidArgument, "the list of server URLs is empty");
  // Threads that compile a pattern concurrently race on a cache in libstdc++ (GCC bug 77704).
  static const auto& pattern =
      *new std::regex(R"(https?://(?:\[([0-9a-fA-F:]+)\]|([\w.-]{1,255}))(?::(\d{1,5}))?)");
  static const auto& loopback_pattern =
      *new std::regex(R"(http://(localhost|127(\.\d+){3}|\[::1\])(:\d+)?)");
  for (const std::string& url : options_.urls) {
    std::smatch parts;
    const bool uses_tls = url.starts_with("https:");
    if (!std::regex_match(url, parts, pattern) ||
        (parts[3].matched && std::stoi(parts[3]) > UINT16_MAX)) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("invalid URL \"{}\"; expected the form https://host:port", url));
    }
    if (!uses_tls && !std::regex_match(url, loopback_pattern)) {
      throw Error(
          StatusCode::kInvalidArgument,
          fmt::format("{} would send secrets over the network in plaintext; use https", url));
    }
    const int default_port = uses_tls ? 443 : 80;
    servers_.push_back(
        {.host = parts.str(1) + parts.str(2),
         .port = static_cast<std::uint16_t>(parts[3].matched ? std::stoi(parts[3]) : default_port),
         .timeout = options_.timeout,
         .uses_tls = uses_tls,
         .ca_file = options_.ca_file,
         .certificate_file = options_.certificate_file,
         .key_file = options_.key_file});
  }
  // A missing file fails now, with its name, instead of in each handshake.
  for (const auto& path : {options_.ca_file, options_.certificate_file, options_.key_file})
    if (!path.empty()) config::read_text_file(path);
}

HttpResponse HttpClient::send_request(const HttpRequest& request,
                                      std::optional<std::size_t> chosen_index) {
  std::unique_lock lock(mutex_);
  if (!chosen_index && !has_answered_ && !is_cancelled_ && options_.probes_servers &&
      get_server_count() > 1) {
    const std::size_t first_index = server_index_;
    lock.unlock();
    const std::optional<std::size_t> live_index = find_live_server(first_index);
    lock.lock();
    if (live_index && !std::exchange(has_answered_, true)) server_index_ = *live_index;
  }
  const std::size_t server_index = chosen_index.value_or(server_index_);
  HttpResponse response{.url = options_.urls[server_index], .body = "the request was cancelled"};
  if (is_cancelled_) return response;
  if (idle_connections_.empty() || server_index != server_index_)
    idle_connections_.push_back(std::make_unique<http::ClientConnection>(servers_[server_index]));
  std::unique_ptr<http::ClientConnection> connection = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  active_connections_.insert(connection.get());

  lock.unlock();
  exchange_messages(*connection, options_, request, response);
  lock.lock();

  active_connections_.erase(connection.get());
  if (server_index != server_index_) return response;
  has_answered_ = !response.is_server_failure();
  if (!has_answered_) {
    server_index_ = (server_index + 1) % get_server_count();
    idle_connections_.clear();
  } else if (idle_connections_.size() < kIdleConnectionCountMax) {
    idle_connections_.push_back(std::move(connection));
  }
  return response;
}

void HttpClient::cancel_requests() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  for (http::ClientConnection* connection : active_connections_) connection->cancel_requests();
}

std::optional<std::size_t> HttpClient::find_live_server(std::size_t server_index) const {
  for (const Duration timeout : kProbeTimeouts) {
    for (std::size_t count = 0; count < get_server_count(); ++count) {
      http::ClientOptions server = servers_[server_index];
      server.timeout = timeout;
      if (http::ClientConnection{server}.probe_server()) return server_index;
      server_index = (server_index + 1) % get_server_count();
    }
  }
  return std::nullopt;
}

}  // namespace keel::api
