#include "control/http_client.h"

#include <fmt/format.h>
#include <httplib.h>

#include <csignal>
#include <regex>
#include <utility>

#include "config/files.h"
#include "keel/status.h"

namespace keel::control {
namespace {

// Servers that are slower than the last are tried in turn with the request itself.
constexpr std::array<Duration, 2> kProbeTimeouts{30ms, 250ms};
constexpr std::size_t kIdleConnectionCountMax = 64;

// httplib sends without MSG_NOSIGNAL, and a library must not change its process's signal handlers.
// This discards the SIGPIPE that the calling thread raises during its lifetime.
class SigpipeBlocker {
 public:
  SigpipeBlocker() {
    sigemptyset(&sigpipe_);
    sigaddset(&sigpipe_, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &sigpipe_, &previous_mask_);
  }
  ~SigpipeBlocker() {
    const timespec timeout{};
    sigtimedwait(&sigpipe_, nullptr, &timeout);
    pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
  }

 private:
  sigset_t sigpipe_;
  sigset_t previous_mask_;
};

std::string describe_failure(const httplib::Client& connection, httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
      return "cannot connect";
    case httplib::Error::Read:
    case httplib::Error::Write:
      return "the connection closed or timed out";
    case httplib::Error::SSLConnection:
      return "the TLS handshake failed or timed out";
    case httplib::Error::SSLLoadingCerts:
      return "ca_file holds no certificate";
    case httplib::Error::SSLServerVerification: {
      const auto result = connection.get_openssl_verify_result();
      return fmt::format(
          "its certificate is refused ({}); check ca_file and the clock",
          result == X509_V_OK ? "it is for another host" : X509_verify_cert_error_string(result));
    }
    default:
      return fmt::format("HTTP error {}", httplib::to_string(error));
  }
}

// A running server closes an empty connection. A request would need a TLS handshake, and those that
// exceed `timeout` on a busy server would make it busier.
bool answers_probe(const std::string& host, int port, Duration timeout) {
  httplib::Error error{};
  const auto timeout_us = timeout / 1us;
  const int socket =
      httplib::detail::create_client_socket(host, "", port, AF_UNSPEC, true, nullptr, 0, timeout_us,
                                            0, timeout_us, 0, timeout_us, "", error);
  if (socket < 0) return false;
  char byte = 0;
  const bool has_answered = shutdown(socket, SHUT_WR) == 0 && recv(socket, &byte, 1, 0) >= 0;
  close(socket);
  return has_answered;
}

void exchange_messages(httplib::Client& connection, const HttpRequest& request,
                       HttpResponse& response) {
  httplib::Request message;
  message.method = request.method;
  message.path = request.query.empty() ? request.path
                                       : httplib::append_query_params(request.path, request.query);
  message.body = request.body;
  message.set_header("Content-Type", "application/json");
  message.set_header("Accept-Encoding", "identity");
  if (request.on_data) {
    message.content_receiver = [&](const char* data, std::size_t size, auto, auto) {
      return request.on_data({data, size});
    };
  }
  httplib::Response reply;
  httplib::Error error{};
  // etcd ends its error responses with a trailer, which httplib reports as a read error after it
  // has received the whole body.
  const bool has_reply = connection.send(message, reply, error) || reply.status >= 400;
  response.status = has_reply ? reply.status : 0;
  response.body = has_reply ? std::move(reply.body) : describe_failure(connection, error);
}

}  // namespace

HttpClient::HttpClient(HttpClientOptions options) : options_(std::move(options)) {
  if (options_.urls.empty())
    throw Error(StatusCode::kInvalidArgument, "the list of server URLs is empty");
  const std::regex pattern(R"(https?://(?:\[([0-9a-fA-F:]+)\]|([\w.-]{1,255}))(?::(\d{1,5}))?)");
  const std::regex loopback_pattern(R"(http://(localhost|127(\.\d+){3}|\[::1\])(:\d+)?)");
  for (const std::string& url : options_.urls) {
    std::smatch parts;
    const bool uses_tls = url.starts_with("https:");
    if (!std::regex_match(url, parts, pattern)) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("invalid URL \"{}\"; expected the form https://host:port", url));
    }
    if (!uses_tls && !std::regex_match(url, loopback_pattern)) {
      throw Error(
          StatusCode::kInvalidArgument,
          fmt::format("{} would send secrets over the network in plaintext; use https", url));
    }
    const int default_port = uses_tls ? 443 : 80;
    addresses_.emplace_back(parts.str(1) + parts.str(2),
                            parts[3].matched ? std::stoi(parts[3]) : default_port);
  }
  // A missing file fails now, with its name, instead of in each handshake.
  for (const auto& path : {options_.ca_file, options_.certificate_file, options_.key_file})
    if (!path.empty()) config::read_text_file(path);
}

HttpClient::~HttpClient() {
  const SigpipeBlocker sigpipe_blocker;  // Closing a TLS connection writes to it.
  idle_connections_.clear();
}

HttpResponse HttpClient::send_request(const HttpRequest& request,
                                      std::optional<std::size_t> chosen_index) {
  const SigpipeBlocker sigpipe_blocker;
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
    idle_connections_.push_back(create_connection(server_index));
  std::unique_ptr<httplib::Client> connection = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  active_connections_.insert(connection.get());

  lock.unlock();
  connection->set_read_timeout(options_.timeout + request.hold_time);
  exchange_messages(*connection, request, response);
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
  for (httplib::Client* connection : active_connections_) connection->stop();
}

std::unique_ptr<httplib::Client> HttpClient::create_connection(std::size_t server_index) const {
  auto connection = std::make_unique<httplib::Client>(options_.urls[server_index],
                                                      options_.certificate_file, options_.key_file);
  connection->set_keep_alive(true);
  connection->set_tcp_nodelay(true);
  connection->set_default_headers({options_.headers.begin(), options_.headers.end()});
  connection->set_connection_timeout(options_.timeout);
  connection->set_write_timeout(options_.timeout);
  if (!options_.bearer_token.empty()) connection->set_bearer_token_auth(options_.bearer_token);
  if (!options_.ca_file.empty()) connection->set_ca_cert_path(options_.ca_file);
  return connection;
}

std::optional<std::size_t> HttpClient::find_live_server(std::size_t server_index) const {
  for (const Duration timeout : kProbeTimeouts) {
    for (std::size_t count = 0; count < get_server_count(); ++count) {
      const auto& [host, port] = addresses_[server_index];
      if (answers_probe(host, port, timeout)) return server_index;
      server_index = (server_index + 1) % get_server_count();
    }
  }
  return std::nullopt;
}

}  // namespace keel::control
