#include "control_plane/api/control_transport.h"

#include <absl/random/random.h>
#include <fmt/format.h>

#include "control_plane/api/protocol.h"
#include "control_plane/api/request_id.h"

namespace keel::api {
namespace {

constexpr Duration kBackoffMin = 20ms;
constexpr Duration kBackoffMax = 1s;

// Returns the error that a response other than 200 stands for.
Error decode_error(const HttpResponse& response) {
  if (response.status == 0) return {StatusCode::kUnavailable, response.body};
  try {
    const auto body = decode_json<ErrorBody>(response.body);
    for (auto code = StatusCode::kBusy; code <= StatusCode::kInternal; code = get_successor(code))
      if (to_string(code) == body.code) return {code, body.message};
  } catch (const Error&) {
    // A proxy or another service answered.
  }
  return {response.is_server_failure() ? StatusCode::kUnavailable : StatusCode::kInternal,
          fmt::format("{} answered HTTP {}, but not as a Keel controller", response.url,
                      response.status)};
}

// A report changes nothing that a later request has changed, and a late one is still of use.
bool is_command(const HttpRequest& request) {
  constexpr auto kReportPaths =
      std::to_array<std::string_view>({kHeartbeatPath, kUsagePath, kReportPath, kDetachPath});
  return request.method != "GET" && std::ranges::count(kReportPaths, request.path) == 0;
}

// The attempts of a request.
class AttemptCounter {
 public:
  explicit AttemptCounter(const HttpRequest& request)
      : command_id_(is_command(request) ? generate_request_id() : "") {}

  // Returns the next attempt's HttpRequest::attempt.
  std::string format_attempt() const {
    return command_id_.empty() ? "" : fmt::format("{}/{}", command_id_, abandoned_count_ + 1);
  }

  void record_unavailability(const HttpResponse& response) {
    if (!command_id_.empty() && response.was_request_sent) ++abandoned_count_;
  }

  // For an error that has not ended the earlier attempts.
  Error make_error(StatusCode code, std::string message) const {
    if (abandoned_count_ > 0)
      message += "; the outcome is unknown, because an earlier attempt may still take effect";
    return {code, message};
  }

 private:
  const std::string command_id_;
  std::uint32_t abandoned_count_ = 0;
};

}  // namespace

ControlClient::Transport::Transport(ControlClientOptions options)
    : retry_timeout_(options.retry_timeout),
      tenant_(options.tenant),
      shared_(new SharedState{options, HttpClient{{std::move(options.controller_urls),
                                                   std::move(options.token),
                                                   std::move(options.ca_file),
                                                   options.attempt_timeout,
                                                   {{kCallerHeader, std::move(options.caller)}},
                                                   /*probes_servers=*/true}}}) {}

std::string ControlClient::Transport::send_once(const HttpRequest& request) {
  HttpResponse response = shared_->http.send_request(request);
  if (response.status != 200) throw decode_error(response);
  return std::move(response.body);
}

std::string ControlClient::Transport::send_with_retries(HttpRequest request) {
  request.query = add_tenant(std::move(request.query));
  AttemptCounter attempts{request};
  const TimePoint deadline = BootClock::now() + retry_timeout_;
  for (Duration backoff = kBackoffMin;; backoff = std::min(2 * backoff, kBackoffMax)) {
    std::vector<std::string> failures;
    while (failures.size() < shared_->http.get_server_count()) {
      request.attempt = attempts.format_attempt();
      HttpResponse response = shared_->http.send_request(request);
      if (response.status == 200) return std::move(response.body);
      const Error error = decode_error(response);
      if (error.get_code() == StatusCode::kBusy) {
        const Duration delay =
            decode_json<ErrorBody>(response.body).retry_delay_ms.value_or(0) * 1ms;
        if (wait_before_retry(delay + backoff, deadline, delay)) continue;
        throw attempts.make_error(StatusCode::kUnavailable, error.what());
      }
      // These can precede the tombstone: the token has been revoked since, or a proxy has
      // answered.
      if (response.status == 401 || error.get_code() == StatusCode::kInternal)
        throw attempts.make_error(error.get_code(), error.what());
      if (error.get_code() != StatusCode::kUnavailable) throw Error(error);
      attempts.record_unavailability(response);
      failures.push_back(fmt::format("{}: {}", response.url, error.what()));
    }
    if (!wait_before_retry(backoff, deadline)) {
      throw attempts.make_error(
          StatusCode::kUnavailable,
          fmt::format("no controller is available ({}); check that a controller and "
                      "etcd are running",
                      fmt::join(failures, "; ")));
    }
  }
}

void ControlClient::Transport::cancel_calls() {
  std::call_once(shared_->cancel_once, [&] { shared_->cancellation.Notify(); });
  shared_->http.cancel_requests();
}

std::multimap<std::string, std::string> ControlClient::Transport::add_tenant(
    std::multimap<std::string, std::string> query) const {
  if (!tenant_.empty()) query.emplace(kTenantParameter, tenant_);
  return query;
}

bool ControlClient::Transport::wait_before_retry(Duration backoff, TimePoint deadline,
                                                 Duration delay_min) {
  const Duration delay{
      absl::Uniform<Duration::rep>(absl::BitGen{}, delay_min.count(), backoff.count())};
  return BootClock::now() + delay < deadline &&
         !shared_->cancellation.WaitForNotificationWithTimeout(absl::FromChrono(delay));
}

}  // namespace keel::api
