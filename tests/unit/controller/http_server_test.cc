#include "control_plane/controller/server/http_server.h"

#include <absl/strings/str_split.h>

#include <future>
#include <latch>

#include "common/config/files.h"
#include "control_plane/api/http_client.h"
#include "control_plane/controller/server/audit_log.h"
#include "support/error_matchers.h"
#include "support/temporary_directory.h"
#include "tools/setup/credentials.h"

namespace keel::controller {
namespace {

using testing::HasSubstr;

api::TokenInfo authenticate_token(std::string_view token, TokenSource) {
  if (token == "tenant") return {.roles = {api::Role::kTenant}, .tenant = "acme"};
  return {.roles = {api::Role::kAdmin}};
}

class HttpServerTest : public testing::Test {
 protected:
  void SetUp() override {
    setup::Credentials{directory}.issue_certificate("127.0.0.1", directory);
    const Route echo{Route::Method::kPost, "/echo",
                     [](const ApiRequest& request) { return request.body; }, kDefaultCost,
                     get_all_roles()};
    const Route report{echo.method, "/report", echo.handle_request, kExemptCost};
    server.emplace(options, std::vector{echo, report}, audit_log);
  }

  api::HttpResponse send_body(const std::string& token, std::string body,
                              const char* path = "/echo") {
    return api::HttpClient{{{server->get_url()}, token, directory / setup::kAuthorityFileName, 60s}}
        .send_request({"POST", path, std::move(body)});
  }

  const test::TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = temporary_directory.get_path();
  const HttpServerOptions options{parse_endpoint("127.0.0.1:0"), authenticate_token,
                                  directory / setup::kCertificateFileName,
                                  directory / setup::kPrivateKeyFileName};
  AuditLog audit_log{directory / "audit.log"};
  std::optional<HttpServer> server;
};

TEST_F(HttpServerTest, BodiesThatExceedTheSocketBuffersArriveWhole) {
  const std::string body = security::generate_random_hex(4 << 20);
  EXPECT_TRUE(send_body("admin", body, "/report").body == body);
}

TEST_F(HttpServerTest, TenantCannotSendMoreThanTheAuditLogHolds) {
  EXPECT_EQ(send_body("tenant", std::string(AuditLog::kBodyBytesMax, '[')).status, 200);
  EXPECT_NE(send_body("tenant", std::string(AuditLog::kBodyBytesMax + 1, '[')).status, 200);
}

TEST_F(HttpServerTest, BlockedReportsAndUnknownTokensDoNotDelayAnotherRoute) {
  constexpr unsigned kPoolThreadCount = 64;
  std::latch blocked{2 * kPoolThreadCount};
  std::latch released{1};
  const auto block_thread = [&] {
    if (!released.try_wait()) blocked.count_down();
    released.wait();
    return "{}";
  };
  const auto find_token = [&](std::string_view token, TokenSource source) {
    if (source == TokenSource::kEtcd) block_thread();
    return token == "unknown" ? std::nullopt : std::optional{authenticate_token(token, source)};
  };
  const HttpServer plaintext_server{
      {options.endpoint, find_token},
      {{Route::Method::kPost, "/report", [&](const auto&) { return block_thread(); }, kExemptCost},
       {Route::Method::kPost, "/heartbeat", [](const auto&) { return "{}"; }, kExemptCost}},
      audit_log};
  const auto post_request = [&](const char* token, const char* path) {
    return api::HttpClient{{{plaintext_server.get_url()}, token, {}, 60s}}
        .send_request({"POST", path})
        .status;
  };
  std::vector<std::future<int>> calls;
  for (unsigned index = 0; index <= kPoolThreadCount; ++index) {
    calls.push_back(std::async(std::launch::async, post_request, "admin", "/report"));
    calls.push_back(std::async(std::launch::async, post_request, "unknown", "/heartbeat"));
  }
  blocked.wait();
  EXPECT_EQ(post_request("admin", "/heartbeat"), 200);
  released.count_down();
}

TEST_F(HttpServerTest, PlaintextNeedsALoopbackAddress) {
  EXPECT_ERROR(HttpServer({parse_endpoint("0.0.0.0:0"), authenticate_token}, {}, audit_log),
               kInvalidArgument, "without TLS");
}

TEST_F(HttpServerTest, AuditLogCountsTheAnonymousEventsThatItOmits) {
  const Query query;
  for (const Duration time : {0ms, 1ms, 999ms, 1000ms})
    audit_log.record_event({.path = "/a\nb", .query = query, .status = 401}, TimePoint{1h + time});
  const std::vector<std::string> lines =
      absl::StrSplit(config::read_text_file(directory / "audit.log"), '\n', absl::SkipEmpty());
  EXPECT_THAT(lines, testing::ElementsAre(HasSubstr("401"), HasSubstr(R"("omitted_count":2)")));
}

}  // namespace
}  // namespace keel::controller
