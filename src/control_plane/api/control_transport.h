#pragma once

#include <absl/synchronization/notification.h>

#include <future>
#include <mutex>

#include "control_plane/api/control_client.h"
#include "control_plane/api/http_client.h"
#include "control_plane/api/json.h"

namespace keel::api {

// Sends a ControlClient's requests: selects a controller, retries, and turns responses into errors.
class ControlClient::Transport {
 public:
  explicit Transport(ControlClientOptions options);
  Transport(const Transport& other, std::string tenant)
      : retry_timeout_(other.retry_timeout_), tenant_(std::move(tenant)), shared_(other.shared_) {}

  const ControlClientOptions& get_options() const { return shared_->options; }

  std::string send_once(const HttpRequest& request);
  // Returns the body of the first successful response.
  std::string send_with_retries(HttpRequest request);

  template <typename Result>
  Result get_json(const char* path, std::multimap<std::string, std::string> query = {}) {
    return decode_json<Result>(send_with_retries({"GET", path, "", std::move(query)}));
  }

  template <typename Page>
  decltype(Page::volumes) get_all_pages(const char* path,
                                        const std::multimap<std::string, std::string>& query) {
    decltype(Page::volumes) volumes;
    for (std::optional<std::string> start_after = ""; start_after;) {
      auto page_query = query;
      page_query.emplace("start_after", *start_after);
      auto page = get_json<Page>(path, std::move(page_query));
      std::ranges::move(page.volumes, std::back_inserter(volumes));
      start_after = std::move(page.next_start_after);
    }
    return volumes;
  }

  // Returns at least one result. If no controller has one, the usual retries yield it or the error.
  template <typename Result>
  std::vector<Result> get_json_from_all(const char* path,
                                        const std::multimap<std::string, std::string>& query) {
    std::vector<std::future<HttpResponse>> calls;
    for (std::size_t index = 0; index < shared_->http.get_server_count(); ++index) {
      calls.push_back(std::async(std::launch::async, [&, index] {
        return shared_->http.send_request({"GET", path, "", add_tenant(query)}, index);
      }));
    }
    std::vector<Result> results;
    for (std::future<HttpResponse>& call : calls) {
      const HttpResponse response = call.get();
      if (response.status == 200) results.push_back(decode_json<Result>(response.body));
    }
    if (results.empty()) results.push_back(get_json<Result>(path, query));
    return results;
  }

  template <typename Result, typename Body>
  Result post_json(const char* path, const Body& body) {
    return decode_json<Result>(send_with_retries({"POST", path, encode_json(body)}));
  }

  void cancel_calls();

 private:
  struct SharedState {
    const ControlClientOptions options;
    HttpClient http;
    std::once_flag cancel_once;
    absl::Notification cancellation;
  };

  std::multimap<std::string, std::string> add_tenant(
      std::multimap<std::string, std::string> query) const;
  // Returns false if the call must fail instead.
  bool wait_before_retry(Duration backoff, TimePoint deadline, Duration delay_min = {});

  const Duration retry_timeout_;
  const std::string tenant_;
  const std::shared_ptr<SharedState> shared_;
};

}  // namespace keel::api
