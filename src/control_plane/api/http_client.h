#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "control_plane/http/client_connection.h"

namespace keel::api {

struct HttpClientOptions {
  std::vector<std::string> urls;
  std::string bearer_token;
  std::filesystem::path ca_file;
  Duration timeout{};  // For connecting, and for each read and write.
  std::multimap<std::string, std::string> headers;
  // If set, a server that has not answered yet is first probed with a short timeout, so that a
  // silent one costs much less than `timeout` and never receives the request.
  bool probes_servers = false;
  // The client's own certificate, if the servers need one. Each connection reads the files again.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

struct HttpRequest {
  std::string method;
  std::string path;
  std::string body;  // JSON
  std::multimap<std::string, std::string> query;
  // If set, receives the response body in pieces until it returns false. It must not throw.
  std::function<bool(std::string_view)> on_data;
  Duration hold_time{};  // How long the server may delay its response on purpose.
  // The value of kAttemptHeader for a change, which then also gets kTimeoutHeader.
  std::string attempt;
};

struct HttpResponse {
  std::string url;  // The server that was tried.
  int status = 0;   // Zero if it did not answer. The body then describes the failure.
  std::string body;
  bool was_request_sent = false;  // The server may have received the whole request.

  bool is_server_failure() const { return status == 0 || status >= 500; }
};

// Thread-safe, keep-alive access to a set of equivalent HTTP servers.
class HttpClient {
 public:
  // Throws Error with kInvalidArgument unless there is a URL and each is a scheme, host and port.
  // The scheme must be https unless the host is a loopback address.
  explicit HttpClient(HttpClientOptions options);

  // Makes one attempt. After a server failure, later attempts go to the next server.
  // `chosen_index` overrides the choice of the server for this attempt.
  HttpResponse send_request(const HttpRequest& request,
                            std::optional<std::size_t> chosen_index = {});
  std::size_t get_server_count() const { return options_.urls.size(); }

  // Fails the requests in progress and all later ones.
  void cancel_requests();

 private:
  // Returns the first server from `server_index` on that answers a probe.
  std::optional<std::size_t> find_live_server(std::size_t server_index) const;

  const HttpClientOptions options_;
  std::vector<http::ClientOptions> servers_;  // One for each URL.

  std::mutex mutex_;
  bool is_cancelled_ = false;
  std::size_t server_index_ = 0;
  bool has_answered_ = false;  // The current server has answered since it was chosen.
  std::vector<std::unique_ptr<http::ClientConnection>> idle_connections_;  // All to server_index_.
  std::set<http::ClientConnection*> active_connections_;
};

}  // namespace keel::api
