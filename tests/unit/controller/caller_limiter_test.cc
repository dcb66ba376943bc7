#include "control_plane/controller/server/caller_limiter.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "control_plane/api/control_client.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/server/http_server.h"
#include "support/error_matchers.h"

namespace keel::controller {
namespace {

unsigned start_until_refused(CallerLimiter& limiter, const std::string& caller) {
  unsigned request_count = 0;
  while (!limiter.start_request(caller, 1, {})) ++request_count;
  return request_count;
}

TEST(CallerLimiterTest, CallerAboveItsShareIsRefusedWithRisingDelays) {
  CallerLimiter limiter;
  EXPECT_EQ(start_until_refused(limiter, "first"), 64);
  EXPECT_EQ(start_until_refused(limiter, "second"), 42);
  limiter.finish_request("first", 1);
  const Duration delay = limiter.start_request("first", 1, {}).value();
  EXPECT_GT(limiter.start_request("first", 1, {}), delay);
  limiter.finish_request("second", 1);
  EXPECT_EQ(start_until_refused(limiter, "second"), 1);
}

TEST(CallerLimiterTest, CostlyRequestStartsWheneverACheapOneWould) {
  CallerLimiter limiter;
  start_until_refused(limiter, "first");
  limiter.finish_request("first", 1);
  EXPECT_FALSE(limiter.start_request("first", 32, {}).has_value());
  EXPECT_TRUE(limiter.start_request("first", 1, {}).has_value());
}

TEST(CallerLimiterTest, ServerRefusesOnlyTheBusyCallerWhichThenRetries) {
  std::latch started{1};
  std::latch released{1};
  const auto wait_for_release = [&](const ApiRequest&) {
    started.count_down();
    released.wait();
    return "[]";
  };
  AuditLog audit_log{""};
  const HttpServer server{
      {parse_endpoint("127.0.0.1:0"),
       [](std::string_view, TokenSource) { return api::TokenInfo{.roles = {api::Role::kAdmin}}; }},
      {{Route::Method::kGet, api::kNodesPath, wait_for_release, CallerLimiter::kTotalCost},
       {Route::Method::kGet, api::kStatusPath, [](const ApiRequest&) { return "{}"; }}},
      audit_log};
  const auto connect = [&](const char* caller, Duration retry_timeout) {
    return api::ControlClient{{{server.get_url()}, "token", 1h, retry_timeout, {}, caller}};
  };
  auto slow_call = std::async(std::launch::async, [&] { connect("busy", 0s).list_nodes(); });
  started.wait();
  EXPECT_ERROR(connect("busy", 0s).get_cluster_status(), kUnavailable, "retry after");
  auto repeated_call =
      std::async(std::launch::async, [&] { connect("busy", 1h).get_cluster_status(); });
  EXPECT_NO_THROW(connect("other", 0s).get_cluster_status());
  released.count_down();
  slow_call.get();
  repeated_call.get();
}

}  // namespace
}  // namespace keel::controller
