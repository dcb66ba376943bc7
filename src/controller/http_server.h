#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/endpoint.h"

namespace keel::controller {

struct ApiRequest {
  const std::string& body;
  const std::multimap<std::string, std::string>& query;
};

struct Route {
  enum class Method : std::uint8_t { kGet, kPost, kDelete };

  Method method;
  std::string path;
  // Returns the JSON body of the response, or throws Error. Many threads call it at once.
  std::function<std::string(const ApiRequest&)> handle_request;
  // Its share of CallerLimiter::kTotalCost. A route with a cost of zero is never refused as busy.
  unsigned cost = 1;
};

// Serves JSON over HTTP, from construction to destruction, to clients that present `token`.
class HttpServer {
 public:
  // Throws Error if it cannot listen.
  HttpServer(const Endpoint& endpoint, const std::string& token, const std::vector<Route>& routes);
  // Waits for the requests in progress, and up to 2 s for idle connections.
  ~HttpServer();

  std::string get_url() const { return "http://" + to_string(endpoint_); }

 private:
  class Listener;

  Endpoint endpoint_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace keel::controller
